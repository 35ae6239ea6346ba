package io.tidemark.server.stream;

import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Token;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffects;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The most recent small transactions, each decoded once for the row cache and all subscribers. The
 * first caller that needs a position decodes it, which saves a thread hand-off per commit.
 * Thread-safe; a hit takes no lock and allocates nothing.
 */
final class EventTail implements DecodedTransactionSource {

  private static final int CAPACITY = 1 << 13;
  private static final int FORMAT_COUNT = EventFormat.values().length;

  /** An older position may need a disk read, which the callers' I/O threads must not wait for. */
  private static final int MAX_DECODE_DISTANCE = CAPACITY / 2;

  /** One position. It has no batches if the transaction is too large or cannot be decoded. */
  private static final class Entry {
    final long position;
    final AtomicReferenceArray<@Nullable EncodedBatch> batchesByFormat =
        new AtomicReferenceArray<>(FORMAT_COUNT);
    @Nullable DecodedTransaction decoded;
    long retainedBytes;
    long commitTimeUs;

    Entry(long position) {
      this.position = position;
    }

    @SuppressWarnings("EnumOrdinal") // EnumMap is not safe for lock-free reads.
    static int getIndex(EventFormat format) {
      return format.ordinal();
    }
  }

  private final int shard;
  private final CommittedLog log;
  private final DecodeFailures failures;
  private final long maxBytes;
  private final AtomicReferenceArray<@Nullable Entry> entries =
      new AtomicReferenceArray<>(CAPACITY);
  private final TransactionDecoder decoder;
  private @Nullable LogCursor cursor;
  private long retainedBytes;
  // Every entry's position is in (evictedPosition, evictedPosition + CAPACITY].
  private volatile long evictedPosition;
  private volatile long startPosition = Long.MAX_VALUE;

  EventTail(int shard, CommittedLog log, DecodeFailures failures, long maxBytes) {
    this.shard = shard;
    this.log = log;
    this.failures = failures;
    decoder = failures.createDecoder();
    this.maxBytes = maxBytes;
  }

  @Override
  public @Nullable DecodedTransaction getDecoded(long position) {
    Entry entry = getEntry(position);
    return entry == null ? null : entry.decoded;
  }

  /** Returns the events of the committed {@code position}, or null if they must be replayed. */
  @Nullable EncodedBatch getBatch(long position, EventFormat format) {
    Entry entry = position > startPosition ? getEntry(position) : findEntry(position);
    if (entry == null) {
      return null;
    }
    EncodedBatch batch = entry.batchesByFormat.get(Entry.getIndex(format));
    return batch != null ? batch : addFormat(entry, format);
  }

  /**
   * Leaves the log through the first call's {@code position} to replay, since it can be on disk.
   */
  synchronized void initializeStart(long position) {
    startPosition = Math.min(startPosition, position);
  }

  /** Returns whether {@link #getBatch} serves {@code position} unless its transaction is large. */
  boolean isRecent(long position) {
    return findEntry(position) != null || (position > startPosition && isLoadable(position));
  }

  /** Returns the commit time of {@code position}, or 0 if the tail does not hold it. */
  long findCommitTimeUs(long position) {
    Entry entry = findEntry(position);
    return entry == null ? 0 : entry.commitTimeUs;
  }

  synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  private @Nullable Entry getEntry(long position) {
    Entry entry = findEntry(position);
    return entry != null || position <= evictedPosition ? entry : loadEntry(position);
  }

  private @Nullable Entry findEntry(long position) {
    Entry entry = entries.get(getSlot(position));
    return entry != null && entry.position == position ? entry : null;
  }

  private synchronized @Nullable Entry loadEntry(long position) {
    Entry entry = findEntry(position);
    if (entry != null || !isLoadable(position)) {
      return entry;
    }
    evictThrough(position - CAPACITY);
    entry = new Entry(position);
    try {
      decodeTransaction(readTransaction(position), entry);
    } catch (RuntimeException e) {
      // The row cache is cleared. Subscribers replay the position and get that attempt's error.
      entry.decoded = new DecodedTransaction(position, List.of(new InvalidateAll()));
      failures.handleFailure(e, position);
    }
    entries.set(getSlot(position), entry);
    evictToLimit();
    return entry;
  }

  private boolean isLoadable(long position) {
    return position > evictedPosition
        && position >= log.getFirstPosition()
        && log.getLastPosition() - position <= MAX_DECODE_DISTANCE;
  }

  private LoggedTransaction readTransaction(long position) {
    if (cursor == null || cursor.getPosition() != position - 1) {
      cursor = log.openCursor(position - 1);
    }
    return Objects.requireNonNull(cursor.poll(), "the position is not committed");
  }

  private void decodeTransaction(LoggedTransaction transaction, Entry entry) {
    entry.commitTimeUs = transaction.getCommitTimeMicros();
    List<Change> changes = TransactionEventReader.bufferChanges(transaction, decoder);
    if (changes == null) {
      entry.decoded = new DecodedTransaction(entry.position, CacheEffects.fromTables(transaction));
      return;
    }
    long historyId = log.getLineage().getHistoryId(entry.position - 1);
    Token afterToken = Token.endOf(historyId, shard, entry.position - 1);
    var reader = TransactionEventReader.wrap(transaction, afterToken, changes);
    List<ChangeEvent> events = new ArrayList<>(changes.size());
    while (reader.hasNext()) {
      events.add(reader.next());
    }
    EncodedBatch batch = BatchEncoder.encode(events, reader.getEndToken(), EventFormat.BINARY);
    entry.batchesByFormat.set(Entry.getIndex(EventFormat.BINARY), batch);
    entry.decoded =
        new DecodedTransaction(
            entry.position, changes.stream().map(CacheEffects::fromChange).toList());
    long imageBytes =
        batch.getRetainedBytes()
            + (long) TransactionEventReader.CHANGE_OVERHEAD_BYTES * changes.size();
    addRetainedBytes(entry, batch.getRetainedBytes() + imageBytes);
  }

  private @Nullable EncodedBatch addFormat(Entry entry, EventFormat format) {
    EncodedBatch batch;
    // Encoding JSON under the tail's lock would delay the visible watermark.
    synchronized (entry) {
      batch = entry.batchesByFormat.get(Entry.getIndex(format));
      EncodedBatch binary = entry.batchesByFormat.get(Entry.getIndex(EventFormat.BINARY));
      if (batch != null || binary == null) {
        return batch;
      }
      batch = binary.transcode(format);
      entry.batchesByFormat.set(Entry.getIndex(format), batch);
    }
    synchronized (this) {
      if (entry.position > evictedPosition) {
        addRetainedBytes(entry, batch.getRetainedBytes());
        evictToLimit();
      }
    }
    return batch;
  }

  private void addRetainedBytes(Entry entry, long byteCount) {
    entry.retainedBytes += byteCount;
    retainedBytes += byteCount;
  }

  private void evictToLimit() {
    while (retainedBytes > maxBytes) {
      evictThrough(evictedPosition + 1);
    }
  }

  private void evictThrough(long lastPosition) {
    long scanEnd = Math.min(lastPosition, evictedPosition + CAPACITY);
    for (long position = evictedPosition + 1; position <= scanEnd; position++) {
      Entry entry = entries.getAndSet(getSlot(position), null);
      if (entry != null) {
        retainedBytes -= entry.retainedBytes;
      }
    }
    evictedPosition = Math.max(evictedPosition, lastPosition);
  }

  private static int getSlot(long position) {
    return (int) (position & (CAPACITY - 1));
  }
}
