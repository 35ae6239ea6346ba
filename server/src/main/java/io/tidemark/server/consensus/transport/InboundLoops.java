package io.tidemark.server.consensus.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The listener's handler, which gives each accepted connection an event loop of its own, so that an
 * fsync for one connection delays no other. When all are taken, a connection stays on the
 * listener's event loop. Thread-safe.
 */
final class InboundLoops extends ChannelInboundHandlerAdapter {
  private final Deque<EventLoop> freeLoops = new ConcurrentLinkedDeque<>();
  private final ChannelHandler initializer;

  InboundLoops(EventLoopGroup group, ChannelHandler initializer) {
    this.initializer = initializer;
    group.forEach(loop -> freeLoops.add((EventLoop) loop));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    EventLoop loop = freeLoops.poll();
    if (loop == null) {
      context.fireChannelRead(message);
      return;
    }
    Channel connection = (Channel) message;
    connection.pipeline().addLast(initializer);
    connection.closeFuture().addListener(result -> freeLoops.push(loop));
    loop.register(connection);
  }
}
