package io.tidemark.mysql.binlog;

import java.io.InputStream;
import java.util.Objects;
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
    return new StreamEventReader(input);
  }

  /**
   * Returns the next event, which stays valid after later calls, or null at the end.
   *
   * @throws BinlogFormatException if the bytes are corrupt or truncated
   * @throws java.io.UncheckedIOException if the underlying stream fails
   */
  @Nullable BinlogEvent next();

  /**
   * Like {@link #next}, but may return only the start of a large rows event. That result is valid
   * until the next call, which also verifies its checksum.
   */
  default @Nullable BinlogEvent nextPrefix() {
    return next();
  }

  /** Returns the stream with the rest of the body, if {@link #nextPrefix} has left any unread. */
  default @Nullable EventStream getUnfinishedEvent() {
    return null;
  }

  /** Skips to the next query event, which must exist, and returns it. */
  default BinlogEvent readNextQuery() {
    BinlogEvent event;
    do {
      event = Objects.requireNonNull(next(), "the transaction has no query event");
    } while (event.getType() != EventType.QUERY);
    return event;
  }

  /** Releases the underlying stream and the decompressor's native memory. */
  @Override
  default void close() {}
}
