package io.tidemark.cli.cluster;

import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.ShardSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Assigns ids, ports and data directories to nodes on real machines. Immutable.
 *
 * @param firstPorts the ports of a machine's first node
 * @param parentDirectory the parent of each node's data directory
 */
record NodeLayout(Ports firstPorts, Path parentDirectory) {
  /** Added to all ports of each further node on the same host. */
  private static final int PORT_STEP = 10;

  /**
   * Returns one voter per element of {@code machines}, to follow the voters {@code existingNodes}.
   */
  List<NodeSpec> createNodes(List<NodeSpec> existingNodes, List<Machine> machines) {
    return createNodes(existingNodes, existingNodes.size(), machines);
  }

  /** Like {@link #createNodes(List, List)}, where only {@code voterCount} existing nodes vote. */
  List<NodeSpec> createNodes(List<NodeSpec> existingNodes, int voterCount, List<Machine> machines) {
    Map<String, Set<Integer>> portsByMachine = new HashMap<>();
    Function<String, Set<Integer>> getUsedPorts =
        host -> portsByMachine.computeIfAbsent(getMachineName(host), unused -> new HashSet<>());
    existingNodes.forEach(node -> getUsedPorts.apply(node.host()).addAll(node.ports().toList()));
    List<NodeSpec> nodes = new ArrayList<>();
    for (Machine machine : machines) {
      String host = machine.host();
      int index = voterCount + nodes.size();
      String id = ClusterDirectory.getNodeId(index);
      nodes.add(
          new NodeSpec(
                  id,
                  index / ShardSpec.NODES_PER_SHARD,
                  host,
                  NodeSpec.getDefaultBindHost(host),
                  reservePorts(getUsedPorts.apply(host)),
                  parentDirectory.resolve(id),
                  Map.of())
              .withZone(machine.zone()));
    }
    return nodes;
  }

  /** Returns a warning if {@code shard} cannot survive the loss of one machine. */
  static Optional<String> findPlacementWarning(ShardSpec shard) {
    return shard.nodes().stream().map(node -> getMachineName(node.host())).distinct().count()
            < ShardSpec.NODES_PER_SHARD
        ? Optional.of(
            "Warning: shard "
                + shard.shard()
                + " has several nodes on one host, and cannot survive its loss.")
        : Optional.empty();
  }

  private Ports reservePorts(Set<Integer> usedPorts) {
    for (int offset = 0; ; offset += PORT_STEP) {
      Ports ports = firstPorts.addOffset(offset);
      if (Collections.disjoint(usedPorts, ports.toList())) {
        usedPorts.addAll(ports.toList());
        return ports;
      }
    }
  }

  /** Every node also listens on 127.0.0.1, so all loopback addresses share their ports. */
  private static String getMachineName(String host) {
    return HostPort.isLoopback(host) ? "localhost" : host.toLowerCase(Locale.ROOT);
  }
}
