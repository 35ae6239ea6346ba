package io.tidemark.server.delivery;

import io.tidemark.server.limit.RateLimiter;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.Watermark;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads and shares batches for subscribers that are behind the tail. A load reads its {@link
 * LogRange}, starts the next range's load and only then decodes, so the log is read sequentially
 * and decoded in parallel. A sole subscriber's batches are evicted as soon as it has read them,
 * because every young collection would otherwise copy the whole cache. A load omits the bulk
 * transactions that its subscriber rejects. If another subscriber needs one of them, a complete
 * batch replaces the first. Thread-safe.
 */
final class ReplayCache implements BatchLoader {
  private static final int PACED_EVENT_BYTES = 1024;

  /** After this many bytes without another request, a subscriber counts as the sole one. */
  private static final long MAX_SEQUENTIAL_BYTES = 32 << 20;

  /** A pending batch. The cache's lock guards the mutable fields. */
  private static final class Load {
    final BatchKey key;
    final EventFilter filter;
    final CompletableFuture<@Nullable EncodedBatch> result = new CompletableFuture<>();
    // Set once this load has read its range.
    @Nullable BatchKey nextRangeKey;
    int prefetchCount;

    boolean isPrefetched;
    boolean isPaced;

    Load(BatchKey key, EventFilter filter) {
      this.key = key;
      this.filter = filter;
    }
  }

  private final DecodeFailures failures;
  private final Watermark released;
  private final LongPredicate isInTail;
  private final BooleanSupplier hasSeveralSubscriptions;
  private final ReplayExecutor executor;
  private final ReplayQueue queue;
  private final RateLimiter prefetchLimiter;
  private final StreamSettings settings;
  private final BatchCache cache;
  private final SuspendedCursors cursors;
  private final SuspendedDecoders decoders = new SuspendedDecoders();

  // Pending loads are bounded by one per subscription, and by getMaxPrefetchCount().
  private final Map<BatchKey, Load> loads = new HashMap<>();
  private long decodedEventCount;
  private @Nullable BatchKey lastRequestedKey;
  private @Nullable BatchKey nextSequentialKey;
  // The size of the batches that were requested in sequence, with no other request between them.
  private long sequentialBytes;
  // The last paced batch, which predicts the size of the next one.
  private long pacedPermitCount;

  ReplayCache(
      CommittedLog log,
      DecodeFailures failures,
      Watermark released,
      LongPredicate isInTail,
      BooleanSupplier hasSeveralSubscriptions,
      ReplayExecutor executor,
      ReplayQueue queue,
      StreamSettings settings,
      LongSupplier clockNs) {
    this.failures = failures;
    this.released = released;
    this.isInTail = isInTail;
    this.hasSeveralSubscriptions = hasSeveralSubscriptions;
    this.executor = executor;
    this.queue = queue;
    this.prefetchLimiter = new RateLimiter(settings.prefetchEventsPerSecond(), clockNs);
    this.settings = settings;
    this.cache = new BatchCache(settings.replayCacheBytes());
    this.cursors = new SuspendedCursors(log);
  }

  @Override
  public synchronized CompletableFuture<@Nullable EncodedBatch> loadBatch(
      BatchKey key, Principal principal, EventFilter filter) {
    trackRequest(key);
    EncodedBatch cached = cache.findBatch(key);
    if (cached != null && cached.isCompleteFor(filter)) {
      return CompletableFuture.<@Nullable EncodedBatch>completedFuture(cached);
    }
    Load pending = loads.get(key);
    if (pending != null) {
      return pending.result;
    }
    Load load = addLoad(key, cached == null ? filter : EventFilter.ALL);
    queue.submitTask(principal, key.getFirstPosition(), () -> runLoad(load));
    return load.result;
  }

  @Override
  public synchronized void prefetchBatches(
      BatchKey key, long maxBatchCount, Principal principal, EventFilter filter) {
    nextSequentialKey = key;
    prefetchRanges(key, filter, (int) Math.min(getMaxPrefetchCount(), maxBatchCount));
  }

  @Override
  public BatchCache getCache() {
    return cache;
  }

