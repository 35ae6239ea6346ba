package io.tidemark.server.pacing;

/**
 * Samples the round trip of one connection for the {@link PacingController}. Only the part above
 * the connection's own minimum counts as delay, so a distant subscriber does not look like a queue.
 * Confined to the connection's I/O thread.
 */
public final class RoundTripProbe {
  private final PacingController controller;

  /** Differs between connections, so that those opened together are not sampled together. */
  private final double intervalFactor;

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
      controller.recordSample(roundTripNs, roundTripNs - minRoundTripNs);
    }
    minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
  }
}
