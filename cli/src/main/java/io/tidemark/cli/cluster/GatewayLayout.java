package io.tidemark.cli.cluster;

import io.tidemark.server.gateway.ShardRanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides gateway machines into pools, so that each zone has one for every shard set. Stateless.
 */
final class GatewayLayout {
  /** A gateway decodes every event of its shards, which limits their number. */
  private static final int DEFAULT_SET_SIZE = 16;

  /** One gateway, with the value of its {@code --shards}. Immutable. */
  record Assignment(Machine machine, String shards) {}

  private GatewayLayout() {}

  /**
   * Gives each zone's machines the shard sets in turn.
   *
   * @param setCount null for sets of up to 16 shards, as far as every pool then has two gateways
   * @throws IllegalArgumentException for a repeated host, or if a pool would be empty
   */
  static List<Assignment> assignShards(
      List<Machine> machines, int shardCount, @Nullable Integer setCount) {
    int minZoneSize =
        machines.stream()
            .collect(Collectors.groupingBy(GatewayLayout::getZoneKey))
            .values()
            .stream()
            .mapToInt(List::size)
            .min()
            .orElseThrow(() -> new IllegalArgumentException("expected at least one host"));
    int fullSetCount = (shardCount + DEFAULT_SET_SIZE - 1) / DEFAULT_SET_SIZE;
    int count = setCount == null ? Math.max(1, Math.min(fullSetCount, minZoneSize / 2)) : setCount;
    if (count < 1 || count > Math.min(shardCount, minZoneSize)) {
      throw new IllegalArgumentException(
          "--shard-sets must be from 1 to %d, for %d shards and %d gateways in the smallest zone"
              .formatted(Math.min(shardCount, minZoneSize), shardCount, minZoneSize));
    }
    Set<String> hosts = new HashSet<>();
    Map<String, Integer> countsByZone = new HashMap<>();
    List<Assignment> assignments = new ArrayList<>();
    for (Machine machine : machines) {
      if (!hosts.add(machine.host().toLowerCase(Locale.ROOT))) {
        throw new IllegalArgumentException("host " + machine.host() + " is listed twice");
      }
      int set = (countsByZone.merge(getZoneKey(machine), 1, Integer::sum) - 1) % count;
      IntStream shards = IntStream.range(shardCount * set / count, shardCount * (set + 1) / count);
      assignments.add(
          new Assignment(
              machine, ShardRanges.format(count == 1 ? List.of() : shards.boxed().toList())));
    }
    return assignments;
  }

  private static String getZoneKey(Machine machine) {
    return Objects.requireNonNullElse(machine.zone(), "").toLowerCase(Locale.ROOT);
  }
}
