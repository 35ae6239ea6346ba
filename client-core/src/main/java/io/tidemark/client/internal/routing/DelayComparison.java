package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Compares a standby node with the active one, from pairs of delays. Each direction is a cumulative
 * sum test (CUSUM) of the delays' log ratio. One sample has a bounded weight, so that a single
 * pause decides nothing, and delays that both nodes have, such as the client's own, cancel out. It
 * reads no clock. Not thread-safe.
 */
final class DelayComparison {
  /** Added to both delays of a ratio, so that differences well below it do not count. */
  private static final double DELAY_OFFSET_NS = (double) MILLISECONDS.toNanos(5);

  /** A log ratio up to this, a ratio of 1.5, is evidence that the nodes are equal. */
  private static final double TOLERANCE = 0.4;

  private static final double MAX_LOG_RATIO = 2;
  private static final double MAX_EVIDENCE = 6;
  private static final double DECISIVE_EVIDENCE = 4;
  private static final double SUSPICIOUS_EVIDENCE = 1;

  /** A standby without samples needs seven equal ones before it counts as good. */
  private static final double INITIAL_STANDBY_EVIDENCE = 3;

  private static final double GOOD_STANDBY_EVIDENCE = 0.5;
  private static final double AVERAGE_WEIGHT = 0.3;
  private static final double BASELINE_WEIGHT = 0.02;

  /**
   * How long each node took to respond with a position that the other had reported.
   *
   * @param activeStallNs the part of {@code activeNs} that the connection's own queue cannot
   *     explain, because the node waited for the position or sent nothing
   */
  record Sample(long standbyNs, long activeNs, long activeStallNs) {}

  private double activeEvidence;
  private double activeStallEvidence;
  private double standbyEvidence = INITIAL_STANDBY_EVIDENCE;
  private boolean isStandbySlow;
  private double activeAverageNs;
  private double standbyAverageNs;
  private double standbyBaselineNs = Double.NaN;
  private long lastStandbyNs;

  void addSample(Sample sample) {
    double logRatio = computeLogRatio(sample.activeNs(), (double) sample.standbyNs());
    activeEvidence = accumulate(activeEvidence, logRatio);
    // A long queue on a slow link also has gaps between its packets.
    long stallNs = 2 * sample.activeStallNs() >= sample.activeNs() ? sample.activeStallNs() : 0;
    activeStallEvidence =
        accumulate(activeStallEvidence, computeLogRatio(stallNs, (double) sample.standbyNs()));
    standbyEvidence = accumulate(standbyEvidence, -logRatio);
    isStandbySlow = standbyEvidence >= DECISIVE_EVIDENCE || (isStandbySlow && standbyEvidence > 0);

    lastStandbyNs = sample.standbyNs();
    activeAverageNs += AVERAGE_WEIGHT * (sample.activeNs() - activeAverageNs);
    if (Double.isNaN(standbyBaselineNs)) {
      standbyAverageNs = (double) lastStandbyNs;
      standbyBaselineNs = standbyAverageNs;
    }
    standbyAverageNs += AVERAGE_WEIGHT * (lastStandbyNs - standbyAverageNs);
    standbyBaselineNs += BASELINE_WEIGHT * (standbyAverageNs - standbyBaselineNs);
    standbyBaselineNs = Math.min(standbyBaselineNs, standbyAverageNs);
  }

  /** Continues with another active node, which is not slower than the previous one. */
  void restart() {
    activeEvidence = 0;
    activeStallEvidence = 0;
    activeAverageNs = 0;
  }

  /** Requires new samples before the standby counts as good. */
  void revokeGoodVerdict() {
    standbyEvidence = Math.max(standbyEvidence, INITIAL_STANDBY_EVIDENCE);
  }

  void markStandbySlow() {
    standbyEvidence = MAX_EVIDENCE;
    isStandbySlow = true;
  }

  /** Returns how strongly the samples suggest that the active node is the slower one. */
  double getActiveEvidence() {
    return activeEvidence;
  }

  boolean isActiveSuspect() {
    return activeEvidence >= SUSPICIOUS_EVIDENCE;
  }

  /** Returns whether the active node is slower, possibly only by the client's own queue. */
  boolean isActiveSlow() {
    return activeEvidence >= DECISIVE_EVIDENCE;
  }

  /** Returns whether the active node is slower even without the connection's queue. */
  boolean isActiveStalling() {
    return activeStallEvidence >= DECISIVE_EVIDENCE;
  }

  /** Returns whether the active node's recent delays are too short to hide a fault. */
  boolean isActiveProvenFast() {
    return activeAverageNs < DELAY_OFFSET_NS;
  }

  boolean isStandbySlow() {
    return isStandbySlow;
  }

  /** Returns whether the standby has shown that it is as fast as the active node. */
  boolean isStandbyGood() {
    return !isStandbySlow && standbyEvidence < GOOD_STANDBY_EVIDENCE;
  }

  boolean isStandbyUndecided() {
    return !isStandbySlow && !isStandbyGood();
  }

  /** Returns whether the latest samples of a slow standby confirm that. */
  boolean isStandbyStillSlow() {
    return isStandbySlow && standbyEvidence >= DECISIVE_EVIDENCE;
  }

  /** Returns whether the active node's clients wait longer than this one would on the standby. */
  boolean isDelayShared(long activeMedianNs, long standbyMedianNs) {
    return computeLogRatio(activeMedianNs, Math.max(standbyAverageNs, (double) standbyMedianNs))
        > TOLERANCE;
  }

  /** Returns whether {@code delayNs} is significantly longer than the standby's recent delays. */
  boolean exceedsStandbyDelay(long delayNs) {
    return computeLogRatio(delayNs, standbyAverageNs) > TOLERANCE;
  }

  /** Returns the fraction of the recent delay that a move would save, from 0 to 1. */
  double computeGain() {
    return Math.max(0, 1 - computeRatio(getRecentStandbyNs(), activeAverageNs));
  }

  /** Returns 1 while the standby has its usual delay, and less as new clients slow it down. */
  double computeStandbyHeadroom() {
    return Math.min(1, computeRatio(standbyBaselineNs, getRecentStandbyNs()));
  }

  private double getRecentStandbyNs() {
    return Math.max(standbyAverageNs, (double) lastStandbyNs);
  }

  private static double computeRatio(double firstNs, double secondNs) {
    return (firstNs + DELAY_OFFSET_NS) / (secondNs + DELAY_OFFSET_NS);
  }

  private static double computeLogRatio(long firstNs, double secondNs) {
    double logRatio = Math.log(computeRatio((double) firstNs, secondNs));
    return Math.max(-MAX_LOG_RATIO, Math.min(MAX_LOG_RATIO, logRatio));
  }

  private static double accumulate(double evidence, double logRatio) {
    return Math.max(0, Math.min(MAX_EVIDENCE, evidence + logRatio - TOLERANCE));
  }
}
