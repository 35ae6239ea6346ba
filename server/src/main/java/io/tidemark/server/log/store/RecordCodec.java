package io.tidemark.server.log.store;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an entry as a segment record: CRC-32C, payload length, term, index and payload.
 * Stateless.
 */
final class RecordCodec {
  static final int HEADER_BYTES = 24;

  private static final int TERM_OFFSET = 8;
  private static final int INDEX_OFFSET = 16;

  private RecordCodec() {}

  static int getRecordBytes(StoredEntry entry) {
    return HEADER_BYTES + entry.payload().length;
  }

  /** Appends the record to {@code output}, which must be a heap buffer with enough space. */
  static void writeRecord(ByteBuffer output, StoredEntry entry) {
    int start = output.position();
    output.putInt(0).putInt(entry.payload().length).putLong(entry.term()).putLong(entry.index());
    output.put(entry.payload());
    output.putInt(start, computeChecksum(output, start, getRecordBytes(entry)));
  }

  /** Returns the size that the next header declares, or -1 if it is not {@code expectedIndex}'s. */
  static int peekRecordBytes(ByteBuffer input, long expectedIndex) {
    if (input.remaining() < HEADER_BYTES
        || input.getLong(input.position() + INDEX_OFFSET) != expectedIndex) {
      return -1;
    }
    int length = input.getInt(input.position() + Integer.BYTES);
    return length < 0 || length > SegmentStore.MAX_PAYLOAD_BYTES ? -1 : HEADER_BYTES + length;
  }

  /** Returns the next entry, or null if no intact record with {@code expectedIndex} follows. */
  static @Nullable StoredEntry readRecord(ByteBuffer input, long expectedIndex) {
    int start = input.position();
    int recordBytes = peekRecordBytes(input, expectedIndex);
    if (recordBytes < 0
        || recordBytes > input.remaining()
        || input.getInt(start) != computeChecksum(input, start, recordBytes)) {
      return null;
    }
    byte[] payload = new byte[recordBytes - HEADER_BYTES];
    input.position(start + HEADER_BYTES).get(payload);
    return new StoredEntry(input.getLong(start + TERM_OFFSET), expectedIndex, payload);
  }

  private static int computeChecksum(ByteBuffer buffer, int start, int recordBytes) {
    return LogFiles.computeChecksum(
        buffer.array(), buffer.arrayOffset() + start + Integer.BYTES, recordBytes - Integer.BYTES);
  }
}
