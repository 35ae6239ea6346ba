package io.tidemark.server.placement;

import io.tidemark.protocol.Zones;
import io.tidemark.server.config.Setting;
import io.tidemark.server.config.SettingsBinder;
import java.time.Duration;
import java.util.List;

/** Where primaries belong, and when they move there. Immutable. */
public record PlacementSettings(
    @Setting(
            defaultValue = "",
            description =
                "The zones over which [primaries are spread](zones.md#primaries), such as `[a, b]`. Without any, all zones")
        List<String> primaryZones,
    @Setting(
            defaultValue = "1m",
            min = "0s",
            max = "24h",
            description =
                "How long all nodes of a shard must have served before its primary moves to the preferred one. 0s turns this off")
        Duration balanceAfter,
    @Setting(
            defaultValue = "1h",
            min = "0s",
            max = "8760h",
            description = "How long a primary stays where `switchover` has put it")
        Duration switchoverHold,
    @Setting(
            defaultValue = "500",
            min = "1",
            description =
                "From this many commits a second, a shard waits 30 times as long before its primary moves to the preferred one")
        int busyCommitRate) {
  public static final PlacementSettings DEFAULTS =
      SettingsBinder.createDefaults(PlacementSettings.class);

  public PlacementSettings {
    primaryZones = List.copyOf(primaryZones);
    primaryZones.forEach(Zones::checkName);
  }
}
