package io.tidemark.server.log.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between consecutive entries and the checksummed records of a segment. Stateless. */
public final class Records {
  private Records() {}

  /** Returns the size of the record of {@code entry}. */
  public static int getRecordBytes(StoredEntry entry) {
    return RecordCodec.getRecordBytes(entry);
  }

  /** Returns {@code prefix}, followed by the records of {@code entries}. */
  public static byte[] encodeRecords(byte[] prefix, List<StoredEntry> entries) {
    int recordBytes = entries.stream().mapToInt(RecordCodec::getRecordBytes).sum();
    ByteBuffer output = ByteBuffer.allocate(prefix.length + recordBytes).put(prefix);
    entries.forEach(entry -> RecordCodec.writeRecord(output, entry));
    return output.array();
  }

  /**
   * Returns the entry after {@code previousId}, or null at the end of {@code input}.
   *
   * @throws IOException if the next record is damaged, or cannot follow {@code previousId}
   */
  public static @Nullable StoredEntry readRecord(InputStream input, EntryId previousId)
      throws IOException {
    byte[] header = input.readNBytes(RecordCodec.HEADER_BYTES);
    if (header.length == 0) {
      return null;
    }
    long index = previousId.index() + 1;
    int recordBytes = RecordCodec.peekRecordBytes(ByteBuffer.wrap(header), index);
    StoredEntry entry = null;
    if (recordBytes >= 0) {
      byte[] record = Arrays.copyOf(header, recordBytes);
      int payloadBytes = input.readNBytes(record, header.length, recordBytes - header.length);
      entry =
          RecordCodec.readRecord(ByteBuffer.wrap(record, 0, header.length + payloadBytes), index);
    }
    if (entry == null || entry.term() < previousId.term()) {
      throw new IOException("the record of entry " + index + " is damaged");
    }
    return entry;
  }
}
