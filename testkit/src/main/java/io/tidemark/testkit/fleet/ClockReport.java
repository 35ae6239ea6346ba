package io.tidemark.testkit.fleet;

/**
 * How well workers' clocks matched the coordinator's. Immutable.
 *
 * @param maxErrorMs the bound on one worker's offset; a latency involves two workers' clocks
 * @param roundTripMs the shortest round trip to the coordinator, of the most distant worker
 */
public record ClockReport(double maxErrorMs, double roundTripMs) {
  ClockReport mergeWith(ClockReport other) {
    return new ClockReport(
        Math.max(maxErrorMs, other.maxErrorMs), Math.max(roundTripMs, other.roundTripMs));
  }
}
