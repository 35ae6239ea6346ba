package io.tidemark.server.capture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Collects one transaction's bytes, and passes on full chunks if it has more. Not thread-safe. */
final class ChunkBuffer extends OutputStream {
  /** Receives every chunk of a large transaction except the last. */
  interface ChunkHandler {
    void handleChunk(boolean isFirst, byte[] chunk) throws IOException;
  }

  /** How much of a large transaction {@link #takeLeadingBytes} returns. */
  static final int MAX_LEADING_BYTES = 8 << 20;

  private final List<byte[]> leadingChunks = new ArrayList<>();
  private final byte[] buffer;
  private final ChunkHandler handler;
  private BooleanSupplier isTruncated = () -> false;
  private int length;
  private boolean isFirstChunk = true;

  ChunkBuffer(int chunkBytes, ChunkHandler handler) {
    this.buffer = new byte[chunkBytes];
    this.handler = handler;
  }

  /**
   * Discards the bytes after a transaction's first chunk if {@code condition} holds from then on.
   */
  void setTruncationCondition(BooleanSupplier condition) {
    isTruncated = condition;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int byteCount) throws IOException {
    int copiedCount = 0;
    while (copiedCount < byteCount) {
      if (length == buffer.length) {
        if (isFirstChunk && isTruncated.getAsBoolean()) {
          return;
        }
        byte[] chunk = buffer.clone();
        retainIfLeading(chunk);
        handler.handleChunk(isFirstChunk, chunk);
        isFirstChunk = false;
        length = 0;
      }
      int count = Math.min(byteCount - copiedCount, buffer.length - length);
      System.arraycopy(bytes, offset + copiedCount, buffer, length, count);
      length += count;
      copiedCount += count;
    }
  }

  /** Returns whether the handler has received a chunk of the current transaction. */
  boolean hasPassedChunk() {
    return !isFirstChunk;
  }

  /** Returns the bytes that the handler has not received, and starts the next transaction. */
  byte[] takeRemainder() {
    byte[] remainder = Arrays.copyOf(buffer, length);
    if (!isFirstChunk) {
      retainIfLeading(remainder);
    }
    length = 0;
    isFirstChunk = true;
    return remainder;
  }

  /** Returns and releases the first chunks of the large transaction that has just ended. */
  ByteBuf takeLeadingBytes() {
    ByteBuf bytes = Unpooled.wrappedBuffer(leadingChunks.toArray(byte[][]::new));
    leadingChunks.clear();
    return bytes;
  }

  private void retainIfLeading(byte[] chunk) {
    if (leadingChunks.size() * buffer.length < MAX_LEADING_BYTES) {
      leadingChunks.add(chunk);
    }
  }
}
