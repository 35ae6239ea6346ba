package io.tidemark.client.internal.routing;

/**
 * A clock that stands still while the client itself does not run. Failure detection uses it, so
 * that a garbage collection pause or an overloaded event loop is not taken for a silent node. Not
 * thread-safe.
 */
public final class TickClock {
  private final long maxStepNs;
  private long lastTickNs;
  private long previousTimeNs;
  private long timeNs;

  public TickClock(long maxStepNs, long systemTimeNs) {
    this.maxStepNs = maxStepNs;
    lastTickNs = systemTimeNs;
  }

  /** Runs a tick, and returns the time since the last one that this clock does not count. */
  public long advanceTime(long systemTimeNs) {
    long skippedNs = Math.max(0, systemTimeNs - lastTickNs - maxStepNs);
    previousTimeNs = timeNs;
    timeNs = interpolateTimeNs(systemTimeNs);
    lastTickNs = systemTimeNs;
    return skippedNs;
  }

  /** Returns whether {@code durationNs}, and one whole tick, have passed since {@code startNs}. */
  boolean hasElapsed(long startNs, long durationNs) {
    return startNs < previousTimeNs && timeNs - startNs >= durationNs;
  }

  /** Returns the time that a tick at {@code systemTimeNs} would set. */
  long interpolateTimeNs(long systemTimeNs) {
    return timeNs + Math.min(systemTimeNs - lastTickNs, maxStepNs);
  }

  public long getTimeNs() {
    return timeNs;
  }
}
