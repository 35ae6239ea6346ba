package io.tidemark.server.cache;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.TableEffect;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.watermark.VisibilityObserver;
import io.tidemark.server.watermark.Watermark;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded subset of the rows of the committed state at one log position, which follows the event
 * gate or {@code visible}, whichever is higher. It can therefore be ahead of the MySQL server that
 * fills it; journal/decisions/cache-ahead-of-mysql.md has the correctness argument.
 *
 * <p>Thread-safe; it starts no thread. Only its owner changes the contents: other threads publish a
 * target position, a request to clear or a query's result, and do not wait. Only a change of
 * position takes {@code positionLock}, against which readers validate: admitting a row adds to the
 * same state, so readers need not wait for it.
 */
public final class RowCache implements VisibilityObserver {
  /** A row is served for at most this many intervals between calls of {@link #advanceAge}. */
  public static final int AGE_STEP_COUNT = 16;

  /** Bounds the query results that wait for admission. */
  private static final int MAX_RESULT_COUNT = 256;

  /** A cache that has lost the log resumes at most this far behind its target. */
  private static final int MAX_CATCH_UP_COUNT = 2_048;

  private static final int POSITION_BITS = 48;
  private static final int CAPACITY_BYTES_PER_INDEXED_CHANGE = 32;

  private final long maxResultBytes;
  private final DecodedTransactionSource transactions;
  private final CacheContents contents;
  private final StampedLock positionLock = new StampedLock();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private QuarantineSet quarantine = new QuarantineSet();
  private volatile Executor owner = Runnable::run;

  // Written by any thread.
  private final AtomicInteger pendingUpdateCount = new AtomicInteger();
  private final BlockingQueue<FillResult> results = new ArrayBlockingQueue<>(MAX_RESULT_COUNT);
  private final AtomicInteger pendingAgeStepCount = new AtomicInteger();
  private final AtomicLong resultBytes = new AtomicLong();
  private final AtomicLong releasedPosition = new AtomicLong();
  private final AtomicLong serverEpoch = new AtomicLong();
  private final AtomicLong requestedClearEpoch = new AtomicLong();
  private volatile long visiblePosition = Watermark.UNKNOWN;

  // Written by the owner.
  private final AtomicLong clearCount = new AtomicLong();
  private volatile long position = Watermark.UNKNOWN;
  private volatile long clearEpoch;
  private volatile long lastDdlPosition;
  private long lastClearPosition;

  /** Creates an empty cache that must be registered with {@code Watermarks.addObserver}. */
  public RowCache(long capacityBytes, DecodedTransactionSource transactions) {
    this.maxResultBytes = capacityBytes / 2;
    this.transactions = transactions;
    this.contents = new CacheContents(capacityBytes);
  }

  /** Returns for how many keys a cache remembers the last change, in 8 further bytes each. */
  public static long countIndexedChanges(long capacityBytes) {
    return capacityBytes / CAPACITY_BYTES_PER_INDEXED_CHANGE;
  }

  /** Returns whether no restart or quarantine lies between two {@link CacheFill#schemaEpoch}s. */
  public static boolean hasSameClearEpoch(long firstSchemaEpoch, long secondSchemaEpoch) {
    return firstSchemaEpoch >> POSITION_BITS == secondSchemaEpoch >> POSITION_BITS;
  }

  /** Makes the thread of {@code executor} the owner. Until then, updates run in the caller. */
  public void setOwner(Executor executor) {
    owner = executor;
  }

  /** Admits no query result of a table in {@code tables}. Call it before the cache is shared. */
  public void followQuarantine(QuarantineSet tables) {
    quarantine = tables;
    tables.addInvalidationListener(this::requestClear);
  }

  /** Returns the rows in one state at or after {@code minPosition}, or null on any miss. */
  public @Nullable RowSet findRows(TableName table, List<Key> keys, long minPosition) {
    CacheLookup lookup = CacheLookup.of(keys);
    lookUpKeys(table, lookup);
    return lookup.trySelect(0, keys.size(), minPosition) ? lookup.toRowSet() : null;
  }

  /**
   * Returns all rows whose columns have the normalized {@code values}, in primary key order and one
   * state at or after {@code minPosition}. Returns null on a miss.
   */
  public @Nullable RowSet findWhere(TableName table, Key values, long minPosition) {
    return this.<@Nullable RowSet>readAtomically(
        () ->
            position < minPosition || isClearPending()
                ? null
                : contents.whereIndex.findRows(table, values, position));
  }

  /**
   * Returns for each key 0 if it is cached, and otherwise a position after which no logged image
   * has changed it. Returns null if that is unknown for any key.
   */
  public long @Nullable [] findLastChanges(TableName table, List<Key> keys) {
    CacheLookup lookup = CacheLookup.of(keys);
    lookUpKeys(table, lookup);
    return EvictedRows.listPositions(lookup);
  }

