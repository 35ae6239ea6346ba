package io.tidemark.server.consensus.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one accepted connection, if its certificate names a peer. Runs on its event loop. */
final class InboundHandler extends SimpleChannelInboundHandler<Frame> {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundHandler.class);

  private final Set<String> peerIds;
  private final NodeTls tls;
  private final MessageHandler handler;
  private final Incarnations incarnations;
  private @Nullable String peerId;

  /** Null until the keepalive with which a supported peer begins each connection. */
  private @Nullable Long incarnationId;

  InboundHandler(
      Set<String> peerIds, NodeTls tls, Incarnations incarnations, MessageHandler handler) {
    this.incarnations = incarnations;
    this.peerIds = peerIds;
    this.tls = tls;
    this.handler = handler;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
    CompletableFuture<byte[]> response = dispatchFrame(authenticatePeer(context), frame);
    if (frame.kind() == Frame.REQUEST) {
      response.whenComplete(
          (body, error) ->
              context.writeAndFlush(
                  new Frame(
                      error == null ? Frame.RESPONSE : Frame.ERROR,
                      frame.type(),
                      frame.requestId(),
                      error == null ? body : error.toString().getBytes(UTF_8))));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the peer connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private CompletableFuture<byte[]> dispatchFrame(String senderId, Frame frame) throws IOException {
    if (frame.type() == Frame.KEEPALIVE_TYPE) {
      Incarnations.checkRelease(senderId, frame.body());
      incarnationId = Incarnations.decodeId(frame.body(), 0);
      return CompletableFuture.completedFuture(incarnations.encodeResponse(incarnationId));
    }
    if (incarnationId == null) {
      throw new IOException("node " + senderId + " sent a message before its first keepalive");
    }
    if (!incarnations.isAccepted(senderId, incarnationId)) {
      return CompletableFuture.failedFuture(
          new IOException("another machine answers at the address of node " + senderId));
    }
    try {
      return handler.handleMessage(senderId, frame.type(), frame.body());
    } catch (RuntimeException e) {
      LOGGER.warn("Cannot handle a message of type {} from {}", frame.type(), senderId, e);
      return CompletableFuture.failedFuture(e);
    }
  }

  private String authenticatePeer(ChannelHandlerContext context) throws SSLPeerUnverifiedException {
    if (peerId == null) {
      String nodeId =
          tls.getPeerNodeId(context.pipeline().get(SslHandler.class).engine().getSession());
      if (!peerIds.contains(nodeId)) {
        throw new SSLPeerUnverifiedException("node " + nodeId + " is not one of " + peerIds);
      }
      peerId = nodeId;
    }
    return peerId;
  }
}
