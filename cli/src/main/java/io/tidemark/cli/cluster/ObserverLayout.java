package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.topology.Topology;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns an id, ports and a data directory to a new observer. Immutable.
 *
 * @param existingNodes all nodes of the directory and of the topology
 */
public record ObserverLayout(ShardSpec shard, List<NodeSpec> existingNodes) {
  private static final int PORT_COUNT = Ports.DEFAULTS.toList().size();
  private static final int MIN_PORT = 1024;

  /** Returns the layout for {@code shard} that avoids all machines of both lists. */
  public static ObserverLayout of(ClusterConfig config, Topology topology, int shard) {
    return new ObserverLayout(
        config.shards().get(shard),
        Stream.concat(
                config.getMachines().stream(),
                topology.listNodes().stream().map(node -> node.toNodeSpec(shard)))
            .toList());
  }

  /** Returns an observer on {@code machine}, with the first voter's ports unless they are taken. */
  public NodeSpec createRemoteNode(Machine machine) {
    NodeSpec first = shard.nodes().get(0);
    var layout = new NodeLayout(first.ports(), PrivateFiles.getDirectory(first.dataDirectory()));
    NodeSpec node = layout.createNodes(existingNodes, List.of(machine)).get(0);
    return createNode(machine, node.bindHost(), node.ports());
  }

  /**
   * Returns an observer on this machine. Without {@code firstPort}, it takes the last ports of its
   * shard's range, or else free ones below the cluster's, because added shards need those above.
   */
  public NodeSpec createLocalNode(@Nullable String zone, @Nullable Integer firstPort) {
    NodeSpec first = shard.nodes().get(0);
    var machine = new Machine(first.host(), zone);
    IntFunction<NodeSpec> factory =
        port -> createNode(machine, first.bindHost(), Ports.startingAt(port));
    if (firstPort != null) {
      NodeSpec node = factory.apply(firstPort);
      LocalPorts.checkAvailable(node);
      return node;
    }
    Set<Integer> usedPorts =
        existingNodes.stream()
            .flatMap(node -> node.ports().toList().stream())
            .collect(Collectors.toSet());
    int shardPort =
        shard.nodes().stream().mapToInt(node -> node.ports().mysql()).min().orElseThrow();
    return IntStream.concat(
            // After a move, the lowest port no longer tells where the shard's range ends.
            IntStream.of(shardPort + LocalCluster.PORTS_PER_SHARD - PORT_COUNT)
                .filter(port -> shard.nodes().stream().allMatch(node -> node.machine() == null)),
            IntStream.iterate(
                Collections.min(usedPorts) - PORT_COUNT,
                port -> port >= MIN_PORT,
                port -> port - PORT_COUNT))
        .mapToObj(factory)
        .filter(
            node ->
                Collections.disjoint(usedPorts, node.ports().toList())
                    && LocalPorts.findUsedPort(node).isEmpty())
        .findFirst()
        .orElseThrow(
            () -> new CommandException("found no free ports for an observer; pass --base-port"));
  }

  /** Returns {@code node}, a result of this class, with the id and data directory {@code name}. */
  public static NodeSpec renameNode(NodeSpec node, String name) {
    Path dataDirectory = node.dataDirectory().resolveSibling(name);
    return new NodeSpec(
            name, node.shard(), node.host(), node.bindHost(), node.ports(), dataDirectory, Map.of())
        .withZone(node.zone());
  }

  private NodeSpec createNode(Machine machine, String bindHost, Ports ports) {
    Path siblingDirectory = shard.nodes().get(0).dataDirectory();
    // A voter keeps the directory of the observer from which it was promoted.
    String id =
        IntStream.rangeClosed('d', 'z')
            .mapToObj(letter -> "s" + shard.shard() + "-" + (char) letter)
            .filter(
                candidate ->
                    existingNodes.stream()
                        .noneMatch(
                            node ->
                                node.getMachineId().equals(candidate)
                                    || node.dataDirectory().endsWith(candidate)))
            .findFirst()
            .orElseThrow();
    return new NodeSpec(
            id,
            shard.shard(),
            machine.host(),
            bindHost,
            ports,
            siblingDirectory.resolveSibling(id),
            Map.of())
        .withZone(machine.zone());
  }
}
