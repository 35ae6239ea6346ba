package io.tidemark.server.consensus;

import io.tidemark.server.config.Setting;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.log.LogSettings;
import java.time.Duration;

/**
 * The settings of Raft and of its log. The default election timeout is as long as the target of
 * writes within 2 s of a failure permits. Immutable.
 */
public record ConsensusSettings(
    @Setting(
            defaultValue = "1s",
            min = "100ms",
            max = "60s",
            description =
                "How long followers may be out of contact with the leader before an"
                    + " election. A leader without a quorum steps down after 1.25 times this")
        Duration electionTimeout,
    @Setting(
            defaultValue = "16MiB",
            min = "64KiB",
            max = "1GiB",
            description = "The size of a log file")
        long segmentBytes,
    @Setting(
            defaultValue = "32GiB",
            min = "segment_bytes * 2",
            description = "The log size above which the oldest files are deleted")
        long retentionBytes,
    @Setting(
            defaultValue = "7d",
            min = "1s",
            description = "The age at which log files are deleted")
        Duration retentionAge,
    @Setting(defaultValue = "8MiB", min = "0", description = "Memory for the newest log entries")
        long tailBytes) {
  public static final ConsensusSettings DEFAULTS =
      SettingsBinder.createDefaults(ConsensusSettings.class);

  /** Returns the settings that concern the log. */
  public LogSettings toLogSettings() {
    return new LogSettings(segmentBytes, retentionBytes, retentionAge, tailBytes);
  }
}
