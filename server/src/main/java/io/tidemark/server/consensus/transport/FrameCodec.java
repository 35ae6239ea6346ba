package io.tidemark.server.consensus.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Encodes a frame as length, version, kind, type, request id and body. One per connection. */
final class FrameCodec extends MessageToMessageCodec<ByteBuf, Frame> {
  static final int MAX_FRAME_BYTES = 20 << 20;

  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 7;
  private static final int MAX_FRAMES_PER_FLUSH = 64;

  /** Builds the pipeline of a peer connection, which closes after {@code idleTimeout}. */
  static void buildPipeline(
      Channel channel, SslHandler tlsHandler, Duration idleTimeout, ChannelHandler frameHandler) {
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(idleTimeout.toMillis(), TimeUnit.MILLISECONDS),
            tlsHandler,
            new FlushConsolidationHandler(MAX_FRAMES_PER_FLUSH, true),
            new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new FrameCodec(),
            frameHandler);
  }

  @Override
  protected void encode(ChannelHandlerContext context, Frame frame, List<Object> output) {
    int length = HEADER_BYTES + frame.body().length;
    ByteBuf buffer = context.alloc().ioBuffer(Integer.BYTES + length);
    buffer.writeInt(length).writeByte(VERSION).writeByte(frame.kind()).writeByte(frame.type());
    output.add(buffer.writeInt(frame.requestId()).writeBytes(frame.body()));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    byte version = input.readByte();
    if (version != VERSION) {
      throw new CorruptedFrameException(
          "the peer uses protocol version " + version + "; this release uses " + VERSION);
    }
    output.add(
        new Frame(
            input.readByte(), input.readByte(), input.readInt(), ByteBufUtil.getBytes(input)));
  }
}
