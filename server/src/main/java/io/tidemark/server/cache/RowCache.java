package io.tidemark.server.cache;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.CacheEffect.TableEffect;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.watermark.QuarantineSet;
import io.tidemark.server.watermark.VisibilityObserver;
import io.tidemark.server.watermark.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A bounded subset of the rows of the committed state at one log position: the event gate or {@code
 * visible}, whichever is higher. It can therefore be ahead of the MySQL server that fills it;
 * journal/cache-ahead-of-mysql.md has the correctness argument. Thread-safe; it starts no thread.
 *
 * <p>Writers exclude each other with {@code writerLock}. Only a change of position also takes
 * {@code positionLock}, against which readers validate: admitting a row adds to the same state, so
 * readers need not wait for it.
 */
public final class RowCache implements VisibilityObserver {
  /** Bounds the query results that wait for a lagging applier before admission. */
  private static final int MAX_FILL_COUNT = 64;

  /** Bounds the transactions plus row images that one call inspects behind the cache's position. */
  private static final int MAX_LOOK_BACK_COUNT = 2_048;

  private final long capacityBytes;
  private final DecodedTransactionSource transactions;
  private final Lock writerLock = new ReentrantLock();
  private final StampedLock positionLock = new StampedLock();
  private final List<CacheFill> fills = new ArrayList<>();
  private final RowStore store;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicLong emittablePosition = new AtomicLong();
  private volatile long position = Watermark.VOID;
  private volatile long visiblePosition = Watermark.VOID;
  private long lastClearPosition = Watermark.VOID;
  private final AtomicLong clearCount = new AtomicLong();
  private long schemaEpoch;
  private long serverEpoch;
  private QuarantineSet quarantine = new QuarantineSet();

  /** Creates an empty cache that must be registered with {@code Watermarks.addObserver}. */
  public RowCache(long capacityBytes, DecodedTransactionSource transactions) {
    this.capacityBytes = capacityBytes;
    this.transactions = transactions;
    this.store = new RowStore(capacityBytes);
  }

  /** Admits no query result of a table in {@code tables}. Call it before the cache is shared. */
  public void followQuarantine(QuarantineSet tables) {
    quarantine = tables;
    tables.addInvalidationListener(this::invalidateRows);
  }

