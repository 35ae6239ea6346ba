package io.tidemark.server.log.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The location of one entry's record, whose file can be deleted or rewritten. Immutable. */
public record EntryExtent(Path file, long index, long offset, int recordBytes) {
  /**
   * Returns the entry from the opened {@link #file}, or null if no intact record of it is there.
   */
  public @Nullable StoredEntry readEntry(RandomAccessFile input) throws IOException {
    byte[] record = new byte[recordBytes];
    input.seek(offset);
    input.readFully(record);
    return RecordCodec.readRecord(ByteBuffer.wrap(record), index);
  }
}
