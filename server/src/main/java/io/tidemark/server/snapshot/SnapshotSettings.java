package io.tidemark.server.snapshot;

import io.tidemark.server.config.Setting;
import io.tidemark.server.config.SettingsBinder;

/**
 * The limits of snapshots on one node. One API key can have half of {@code maxSnapshots}.
 * Immutable.
 */
public record SnapshotSettings(
    @Setting(
            defaultValue = {"cores / 2", "heap / 512MiB"},
            defaultMin = "1",
            defaultMax = "2",
            description = "Threads and MySQL connections that all snapshots share")
        int scanThreads,
    @Setting(
            defaultValue = "heap / 16MiB",
            defaultMin = "2",
            defaultMax = "128",
            min = "2",
            description = "Snapshots in progress")
        int maxSnapshots,
    @Setting(
            defaultValue = "heap / 16",
            defaultMax = "128MiB",
            description = "Memory for one pass over a table without a primary key")
        long keylessRangeBytes,
    @Setting(
            defaultValue = "250000",
            description =
                "The rate of all snapshots together while the node has other subscribers."
                    + " Rows above 320 bytes count in proportion")
        int rowsPerSecond) {
  public static final SnapshotSettings DEFAULTS =
      SettingsBinder.createDefaults(SnapshotSettings.class);
}
