package io.tidemark.mysql.binlog;

import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive binlog events. It verifies each checksum and replaces a compressed payload by
 * the events inside it, holding one event in memory at a time. Not thread-safe.
 */
public interface BinlogEventReader extends AutoCloseable {
  /** Reads the events in all of {@code array} without copying them. */
  static BinlogEventReader of(byte[] array) {
    return of(array, 0, array.length);
  }

  /** Reads the events in a range of {@code array} without copying them. */
  static BinlogEventReader of(byte[] array, int offset, int length) {
    return new ArrayEventReader(array, offset, offset + length);
  }

  /** Reads the events in {@code input}, and closes it when the reader is closed. */
  static BinlogEventReader of(InputStream input) {
    return new StreamEventReader(new EventStream(input));
  }

  /**
   * Returns the next event, which stays valid after later calls, or null at the end.
   *
   * @throws BinlogFormatException if the bytes are corrupt or truncated
   * @throws java.io.UncheckedIOException if the underlying stream fails
   */
  @Nullable BinlogEvent next();

  /** Releases the underlying stream and the decompressor's native memory. */
  @Override
  default void close() {}
}
