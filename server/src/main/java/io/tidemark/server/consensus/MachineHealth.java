package io.tidemark.server.consensus;

/**
 * How fast a node's machine has been in the last seconds. The node's own load changes only {@code
 * commitLatencyMicros}. Immutable.
 *
 * @param runShare from 0 to 1, the share of time in which the node and its MySQL server could run
 * @param unstalledShare {@code runShare} without the reduction for steal time
 * @param recentRunShare the median run share of the last few samples, which reacts within a second
 *     and ignores a single stall
 * @param roundTripMicros the shortest round trip to any peer
 * @param commitLatencyMicros the median of those samples' mean commit latencies, or 0 if the node
 *     acknowledges hardly any commits
 */
public record MachineHealth(
    double runShare,
    double unstalledShare,
    double recentRunShare,
    long roundTripMicros,
    long commitLatencyMicros) {
  /** Returns the lower of the two run shares, which is what a new primary could count on. */
  public double computeMinRunShare() {
    return Math.min(runShare, recentRunShare);
  }

  /** Returns a phrase for logs, of which the machine is the subject. */
  public String describe() {
    return "runs "
        + Math.round(100 * computeMinRunShare())
        + "% of the time, with a round trip of "
        + roundTripMicros / 1000
        + " ms"
        + (commitLatencyMicros == 0 ? "" : " and commits of " + commitLatencyMicros / 1000 + " ms");
  }
}
