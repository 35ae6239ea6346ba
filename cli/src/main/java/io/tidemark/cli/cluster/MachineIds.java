package io.tidemark.cli.cluster;

import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The names of the voters' certificates and services, which differ from their ids after a move.
 * Immutable.
 */
public record MachineIds(Map<String, String> machineIdsByVoter) {
  /** Reads them from {@code topology}, or else from {@code directory} if that has a cluster. */
  public static MachineIds of(Optional<Topology> topology, ClusterDirectory directory) {
    List<NodeSpec> voters =
        topology
            .map(
                known ->
                    known.shards().stream()
                        .flatMap(shard -> shard.toShardSpec().nodes().stream())
                        .toList())
            .orElseGet(
                () -> directory.isInitialized() ? directory.loadConfig().getVoters() : List.of());
    return new MachineIds(
        voters.stream().collect(Collectors.toMap(NodeSpec::id, NodeSpec::getMachineId)));
  }

  public String getMachineId(String nodeId) {
    return machineIdsByVoter.getOrDefault(nodeId, nodeId);
  }
}
