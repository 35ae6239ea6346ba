package io.tidemark.server.consensus.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outbound connection to one peer and its unanswered requests. Nothing is queued while the peer
 * is disconnected. Confined to the event loop.
 */
final class PeerLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final int MAX_PENDING_REQUESTS = 4096;

  private record PendingRequest(int id, long deadlineNs, CompletableFuture<byte[]> response) {}

  private final String peerId;
  private final String description;
  private final Incarnations incarnations;
  private final Map<Integer, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private @Nullable Channel channel;
  private boolean isIdle = true;
  private boolean isRefused;
  private String lastFailure = "";
  private int nextRequestId;

  PeerLink(String peerId, String descriptionSuffix, Incarnations incarnations) {
    this.peerId = peerId;
    this.description = peerId + descriptionSuffix;
    this.incarnations = incarnations;
  }

  /** Returns true, once per disconnection, if the caller should connect. */
  boolean beginConnecting() {
    boolean wasIdle = isIdle;
    isIdle = false;
    return wasIdle;
  }

  boolean isRefused() {
    return isRefused;
  }

  void handleConnectFailure(Throwable cause) {
    isRefused = cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
    logFailure(cause.toString());
    isIdle = true;
  }

  ChannelHandler createHandler() {
    return new ResponseHandler();
  }

  void sendRequest(byte type, byte[] body, long deadlineNs, CompletableFuture<byte[]> response) {
    if (channel == null) {
      response.completeExceptionally(new IOException("peer " + description + " is not connected"));
    } else if (!channel.isWritable() || pendingRequests.size() == MAX_PENDING_REQUESTS) {
      response.completeExceptionally(new IOException("peer " + description + " is not reading"));
    } else {
      int id = nextRequestId++;
      pendingRequests.put(id, new PendingRequest(id, deadlineNs, response));
      channel.writeAndFlush(new Frame(Frame.REQUEST, type, id, body));
    }
  }

  void sendKeepalive() {
    if (channel != null && channel.isWritable()) {
      channel.writeAndFlush(
          new Frame(
              Frame.REQUEST, Frame.KEEPALIVE_TYPE, nextRequestId++, incarnations.encodeRequest()));
    }
  }

  void sendNotice(byte type, byte[] body) {
    if (channel != null && channel.isWritable()) {
      channel.writeAndFlush(new Frame(Frame.NOTICE, type, 0, body));
    }
  }

  void expireRequests(long nowNs) {
    failRequests(request -> request.deadlineNs() - nowNs < 0, "did not respond in time");
  }

  private void failRequests(Predicate<PendingRequest> filter, String reason) {
    List<PendingRequest> requests = new ArrayList<>(pendingRequests.values());
    for (PendingRequest request : requests) {
      if (filter.test(request)) {
        pendingRequests.remove(request.id());
        request
            .response()
            .completeExceptionally(new IOException("peer " + description + " " + reason));
      }
    }
  }

  /** Logs a repeated failure only once, since connecting is retried many times a second. */
  private void logFailure(String failure) {
    if (!failure.equals(lastFailure)) {
      LOGGER.warn("No connection to peer {}: {}", description, failure);
    }
    lastFailure = failure;
  }

  private final class ResponseHandler extends SimpleChannelInboundHandler<Frame> {
    private long incarnationId = Incarnations.UNKNOWN_ID;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      isRefused = false;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        channel = context.channel();
        sendKeepalive();
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
      if (frame.kind() == Frame.RESPONSE && frame.type() == Frame.KEEPALIVE_TYPE) {
        Incarnations.checkRelease(peerId, frame.body());
        incarnationId = incarnations.recordResponse(peerId, incarnationId, frame.body());
      }
      if (!incarnations.isAccepted(peerId, incarnationId)) {
        throw new IOException("another incarnation has replaced the one on this connection");
      }
      if (!lastFailure.isEmpty()) {
        LOGGER.info("Connected to peer {}", description);
        lastFailure = "";
      }
      PendingRequest request = pendingRequests.remove(frame.requestId());
      if (request != null && frame.kind() == Frame.RESPONSE) {
        request.response().complete(frame.body());
      } else if (request != null) {
        String message = "peer " + description + " failed: " + new String(frame.body(), UTF_8);
        request.response().completeExceptionally(new IOException(message));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      channel = null;
      isIdle = true;
      failRequests(request -> true, "closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      logFailure(cause.toString());
      // Closing at the head of the pipeline skips the TLS close_notify, which a dead peer delays.
      context.pipeline().firstContext().close();
    }
  }
}
