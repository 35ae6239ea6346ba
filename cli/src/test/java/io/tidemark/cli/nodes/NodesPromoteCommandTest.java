package io.tidemark.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.cli.cluster.Machine;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.ShardSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodesPromoteCommandTest {
  private static final List<NodeSpec> VOTERS =
      List.of(createNode("s0-a", "a"), createNode("s0-b", "b"), createNode("s0-c", "c"));

  @Test
  void observerTakesTheIdOfItsZoneAndOnlyItKeepsADirectory() {
    NodeSpec observer = createNode("s0-d", "b");

    ShardSpec shard = promoteObserver(observer, "new1", "new2@d");

    assertThat(shard.observers()).isEmpty();
    assertThat(shard.nodes())
        .extracting(
            NodeSpec::id,
            NodeSpec::generation,
            NodeSpec::host,
            NodeSpec::zone,
            node -> node.dataDirectory().toString())
        .containsExactly(
            tuple("s0-a", 2, "new1", "a", "/data/s0-a-2"),
            tuple("s0-b", 2, "host-s0-d", "b", "/data/s0-d"),
            tuple("s0-c", 2, "new2", "d", "/data/s0-c-2"));
  }

  @Test
  void refusesTwoVotersInOneZone() {
    assertThatThrownBy(() -> promoteObserver(createNode("s0-d", "remote"), "new1@remote", "new2"))
        .hasMessageContaining("both in zone 'remote'");
  }

  private static ShardSpec promoteObserver(NodeSpec observer, String... hosts) {
    return NodesPromoteCommand.createShard(
        new ShardSpec(0, "s0-a", VOTERS, List.of(observer)),
        observer,
        Stream.of(hosts).map(Machine::parse).toList());
  }

  private static NodeSpec createNode(String id, String zone) {
    return new NodeSpec(
            id, 0, "host-" + id, "0.0.0.0", Ports.DEFAULTS, Path.of("/data", id), Map.of())
        .withZone(zone);
  }
}