  /**
   * Like {@link #findRows}, but takes evicted rows from the transactions at the positions of {@link
   * #findLastChanges}. {@code lastChanges} must not block.
   */
  public @Nullable RowSet restoreRows(
      TableName table, List<Key> keys, long minPosition, DecodedTransactionSource lastChanges) {
    CacheLookup lookup = CacheLookup.of(keys);
    return this.<@Nullable RowSet>readAtomically(
        () -> {
          CachedTable cached = contents.store.findTable(table);
          lookUpKeysUnlocked(table, lookup);
          return cached == null || lookup.schema == null || lookup.position < minPosition
              ? null
              : EvictedRows.restoreRows(contents.store, cached, lookup, keys, lastChanges);
        });
  }

  /** Looks up all keys of {@code lookup} in one state. */
  public void lookUpKeys(TableName table, CacheLookup lookup) {
    long stamp = positionLock.tryOptimisticRead();
    lookUpKeysUnlocked(table, lookup);
    if (!positionLock.validate(stamp)) {
      stamp = positionLock.readLock();
      try {
        lookUpKeysUnlocked(table, lookup);
      } finally {
        positionLock.unlockRead(stamp);
      }
    }
  }

  /** Runs {@code lookups}, which may be repeated and must not block, in one state. */
  public <T extends @Nullable Object> T readAtomically(Supplier<T> lookups) {
    long stamp = positionLock.tryOptimisticRead();
    T result = lookups.get();
    if (positionLock.validate(stamp)) {
      return result;
    }
    // The optimistic reads inside cannot fail under this lock, so they do not take it again.
    stamp = positionLock.readLock();
    try {
      return lookups.get();
    } finally {
      positionLock.unlockRead(stamp);
    }
  }

  @Override
  public void prepareVisible(long newPosition) {
    visiblePosition = newPosition;
    // An update in progress can still lower the position.
    if (pendingUpdateCount.get() > 0 || newPosition > position) {
      scheduleUpdate();
    }
  }

  @Override
  public void prepareRelease(long newPosition) {
    releasedPosition.accumulateAndGet(newPosition, Math::max);
    scheduleUpdate();
  }

  @Override
  public void handleInvalidation() {
    visiblePosition = Watermark.UNKNOWN;
    serverEpoch.incrementAndGet();
    requestClear();
  }

  /** Describes a query, which must start after this call. A {@code where} query has no keys. */
  public CacheFill beginFill(TableName table, List<Key> keys) {
    return beginFill(table, keys, /* isLive= */ true);
  }

  /** Like {@link #beginFill(TableName, List)}; a replay's rows evict no row of a live read. */
  public CacheFill beginFill(TableName table, List<Key> keys, boolean isLive) {
    // The epochs change after the position or the mark that they protect, so they are read first.
    long fillServerEpoch = serverEpoch.get();
    long fillClearEpoch = requestedClearEpoch.get();
    long startPosition = getQueryStartPosition();
    long schemaEpoch = (fillClearEpoch << POSITION_BITS) + Math.min(startPosition, lastDdlPosition);
    return new CacheFill(
        table,
        keys,
        isLive,
        startPosition,
        schemaEpoch,
        fillServerEpoch,
        quarantine.findMark(table) == null ? fillClearEpoch : -1);
  }

  /**
   * Offers a query's result for admission. Returns false if {@code visible} was unknown during the
   * query, which may then have run on a restarted server with an older state.
   */
  public boolean completeFill(CacheFill fill, RowSet result) {
    return completeFill(fill, result, fill.startPosition);
  }

  /** Like {@link #completeFill(CacheFill, RowSet)}, for a state at or after {@code lowerBound}. */
  public boolean completeFill(CacheFill fill, RowSet result, long lowerBound) {
    offerResult(new FillResult(fill, null, result, lowerBound));
    return abandonFill(fill);
  }

  /** Like {@link #completeFill(CacheFill, RowSet, long)}, for the result of {@link #findWhere}. */
  public boolean completeWhereFill(CacheFill fill, Key values, RowSet result, long lowerBound) {
    offerResult(new FillResult(fill, values, result, lowerBound));
    return abandonFill(fill);
  }

  /** Ends a failed query. Returns false if {@code visible} was unknown during the query. */
  public boolean abandonFill(CacheFill fill) {
    return fill.serverEpoch == serverEpoch.get();
  }

  /**
   * Makes every row one step older. That bounds how long one differs from MySQL after a change
   * without a row event. The steps spread the misses of rows that are only read.
   */
  public void advanceAge() {
    pendingAgeStepCount.incrementAndGet();
    scheduleUpdate();
  }

  /** Runs {@code listener}, which must not block, after the cache's position has changed. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  public long getPosition() {
    return position;
  }

  /** Returns an upper bound of the positions of DDL through {@link #getPosition}. */
  public long getLastDdlPosition() {
    return lastDdlPosition;
  }

  /**
   * Returns an upper bound of the positions of DDL on {@code table} through {@link #getPosition}.
   * Such DDL removes the table's definition, so none follows the start of the cached one.
   */
  public long getLastDdlPosition(TableName table) {
    CachedTable cached = contents.store.findTable(table);
    return cached == null
        ? lastDdlPosition
        : Math.min(lastDdlPosition, Sequence.getPosition(cached.startSequence));
  }

