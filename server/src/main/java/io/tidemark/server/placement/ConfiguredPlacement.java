package io.tidemark.server.placement;

import io.tidemark.protocol.Zones;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.ConfigException;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.SettingsBinder;
import java.time.InstantSource;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's {@link PrimaryPlacement}, which follows the topology and the {@code placement} settings
 * without a restart. Thread-safe.
 */
public final class ConfiguredPlacement implements Supplier<PrimaryPlacement> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfiguredPlacement.class);

  private final Supplier<NodeConfig> configs;
  private NodeConfig config;
  private PrimaryPlacement placement;

  /** {@code configs} returns the same instance until the configuration changes. */
  public ConfiguredPlacement(Supplier<NodeConfig> configs) {
    this.configs = configs;
    config = configs.get();
    placement = computePlacement(config, PlacementSettings.DEFAULTS);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A deep comparison would grow with the shard count.
  public synchronized PrimaryPlacement get() {
    NodeConfig current = configs.get();
    if (current != config) {
      config = current;
      placement = computePlacement(current, placement.settings());
    }
    return placement;
  }

  private static PrimaryPlacement computePlacement(NodeConfig config, PlacementSettings previous) {
    ClusterConfig cluster = config.cluster();
    PlacementSettings settings = previous;
    try {
      settings = SettingsBinder.bind(cluster.settings().get("placement"), PlacementSettings.class);
    } catch (ConfigException e) {
      LOGGER.warn("Keeping the previous placement settings: {}", e.getMessage());
    }
    for (String zone : settings.primaryZones()) {
      if (cluster.getNodes().stream().noneMatch(node -> Zones.isSameZone(zone, node.zone()))) {
        LOGGER.warn("placement.primary_zones lists zone '{}', which has no node", zone);
      }
    }
    return PrimaryPlacement.of(
        config.self().shard(), cluster.shards(), settings, InstantSource.system());
  }
}
