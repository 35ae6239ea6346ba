package io.tidemark.server.stream;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.Watermark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads and shares batches for subscribers that are behind the tail or inside a large transaction.
 * A load reads its {@link LogRange}, starts the next range's load and only then decodes, so the log
 * is read sequentially and decoded in parallel. Eviction is first-in, first-out, because the access
 * pattern is a scan. A sole subscriber's batches are evicted as soon as it has read them, because
 * every young collection would otherwise copy the whole cache. Thread-safe.
 */
final class ReplayCache {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final int PACED_EVENT_BYTES = 1024;

  /** A pending or cached batch. The cache's lock guards the mutable fields. */
  private static final class Load {
    final BatchKey key;
    final CompletableFuture<EncodedBatch> result = new CompletableFuture<>();
    // Set once this load has read a range of small transactions.
    @Nullable BatchKey nextRangeKey;
    int prefetchCount;
    long retainedBytes;
    boolean isRequested;
    boolean isPrefetched;
    boolean isPaced;

    Load(BatchKey key) {
      this.key = key;
    }
  }

  private final DecodeFailures failures;
  private final Watermark emittable;
  private final LongPredicate isInTail;
  private final BooleanSupplier hasSeveralSubscriptions;
  private final ReplayExecutor executor;
  private final BatchPacer pacer;
  private final StreamSettings settings;
  private final SuspendedReaders readers;

  // Pending loads are bounded by one per subscription, and by getMaxPrefetchCount().
  private final Map<BatchKey, Load> loads = new HashMap<>();
  private final Deque<Load> completedLoads = new ArrayDeque<>();
  // The requested loads that wait for a thread. The API keys take turns in iteration order.
  private final Map<Principal, Deque<Load>> queuedLoads = new LinkedHashMap<>();
  // Weak, so that a large batch stays shared after its eviction while any subscriber holds it.
  private final Cache<BatchKey, EncodedBatch> largeBatches =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();
  private long retainedBytes;
  private long loadedBytes;
  private long decodedEventCount;
  private @Nullable BatchKey lastRequestedKey;
  private @Nullable BatchKey nextSequentialKey;
  // The size of the batches that were requested in sequence, with no other request between them.
  private long sequentialBytes;
  // The last paced batch, which predicts the size of the next one.
  private int pacedEventCount;
  private long pacedBytes;

  ReplayCache(
      CommittedLog log,
      DecodeFailures failures,
      Watermark emittable,
      LongPredicate isInTail,
      BooleanSupplier hasSeveralSubscriptions,
      ReplayExecutor executor,
      StreamSettings settings,
      LongSupplier clockNs) {
    this.failures = failures;
    this.emittable = emittable;
    this.isInTail = isInTail;
    this.hasSeveralSubscriptions = hasSeveralSubscriptions;
    this.executor = executor;
    this.pacer = new BatchPacer(settings.prefetchEventsPerSecond(), PACED_EVENT_BYTES, clockNs);
    this.settings = settings;
    this.readers = new SuspendedReaders(log, HEAP_BYTES / 8);
  }

  /** Returns the batch of {@code key}, whose first position must be emittable. */
  synchronized CompletableFuture<EncodedBatch> loadBatch(BatchKey key, Principal principal) {
    trackRequest(key);
    EncodedBatch largeBatch = largeBatches.getIfPresent(key);
    if (largeBatch != null) {
      return CompletableFuture.completedFuture(largeBatch);
    }
    Load load = loads.get(key);
    if (load == null) {
      load = addLoad(key);
      queuedLoads.computeIfAbsent(principal, unused -> new ArrayDeque<>()).add(load);
      executor.scheduleTask(() -> runLoad(removeQueuedLoad()), 0);
    }
    load.isRequested = true;
    return load.result;
  }

  /**
   * Starts to load the batches after {@code batch}, as many as the threads have capacity for and
   * the subscriber will read before they are evicted.
   *
   * @param turnoverBytes the growth of {@link #getLoadedBytes} since the subscriber's last batch
   */
  synchronized void prefetch(EncodedBatch batch, EventFormat format, long turnoverBytes) {
    long fittingCount =
        settings.replayCacheBytes() / 2 / Math.max(turnoverBytes, batch.getRetainedBytes());
    nextSequentialKey = new BatchKey(batch.getEndToken(), format);
    sequentialBytes += batch.getRetainedBytes();
    prefetchRanges(nextSequentialKey, (int) Math.min(getMaxPrefetchCount(), fittingCount));
  }

  /** Returns the total size of all batches loaded so far. */
  synchronized long getLoadedBytes() {
    return loadedBytes;
  }

