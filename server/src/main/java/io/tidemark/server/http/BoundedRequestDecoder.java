package io.tidemark.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.tidemark.server.limit.MemoryAccount;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Bounds the memory of request lines and headers, which are parsed before authentication. Each
 * connection has a small allowance. Beyond that it uses a budget that all connections share, and is
 * closed if none is left. Confined to the channel's I/O thread.
 */
final class BoundedRequestDecoder extends HttpRequestDecoder {
  /** The limit of the request line and of the headers; either can hold one cursor per shard. */
  static final int MAX_HEAD_BYTES = 64 << 10;

  private static final int ALLOWANCE_BYTES = 24 << 10;
  private static final int COPIES_PER_BYTE = 3;
  private static final int LINE_OVERHEAD_BYTES = 256;

  private final MemoryAccount sharedBytes;
  private final BooleanSupplier hasQueuedRequests;
  private boolean isInHead = true;
  private int retainedBytes;
  // Held until the connection closes, because the parser's buffer never shrinks.
  private int acquiredBytes;

  BoundedRequestDecoder(MemoryAccount sharedBytes, BooleanSupplier hasQueuedRequests) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES));
    this.sharedBytes = sharedBytes;
    this.hasQueuedRequests = hasQueuedRequests;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().closeFuture().addListener(closed -> sharedBytes.addBytes(-acquiredBytes));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (!context.channel().isActive()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    int startIndex = input.readerIndex();
    super.decode(context, input, output);
    if (isInHead || hasQueuedRequests.getAsBoolean()) {
      for (int index = startIndex; index < input.readerIndex(); index++) {
        retainedBytes +=
            isInHead && input.getByte(index) == '\n' ? LINE_OVERHEAD_BYTES : COPIES_PER_BYTE;
      }
      retainedBytes += output.size() * LINE_OVERHEAD_BYTES;
      acquireBytes(context, retainedBytes + (output.isEmpty() ? input.readableBytes() : 0));
    }
    if (!output.isEmpty()) {
      isInHead = output.get(output.size() - 1) instanceof LastHttpContent;
      if (isInHead && !hasQueuedRequests.getAsBoolean()) {
        retainedBytes = 0;
      }
    }
  }

  private void acquireBytes(ChannelHandlerContext context, int requiredBytes) {
    int missingBytes = requiredBytes - ALLOWANCE_BYTES - acquiredBytes;
    if (missingBytes <= 0) {
      return;
    }
    if (sharedBytes.tryAddBytes(missingBytes)) {
      acquiredBytes += missingBytes;
    } else {
      context.close();
    }
  }
}
