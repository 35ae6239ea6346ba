package io.tidemark.server.consensus;

import io.tidemark.server.log.LogSettings;
import java.time.Duration;

/**
 * The settings of Raft and of its log. Immutable.
 *
 * @param electionTimeout how long followers may be out of contact with their leader before they
 *     start an election
 * @see LogSettings
 */
public record ConsensusSettings(
    Duration electionTimeout,
    long segmentBytes,
    long retentionBytes,
    Duration retentionAge,
    long tailBytes) {
  /** The election timeout is as long as the target of writes within 2 s of a failure permits. */
  public static final ConsensusSettings DEFAULTS =
      new ConsensusSettings(
          Duration.ofSeconds(1), 16L << 20, 32L << 30, Duration.ofDays(7), 8L << 20);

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
