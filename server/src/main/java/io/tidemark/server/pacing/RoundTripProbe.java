package io.tidemark.server.pacing;

import java.util.Arrays;

/**
 * Samples the round trip of one connection for the {@link PacingController}. Only the part above
 * the connection's own minimum counts as delay, so a distant subscriber does not look like a queue.
 * Confined to the connection's I/O thread.
 */
public final class RoundTripProbe {
  /** The median of this many samples ignores a single pause of the subscriber. */
  private static final int RECENT_SAMPLE_COUNT = 5;

  /** The own interval shrinks by this factor per sample, because it removes its own cause. */
  private static final double DECAY = 0.85;

  private final PacingController controller;

  /** Differs between connections, so that those opened together are not sampled together. */
  private final double intervalFactor;

  private final long[] recentExcessesNs = new long[RECENT_SAMPLE_COUNT];
  private int nextIndex;
  private long minIntervalNs;
  private long minRoundTripNs = Long.MAX_VALUE;
  private long requestTimeNs;
  private boolean isAwaitingResponse;

  RoundTripProbe(PacingController controller, double intervalFactor) {
    this.controller = controller;
    this.intervalFactor = intervalFactor;
    requestTimeNs = controller.getTimeNs();
  }

  /** Returns whether the next sample should be taken now. */
  public boolean isDue() {
    return !isAwaitingResponse
        && controller.getTimeNs() - requestTimeNs
            >= intervalFactor * controller.getProbeIntervalNs();
  }

  /**
   * Returns how much more this connection is delayed than the others, up to the maximum interval. A
   * subscriber that is short of CPU or packets needs less of both for fewer, larger batches, and an
   * interval of this length adds less to its latency than the delay does.
   */
  public long getMinIntervalNs() {
    return minIntervalNs;
  }

  /** Records that a frame which the peer answers is being sent. */
  public void recordRequest() {
    isAwaitingResponse = true;
    requestTimeNs = controller.getTimeNs();
  }

  /** Records the peer's response. One without a request is ignored. */
  public void recordResponse() {
    if (isAwaitingResponse) {
      isAwaitingResponse = false;
      recordSample(controller.getTimeNs() - requestTimeNs);
    }
  }

  /** Records a round trip that the kernel has measured, for a peer that answers no frame. */
  public void recordRoundTrip(long roundTripNs) {
    requestTimeNs = controller.getTimeNs();
    recordSample(roundTripNs);
  }

  private void recordSample(long roundTripNs) {
    if (minRoundTripNs != Long.MAX_VALUE) {
      // Negative if all earlier samples met a queue, which shows the gain of a trial.
      long delayNs = roundTripNs - minRoundTripNs;
      controller.recordSample(roundTripNs, delayNs);
      recentExcessesNs[nextIndex] = controller.computeExcessDelayNs(delayNs);
      nextIndex = (nextIndex + 1) % RECENT_SAMPLE_COUNT;
      long[] sortedNs = recentExcessesNs.clone();
      Arrays.sort(sortedNs);
      minIntervalNs = Math.max(sortedNs[RECENT_SAMPLE_COUNT / 2], (long) (DECAY * minIntervalNs));
    }
    minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
  }
}
