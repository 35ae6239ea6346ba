package io.tidemark.server.machine;

import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.consensus.ShardMembers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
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

  private record Sample(
      long timeNs, long totalDelayNs, CpuCounters counters, long roundTripMicros) {}

  private final List<Sample> samples = new ArrayList<>();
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
  public @Nullable MachineHealth addSample(long nowNs, CpuCounters counters) {
    // Linux can schedule MySQL in another group than the JVM, with run queues of its own.
    if (samplePingNs >= MIN_PING_SHARE * SAMPLE_INTERVAL_NS) {
      totalDelayNs += Math.max(0, samplePingNs - mysqlRunQueueNs.getAsLong());
    }
    samplePingNs = 0;
    samples.add(new Sample(nowNs, totalDelayNs, counters, minRoundTripMicros));
    minRoundTripMicros = Long.MAX_VALUE;
    while (samples.size() > 1 && nowNs - samples.get(1).timeNs() >= WINDOW_NS) {
      samples.remove(0);
    }
    Sample first = samples.get(0);
    long durationNs = nowNs - first.timeNs();
    // The minimum omits the delays of queues, which load causes.
    long roundTripMicros = samples.stream().mapToLong(Sample::roundTripMicros).min().orElseThrow();
    if (durationNs < WINDOW_NS || roundTripMicros == Long.MAX_VALUE) {
      return null;
    }
    CpuCounters start = first.counters();
    double loadDelayNs =
        RUN_QUEUE_FACTOR * (counters.runQueueNs() - start.runQueueNs())
            + counters.garbageCollectionNs()
            - start.garbageCollectionNs();
    double stallShare = Math.max(0, totalDelayNs - first.totalDelayNs() - loadDelayNs) / durationNs;
    long stealNs = counters.stealNs() - start.stealNs();
    double stealShare =
        stealNs
            / Math.max(
                MIN_DEMAND_CORES * durationNs,
                (double) (stealNs + counters.busyNs() - start.busyNs()));
    return new MachineHealth(Math.max(0, 1 - stallShare) * (1 - stealShare), roundTripMicros);
  }
}
