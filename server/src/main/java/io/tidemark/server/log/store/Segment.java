package io.tidemark.server.log.store;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One file of consecutive entries, with a sparse index of their offsets that is built on first use.
 *
 * <p>Thread-safe. Each read opens the file anew, because interrupting a reader of a shared {@code
 * FileChannel} would close that channel for everyone.
 */
final class Segment {
  static final String SUFFIX = ".segment";
  static final int HEADER_BYTES = LogFiles.ENVELOPE_BYTES + 2 * Long.BYTES;

  /** The distance between indexed offsets, and so the size of a read. */
  private static final int BLOCK_BYTES = 64 << 10;

  /** Allocating a buffer per read would double what a replay allocates for the log's bytes. */
  private static final ThreadLocal<ByteBuffer> READ_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(2 * BLOCK_BYTES));

  private final Path file;
  private final long firstIndex;

  /** The offset of each block by its first index. Empty while the segment is not indexed. */
  private final NavigableMap<Long, Long> blockOffsets = new TreeMap<>();

  private long lastBlockOffset;
  private long endOffset;

  Segment(Path directory, long firstIndex) {
    this.file = directory.resolve(LogFiles.formatFileName(firstIndex, SUFFIX));
    this.firstIndex = firstIndex;
  }

  static byte[] encodeHeader(EntryId previousId) {
    return LogFiles.wrapInEnvelope(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(previousId.term())
            .putLong(previousId.index())
            .array());
  }

  Path getFile() {
    return file;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the offset after the last indexed record. */
  synchronized long getEndOffset() {
    return endOffset;
  }

  /** Returns the id of the entry before this segment, or null if the header is corrupt. */
  @Nullable EntryId readPreviousId() throws IOException {
    try (InputStream input = new FileInputStream(file.toFile())) {
      ByteBuffer header = LogFiles.unwrapEnvelope(file, input.readNBytes(HEADER_BYTES));
      EntryId previousId = header == null ? null : new EntryId(header.getLong(), header.getLong());
      return previousId != null && previousId.index() + 1 == firstIndex ? previousId : null;
    }
  }

  /**
   * Indexes the records up to {@code lastIndex} or the first damaged one. With a {@code visitor} it
   * also verifies and visits them; without one it examines only their headers.
   */
  synchronized void scanRecords(long lastIndex, @Nullable Consumer<StoredEntry> visitor)
      throws IOException {
    resetIndex();
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      ByteBuffer buffer = ByteBuffer.allocate(BLOCK_BYTES).limit(0);
      for (long index = firstIndex; index <= lastIndex; index++) {
        if (buffer.remaining() < RecordCodec.HEADER_BYTES) {
          readInto(buffer, input, endOffset);
        }
        int recordBytes = RecordCodec.peekRecordBytes(buffer, index);
        if (recordBytes < 0) {
          return;
        }
        if (visitor != null) {
          ByteBuffer content =
              recordBytes <= buffer.remaining()
                  ? buffer.duplicate()
                  : readInto(ByteBuffer.allocate(recordBytes), input, endOffset);
          StoredEntry entry = RecordCodec.readRecord(content, index);
          if (entry == null) {
            return;
          }
          visitor.accept(entry);
        }
        buffer.position(Math.min(buffer.limit(), buffer.position() + recordBytes));
        indexRecord(index, recordBytes);
      }
    } catch (IOException e) {
      releaseIndex();
      throw e;
    }
  }

  /** Sets the index to that of a segment without records. */
  synchronized void resetIndex() {
    blockOffsets.clear();
    endOffset = HEADER_BYTES;
    lastBlockOffset = HEADER_BYTES;
    blockOffsets.put(firstIndex, endOffset);
  }

  /** Frees the index of a sealed segment. The next read builds it again. */
  synchronized void releaseIndex() {
    blockOffsets.clear();
  }

  /** Makes a record that was written at the end offset readable. */
  synchronized void indexRecord(long index, int recordBytes) {
    if (endOffset - lastBlockOffset >= BLOCK_BYTES) {
      blockOffsets.put(index, endOffset);
      lastBlockOffset = endOffset;
    }
    endOffset += recordBytes;
  }

  /**
   * Returns the intact entries from {@code fromIndex} to the end of its block, possibly none, and
   * passes their locations to {@code extentListener}.
   */
  List<StoredEntry> readBlock(long fromIndex, @Nullable Consumer<EntryExtent> extentListener)
      throws IOException {
    Map.Entry<Long, Long> block;
    long blockEndOffset;
    synchronized (this) {
      if (blockOffsets.isEmpty()) {
        scanRecords(Long.MAX_VALUE, entry -> {});
      }
      block = blockOffsets.floorEntry(fromIndex);
      Map.Entry<Long, Long> nextBlock = blockOffsets.higherEntry(fromIndex);
      blockEndOffset = nextBlock == null ? endOffset : nextBlock.getValue();
    }
    int blockBytes = Math.toIntExact(blockEndOffset - block.getValue());
    ByteBuffer buffer =
        blockBytes <= READ_BUFFER.get().capacity()
            ? READ_BUFFER.get().slice(0, blockBytes)
            : ByteBuffer.allocate(blockBytes);
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      readInto(buffer, input, block.getValue());
    }
    List<StoredEntry> entries = new ArrayList<>();
    for (long index = block.getKey(); ; index++) {
      int start = buffer.position();
      StoredEntry entry = RecordCodec.readRecord(buffer, index);
      if (entry == null) {
        return entries;
      }
      if (index >= fromIndex) {
        entries.add(entry);
        if (extentListener != null) {
          extentListener.accept(
              new EntryExtent(file, index, block.getValue() + start, buffer.position() - start));
        }
      }
    }
  }

  /** Fills {@code buffer} from {@code offset} on, as far as the file reaches. */
  private static ByteBuffer readInto(ByteBuffer buffer, RandomAccessFile input, long offset)
      throws IOException {
    int length = (int) Math.max(0, Math.min(buffer.capacity(), input.length() - offset));
    input.seek(offset);
    input.readFully(buffer.array(), buffer.arrayOffset(), length);
    return buffer.clear().limit(length);
  }
}
