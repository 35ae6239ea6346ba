package io.tidemark.server.machine;

import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.consensus.ShardMembers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link MachineHealth} from the delays of a thread that alternately sleeps and pings
 * MySQL. Load delays that thread only by run queues and garbage collections, which are therefore
 * subtracted. It reads no clock. See journal/decisions/slow-primary.md. Not thread-safe.
 */
public final class HealthEstimator {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(2);

  /** The margin covers safepoints, at which the thread waits for others that are in a run queue. */
  private static final double RUN_QUEUE_FACTOR = 1.25;

  /** The steal time of a nearly idle machine is mostly the latency of waking its cores. */
  private static final double MIN_DEMAND_CORES = 1;

  /**
   * Pings that take less than this share of the time are ignored, which saves reading MySQL's
   * threads.
   */
  private static final double MIN_PING_SHARE = 0.1;

  /** The median of this many samples changes after 750 ms, and not after one or two stalls. */
  private static final int RECENT_SAMPLE_COUNT = 5;

  /** A sample with fewer commits counts as idle, so a few large transactions are not a queue. */
  private static final int MIN_COMMIT_COUNT = 5;

  /** The number of acknowledged commits since the node started, and the sum of their latencies. */
  public record CommitTotals(long count, long latencyNs) {}

  private record Sample(
      long timeNs,
      long totalDelayNs,
      CpuCounters counters,
      CommitTotals commits,
      long roundTripMicros) {}

  private record Interval(double runShare, long commitLatencyMicros) {}

  private final List<Sample> samples = new ArrayList<>();
  private final Deque<Interval> recentIntervals = new ArrayDeque<>();
  private final LongSupplier mysqlRunQueueNs;
  private long totalDelayNs;
  private long samplePingNs;
  private long minRoundTripMicros = Long.MAX_VALUE;

  /**
   * {@code mysqlRunQueueNs} returns the longest time that a thread of MySQL has waited for a core
   * since its previous call.
   */
  public HealthEstimator(LongSupplier mysqlRunQueueNs) {
    this.mysqlRunQueueNs = mysqlRunQueueNs;
  }

  /**
   * Records by how much a sleep was too long, the time of a ping, and the peers' last round trips.
   */
  public void recordProbe(long sleepDelayNs, long pingNs, ShardMembers members) {
    totalDelayNs += sleepDelayNs;
    samplePingNs += pingNs;
    members
        .listLivePeers()
        .forEach(peer -> minRoundTripMicros = Math.min(minRoundTripMicros, peer.roundTripMicros()));
  }

  public boolean isSampleDue(long nowNs) {
    return samples.isEmpty()
        || nowNs - samples.get(samples.size() - 1).timeNs() >= SAMPLE_INTERVAL_NS;
  }

  /**
   * Returns the health in the window that ends now, or null if that is incomplete or no peer has
   * responded in it.
   */
  public @Nullable MachineHealth addSample(long nowNs, CpuCounters counters, CommitTotals commits) {
    // Linux can schedule MySQL in another group than the JVM, with run queues of its own.
    if (samplePingNs >= MIN_PING_SHARE * SAMPLE_INTERVAL_NS) {
      totalDelayNs += Math.max(0, samplePingNs - mysqlRunQueueNs.getAsLong());
    }
    samplePingNs = 0;
    var last = new Sample(nowNs, totalDelayNs, counters, commits, minRoundTripMicros);
    if (!samples.isEmpty()) {
      addInterval(samples.get(samples.size() - 1), last);
    }
    samples.add(last);
    minRoundTripMicros = Long.MAX_VALUE;
    while (samples.size() > 1 && nowNs - samples.get(1).timeNs() >= WINDOW_NS) {
      samples.remove(0);
    }
    Sample first = samples.get(0);
    // The minimum omits the delays of queues, which load causes.
    long roundTripMicros = samples.stream().mapToLong(Sample::roundTripMicros).min().orElseThrow();
    if (nowNs - first.timeNs() < WINDOW_NS || roundTripMicros == Long.MAX_VALUE) {
      return null;
    }
    return new MachineHealth(
        computeRunShare(first, last),
        computeUnstalledShare(first, last),
        computeMedian(Interval::runShare),
        roundTripMicros,
        (long) computeMedian(interval -> (double) interval.commitLatencyMicros()));
  }

  private void addInterval(Sample first, Sample last) {
    long commitCount = last.commits().count() - first.commits().count();
    long latencyNs = last.commits().latencyNs() - first.commits().latencyNs();
    recentIntervals.add(
        new Interval(
            computeRunShare(first, last),
            commitCount < MIN_COMMIT_COUNT
                ? 0
                : TimeUnit.NANOSECONDS.toMicros(latencyNs / commitCount)));
    if (recentIntervals.size() > RECENT_SAMPLE_COUNT) {
      recentIntervals.remove();
    }
  }

  private double computeMedian(ToDoubleFunction<Interval> value) {
    return recentIntervals.stream()
        .mapToDouble(value)
        .sorted()
        .toArray()[recentIntervals.size() / 2];
  }

  private static double computeRunShare(Sample first, Sample last) {
    long stealNs = last.counters().stealNs() - first.counters().stealNs();
    double demandNs =
        Math.max(
            MIN_DEMAND_CORES * (last.timeNs() - first.timeNs()),
            (double) (stealNs + last.counters().busyNs() - first.counters().busyNs()));
    return computeUnstalledShare(first, last) * (1 - stealNs / demandNs);
  }

  private static double computeUnstalledShare(Sample first, Sample last) {
    double loadDelayNs =
        RUN_QUEUE_FACTOR * (last.counters().runQueueNs() - first.counters().runQueueNs())
            + last.counters().garbageCollectionNs()
            - first.counters().garbageCollectionNs();
    double stallNs = Math.max(0, last.totalDelayNs() - first.totalDelayNs() - loadDelayNs);
    return Math.max(0, 1 - stallNs / (last.timeNs() - first.timeNs()));
  }
}
