package io.tidemark.server.log;

import io.netty.buffer.ByteBufInputStream;
import io.tidemark.mysql.binlog.BulkInputStream;
import io.tidemark.server.log.store.StoredEntry;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/** Streams a transaction's events from the log, one entry at a time. Not thread-safe. */
final class TransactionInputStream extends BulkInputStream {
  private final TransactionLocation location;
  private final EntryReader entryReader;
  private final NavigableMap<Long, Long> chunkIndexes;
  private final Queue<StoredEntry> entries = new ArrayDeque<>();
  private InputStream part = InputStream.nullInputStream();
  private boolean isLastPart;
  private long nextIndex;
  private long consumedBytes;

  TransactionInputStream(TransactionLocation location, EntryReader entryReader) {
    this(location, entryReader, new TreeMap<>());
  }

  /** Creates a stream that shares {@code chunkIndexes}, entry indexes by offset, with others. */
  TransactionInputStream(
      TransactionLocation location,
      EntryReader entryReader,
      NavigableMap<Long, Long> chunkIndexes) {
    this.chunkIndexes = chunkIndexes;
    this.location = location;
    this.entryReader = entryReader;
    this.nextIndex = location.firstIndex();
  }

  @Override
  protected int readBytes(byte[] target, int offset, int length) throws IOException {
    int byteCount = part.read(target, offset, length);
    while (byteCount < 0 && !isLastPart) {
      part = openNextPart();
      byteCount = part.read(target, offset, length);
    }
    if (byteCount >= 0) {
      consumedBytes += byteCount;
    } else if (consumedBytes != location.info().sizeBytes()) {
      throw new EOFException("the log holds " + consumedBytes + " bytes of " + location.info());
    }
    return byteCount;
  }

  /** Does not load the chunks that another stream has passed. */
  @Override
  public long skip(long byteCount) throws IOException {
    Map.Entry<Long, Long> chunk = chunkIndexes.floorEntry(consumedBytes + byteCount);
    if (chunk == null || chunk.getKey() <= consumedBytes || isLastPart) {
      return super.skip(byteCount);
    }
    long skippedBytes = chunk.getKey() - consumedBytes;
    consumedBytes = chunk.getKey();
    nextIndex = chunk.getValue();
    entries.clear();
    part = InputStream.nullInputStream();
    return skippedBytes;
  }

  @Override
  public void close() throws IOException {
    part.close();
  }

  private InputStream openNextPart() throws IOException {
    if (entries.isEmpty()) {
      try {
        entries.addAll(entryReader.readEntries(nextIndex, location.position()));
      } catch (PositionExpiredException e) {
        isLastPart = true;
        return entryReader.openPreservedPrepare(location.position(), consumedBytes);
      }
    }
    byte[] payload = entries.remove().payload();
    chunkIndexes.putIfAbsent(consumedBytes, nextIndex++);
    if (location.payloadOffset() != TransactionLocation.CHUNKED) {
      isLastPart = true;
      return new ByteArrayInputStream(
          payload, location.payloadOffset(), (int) location.info().sizeBytes());
    }
    isLastPart = EntryCodec.getType(payload) == EntryCodec.LAST_CHUNK;
    return new ByteBufInputStream(EntryCodec.getChunkEvents(payload));
  }
}
