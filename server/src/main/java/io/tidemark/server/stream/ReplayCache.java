package io.tidemark.server.stream;

import io.tidemark.protocol.Token;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.watermark.Watermark;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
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

  /** Each suspended decoder holds one log chunk or one buffered transaction. */
  private static final int MAX_SUSPENDED_DECODERS =
      (int) Math.max(4, Math.min(256, Runtime.getRuntime().maxMemory() >> 25));

  private record BatchKey(Token afterToken, EventFormat format) {}

  private final CommittedLog log;
  private final Watermark emittable;
  private final Executor executor;
  private final StreamSettings settings;
  // Bounded by one load per subscription and by hasPrefetchCapacity().
  private final Map<BatchKey, CompletableFuture<EncodedBatch>> pendingLoads = new HashMap<>();
  private final Map<BatchKey, EncodedBatch> batches = new LinkedHashMap<>();
  private final Map<BatchKey, ReplayDecoder> suspendedDecoders = new LinkedHashMap<>();
  private long retainedBytes;
  private long decodedEventCount;

  ReplayCache(CommittedLog log, Watermark emittable, Executor executor, StreamSettings settings) {
    this.log = log;
    this.emittable = emittable;
    this.executor = executor;
    this.settings = settings;
  }

  /** Returns the batch that follows {@code afterToken}, whose next position must be emittable. */
  CompletableFuture<EncodedBatch> loadBatch(Token afterToken, EventFormat format) {
    var key = new BatchKey(afterToken, format);
    var load = new CompletableFuture<EncodedBatch>();
    synchronized (this) {
      EncodedBatch cached = batches.get(key);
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
      EncodedBatch batch = decoder.readBatch(Math.min(rangeEnd, emittable.get()));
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
    ReplayDecoder decoder = suspendedDecoders.remove(key);
    return decoder != null ? decoder : new ReplayDecoder(log, key.afterToken(), key.format());
  }

  private synchronized void storeBatch(BatchKey key, EncodedBatch batch, ReplayDecoder decoder) {
    pendingLoads.remove(key);
    batches.put(key, batch);
    retainedBytes += batch.getRetainedBytes();
    decodedEventCount += batch.getEventCount();
    while (retainedBytes > settings.replayCacheBytes()) {
      retainedBytes -= removeOldest(batches).getRetainedBytes();
    }
    var nextKey = new BatchKey(batch.getEndToken(), key.format());
    if (!decoder.isInTransaction() || suspendedDecoders.putIfAbsent(nextKey, decoder) != null) {
      decoder.close();
    }
    if (suspendedDecoders.size() > MAX_SUSPENDED_DECODERS) {
      removeOldest(suspendedDecoders).close();
    }
  }

  private static <V> V removeOldest(Map<BatchKey, V> map) {
    Iterator<V> values = map.values().iterator();
    V oldest = values.next();
    values.remove();
    return oldest;
  }

  private static long getRangeEnd(long position) {
    return (position + RANGE_POSITIONS - 1) / RANGE_POSITIONS * RANGE_POSITIONS;
  }
}
