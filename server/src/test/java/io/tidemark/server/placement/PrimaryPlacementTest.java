package io.tidemark.server.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.config.ConfigException;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.config.ShardSpec;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Also builds the shards of other tests. */
public class PrimaryPlacementTest {
  private static final List<String> ZONES = List.of("a", "b", "c");

  /** Returns shards whose node ids equal their zones. Each shard's first zone has its seed. */
  public static List<ShardSpec> createShards(int count, IntFunction<List<String>> zonesOfShard) {
    List<ShardSpec> shards = new ArrayList<>();
    for (int shard = 0; shard < count; shard++) {
      List<NodeSpec> nodes = new ArrayList<>();
      for (String zone : zonesOfShard.apply(shard)) {
        nodes.add(
            new NodeSpec(zone, shard, "db", "db", Ports.startingAt(7100), Path.of("/d"), Map.of())
                .withZone(zone));
      }
      shards.add(new ShardSpec(shard, nodes.get(0).id(), nodes));
    }
    return shards;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 47, 48, 200, 750})
  void spreadsEvenlyAndAnAddedShardChangesAtMostOneOther(int count) {
    Map<Integer, NodeSpec> before = assignPrimaries(count, List.of());
    Map<Integer, NodeSpec> after = assignPrimaries(count + 1, List.of());

    assertThat(countByZone(before).values())
        .allSatisfy(zoneCount -> assertThat(zoneCount).isBetween(count / 3L, (count + 2) / 3L));
    assertThat(
            before.keySet().stream()
                .filter(shard -> !Objects.equals(before.get(shard), after.get(shard))))
        .hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void keepsSeedsThatAreEvenlySpread() {
    List<ShardSpec> shards =
        createShards(
            48,
            shard -> {
              List<String> zones = new ArrayList<>(ZONES);
              Collections.rotate(zones, shard / 16);
              return zones;
            });

    assertThat(PrimaryAssignment.assignPrimaries(shards, List.of()).values())
        .extracting(NodeSpec::id)
        .containsExactlyElementsOf(shards.stream().map(ShardSpec::seedNodeId).toList());
  }

  @Test
  void spreadsOverMoreThanThreeZones() {
    Random random = new Random(1);
    List<ShardSpec> shards =
        createShards(
            200,
            shard -> {
              List<String> zones = new ArrayList<>(List.of("b", "c", "d", "e"));
              Collections.shuffle(zones, random);
              return List.of("a", zones.get(0), zones.get(1));
            });

    assertThat(countByZone(PrimaryAssignment.assignPrimaries(shards, List.of())).values())
        .hasSize(5)
        .containsOnly(40L);
  }

  @Test
  void usesOnlyThePreferredZonesThatAShardHas() {
    assertThat(countByZone(assignPrimaries(48, List.of("B", "c", "x"))))
        .isEqualTo(Map.of("b", 24L, "c", 24L));
    assertThat(countByZone(assignPrimaries(48, List.of("x"))).values()).containsOnly(16L);
    assertThat(countByZone(assignPrimaries(1, List.of("c")))).isEqualTo(Map.of("c", 1L));
  }

  @Test
  void prefersNoNodeOfTheOnlyShard() {
    assertThat(assignPrimaries(1, List.of())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 16, 17, 48, 200})
  void givesEachShardASlotThatAtMostThreeShare(int count) {
    List<ShardSpec> shards = createShards(count, shard -> ZONES);
    long[] timeMillis = {1_800_000_000_000L};
    List<PrimaryPlacement> placements =
        IntStream.range(0, count)
            .mapToObj(
                shard ->
                    PrimaryPlacement.of(
                        shard,
                        shards,
                        PlacementSettings.DEFAULTS,
                        () -> Instant.ofEpochMilli(timeMillis[0])))
            .toList();
    List<PrimaryPlacement> opened = new ArrayList<>();
    for (int second = 0; second < 2 * placements.get(0).slotCount(); second++) {
      List<PrimaryPlacement> open =
          placements.stream().filter(PrimaryPlacement::isSlotOpen).toList();
      assertThat(open).hasSizeLessThanOrEqualTo(3);
      opened.addAll(open);
      timeMillis[0] += 1000;
    }
    assertThat(opened).containsExactlyInAnyOrderElementsOf(placements);
  }

  @Test
  void readsZonesFromAListOrFromText() {
    ConfigValue list = ConfigValue.of(Map.of("primary_zones", List.of("a", "b")));
    for (Map<String, ?> section : List.of(list.toPlainMap(), Map.of("primary_zones", "a , b"))) {
      assertThat(SettingsBinder.bind(section, PlacementSettings.class))
          .isEqualTo(SettingsBinder.bind(list, PlacementSettings.class))
          .satisfies(settings -> assertThat(settings.primaryZones()).containsExactly("a", "b"));
    }
    assertThatThrownBy(
            () -> SettingsBinder.bind(Map.of("primary_zones", "a b"), PlacementSettings.class))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("zone 'a b'");
  }

  private static Map<Integer, NodeSpec> assignPrimaries(int count, List<String> primaryZones) {
    return PrimaryAssignment.assignPrimaries(createShards(count, shard -> ZONES), primaryZones);
  }

  private static Map<String, Long> countByZone(Map<Integer, NodeSpec> primaries) {
    return primaries.values().stream()
        .collect(Collectors.groupingBy(node -> requireNonNull(node.zone()), Collectors.counting()));
  }
}
