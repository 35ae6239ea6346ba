package io.tidemark.server.replication;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** Collects one transaction's bytes, and passes on full chunks if it has more. Not thread-safe. */
final class ChunkBuffer extends OutputStream {
  /** Receives every chunk of a large transaction except the last. */
  interface ChunkHandler {
    void handleChunk(boolean isFirst, byte[] chunk) throws IOException;
  }

  private final byte[] buffer;
  private final ChunkHandler handler;
  private int length;
  private boolean isFirstChunk = true;

  ChunkBuffer(int chunkBytes, ChunkHandler handler) {
    this.buffer = new byte[chunkBytes];
    this.handler = handler;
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
        handler.handleChunk(isFirstChunk, buffer.clone());
        isFirstChunk = false;
        length = 0;
      }
      int count = Math.min(byteCount - copiedCount, buffer.length - length);
      System.arraycopy(bytes, offset + copiedCount, buffer, length, count);
      length += count;
      copiedCount += count;
    }
  }

  /** Returns the bytes that the handler has not received, and starts the next transaction. */
  byte[] takeRemainder() {
    byte[] remainder = Arrays.copyOf(buffer, length);
    length = 0;
    isFirstChunk = true;
    return remainder;
  }
}
