package io.tidemark.server.pacing;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Selects the interval between two deliveries of live events to one subscriber, for all listeners
 * of a node or gateway. A delivery costs the same packets and system calls whatever its size, so
 * the interval is the longest of three: one that grows with the number of subscribers, one that
 * keeps a thread within its CPU budget, and the {@link LinkLimit}. See
 * journal/decisions/link-pacing.md. Thread-safe.
 */
public final class PacingController {
  /**
   * The number of subscribers that get the target interval. The sum of the waiting time and a cost
   * per delivery is lowest at an interval that follows the square root of their number.
   */
  private static final double TARGET_SINK_COUNT = 100;

  /**
   * Beyond this interval, only measured delay is a reason to stretch, and the CPU budget is not.
   */
  private static final long MAX_CPU_INTERVAL_NS = 10_000_000;

  private static final long WINDOW_NS = 100_000_000;
  private static final int MIN_WINDOW_SAMPLES = 12;
  private static final int MAX_WINDOW_SAMPLES = 256;

  /** The mean time between two probes of the process. */
  private static final long PROBE_SPACING_NS = 3_000_000;

  private static final long MIN_PROBE_INTERVAL_NS = 50_000_000;

  /** Its multiples modulo 1 are evenly spread, however many there are. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private final LongSupplier clockNs;
  private final double sendCores;
  private final long targetIntervalNs;
  private final long maxIntervalNs;
  private final LinkLimit linkLimit;
  private final AtomicInteger sinkCount = new AtomicInteger();
  private final AtomicInteger probeCount = new AtomicInteger();
  private final long[] delaysNs = new long[MAX_WINDOW_SAMPLES];
  private final long[] roundTripsNs = new long[MAX_WINDOW_SAMPLES];
  private int sampleCount;
  private long windowStartNs;
  private volatile long localIntervalNs;
  private volatile long queueingDelayNs;
  private volatile long roundTripNs;

  public PacingController(PacingSettings settings, LongSupplier clockNs, MeterRegistry registry) {
    this.clockNs = clockNs;
    sendCores = settings.sendCores();
    maxIntervalNs = settings.maxInterval().toNanos();
    targetIntervalNs = Math.min(maxIntervalNs, settings.targetInterval().toNanos());
    windowStartNs = clockNs.getAsLong();
    linkLimit = new LinkLimit(maxIntervalNs, windowStartNs);
    registerMetrics(registry);
  }

  /** Creates the probe of one connection. */
  public RoundTripProbe createProbe() {
    return new RoundTripProbe(this, 0.5 + (probeCount.getAndIncrement() * GOLDEN_RATIO) % 1);
  }

  /** Returns whether there are so many subscribers that they mostly receive the same batches. */
  public boolean hasLargeFanOut() {
    return sinkCount.get() >= TARGET_SINK_COUNT;
  }

  long getTimeNs() {
    return clockNs.getAsLong();
  }

  void addSinks(int count) {
    sinkCount.addAndGet(count);
  }

  long getProbeIntervalNs() {
    return Math.max(MIN_PROBE_INTERVAL_NS, sinkCount.get() * PROBE_SPACING_NS);
  }

  /** Returns the interval that the link needs, over which deliveries must also be spread. */
  long getLinkIntervalNs(long nowNs) {
    return linkLimit.getIntervalNs(sinkCount.get(), nowNs);
  }

  /**
   * Returns one thread's interval if the link is not the limit.
   *
   * @param framesPerPoll the fraction of the thread's polls that find events, times the shards
   * @param roundCostNs the time that the listener's threads need to poll each of their sinks once
   */
  long computeLocalIntervalNs(double framesPerPoll, double roundCostNs) {
    double fanOut = Math.min(1, sinkCount.get() * framesPerPoll / TARGET_SINK_COUNT);
    double fanOutIntervalNs = targetIntervalNs * Math.sqrt(fanOut);
    long cpuIntervalNs = Math.min(MAX_CPU_INTERVAL_NS, (long) (roundCostNs / sendCores));
    long intervalNs = Math.min(maxIntervalNs, Math.max((long) fanOutIntervalNs, cpuIntervalNs));
    localIntervalNs = intervalNs;
    return intervalNs;
  }

  /** Returns the current interval; the threads' own can differ by their CPU costs. */
  long getIntervalNs() {
    return Math.max(localIntervalNs, getLinkIntervalNs(getTimeNs()));
  }

  /** Returns the part of one connection's delay that the others do not share, as an interval. */
  long computeExcessDelayNs(long delayNs) {
    return Math.max(0, Math.min(maxIntervalNs, delayNs - queueingDelayNs));
  }

  /** Records a round trip that has just ended, of which {@code delayNs} exceeds the minimum. */
  synchronized void recordSample(long sampleRoundTripNs, long delayNs) {
    long nowNs = getTimeNs();
    if (nowNs - sampleRoundTripNs - windowStartNs < 0) {
      return; // It started under an earlier interval.
    }
    delaysNs[sampleCount] = delayNs;
    roundTripsNs[sampleCount++] = sampleRoundTripNs;
    if (sampleCount == MAX_WINDOW_SAMPLES
        || (sampleCount >= MIN_WINDOW_SAMPLES && nowNs - windowStartNs >= WINDOW_NS)) {
      Arrays.sort(delaysNs, 0, sampleCount);
      Arrays.sort(roundTripsNs, 0, sampleCount);
      // A queue at this machine delays all connections, and a slow consumer only its own.
      var window =
          new LinkLimit.Window(
              roundTripsNs[0],
              delaysNs[sampleCount / 3],
              delaysNs[sampleCount / 2],
              roundTripsNs[sampleCount / 2]);
      queueingDelayNs = Math.max(0, window.medianDelayNs());
      roundTripNs = window.medianRoundTripNs();
      sampleCount = 0;
      int count = Math.max(1, sinkCount.get());
      windowStartNs = nowNs + linkLimit.recordWindow(window, localIntervalNs, count, nowNs);
    }
  }

  private void registerMetrics(MeterRegistry registry) {
    Gauge.builder("tidemark.pacing.interval.seconds", () -> getIntervalNs() / 1e9)
        .description("The interval between two deliveries of live events to one subscriber")
        .register(registry);
    Gauge.builder("tidemark.pacing.round.trip.seconds", () -> roundTripNs / 1e9)
        .description("The median round trip to subscribers")
        .register(registry);
    Gauge.builder("tidemark.pacing.queueing.delay.seconds", () -> queueingDelayNs / 1e9)
        .description("The median part of a round trip above its connection's minimum")
        .register(registry);
    FunctionCounter.builder("tidemark.pacing.trials", linkLimit, LinkLimit::getTrialCount)
        .description("Trials of a longer interval")
        .register(registry);
    FunctionCounter.builder("tidemark.pacing.stretches", linkLimit, LinkLimit::getStretchCount)
        .description("Trials that lowered the queueing delay enough to keep their interval")
        .register(registry);
  }
}
