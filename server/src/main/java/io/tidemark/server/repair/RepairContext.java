package io.tidemark.server.repair;

import io.tidemark.mysql.compare.ComparisonConnection;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.sql.SQLException;
import java.util.List;

/** The parts of a node that comparisons and repairs use. Thread-safe. */
public record RepairContext(
    NodeConfig node,
    RepairSettings settings,
    Consensus consensus,
    MysqlEndpoint mysql,
    Watermarks watermarks,
    ServingState servingState) {

  String getNodeId() {
    return node.self().id();
  }

  /** Returns the ids of the shard's nodes. */
  List<String> listNodeIds() {
    return node.getShardSpec().nodes().stream().map(NodeSpec::id).toList();
  }

  /** Returns the ids of the peers that serve as replicas. */
  List<String> listReplicaIds() {
    return consensus
        .getMembers()
        .listLivePeers()
        .filter(peer -> peer.role() == NodeRole.REPLICA)
        .map(PeerStatus::nodeId)
        .sorted()
        .toList();
  }

  /** Returns whether this node directs the shard's comparisons and repairs. */
  boolean isCoordinator() {
    return servingState.getRole() == NodeRole.PRIMARY;
  }

  ComparisonConnection openConnection() throws SQLException {
    return new ComparisonConnection(mysql, settings.queryTimeout());
  }
}
