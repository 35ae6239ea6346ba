package io.tidemark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.gateway.ShardRanges;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayLayoutTest {
  @Test
  void givesEachZoneAPoolForEvery16Shards() {
    Map<String, Long> sizesByPool =
        GatewayLayout.assignShards(createMachines(108), 48, null).stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.machine().zone() + " " + each.shards(), Collectors.counting()));

    assertThat(sizesByPool).hasSize(9).containsKeys("a 0-15", "b 16-31", "c 32-47");
    assertThat(sizesByPool.values()).containsOnly(12L);
  }

  @Test
  void fewGatewaysServeAllShards() {
    assertThat(GatewayLayout.assignShards(createMachines(9), 48, null))
        .extracting(GatewayLayout.Assignment::shards)
        .containsOnly("all");
  }

  @Test
  void ignoresTheCaseOfZones() {
    List<Machine> machines = List.of(Machine.parse("g1@a"), Machine.parse("g2@A"));
    assertThat(GatewayLayout.assignShards(machines, 2, 2))
        .extracting(GatewayLayout.Assignment::shards)
        .containsExactly("0", "1");
  }

  @Test
  void refusesEmptyPoolsAndRepeatedHosts() {
    assertThatThrownBy(() -> GatewayLayout.assignShards(createMachines(8), 48, 3))
        .hasMessageContaining("--shard-sets must be from 1 to 2");
    List<Machine> machines = List.of(Machine.parse("gw@a"), Machine.parse("GW@b"));
    assertThatThrownBy(() -> GatewayLayout.assignShards(machines, 1, null))
        .hasMessageContaining("listed twice");
  }

  @Test
  void normalizesShardRanges() {
    assertThat(ShardRanges.format(ShardRanges.parse(" 7, 0 - 2,1,3 "))).isEqualTo("0-3,7");
    assertThat(ShardRanges.parse("ALL")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1,", "-1", "3-2", "0..15", "0-9999999999"})
  void refusesMalformedShardRanges(String text) {
    assertThatThrownBy(() -> ShardRanges.parse(text)).isInstanceOf(IllegalArgumentException.class);
  }

  private static List<Machine> createMachines(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> Machine.parse("gw" + index + "@" + "abc".charAt(index % 3)))
        .toList();
  }
}
