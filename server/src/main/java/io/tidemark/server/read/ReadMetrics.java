package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.server.cache.RowCache;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/** The meters of the read path. Thread-safe. */
final class ReadMetrics {
  /** One in this many reads is timed, because a timer update costs more than a cached read. */
  private static final int SAMPLING_INTERVAL = 64;

  private final Counter hits;
  private final Counter misses;
  private final Counter fallbacks;
  private final Counter replayLoads;
  private final Timer latency;
  private final Map<ErrorCode, Counter> failures = new EnumMap<>(ErrorCode.class);

  ReadMetrics(
      MeterRegistry registry,
      int shard,
      RowCache cache,
      QueryScheduler scheduler,
      ReadPlanner planner) {
    hits = registry.counter("tidemark.reads", "result", "hit");
    misses = registry.counter("tidemark.reads", "result", "miss");
    fallbacks = registry.counter("tidemark.read.fallbacks");
    replayLoads = registry.counter("tidemark.read.replay.loads");
    latency =
        Timer.builder("tidemark.read.latency")
            .description("Time from receiving a read to its result, for a sample of reads")
            .serviceLevelObjectives(
                LongStream.of(
                        10, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000,
                        250_000, 1_000_000, 5_000_000)
                    .mapToObj(micros -> Duration.ofNanos(1_000 * micros))
                    .toArray(Duration[]::new))
            .register(registry);
    for (ErrorCode code : ErrorCode.values()) {
      failures.put(code, registry.counter("tidemark.read.failures", "code", code.name()));
    }
    Tags tags = Tags.of("shard", Integer.toString(shard));
    registry.gauge("tidemark.cache.bytes", tags, cache, RowCache::getSizeBytes);
    registry.gauge("tidemark.read.queued.keys", tags, scheduler, QueryScheduler::getQueuedKeyCount);
    FunctionCounter.builder("tidemark.cache.clears", cache, RowCache::getClearCount)
        .tags(tags)
        .register(registry);
    FunctionCounter.builder("tidemark.read.overlays", planner, ReadPlanner::getOverlayCount)
        .tags(tags)
        .register(registry);
    FunctionCounter.builder(
            "tidemark.cache.prefetched.rows", planner, ReadPlanner::getPrefetchedRowCount)
        .tags(tags)
        .register(registry);
    FunctionCounter.builder("tidemark.read.queries", scheduler, QueryScheduler::getBatchCount)
        .tags(tags)
        .register(registry);
  }

  static boolean drawSample() {
    return ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0;
  }

  void recordHits(int hitCount) {
    hits.increment(hitCount);
  }

  void recordMiss() {
    misses.increment();
  }

  void recordReplayLoad() {
    replayLoads.increment();
  }

  void recordFallback() {
    fallbacks.increment();
  }

  void recordLatency(long durationNs) {
    latency.record(Duration.ofNanos(durationNs));
  }

  void recordFailure(ErrorCode code) {
    requireNonNull(failures.get(code)).increment();
  }
}