  synchronized long getDecodedEventCount() {
    return decodedEventCount;
  }

  private void trackRequest(BatchKey key) {
    if (!key.equals(nextSequentialKey)) {
      sequentialBytes = 0;
    }
    Load previous = loads.get(lastRequestedKey);
    if (sequentialBytes > settings.replayCacheBytes()
        && previous != null
        && completedLoads.removeLastOccurrence(previous)) {
      evictLoad(previous);
    }
    lastRequestedKey = key;
  }

  private void evictLoad(Load load) {
    loads.remove(load.key);
    retainedBytes -= load.retainedBytes;
  }

  private int getMaxPrefetchCount() {
    return 2 * settings.replayThreads();
  }

  private void prefetchRanges(BatchKey key, int rangeCount) {
    long position = key.getFirstPosition();
    if (rangeCount == 0
        || position > emittable.get()
        || (key.afterToken().isEndOfPosition() && isInTail.test(position))
        || largeBatches.getIfPresent(key) != null) {
      return;
    }
    Load load = loads.get(key);
    if (load == null) {
      if (loads.size() - completedLoads.size() < getMaxPrefetchCount()) {
        startPrefetch(key, rangeCount - 1);
      }
    } else if (load.nextRangeKey != null) {
      prefetchRanges(load.nextRangeKey, rangeCount - 1);
    } else {
      load.prefetchCount = Math.max(load.prefetchCount, rangeCount - 1);
    }
  }

  private Load addLoad(BatchKey key) {
    Load load = new Load(key);
    loads.put(key, load);
    return load;
  }

  private void startPrefetch(BatchKey key, int prefetchCount) {
    Load load = addLoad(key);
    load.prefetchCount = prefetchCount;
    load.isPrefetched = true;
    // Live subscribers wait for the batches within a large transaction.
    load.isPaced = key.afterToken().isEndOfPosition() && hasSeveralSubscriptions.getAsBoolean();
    executor.scheduleTask(
        () -> runLoad(load), load.isPaced ? pacer.reserveDelayNs(pacedEventCount, pacedBytes) : 0);
  }

  private synchronized Load removeQueuedLoad() {
    Principal principal = queuedLoads.keySet().iterator().next();
    Deque<Load> queue = Objects.requireNonNull(queuedLoads.remove(principal));
    Load load = queue.remove();
    if (!queue.isEmpty()) {
      queuedLoads.put(principal, queue);
    }
    return load;
  }

  private void runLoad(Load load) {
    try {
      ReplayDecoder suspended = readers.takeDecoder(load.key);
      ReplayDecoder decoder = suspended != null ? suspended : readRange(load);
      EncodedBatch batch = decoder.readBatch(LargeEventLimiter.SHARED);
      readers.suspendDecoder(new BatchKey(batch.getEndToken(), load.key.format()), decoder);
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
    LogCursor cursor = readers.takeCursor(load.key.getFirstPosition() - 1);
    var transactions = LogRange.readTransactions(cursor, emittable.get(), load.key.format());
    BatchKey nextRangeKey = load.key.moveAfter(cursor.getPosition());
    if (load.isPrefetched) {
      cursor.readAhead(task -> executor.scheduleTask(task, 0));
    }
    readers.suspendCursor(cursor);
    // Ranges after a large transaction would be evicted before the subscriber reaches them.
    if (transactions.getLast().getSizeBytes() <= TransactionEventReader.MAX_BUFFERED_LOG_BYTES) {
      synchronized (this) {
        load.nextRangeKey = nextRangeKey;
        prefetchRanges(nextRangeKey, load.prefetchCount);
      }
    }
    return new ReplayDecoder(transactions, load.key.afterToken(), load.key.format(), failures);
  }

  private synchronized void storeBatch(Load load, EncodedBatch batch) {
    if (LargeEventLimiter.isLarge(batch)) {
      largeBatches.put(load.key, batch);
    }
    load.retainedBytes = batch.getRetainedBytes();
    completedLoads.add(load);
    loadedBytes += load.retainedBytes;
    retainedBytes += load.retainedBytes;
    decodedEventCount += batch.getEventCount();
    if (load.isPaced) {
      pacedEventCount = batch.getEventCount();
      pacedBytes = load.retainedBytes;
    }
    while (retainedBytes > settings.replayCacheBytes()) {
      evictLoad(completedLoads.remove());
    }
    // A large transaction is decoded serially, so the subscriber's wake-up would add to each batch.
    if (load.isRequested
        && load.nextRangeKey == null
        && load.retainedBytes <= settings.replayCacheBytes() / 2) {
      prefetchRanges(new BatchKey(batch.getEndToken(), load.key.format()), 1);
    }
  }
}
