package io.tidemark.server.security;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * A TLS handler that passes on a peer's data only while the peer's identity is accepted. Used on
 * its channel's event loop.
 *
 * <p>The check precedes every read, not only the handshake, so an established connection of a
 * replaced machine delivers no vote or acknowledgment once its replacement is accepted.
 */
final class PeerSslHandler extends SslHandler {
  private final Predicate<PeerIdentity> isAccepted;

  PeerSslHandler(SSLEngine engine, Predicate<PeerIdentity> isAccepted) {
    super(engine);
    this.isAccepted = isAccepted;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    context.pipeline().addAfter(context.name(), null, new IdentityCheck());
    super.handlerAdded(context);
  }

  private final class IdentityCheck extends ChannelInboundHandlerAdapter {
    private @Nullable PeerIdentity identity;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
      try {
        if (identity == null) {
          identity = NodeTls.getPeerIdentity(engine().getSession());
        }
        if (!isAccepted.test(identity)) {
          throw new SSLPeerUnverifiedException(
              "generation "
                  + identity.generation()
                  + " of node "
                  + identity.nodeId()
                  + " is not a peer in cluster.yaml of this node or of its other peer");
        }
      } catch (SSLException e) {
        ReferenceCountUtil.release(message);
        context.close();
        throw e;
      }
      context.fireChannelRead(message);
    }
  }
}