  /** Returns a lower bound of the state that a query reads if it starts after this call. */
  public long getQueryStartPosition() {
    return Math.min(visiblePosition, position);
  }

  public long getSizeBytes() {
    return contents.store.getSizeBytes();
  }

  public long getClearCount() {
    return clearCount.get();
  }

  private void lookUpKeysUnlocked(TableName table, CacheLookup lookup) {
    boolean isStale = isClearPending();
    lookup.position = position;
    contents.store.lookUpKeys(table, lookup);
    if (isStale || (lookup.schema != null && !lookup.schema.matchesPrimaryKey(lookup.keyColumns))) {
      lookup.schema = null;
    }
  }

  private boolean isClearPending() {
    return clearEpoch != requestedClearEpoch.get();
  }

  /** Makes every lookup miss from now until the owner has removed the rows. */
  private void requestClear() {
    requestedClearEpoch.incrementAndGet();
    scheduleUpdate();
  }

  private void offerResult(FillResult result) {
    long byteCount = result.estimateBytes();
    int shareDivisor = result.fill().isLive ? 1 : 2;
    if (resultBytes.addAndGet(byteCount) <= maxResultBytes / shareDivisor
        && results.size() < MAX_RESULT_COUNT / shareDivisor
        && results.offer(result)) {
      scheduleUpdate();
    } else {
      resultBytes.addAndGet(-byteCount);
    }
  }

  private void scheduleUpdate() {
    if (pendingUpdateCount.getAndIncrement() == 0) {
      try {
        owner.execute(this::runUpdates);
      } catch (RejectedExecutionException e) {
        // The process is shutting down, and the contents stay true for their position.
      }
    }
  }

  private void runUpdates() {
    for (int count = pendingUpdateCount.get();
        count > 0;
        count = pendingUpdateCount.addAndGet(-count)) {
      TaskGuard.runGuarded(this::updateContents);
    }
  }

  private void updateContents() {
    long previousPosition = position;
    long requestedEpoch = requestedClearEpoch.get();
    long visible = visiblePosition;
    long targetPosition =
        visible == Watermark.UNKNOWN ? visible : Math.max(visible, releasedPosition.get());
    if (position == Watermark.UNKNOWN && targetPosition != Watermark.UNKNOWN) {
      clearAt(targetPosition);
    } else if (requestedEpoch != clearEpoch) {
      clearAt(Math.min(position, targetPosition));
    }
    clearEpoch = requestedEpoch;
    while (position < targetPosition) {
      DecodedTransaction transaction = transactions.getDecoded(position + 1);
      if (transaction == null) {
        clearAt(Math.max(position + 1, targetPosition - MAX_CATCH_UP_COUNT));
      } else {
        applyTransaction(transaction);
      }
    }
    if (position != previousPosition) {
      TaskGuard.forEachGuarded(listeners, Runnable::run);
    }
    admitResults();
    for (int count = pendingAgeStepCount.getAndSet(0); count > 0; count--) {
      long stamp = positionLock.writeLock();
      try {
        contents.store.advanceAge(position);
      } finally {
        positionLock.unlockWrite(stamp);
      }
    }
  }

  /** A result waits until the cache has seen every change that its query could have seen. */
  private void admitResults() {
    for (int remainingCount = results.size(); remainingCount > 0; remainingCount--) {
      FillResult result = results.remove();
      boolean isValid =
          result.fill().clearEpoch == clearEpoch
              && result.lowerBound() >= Math.max(0, lastClearPosition);
      boolean isReady = result.rows().position() <= position;
      if (!isValid || isReady || !results.offer(result)) {
        resultBytes.addAndGet(-result.estimateBytes());
      }
      if (isValid && isReady) {
        result.admitRows(contents, transactions, position);
      }
    }
  }

  private void applyTransaction(DecodedTransaction transaction) {
    if (transaction.position() != position + 1) {
      throw new IllegalStateException(
          "transaction " + transaction.position() + " does not follow cache position " + position);
    }
    if (transaction.hasDdl()) {
      lastDdlPosition = transaction.position();
    }
    List<CacheEffect> effects = transaction.effects();
    int index = 0;
    long stamp = positionLock.writeLock();
    try {
      for (; index < effects.size(); index++) {
        if (effects.get(index) instanceof TableEffect effect) {
          contents.applyEffect(effect, Sequence.ofEffect(transaction.position(), index));
        } else {
          clearContents();
        }
      }
    } finally {
      if (index < effects.size()) {
        clearContents(); // After a failure, readers must not see a part of the transaction.
      }
      position = transaction.position();
      positionLock.unlockWrite(stamp);
    }
  }

  private void clearAt(long newPosition) {
    lastDdlPosition = newPosition;
    lastClearPosition = newPosition;
    long stamp = positionLock.writeLock();
    clearContents();
    position = newPosition;
    positionLock.unlockWrite(stamp);
  }

  private void clearContents() {
    contents.store.clear();
    clearCount.incrementAndGet();
  }
}
