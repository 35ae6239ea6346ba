package io.tidemark.server.stream;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.watermark.Watermark;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Loads batches for subscribers that are behind the tail or inside a large transaction. Batches
 * never cross a multiple of {@link #RANGE_POSITIONS}, so subscribers with different starts converge
 * on the same batches, and several ranges can be decoded in parallel. Eviction is first-in,
 * first-out, because the access pattern is a scan. Thread-safe.
 */
final class ReplayCache {
  static final int RANGE_POSITIONS = 256;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long MAX_SUSPENDED_BYTES = HEAP_BYTES / 8;

  /** A suspended decoder holds one log chunk, in addition to its current binlog event. */
  private static final long DECODER_OVERHEAD_BYTES = 1 << 20;

  private record SuspendedDecoder(ReplayDecoder decoder, long retainedBytes) {}

  private record BatchKey(Token afterToken, EventFormat format) {}

  private final CommittedLog log;
  private final DecodeFailures failures;
  private final Watermark emittable;
  private final Executor executor;
  private final StreamSettings settings;
  // Bounded by one load per subscription and by hasPrefetchCapacity().
  private final Map<BatchKey, CompletableFuture<EncodedBatch>> pendingLoads = new HashMap<>();
  // Weak, so that a batch stays shared after its eviction for as long as a subscriber holds it.
  private final Cache<BatchKey, EncodedBatch> reachableBatches =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();
  private final Queue<EncodedBatch> retainedBatches = new ArrayDeque<>();
  private final LargeEventLimiter limiter =
      new LargeEventLimiter(HEAP_BYTES / 4, Duration.ofSeconds(10));
  private final Map<BatchKey, SuspendedDecoder> suspendedDecoders = new LinkedHashMap<>();
  private long retainedBytes;
  private long suspendedBytes;
  private long decodedEventCount;

  ReplayCache(
      CommittedLog log,
      DecodeFailures failures,
      Watermark emittable,
      Executor executor,
      StreamSettings settings) {
    this.log = log;
    this.failures = failures;
    this.emittable = emittable;
    this.executor = executor;
    this.settings = settings;
  }

  /** Returns the batch that follows {@code afterToken}, whose next position must be emittable. */
  CompletableFuture<EncodedBatch> loadBatch(Token afterToken, EventFormat format) {
    var key = new BatchKey(afterToken, format);
    var load = new CompletableFuture<EncodedBatch>();
    synchronized (this) {
      EncodedBatch cached = reachableBatches.getIfPresent(key);
      if (cached != null) {
        return CompletableFuture.completedFuture(cached);
      }
      CompletableFuture<EncodedBatch> pending = pendingLoads.putIfAbsent(key, load);
      if (pending != null) {
        return pending;
      }
    }
    executor.execute(() -> runLoad(key, load));
    return load;
  }

  /** Starts to load the batches after {@code afterToken}, unless the threads have enough work. */
  void prefetch(Token afterToken, EventFormat format) {
    if (!afterToken.isEndOfPosition()) {
      if (hasPrefetchCapacity()) {
        loadBatch(afterToken, format);
      }
      return;
    }
    // The last, incomplete range is left to the tail.
    long position = afterToken.position();
    for (int rangeCount = 0;
        rangeCount < 2 * settings.replayThreads()
            && getRangeEnd(position + 1) <= emittable.get()
            && hasPrefetchCapacity();
        rangeCount++) {
      loadBatch(Token.endOf(afterToken.historyId(), afterToken.shard(), position), format);
      position = getRangeEnd(position + 1);
    }
  }

  synchronized long getDecodedEventCount() {
    return decodedEventCount;
  }

  private synchronized boolean hasPrefetchCapacity() {
    return pendingLoads.size() < 2 * settings.replayThreads();
  }

  private void runLoad(BatchKey key, CompletableFuture<EncodedBatch> load) {
    ReplayDecoder decoder = takeDecoder(key);
    try {
      long rangeEnd = getRangeEnd(LogEventReader.getNextPosition(key.afterToken()));
      EncodedBatch batch = decoder.readBatch(Math.min(rangeEnd, emittable.get()), limiter);
      storeBatch(key, batch, decoder);
      load.complete(batch);
    } catch (RuntimeException | OutOfMemoryError e) {
      decoder.close();
      synchronized (this) {
        pendingLoads.remove(key);
      }
      load.completeExceptionally(e);
    }
  }

  private synchronized ReplayDecoder takeDecoder(BatchKey key) {
    SuspendedDecoder suspended = suspendedDecoders.remove(key);
    if (suspended == null) {
      return new ReplayDecoder(log, failures, key.afterToken(), key.format());
    }
    suspendedBytes -= suspended.retainedBytes();
    return suspended.decoder();
  }

  private synchronized void storeBatch(BatchKey key, EncodedBatch batch, ReplayDecoder decoder) {
    pendingLoads.remove(key);
    reachableBatches.put(key, batch);
    retainedBatches.add(batch);
    retainedBytes += batch.getRetainedBytes();
    decodedEventCount += batch.getEventCount();
    while (retainedBytes > settings.replayCacheBytes()) {
      retainedBytes -= retainedBatches.remove().getRetainedBytes();
    }
    var nextKey = new BatchKey(batch.getEndToken(), key.format());
    var suspended =
        new SuspendedDecoder(decoder, DECODER_OVERHEAD_BYTES + decoder.getLastRowBytes());
    if (decoder.isInTransaction() && suspendedDecoders.putIfAbsent(nextKey, suspended) == null) {
      suspendedBytes += suspended.retainedBytes();
    } else {
      decoder.close();
    }
    while (suspendedBytes > MAX_SUSPENDED_BYTES && suspendedDecoders.size() > 1) {
      takeDecoder(suspendedDecoders.keySet().iterator().next()).close();
    }
  }

  private static long getRangeEnd(long position) {
    return (position + RANGE_POSITIONS - 1) / RANGE_POSITIONS * RANGE_POSITIONS;
  }
}
