package io.tidemark.server.consensus;

import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * Identifies a node, its peers and its directories. Immutable.
 *
 * @param peerAddresses gives a peer's current address by its id; called for each connection
 * @param markerDirectory a memory-backed directory outside the data directory
 */
public record ConsensusConfig(
    String nodeId,
    List<String> peerIds,
    HostPort bindAddress,
    Function<String, HostPort> peerAddresses,
    Path logDirectory,
    Path markerDirectory,
    ConsensusSettings settings) {
  /** Returns the configuration of {@code node}, with fixed peer addresses. */
  public static ConsensusConfig of(NodeConfig node, ConsensusSettings settings) {
    return of(
        node, settings, peerId -> node.self().getRaftAddressOf(node.cluster().getNode(peerId)));
  }

  /** Returns the configuration of {@code node}, with peer addresses that can change. */
  public static ConsensusConfig of(
      NodeConfig node, ConsensusSettings settings, Function<String, HostPort> peerAddresses) {
    NodeSpec self = node.self();
    return new ConsensusConfig(
        self.id(),
        node.getPeers().stream().map(NodeSpec::id).toList(),
        new HostPort(self.bindHost(), self.ports().raft()),
        peerAddresses,
        self.dataDirectory().resolve("log"),
        node.getMarkerDirectory(),
        settings);
  }
}