  /** Returns the rows in one state at or after {@code minPosition}, or null on any miss. */
  public @Nullable RowSet findRows(TableName table, List<Key> keys, long minPosition) {
    CacheLookup lookup = CacheLookup.of(keys);
    lookUpKeys(table, lookup);
    return lookup.trySelect(0, keys.size(), minPosition) ? lookup.toRowSet() : null;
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

  private void lookUpKeysUnlocked(TableName table, CacheLookup lookup) {
    lookup.position = position;
    store.lookUpKeys(table, lookup);
    if (lookup.schema != null && !lookup.schema.matchesPrimaryKey(lookup.keyColumns)) {
      lookup.schema = null;
    }
  }

  @Override
  public void prepareVisible(long newPosition) {
    writerLock.lock();
    try {
      if (visiblePosition < lastClearPosition) {
        // MySQL may only now have executed a DDL that the cache passed earlier.
        schemaEpoch++;
      }
      visiblePosition = newPosition;
      applyTransactions();
    } finally {
      unlockWriter();
    }
  }

  @Override
  public void prepareEmittable(long newPosition) {
    emittablePosition.accumulateAndGet(newPosition, Math::max);
    followEventGate();
  }

  @Override
  public void handleVoid() {
    writerLock.lock();
    try {
      serverEpoch++;
      visiblePosition = Watermark.VOID;
      clearAt(Watermark.VOID);
    } finally {
      unlockWriter();
    }
  }

  /** Registers a query, which must start after this call. */
  public CacheFill beginFill(TableName table, List<Key> keys) {
    writerLock.lock();
    try {
      CacheFill fill =
          new CacheFill(table, keys, getQueryStartPosition(), schemaEpoch, serverEpoch);
      if (fills.size() < MAX_FILL_COUNT
          && quarantine.findMark(table) == null
          && tryRecordAppliedChanges(fill)) {
        fills.add(fill);
      }
      return fill;
    } finally {
      unlockWriter();
    }
  }

  /**
   * Offers a query's result for admission. Returns false if {@code visible} was void during the
   * query, which may then have run on a restarted server with an older state.
   */
  public boolean completeFill(CacheFill fill, RowSet result) {
    writerLock.lock();
    try {
      if (fills.contains(fill)) {
        fill.setResult(result);
        if (fill.tryAdmit(store, position) || !fitsRetentionLimit(result)) {
          fills.remove(fill);
        }
      }
      return fill.serverEpoch == serverEpoch;
    } finally {
      unlockWriter();
    }
  }

  /** Ends a failed query. Returns false in the same case as {@link #completeFill}. */
  public boolean abandonFill(CacheFill fill) {
    writerLock.lock();
    try {
      fills.remove(fill);
      return fill.serverEpoch == serverEpoch;
    } finally {
      unlockWriter();
    }
  }

  /** Runs {@code listener}, which must not block, after the cache has followed the event gate. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  public long getPosition() {
    return position;
  }

  /** Returns a lower bound of the state that a query reads if it starts after this call. */
  public long getQueryStartPosition() {
    return Math.min(visiblePosition, position);
  }

  public long getSizeBytes() {
    return store.getSizeBytes();
  }

  public long getClearCount() {
    return clearCount.get();
  }

  private void invalidateRows() {
    writerLock.lock();
    try {
      clearAt(position);
    } finally {
      unlockWriter();
    }
  }

  /** Limits the results that wait for admission to a quarter of the capacity in all. */
  private boolean fitsRetentionLimit(RowSet result) {
    return result.countBytes() <= capacityBytes / (4 * MAX_FILL_COUNT);
  }

  /**
   * Records in {@code fill} the changes that the cache has applied and its query may not see.
   * Returns false if some are unknown, so that the result must not be admitted.
   */
  private boolean tryRecordAppliedChanges(CacheFill fill) {
    if (fill.startPosition < lastClearPosition) {
      return false;
    }
    long inspectedCount = position - fill.startPosition;
    for (long applied = position; applied > fill.startPosition; applied--) {
      DecodedTransaction transaction = transactions.getDecoded(applied);
      if (transaction == null || !fill.tryRecordChanges(transaction)) {
        return false;
      }
      inspectedCount += transaction.getEffects(fill.table).size();
      if (inspectedCount > MAX_LOOK_BACK_COUNT) {
        return false;
      }
    }
    return true;
  }

  private void unlockWriter() {
    writerLock.unlock();
    followEventGate();
  }

  /** Leaves the work to the lock's holder, because a consensus thread must not wait for a fill. */
  private void followEventGate() {
    while (visiblePosition != Watermark.VOID
        && position < emittablePosition.get()
        && writerLock.tryLock()) {
      try {
        if (visiblePosition != Watermark.VOID) {
          applyTransactions();
        }
      } finally {
        writerLock.unlock();
      }
      listeners.forEach(Runnable::run);
    }
  }

  private void applyTransactions() {
    long targetPosition = Math.max(visiblePosition, emittablePosition.get());
    if (position == Watermark.VOID) {
      clearAt(targetPosition);
    }
    while (position < targetPosition) {
      DecodedTransaction transaction = transactions.getDecoded(position + 1);
      if (transaction == null) {
        clearAt(Math.max(position + 1, targetPosition - MAX_LOOK_BACK_COUNT));
      } else if (transaction.hasDdl()) {
        clearAt(position + 1);
      } else {
        applyTransaction(transaction);
      }
    }
  }

  private void applyTransaction(DecodedTransaction transaction) {
    if (transaction.position() != position + 1) {
      throw new IllegalStateException(
          "transaction " + transaction.position() + " does not follow cache position " + position);
    }
    long stamp = positionLock.writeLock();
    try {
      for (CacheEffect effect : transaction.effects()) {
        if (effect instanceof PutRow put) {
          store.putImage(put, put.isExact());
        } else if (effect instanceof TableEffect tableEffect) {
          store.invalidateTable(tableEffect.table());
        }
      }
      position = transaction.position();
    } finally {
      positionLock.unlockWrite(stamp);
    }

    fills.removeIf(fill -> !fill.tryRecordChanges(transaction) || fill.tryAdmit(store, position));
  }

  private void clearAt(long newPosition) {

    long stamp = positionLock.writeLock();
    store.clear();
    position = newPosition;
    positionLock.unlockWrite(stamp);
    fills.clear();
    lastClearPosition = newPosition;
    clearCount.incrementAndGet();
    schemaEpoch++;
  }
}
