package io.tidemark.server.delivery;

import java.time.Duration;

/**
 * The parameters of the {@link FlushPacer}s of one listener. Immutable.
 *
 * @param sendCores the CPU cores that all its threads together may spend on sending live events
 */
public record PacingSettings(double sendCores, Duration targetInterval, Duration maxInterval) {
  /** Returns the settings of one of {@code threadCount} threads. */
  public PacingSettings divideAmong(int threadCount) {
    return new PacingSettings(sendCores / threadCount, targetInterval, maxInterval);
  }
}
