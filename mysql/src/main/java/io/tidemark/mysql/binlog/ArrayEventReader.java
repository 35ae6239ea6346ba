package io.tidemark.mysql.binlog;

import java.io.ByteArrayInputStream;
import org.jspecify.annotations.Nullable;

/** Returns views of the events in one array. Not thread-safe. */
final class ArrayEventReader implements BinlogEventReader {
  private final byte[] array;
  private final int limit;
  private int offset;

  /** Reads the remainder of the array from the first compressed payload on. */
  private @Nullable BinlogEventReader streamReader;

  ArrayEventReader(byte[] array, int offset, int limit) {
    this.array = array;
    this.offset = offset;
    this.limit = limit;
  }

  @Override
  public @Nullable BinlogEvent next() {
    if (streamReader != null) {
      return streamReader.next();
    }
    if (offset == limit) {
      return null;
    }
    BinlogEvent event = BinlogEvent.wrap(array, offset, limit);
    if (event.getType() == EventType.TRANSACTION_PAYLOAD) {
      streamReader = BinlogEventReader.of(new ByteArrayInputStream(array, offset, limit - offset));
      return streamReader.next();
    }
    offset = event.getBodyOffset() + event.getBodyLength() + BinlogEvent.CHECKSUM_BYTES;
    return event;
  }

  @Override
  public void close() {
    if (streamReader != null) {
      streamReader.close();
    }
  }
}
