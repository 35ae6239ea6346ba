package io.tidemark.server.consensus;

import io.tidemark.server.log.LogSettings;
import java.time.Duration;

/**
 * The settings of Raft and of its log. Immutable.
 *
 * @param electionTimeout how long a leader and its followers may be out of contact before the
 *     leader steps down and an election can start
 * @see LogSettings
 */
public record ConsensusSettings(
    Duration electionTimeout,
    long segmentBytes,
    long retentionBytes,
    Duration retentionAge,
    long tailBytes) {
  /** Tolerates stalls of 200 ms with a wide margin, and replaces a dead leader in about 1 s. */
  public static final ConsensusSettings DEFAULTS =
      new ConsensusSettings(
          Duration.ofMillis(600), 16L << 20, 32L << 30, Duration.ofDays(7), 8L << 20);

  /** Validates the ranges. */
  public ConsensusSettings {
    if (electionTimeout.toMillis() < 100 || electionTimeout.toMillis() > 60_000) {
      throw new IllegalArgumentException(
          "electionTimeout must be from 100 ms to 60 s, found " + electionTimeout);
    }
    new LogSettings(segmentBytes, retentionBytes, retentionAge, tailBytes);
  }

  /** Returns the settings that concern the log. */
  public LogSettings toLogSettings() {
    return new LogSettings(segmentBytes, retentionBytes, retentionAge, tailBytes);
  }
}
