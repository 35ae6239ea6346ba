package io.tidemark.mysql.binlog;

import java.io.IOException;
import java.io.InputStream;

/** An input stream whose subclass implements only the bulk read. Not thread-safe. */
public abstract class BulkInputStream extends InputStream {
  private final byte[] singleByte = new byte[1];

  /** Creates the stream. */
  protected BulkInputStream() {}

  /** Reads from 1 to {@code length} bytes and returns their count, or -1 at the end. */
  protected abstract int readBytes(byte[] target, int offset, int length) throws IOException;

  @Override
  public final int read() throws IOException {
    return readBytes(singleByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(singleByte[0]);
  }

  @Override
  public final int read(byte[] target, int offset, int length) throws IOException {
    return length == 0 ? 0 : readBytes(target, offset, length);
  }
}
