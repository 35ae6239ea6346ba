package io.tidemark.server.pacing;

import java.time.Duration;

/**
 * The bounds of a {@link PacingController}. Immutable.
 *
 * @param sendCores the CPU cores that the threads of one listener may spend on sending live events
 * @param targetInterval the longest interval while neither the CPU nor the link is the limit
 * @param maxInterval the longest interval
 */
public record PacingSettings(double sendCores, Duration targetInterval, Duration maxInterval) {}
