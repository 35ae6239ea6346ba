package io.tidemark.server.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.server.consensus.PeerService;
import io.tidemark.server.consensus.ServiceRegistry;
import io.tidemark.server.consensus.transport.LinkType;
import io.tidemark.server.consensus.transport.PeerTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Routes requests between peers by service name. Thread-safe. */
final class PeerServices {
  private final PeerTransport transport;
  private final ServiceRegistry registry = new ServiceRegistry();

  PeerServices(PeerTransport transport) {
    this.transport = transport;
  }

  ServiceRegistry getRegistry() {
    return registry;
  }

  CompletableFuture<byte[]> sendRequest(
      String peerId, String serviceName, byte[] request, Duration timeout) {
    return checkSize(request)
        .thenCompose(
            body -> {
              ByteBuf output = Unpooled.buffer().writeShort(ByteBufUtil.utf8Bytes(serviceName));
              output.writeCharSequence(serviceName, UTF_8);
              byte[] message = ByteBufUtil.getBytes(output.writeBytes(body));
              CompletableFuture<byte[]> response = new CompletableFuture<>();
              transport.sendRequest(
                  peerId,
                  LinkType.SERVICES,
                  MessageType.SERVICE_REQUEST,
                  message,
                  timeout,
                  response);
              return response;
            });
  }

  CompletableFuture<byte[]> handleRequest(String peerId, byte[] message) {
    ByteBuf input = Unpooled.wrappedBuffer(message);
    String serviceName = input.readCharSequence(input.readUnsignedShort(), UTF_8).toString();
    return registry
        .callService(peerId, serviceName, ByteBufUtil.getBytes(input))
        .thenCompose(PeerServices::checkSize);
  }

  private static CompletableFuture<byte[]> checkSize(byte[] body) {
    return body.length <= PeerService.MAX_MESSAGE_BYTES
        ? CompletableFuture.completedFuture(body)
        : CompletableFuture.failedFuture(
            new IOException(
                "the message's "
                    + body.length
                    + " bytes exceed the limit of "
                    + PeerService.MAX_MESSAGE_BYTES));
  }
}
