package io.tidemark.testkit.fleet;

import io.tidemark.testkit.load.RunClock;

/**
 * Keeps a clock at a remote clock's time with Cristian's algorithm. A sample's error is at most
 * half its round trip, and grows with the clocks' drift. A new sample is applied only if its error
 * is smaller, so queueing delay under load does not disturb the clock. Thread-safe.
 */
final class ClockSynchronizer {
  private static final double MAX_DRIFT = 50e-6;

  private final RunClock clock;
  private double sampleErrorUs = Double.POSITIVE_INFINITY;
  private long sampleTimeUs;
  private double maxErrorUs;
  private long minRoundTripUs = Long.MAX_VALUE;

  ClockSynchronizer(RunClock clock) {
    this.clock = clock;
  }

  /** Processes {@code remoteUs}, which was read between two local times. */
  synchronized void addSample(long sentUs, long remoteUs, long receivedUs) {
    long roundTripUs = receivedUs - sentUs;
    double currentErrorUs = sampleErrorUs + MAX_DRIFT * (remoteUs - sampleTimeUs);
    minRoundTripUs = Math.min(minRoundTripUs, roundTripUs);
    maxErrorUs = Math.max(maxErrorUs, currentErrorUs);
    if (roundTripUs / 2.0 < currentErrorUs) {
      clock.shiftTime(remoteUs - (sentUs + roundTripUs / 2));
      sampleErrorUs = roundTripUs / 2.0;
      sampleTimeUs = remoteUs;
    }
  }

  /** Starts the interval that {@link #getReport} describes. */
  synchronized void resetReport() {
    maxErrorUs = sampleErrorUs;
  }

  synchronized ClockReport getReport() {
    return new ClockReport(Math.ceil(maxErrorUs) / 1e3, minRoundTripUs / 1e3);
  }
}
