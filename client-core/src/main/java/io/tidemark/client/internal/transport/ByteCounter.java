package io.tidemark.client.internal.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that connections of one event loop send and receive. Any thread may read it. */
@ChannelHandler.Sharable
final class ByteCounter extends ChannelDuplexHandler {
  private final AtomicLong byteCount = new AtomicLong();

  long getByteCount() {
    return byteCount.get();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    addBytes(message);
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    addBytes(message);
    context.write(message, promise);
  }

  private void addBytes(Object message) {
    if (message instanceof ByteBuf buffer) {
      byteCount.setRelease(byteCount.getPlain() + buffer.readableBytes());
    }
  }
}