  synchronized long getDecodedEventCount() {
    return decodedEventCount;
  }

  private void trackRequest(BatchKey key) {
    EncodedBatch previous = lastRequestedKey == null ? null : cache.findBatch(lastRequestedKey);
    if (lastRequestedKey == null || !key.equals(nextSequentialKey)) {
      sequentialBytes = 0;
    } else if (previous != null) {
      sequentialBytes += previous.getRetainedBytes();
      if (sequentialBytes > Math.min(MAX_SEQUENTIAL_BYTES, cache.getCapacityBytes())) {
        cache.evictBatch(lastRequestedKey);
      }
    }
    lastRequestedKey = key;
  }

  private int getMaxPrefetchCount() {
    return 2 * settings.replayThreads();
  }

  private void prefetchRanges(BatchKey key, EventFilter filter, int rangeCount) {
    long position = key.getFirstPosition();
    if (rangeCount == 0
        || position > released.get()
        || (key.afterToken().isEndOfPosition() && isInTail.test(position))) {
      return;
    }
    EncodedBatch cached = cache.findBatch(key);
    Load load = loads.get(key);
    if (cached != null && cached.isCompleteFor(filter)) {
      prefetchRanges(key.moveAfter(cached), filter, rangeCount - 1);
    } else if (load == null) {
      if (loads.size() < getMaxPrefetchCount()) {
        startPrefetch(addLoad(key, cached == null ? filter : EventFilter.ALL), rangeCount - 1);
      }
    } else if (load.nextRangeKey != null) {
      prefetchRanges(load.nextRangeKey, filter, rangeCount - 1);
    } else {
      load.prefetchCount = Math.max(load.prefetchCount, rangeCount - 1);
    }
  }

  private Load addLoad(BatchKey key, EventFilter filter) {
    Load load = new Load(key, filter);
    loads.put(key, load);
    return load;
  }

  private void startPrefetch(Load load, int prefetchCount) {
    load.prefetchCount = prefetchCount;
    load.isPrefetched = true;
    // Live subscribers wait for the batches within a large transaction.
    load.isPaced =
        load.key.afterToken().isEndOfPosition() && hasSeveralSubscriptions.getAsBoolean();
    executor.scheduleTask(
        () -> runLoad(load), load.isPaced ? prefetchLimiter.reserveDelayNs(pacedPermitCount) : 0);
  }

  private void runLoad(Load load) {
    try {
      ReplayDecoder suspended = decoders.takeDecoder(load.key);
      ReplayDecoder decoder = suspended != null ? suspended : readRange(load);
      synchronized (this) {
        load.nextRangeKey = load.key.moveAfter(decoder.getLastPosition());
        prefetchRanges(load.nextRangeKey, load.filter, load.prefetchCount);
      }
      EncodedBatch batch = decoder.readBatch(ReplayDecoder.TARGET_BATCH_BYTES, load.filter);
      decoders.suspendDecoder(load.key.moveAfter(batch), decoder);
      storeBatch(load, batch);
      load.result.complete(batch);
    } catch (RuntimeException | Error e) {
      synchronized (this) {
        loads.remove(load.key);
      }
      load.result.completeExceptionally(failures.handleFailure(e, load.key.getFirstPosition()));
    }
  }

  private ReplayDecoder readRange(Load load) {
    LogCursor cursor = cursors.takeCursor(load.key.getFirstPosition() - 1);
    var transactions = LogRange.readTransactions(cursor, released.get(), load.key.format());

    if (load.isPrefetched) {
      cursor.readAhead(task -> executor.scheduleTask(task, 0));
    }
    cursors.suspendCursor(cursor);
    return new ReplayDecoder(transactions, load.key.afterToken(), load.key.format(), failures);
  }

  private synchronized void storeBatch(Load load, EncodedBatch batch) {
    loads.remove(load.key);
    cache.addBatch(load.key.afterToken(), load.key.format(), batch);
    decodedEventCount += batch.getEventCount();
    if (load.isPaced) {
      pacedPermitCount =
          Math.max(batch.getEventCount(), batch.getRetainedBytes() / PACED_EVENT_BYTES);
    }
  }
}
