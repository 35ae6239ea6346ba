package io.tidemark.server.repair;

import io.tidemark.mysql.compare.ComparisonConnection;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ObserverLinks;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a node that comparisons and repairs use. Thread-safe.
 *
 * @param observerId the one observer that is compared with the primary, or null to compare the
 *     voters. An observer is never in the voters' comparison, so it neither decides nor delays it
 */
public record RepairContext(
    NodeConfig node,
    RepairSettings settings,
    Consensus consensus,
    ObserverLinks observers,
    MysqlEndpoint mysql,
    Watermarks watermarks,
    ServingState servingState,
    @Nullable String observerId) {
  private static final Duration MAX_ROUND_TRIP = Duration.ofMillis(400);

  /** Creates the context that compares the voters. */
  public RepairContext(
      NodeConfig node,
      RepairSettings settings,
      Consensus consensus,
      ObserverLinks observers,
      MysqlEndpoint mysql,
      Watermarks watermarks,
      ServingState servingState) {
    this(node, settings, consensus, observers, mysql, watermarks, servingState, null);
  }

  RepairContext withObserver(String newObserverId) {
    return new RepairContext(
        node, settings, consensus, observers, mysql, watermarks, servingState, newObserverId);
  }

  String getNodeId() {
    return node.self().id();
  }

  /** Returns the ids of the nodes that a complete comparison has. */
  List<String> listNodeIds() {
    return observerId != null
        ? List.of(getNodeId(), observerId)
        : node.getShardSpec().nodes().stream().map(NodeSpec::id).toList();
  }

  /** Returns those of {@link #listNodeIds} that serve as replicas. */
  List<String> listReplicaIds() {
    return listNodeIds().stream().filter(this::isReplica).sorted().toList();
  }

  /** Returns whether another voter or an observer serves as a replica. */
  boolean isReplica(String nodeId) {
    return consensus
        .getMembers()
        .findPeer(nodeId)
        .or(() -> observers.findLiveObserver(nodeId))
        .filter(peer -> !peer.isStale() && peer.role() == NodeRole.REPLICA)
        .isPresent();
  }

  /** Returns whether this node directs the shard's comparisons and repairs. */
  boolean isCoordinator() {
    return servingState.getRole() == NodeRole.PRIMARY;
  }

  /**
   * Returns {@code queryTime} plus the time that a distant observer's response takes, and some
   * slack.
   */
  Duration addNetworkTime(Duration queryTime) {
    long roundTripNs =
        Optional.ofNullable(observerId)
            .flatMap(observers::findLiveObserver)
            .map(
                peer ->
                    Math.min(
                        TimeUnit.MICROSECONDS.toNanos(peer.roundTripMicros()),
                        MAX_ROUND_TRIP.toNanos()))
            .orElse(0L);
    return queryTime.plusNanos(roundTripNs + roundTripNs / 4);
  }

  /** Sends a request to a service of another voter or of an observer. */
  CompletableFuture<byte[]> sendRequest(
      String nodeId, String serviceName, byte[] request, Duration timeout) {
    return node.getShardSpec().isVoter(nodeId)
        ? consensus.sendRequest(nodeId, serviceName, request, timeout)
        : observers.sendRequest(nodeId, serviceName, request, timeout);
  }

  ComparisonConnection openConnection() throws SQLException {
    return new ComparisonConnection(mysql, settings.queryTimeout());
  }
}
