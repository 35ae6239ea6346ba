package io.tidemark.server.placement;

import io.tidemark.protocol.Zones;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;

/**
 * Computes each shard's preferred primary from the configuration alone, so that all nodes agree
 * without a message. See journal/decisions/primary-placement.md. Stateless.
 */
final class PrimaryAssignment {
  private PrimaryAssignment() {}

  /**
   * Returns the preferred primaries by shard number. It starts from the seeds, and changes the
   * lowest shards first, so that an added shard changes few others. It omits shards without zones,
   * and a cluster's only shard if {@code primaryZones} permits all of its nodes.
   */
  static Map<Integer, NodeSpec> assignPrimaries(List<ShardSpec> shards, List<String> primaryZones) {
    List<ShardSpec> zonedShards =
        shards.stream()
            .filter(shard -> shard.nodes().stream().allMatch(node -> node.zone() != null))
            .toList();
    Map<Integer, List<NodeSpec>> candidatesByShard = new HashMap<>();
    Map<Integer, NodeSpec> primariesByShard = new HashMap<>();
    Map<String, Integer> countsByZone = new HashMap<>();
    for (ShardSpec shard : zonedShards) {
      List<NodeSpec> candidates = listCandidates(shard, primaryZones);
      if (zonedShards.size() == 1 && candidates.size() == shard.nodes().size()) {
        return Map.of();
      }
      candidatesByShard.put(shard.shard(), candidates);
      primariesByShard.put(shard.shard(), candidates.get(0));
      countsByZone.merge(getZone(candidates.get(0)), 1, Integer::sum);
    }
    ToIntFunction<NodeSpec> getCount = node -> countsByZone.getOrDefault(getZone(node), 0);
    // Each change lowers the sum of the squared counts, so this ends.
    for (boolean hasChanged = true; hasChanged; ) {
      hasChanged = false;
      for (ShardSpec shard : zonedShards) {
        NodeSpec current = Objects.requireNonNull(primariesByShard.get(shard.shard()));
        NodeSpec best =
            Collections.min(
                Objects.requireNonNull(candidatesByShard.get(shard.shard())),
                Comparator.comparingInt(getCount));
        if (getCount.applyAsInt(current) - getCount.applyAsInt(best) > 1) {
          countsByZone.merge(getZone(current), -1, Integer::sum);
          countsByZone.merge(getZone(best), 1, Integer::sum);
          primariesByShard.put(shard.shard(), best);
          hasChanged = true;
        }
      }
    }
    return primariesByShard;
  }

  /** Lists the nodes in {@code primaryZones}, or else all, with the seed first. */
  private static List<NodeSpec> listCandidates(ShardSpec shard, List<String> primaryZones) {
    List<NodeSpec> nodes =
        shard.nodes().stream()
            .sorted(
                Comparator.comparing((NodeSpec node) -> !node.id().equals(shard.seedNodeId()))
                    .thenComparing(PrimaryAssignment::getZone))
            .toList();
    List<NodeSpec> candidates =
        nodes.stream()
            .filter(
                node -> primaryZones.stream().anyMatch(zone -> Zones.isSameZone(zone, node.zone())))
            .toList();
    return candidates.isEmpty() ? nodes : candidates;
  }

  private static String getZone(NodeSpec node) {
    return Objects.requireNonNull(node.zone()).toLowerCase(Locale.ROOT);
  }
}
