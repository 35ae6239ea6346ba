package io.tidemark.server.admission;

import java.util.Arrays;

/** The round trips to one class of consumers in the current window. Thread-safe. */
final class RoundTripSamples {
  private final long[] roundTripsNs = new long[256];
  private int sampleCount;

  synchronized void addSample(long roundTripNs) {
    if (sampleCount < roundTripsNs.length) {
      roundTripsNs[sampleCount++] = roundTripNs;
    }
  }

  /**
   * Ends the window, and returns its lower tercile or {@link DelayTarget#NO_SAMPLE}. A queue on
   * this machine delays all connections, and a slow consumer only its own.
   */
  synchronized long takeLowerTercileNs(int minSampleCount) {
    Arrays.sort(roundTripsNs, 0, sampleCount);
    long roundTripNs =
        sampleCount < minSampleCount ? DelayTarget.NO_SAMPLE : roundTripsNs[sampleCount / 3];
    sampleCount = 0;
    return roundTripNs;
  }
}
