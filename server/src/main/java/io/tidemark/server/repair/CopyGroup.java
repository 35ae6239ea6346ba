package io.tidemark.server.repair;

import io.tidemark.mysql.compare.ComparisonConnection;
import io.tidemark.mysql.compare.RawRow;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.watermark.Watermark;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The primary and its available replicas, each with one session whose snapshots are at one
 * position. Not thread-safe.
 */
final class CopyGroup implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyGroup.class);

  /** No chunk starts in an older snapshot, because a snapshot holds back InnoDB's purge. */
  private static final Duration MAX_SNAPSHOT_AGE = Duration.ofSeconds(10);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_OPEN_ATTEMPTS = 3;

  private final RepairContext context;
  private final NodeRequests<CopyRequest> requests;
  private final String sessionId;
  private final ComparisonConnection primaryConnection;
  private final List<String> nodeIds = new ArrayList<>();
  private long position = Watermark.UNKNOWN;
  private long openTimeNs;

  /** Connects to the primary, and to those of {@code replicaIds} that respond and keep up. */
  CopyGroup(
      RepairContext context,
      NodeRequests<CopyRequest> requests,
      String sessionId,
      List<String> replicaIds)
      throws SQLException, IOException, InterruptedException {
    this.context = context;
    this.requests = requests;
    this.sessionId = sessionId;
    addNode(context.getNodeId());
    for (String replicaId : replicaIds) {
      try {
        addNode(replicaId);
      } catch (CopyException e) {
        LOGGER.debug("Comparing without {}", e.getMessage());
      }
    }
    primaryConnection = context.openConnection();
  }

  /** Returns the ids of the nodes, starting with the primary. */
  List<String> getNodeIds() {
    return Collections.unmodifiableList(nodeIds);
  }

  String getPrimaryId() {
    return nodeIds.get(0);
  }

  List<String> getReplicaIds() {
    return getNodeIds().subList(1, nodeIds.size());
  }

  /** Returns the shard's nodes that are not in the group. */
  List<String> listMissingNodeIds() {
    return context.listNodeIds().stream().filter(nodeId -> !nodeIds.contains(nodeId)).toList();
  }

  Instant getOpenTime() {
    return Instant.now().minusNanos(System.nanoTime() - openTimeNs);
  }

  /** Returns the position of the snapshots. */
  long getPosition() {
    return position;
  }

  /** Returns an upper bound of what any copy has executed. */
  long getLatestPosition() {
    return context.watermarks().durable().get();
  }

  /** Returns a connection to the primary that is outside the snapshots. */
  ComparisonConnection getPrimaryConnection() {
    return primaryConnection;
  }

  /** Opens new snapshots, unless they are recent and at or after {@code minPosition}. */
  void refreshSnapshots(long minPosition) throws IOException, InterruptedException {
    for (int attempt = 1;
        position < minPosition || System.nanoTime() - openTimeNs > MAX_SNAPSHOT_AGE.toNanos();
        attempt++) {
      try {
        openSnapshots();
      } catch (CopyException e) {
        if (attempt == MAX_OPEN_ATTEMPTS || !context.isCoordinator()) {
          throw e;
        }
      }
    }
  }

  /**
   * Opens snapshots on the replicas that contain all that the primary has executed. They are
   * comparable only in the rows that the caller has locked on the primary.
   */
  void openCurrentSnapshots() throws IOException, InterruptedException {
    position = context.watermarks().submitted().get();
    callNodes(getReplicaIds(), CopyRequest.Type.OPEN_CURRENT, position, REQUEST_TIMEOUT);
  }

  /** Returns the rows of {@code sql} by node, starting with the primary. */
  Map<String, List<RawRow>> queryAll(String sql) throws IOException, InterruptedException {
    return queryNodes(nodeIds, sql);
  }

  List<RawRow> queryNode(String nodeId, String sql) throws IOException, InterruptedException {
    return queryNodes(List.of(nodeId), sql).values().iterator().next();
  }

  Map<String, List<RawRow>> queryNodes(List<String> targetIds, String sql)
      throws IOException, InterruptedException {
    CopyRequest request = new CopyRequest(CopyRequest.Type.QUERY, sessionId, position, sql);
    Map<String, List<RawRow>> rowsByNode = new LinkedHashMap<>();
    requests
        .callNodes(targetIds, request, context.settings().queryTimeout().plus(REQUEST_TIMEOUT))
        .forEach((nodeId, response) -> rowsByNode.put(nodeId, RawRow.decodeRows(response)));
    return rowsByNode;
  }

  @Override
  public void close() {
    primaryConnection.close();
    try {
      callNodes(nodeIds, CopyRequest.Type.CLOSE, position, CopySession.HOLD_TIMEOUT);
    } catch (CopyException e) {
      LOGGER.debug("Cannot close comparison session {}: {}", sessionId, e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void addNode(String nodeId) throws CopyException, InterruptedException {
    callNodes(List.of(nodeId), CopyRequest.Type.CONNECT, position, REQUEST_TIMEOUT);
    callNodes(List.of(nodeId), CopyRequest.Type.CATCH_UP, getLatestPosition(), REQUEST_TIMEOUT);
    nodeIds.add(nodeId);
  }

  private void openSnapshots() throws CopyException, InterruptedException {
    position = Watermark.UNKNOWN;
    long minPosition = getLatestPosition();
    callNodes(nodeIds, CopyRequest.Type.CATCH_UP, minPosition, REQUEST_TIMEOUT);
    long heldPosition =
        callNodes(getReplicaIds(), CopyRequest.Type.HOLD, minPosition, CopySession.HOLD_TIMEOUT);
    long exactPosition =
        callNodes(
            List.of(getPrimaryId()),
            CopyRequest.Type.OPEN_ON_PRIMARY,
            heldPosition,
            REQUEST_TIMEOUT);
    callNodes(getReplicaIds(), CopyRequest.Type.OPEN_ON_REPLICA, exactPosition, REQUEST_TIMEOUT);
    position = exactPosition;
    openTimeNs = System.nanoTime();
  }

  /** Returns the highest of {@code minPosition} and the positions in the responses. */
  private long callNodes(
      List<String> targetIds, CopyRequest.Type type, long minPosition, Duration timeout)
      throws CopyException, InterruptedException {
    return requests
        .callNodes(targetIds, new CopyRequest(type, sessionId, minPosition, ""), timeout)
        .values()
        .stream()
        .mapToLong(response -> Json.fromBytes(response, Long.class))
        .reduce(minPosition, Math::max);
  }
}
