package io.tidemark.server.repair;

import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.quarantine.QuarantineReason;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The primary's access to the copies of its shard: their rows and their marks. Thread-safe. */
record ShardCopies(
    RepairContext context,
    NodeRequests<CopyRequest> copyRequests,
    NodeRequests<MarkRequest> markRequests,
    ChangeHistory history,
    DifferenceRecorder recorder,
    RepairMetrics metrics) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardCopies.class);
  private static final Duration MARK_TIMEOUT = Duration.ofSeconds(3);

  /** Returns the access to the primary and one observer, instead of the voters. */
  ShardCopies withObserver(String observerId) {
    return new ShardCopies(
        context.withObserver(observerId),
        copyRequests,
        markRequests,
        history,
        recorder,
        metrics.createObserverMetrics());
  }

  CopyGroup openGroup(String sessionId, List<String> replicaIds)
      throws SQLException, IOException, InterruptedException {
    String suffix = context.observerId() == null ? "" : "/" + context.observerId();
    return new CopyGroup(context, copyRequests, sessionId + suffix, replicaIds);
  }

  /** Like {@link #openGroup}, but fails unless all of {@code replicaIds} take part. */
  CopyGroup openCompleteGroup(String sessionId, List<String> replicaIds)
      throws SQLException, IOException, InterruptedException {
    CopyGroup copies = openGroup(sessionId, replicaIds);
    if (!copies.getReplicaIds().equals(replicaIds)) {
      copies.close();
      throw new IOException("nodes " + copies.listMissingNodeIds() + " do not respond or lag");
    }
    return copies;
  }

  MarkRequest.Marks sendMarkRequest(String nodeId, MarkRequest request)
      throws CopyException, InterruptedException {
    if (request.type() == MarkRequest.Type.LIFT && context.observerId() == null) {
      request.tables().forEach(table -> history.recordRepair(table, request.position()));
      request.tables().forEach(recorder::forgetTable);
    }
    return Json.fromBytes(
        markRequests.callNode(nodeId, request, MARK_TIMEOUT), MarkRequest.Marks.class);
  }

  MarkRequest.Marks readMarks(String nodeId) throws CopyException, InterruptedException {
    return sendMarkRequest(nodeId, MarkRequest.of(MarkRequest.Type.READ, List.of(), 0));
  }

  /**
   * Quarantines {@code table} on {@code differingIds}, whose copies differed at {@code position},
   * and on every copy outside {@code copies}. It does nothing for a difference whose cause the log
   * has. An observer's difference affects only that observer. Returns the replicas whose repair it
   * has started.
   */
  Set<String> reportDifference(
      CopyGroup copies, TableName table, Set<String> differingIds, long position)
      throws CopyException, InterruptedException {
    Set<String> unmarkedIds = new TreeSet<>();
    boolean isUnexplained = false;
    for (String replicaId : differingIds) {
      MarkRequest.Marks marks = readMarks(replicaId);
      if (marks.awaitsClone() || history.hasRepairAfter(table, position)) {
        continue;
      }
      MarkRequest.Mark mark =
          marks.marks().stream()
              .filter(other -> other.table().equals(table))
              .findAny()
              .orElse(null);
      if (mark == null || MarkRequest.Mark.isPrecautionary(mark)) {
        unmarkedIds.add(replicaId);
      } else {
        isUnexplained |= mark.reasons().contains(QuarantineReason.COMPARISON);
      }
    }
    try {
      if (context.observerId() == null && (isUnexplained || !unmarkedIds.isEmpty())) {
        Set<String> exemptIds = new TreeSet<>(copies.getNodeIds());
        exemptIds.removeAll(unmarkedIds);
        recorder.recordDifference(this, table, exemptIds);
      }
    } finally {
      // A replica can lag behind the record, or run a release that ignores it.
      for (String replicaId : unmarkedIds) {
        quarantineTable(table, replicaId, position);
      }
    }
    return unmarkedIds;
  }

  /** Quarantines a replica's table that differed at {@code position}, which starts its repair. */
  void quarantineTable(TableName table, String replicaId, long position)
      throws CopyException, InterruptedException {
    LOGGER.warn(
        "{} on node {} differs from the primary's at position {}", table, replicaId, position);
    metrics.countDifference();
    // The primary's cache is filled from the log, which need not describe its MySQL.
    context.watermarks().quarantine().invalidateCachedRows();
    sendMarkRequest(replicaId, MarkRequest.of(MarkRequest.Type.MARK, List.of(table), position));
    // A gateway can have read from that replica until now, and follows any one node.
    context.watermarks().quarantine().invalidateCachedRows();
    var invalidation = MarkRequest.of(MarkRequest.Type.INVALIDATE, List.of(), position);
    for (String observerId : context.observers().listObserverIds()) {
      if (!observerId.equals(replicaId) && context.isReplica(observerId)) {
        // No repair waits for an observer.
        markRequests.sendRequest(observerId, invalidation, MARK_TIMEOUT);
      }
    }
    for (NodeSpec voter : context.node().getPeers()) {
      if (!voter.id().equals(replicaId) && context.isReplica(voter.id())) {
        sendMarkRequest(voter.id(), invalidation);
      }
    }
  }
}
