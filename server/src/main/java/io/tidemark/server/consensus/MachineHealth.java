package io.tidemark.server.consensus;

/**
 * How fast a node's machine has been in the last seconds, by signals that the node's own load does
 * not change. Immutable.
 *
 * @param runShare from 0 to 1, the share of time in which the node and its MySQL server could run
 * @param roundTripMicros the shortest round trip to any peer
 */
public record MachineHealth(double runShare, long roundTripMicros) {
  /** Returns a phrase for logs, of which the machine is the subject. */
  public String describe() {
    return "runs "
        + Math.round(100 * runShare)
        + "% of the time, with a round trip of "
        + roundTripMicros / 1000
        + " ms";
  }
}
