package io.tidemark.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpResponse;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.delivery.Failures;
import io.tidemark.server.pacing.EventSink;
import io.tidemark.server.pacing.RoundTripProbe;
import io.tidemark.server.security.Principal;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one {@link ResponseStream} under the socket's backpressure. Confined to the channel's I/O
 * thread, except for {@link #scheduleSend}.
 */
final class StreamSender implements EventSink {
  private enum State {
    STARTING,
    STREAMING,
    FAILED,
    CLOSED
  }

  private final Channel channel;
  private final Schedulers schedulers;
  private final @Nullable Principal principal;
  private final Supplier<HttpResponse> headFactory;
  private final Consumer<TidemarkException> onRefused;
  private final StreamOutput output;
  private final RoundTripProbe probe;
  private final AtomicBoolean isSendScheduled = new AtomicBoolean();
  private @Nullable ResponseStream stream;
  private State state = State.STARTING;

  /** Creates a sender; {@code onRefused} answers an error that precedes the response headers. */
  StreamSender(
      Channel channel,
      Schedulers schedulers,
      StreamOutput output,
      @Nullable Principal principal,
      Supplier<HttpResponse> headFactory,
      Consumer<TidemarkException> onRefused) {
    this.channel = channel;
    this.schedulers = schedulers;
    this.principal = principal;
    this.headFactory = headFactory;
    this.onRefused = onRefused;
    this.output = output;
    this.probe = schedulers.streams().createProbe();
  }

  void start(Function<Runnable, ResponseStream> opener) {
    try {
      stream = opener.apply(this::scheduleSend);
    } catch (RuntimeException e) {
      handleFailure(e);
      return;
    }
    schedulers.streams().addSink(this);
    sendAvailable();
  }

  void scheduleSend() {
    if (isSendScheduled.compareAndSet(false, true) && channel.isActive()) {
      schedulers
          .tasks()
          .submitTask(
              principal,
              () -> {
                isSendScheduled.set(false);
                sendAvailable();
              });
    }
  }

  /** Sends at once, unless the stream has a backlog and already waits for its API key's turn. */
  @Override
  public boolean sendEvents() {
    long chunkCount = output.getSentChunkCount();
    if (!isSendScheduled.get()) {
      sendAvailable();
    }
    boolean hasSent = output.getSentChunkCount() > chunkCount;
    // The client only reads, so it delays no ACK for a response, and TCP's estimate is valid.
    if (hasSent
        && probe.isDue()
        && channel instanceof EpollSocketChannel socket
        && socket.isActive()) {
      probe.recordRoundTrip(TimeUnit.MICROSECONDS.toNanos(socket.tcpInfo().rtt()));
    }
    return hasSent;
  }

  private void sendAvailable() {
    if (stream == null || state == State.CLOSED) {
      return;
    }
    try {
      pollStream(stream);
    } catch (RuntimeException e) {
      handleFailure(e);
    } catch (Error e) {
      // Direct memory may have run out in the middle of a line.
      abortConnection();
      throw e;
    }
    if (output.sendPending() && state == State.FAILED) {
      close();
      channel.writeAndFlush(output.createLastContent()).addListener(ChannelFutureListener.CLOSE);
    } else if (state == State.FAILED && findAccessError() != null) {
      channel.close();
    }
  }

  @Override
  public long getMinIntervalNs() {
    return probe.getMinIntervalNs();
  }

  @Override
  public void abortConnection() {
    channel.close();
    close();
  }

  void close() {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      schedulers.streams().removeSink(this);
      output.discardPending();
      if (stream != null) {
        stream.close();
      }
    }
  }

  private void pollStream(ResponseStream source) {
    TidemarkException accessError = findAccessError();
    if (state != State.FAILED && accessError != null) {
      throw accessError;
    }
    if (state == State.STARTING && source.isStarted()) {
      state = State.STREAMING;
      channel.writeAndFlush(headFactory.get());
    }
    if (state == State.STREAMING && output.sendPending() && source.writeAvailable(output)) {
      scheduleSend();
    }
  }

  private @Nullable TidemarkException findAccessError() {
    return principal == null ? null : principal.findAccessError();
  }

  private void handleFailure(RuntimeException failure) {
    TidemarkException error = Failures.translate(failure);
    if (stream == null || state == State.STARTING) {
      close();
      onRefused.accept(error);
    } else {
      state = State.FAILED;
      stream.writeError(output, error);
    }
  }
}
