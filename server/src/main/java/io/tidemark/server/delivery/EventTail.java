package io.tidemark.server.delivery;

import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Token;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffects;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The most recent transactions, each decoded once for the row cache and all subscribers. A large
 * one gets only a placeholder. Only the {@link DecoderLoop} changes it; lookups are thread-safe and
 * take no lock.
 */
final class EventTail {
  private static final int CAPACITY = 1 << 13;

  /** A longer backlog is left to the replay threads. */
  private static final int MAX_DECODE_DISTANCE = CAPACITY / 2;

  private record Entry(DecodedTransaction decoded, long retainedBytes) {}

  private final int shard;
  private final CommittedLog log;
  private final DecodeFailures failures;
  private final long maxBytes;
  private final BatchCache batches;
  private final AtomicReferenceArray<@Nullable Entry> entries =
      new AtomicReferenceArray<>(CAPACITY);
  private final TransactionDecoder decoder;
  private @Nullable LogCursor cursor;
  private boolean awaitsCorrection;
  private volatile long entryBytes;

  // Every entry's position is in (evictedPosition, lastPosition].
  private long evictedPosition;
  private volatile long lastPosition;

  /**
   * Creates a tail that starts after {@code startPosition}. Entries and batches share {@code
   * maxBytes}.
   */
  EventTail(
      int shard, CommittedLog log, DecodeFailures failures, long maxBytes, long startPosition) {
    this.shard = shard;
    this.log = log;
    this.failures = failures;
    this.decoder = failures.createDecoder();
    this.maxBytes = maxBytes;
    this.batches = new BatchCache(maxBytes / 2);
    this.evictedPosition = startPosition;
    this.lastPosition = startPosition;
  }

  @Nullable DecodedTransaction getDecoded(long position) {
    Entry entry = findEntry(position);
    return entry == null ? null : entry.decoded();
  }

  BatchCache getBatches() {
    return batches;
  }

  /** Returns the position up to which the log is decoded or skipped. */
  long getLastPosition() {
    return lastPosition;
  }

  /** Returns the logged size above which a transaction always gets a placeholder. */
  long getMaxTransactionBytes() {
    return Math.max(TransactionEventReader.MAX_BUFFERED_LOG_BYTES, maxBytes / 8);
  }

  boolean isRecent(long position) {
    return findEntry(position) != null;
  }

  long getRetainedBytes() {
    return entryBytes + batches.getRetainedBytes();
  }

  /** Decodes the next position up to {@code committedPosition}, or skips a long backlog. */
  void decodeNext(long committedPosition) {
    long position = lastPosition + 1;
    awaitsCorrection = false;
    if (position > committedPosition) {
      return;
    }
    if (committedPosition - position > MAX_DECODE_DISTANCE || position < log.getFirstPosition()) {
      evictThrough(committedPosition);
      lastPosition = committedPosition;
      return;
    }
    evictThrough(position - CAPACITY);
    batches.evictThrough(position - CAPACITY);
    Entry entry = decodePosition(position);
    if (entry == null) {
      awaitsCorrection = true;
      return;
    }
    replaceEntry(position, entry);
    while (entryBytes > maxBytes / 2 && evictedPosition < position - 1) {
      evictThrough(evictedPosition + 1);
    }
    lastPosition = position;
  }

  /**
   * Returns whether the last {@link #decodeNext} stopped before a statement without its final text.
   */
  boolean awaitsCorrection() {
    return awaitsCorrection;
  }

  private @Nullable Entry findEntry(long position) {
    Entry entry = entries.get(getSlot(position));
    return entry != null && entry.decoded().position() == position ? entry : null;
  }

  /** Returns null while the transaction awaits its correction. */
  private @Nullable Entry decodePosition(long position) {
    try {
      LoggedTransaction transaction = readTransaction(position);
      return transaction.isCorrectionPending() ? null : decodeTransaction(transaction);
    } catch (RuntimeException | StackOverflowError e) {
      // The row cache is cleared. Subscribers replay the position and get that attempt's error.
      failures.handleFailure(e, position);
      return new Entry(new DecodedTransaction(position, List.of(new InvalidateAll())), 0);
    }
  }

  private LoggedTransaction readTransaction(long position) {
    if (cursor == null || cursor.getPosition() != position - 1) {
      cursor = log.openCursor(position - 1);
    }
    return Objects.requireNonNull(cursor.poll(), "the position is not committed");
  }

  private Entry decodeTransaction(LoggedTransaction transaction) {
    long position = transaction.getPosition();
    long historyId = log.getLineage().getHistoryId(position - 1);
    Token afterToken = Token.endOf(historyId, shard, position - 1);
    Token endToken = Token.endOf(historyId, shard, position);
    List<Change> changes =
        TransactionEventReader.bufferChanges(transaction, getMaxTransactionBytes(), decoder);
    if (changes == null) {
      batches.addBatch(
          afterToken,
          EventFormat.BINARY,
          EncodedBatch.createPlaceholder(LargeTransaction.of(transaction), endToken));
      return new Entry(new DecodedTransaction(position, CacheEffects.fromTables(transaction)), 0);
    }
    var reader = TransactionEventReader.wrap(transaction, afterToken, changes);
    List<ChangeEvent> events = new ArrayList<>(changes.size());
    while (reader.hasNext()) {
      events.add(reader.next());
    }
    EncodedBatch batch = BatchEncoder.encode(events, endToken, EventFormat.BINARY);
    batches.addBatch(afterToken, EventFormat.BINARY, batch);
    return new Entry(
        new DecodedTransaction(position, CacheEffects.fromChanges(transaction, changes)),
        batch.getRetainedBytes()
            + (long) TransactionEventReader.CHANGE_OVERHEAD_BYTES * changes.size());
  }

  private void evictThrough(long lastEvictedPosition) {
    long scanEnd = Math.min(lastEvictedPosition, evictedPosition + CAPACITY);
    for (long position = evictedPosition + 1; position <= scanEnd; position++) {
      replaceEntry(position, null);
    }
    evictedPosition = Math.max(evictedPosition, lastEvictedPosition);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the decoder loop writes it.
  private void replaceEntry(long position, @Nullable Entry entry) {
    Entry replaced = entries.getAndSet(getSlot(position), entry);
    entryBytes +=
        (entry == null ? 0 : entry.retainedBytes())
            - (replaced == null ? 0 : replaced.retainedBytes());
  }

  private static int getSlot(long position) {
    return (int) (position & (CAPACITY - 1));
  }
}
