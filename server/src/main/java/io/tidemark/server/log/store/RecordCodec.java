package io.tidemark.server.log.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encodes an entry as a segment record: CRC-32C, payload length, term, index and payload. */
final class RecordCodec {
  static final int HEADER_BYTES = 24;

  private RecordCodec() {}

  static int getRecordBytes(StoredEntry entry) {
    return HEADER_BYTES + entry.payload().length;
  }

  /** Appends the record to {@code output}, which must be a heap buffer with enough space. */
  static void writeRecord(ByteBuffer output, StoredEntry entry) {
    int start = output.position();
    output.putInt(0).putInt(entry.payload().length).putLong(entry.term()).putLong(entry.index());
    output.put(entry.payload());
    int checksum =
        LogFiles.computeChecksum(
            output.array(),
            output.arrayOffset() + start + Integer.BYTES,
            getRecordBytes(entry) - Integer.BYTES);
    output.putInt(start, checksum);
  }

  /** Returns the next entry, or null if no intact record with {@code expectedIndex} follows. */
  static @Nullable StoredEntry readRecord(InputStream input, long expectedIndex)
      throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    if (input.readNBytes(header.array(), 0, HEADER_BYTES) < HEADER_BYTES) {
      return null;
    }
    int expectedChecksum = header.getInt();
    int length = header.getInt();
    long term = header.getLong();
    if (header.getLong() != expectedIndex
        || length < 0
        || length > SegmentStore.MAX_PAYLOAD_BYTES) {
      return null;
    }
    byte[] payload = new byte[length];
    if (input.readNBytes(payload, 0, length) < length) {
      return null;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    checksum.update(payload);
    return (int) checksum.getValue() == expectedChecksum
        ? new StoredEntry(term, expectedIndex, payload)
        : null;
  }
}
