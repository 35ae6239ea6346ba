package io.tidemark.testkit.load;

import io.tidemark.testkit.workload.WorkloadKind;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The open-loop schedule of one shard: the time of a write does not depend on how long earlier
 * writes took. Thread-safe.
 */
final class WriteSchedule {
  record Slot(int writeId, long scheduledUs) {}

  /**
   * The end of the warm-up runs at the full rate. Before that, the rate rises while JVMs compile.
   */
  private static final long FULL_RATE_WARMUP_MS = 30_000;

  private static final double MIN_RATE_FRACTION = 0.05;

  private final double rampUs;
  private final double meanIntervalUs;
  private final @Nullable SplittableRandom arrivalRandom;
  private final long startUs;
  private volatile long endUs;
  private double elapsedUs;
  private int lastWriteId;

  WriteSchedule(LoadSettings settings, int shard, RunWindow window) {
    meanIntervalUs = RunClock.SECOND_US / settings.ratesPerSecond().get(shard);
    arrivalRandom =
        settings.workload() != WorkloadKind.SINGLE_ROW
            ? new SplittableRandom(settings.seed() + shard)
            : null;
    rampUs = 1000.0 * (settings.warmupMs() - FULL_RATE_WARMUP_MS);
    startUs = window.startUs();
    endUs = window.endUs();
    elapsedUs = meanIntervalUs * shard / settings.countShards();
  }

  /** Returns the next write, or null after the end. */
  synchronized @Nullable Slot claimSlot() {
    long scheduledUs = startUs + (long) elapsedUs;
    if (scheduledUs >= endUs) {
      return null;
    }
    double rateFraction = elapsedUs < rampUs ? Math.max(MIN_RATE_FRACTION, elapsedUs / rampUs) : 1;
    elapsedUs +=
        meanIntervalUs
            / rateFraction
            * (arrivalRandom == null ? 1 : arrivalRandom.nextExponential());
    return new Slot(++lastWriteId, scheduledUs);
  }

  synchronized void truncateAt(long timeUs) {
    endUs = Math.min(endUs, timeUs);
  }

  long getEndUs() {
    return endUs;
  }
}
