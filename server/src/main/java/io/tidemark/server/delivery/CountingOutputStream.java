package io.tidemark.server.delivery;

import java.io.OutputStream;

/** Discards its input and counts the bytes. Not thread-safe. */
public final class CountingOutputStream extends OutputStream {
  private long byteCount;

  public long getByteCount() {
    return byteCount;
  }

  @Override
  public void write(int value) {
    byteCount++;
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    byteCount += length;
  }
}
