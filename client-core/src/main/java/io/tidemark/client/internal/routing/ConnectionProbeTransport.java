package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Capability;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Sends probes over the connections of a {@link NodeSet}. Confined to the client's event loop. */
record ConnectionProbeTransport(IntFunction<Connection> connections) implements ProbeTransport {
  @Override
  public void sendProbe(
      int node, Token token, Message.ClientReport report, Consumer<@Nullable Result> listener) {
    Connection connection = connections.apply(node);
    var timedOut = new Result(0, MILLISECONDS.toNanos(Message.Probe.TIMEOUT_MS), null);
    int id =
        connection.registerExchange(
            new Response(
                message -> listener.accept(toResult(message)),
                code -> listener.accept(code == ErrorCode.NOT_VISIBLE_YET ? timedOut : null)));
    // During an upgrade from e2265c8d, a wait gives the same measurement without the load.
    connection.sendMessage(
        connection.getServerCapabilities().hasCapability(Capability.LOAD_REPORTS)
            ? new Message.Probe(id, token.shard(), token.position(), report)
            : new Message.WaitForToken(id, token, Message.Probe.TIMEOUT_MS));
  }

  @Override
  public void sendWait(int node, Token token, int timeoutMs, Consumer<Boolean> listener) {
    Connection connection = connections.apply(node);
    var response = new Response(message -> listener.accept(true), code -> listener.accept(false));
    connection.sendMessage(
        new Message.WaitForToken(connection.registerExchange(response), token, timeoutMs));
  }

  private static Result toResult(Message message) {
    return message instanceof Message.ProbeResult result
        ? new Result(
            Math.max(0, result.position()), MICROSECONDS.toNanos(result.waitUs()), result.load())
        : new Result(((Message.WaitResult) message).token().position(), 0, null);
  }

  private record Response(Consumer<Message> resultListener, Consumer<ErrorCode> errorListener)
      implements Connection.Exchange {
    @Override
    public void onFrame(Connection connection, ByteBuf frame) {
      resultListener.accept(MessageCodec.readMessage(frame));
    }

    @Override
    public void onFailure(Connection connection, TidemarkException error) {
      errorListener.accept(error.getCode());
    }
  }
}
