package io.tidemark.server.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures how late a timer of this process runs. A hypervisor, a garbage collection and busy cores
 * delay the timer as they delay a round trip, and a queue on the link does not. Confined to the
 * timer's thread.
 */
final class StallMeter {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final LongSupplier clockNs;
  private final AdmissionController.Timer timer;
  private boolean isEnabled;
  private boolean isSampleScheduled;
  private long dueTimeNs;
  private long maxStallNs;
  private long previousMaxStallNs;

  StallMeter(LongSupplier clockNs, AdmissionController.Timer timer) {
    this.clockNs = clockNs;
    this.timer = timer;
  }

  /**
   * Returns the longest stall of the last two windows, because a round trip is reported after the
   * stall that it met.
   *
   * @param measuresNextWindow false while nothing is sent, which saves an idle process the wake-ups
   */
  long finishWindow(boolean measuresNextWindow) {
    long stallNs = Math.max(maxStallNs, previousMaxStallNs);
    previousMaxStallNs = maxStallNs;
    maxStallNs = 0;
    isEnabled = measuresNextWindow;
    scheduleSample();
    return stallNs;
  }

  private void scheduleSample() {
    if (isEnabled && !isSampleScheduled) {
      isSampleScheduled = true;
      dueTimeNs = clockNs.getAsLong() + SAMPLE_INTERVAL_NS;
      timer.scheduleTask(this::takeSample, SAMPLE_INTERVAL_NS);
    }
  }

  private void takeSample() {
    isSampleScheduled = false;
    maxStallNs = Math.max(maxStallNs, clockNs.getAsLong() - dueTimeNs);
    scheduleSample();
  }
}
