package io.tidemark.server.role;

import io.tidemark.server.config.Setting;
import io.tidemark.server.config.SettingsBinder;
import java.time.Duration;

/** Timeouts and intervals of the roles. Immutable. */
public record RoleSettings(
    @Setting(
            defaultValue = "1500ms",
            min = "100ms",
            description =
                "How long MySQL may take to answer a health check before a primary fails"
                    + " over or a replica stops serving")
        Duration mysqlTimeout,
    @Setting(
            defaultValue = "30s",
            min = "100ms",
            description = "How long MySQL may stay unresponsive before the node restarts it")
        Duration mysqlRestartTimeout,
    @Setting(
            defaultValue = "3s",
            min = "100ms",
            description = "How long a node without a leader keeps its streams open")
        Duration leaderTimeout,
    @Setting(
            defaultValue = "5m",
            min = "1s",
            description = "How long a primary goes on serving after SIGTERM while its replicas lag")
        Duration handoverTimeout,
    @Setting(
            defaultValue = "5s",
            min = "0s",
            max = "1h",
            description =
                "How long the primary's machine may be much slower than a replica's before that replica takes over; down to a 25th of it while commits are very slow. 0s turns this off")
        Duration slowPrimaryTimeout,
    @Setting(
            defaultValue = "1ms",
            min = "0ms",
            max = "20ms",
            description =
                "The minimum time between two checks of what the primary has made visible,"
                    + " at most 20ms. It delays events on a busy shard by up to that much; each"
                    + " millisecond saves 0.1 to 0.2 cores at 1,458 transactions a second")
        Duration visibilityInterval) {
  public static final RoleSettings DEFAULTS = SettingsBinder.createDefaults(RoleSettings.class);
}
