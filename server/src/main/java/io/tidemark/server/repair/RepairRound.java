package io.tidemark.server.repair;

import io.tidemark.mysql.compare.RowKey;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.quarantine.QuarantineEnd;
import io.tidemark.server.quarantine.QuarantineReason;
import java.io.IOException;
import java.sql.DataTruncation;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.SQLSyntaxErrorException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link TableRepair} for each table of a group, and acts on the results. A replica
 * returns to {@code STRICT} after one equal comparison, and its marks are lifted after the next.
 * Not thread-safe.
 *
 * @param forcedTables the tables for which the operator has chosen the primary
 */
record RepairRound(
    ShardCopies shard,
    CopyGroup copies,
    ShardMarks marks,
    Map<TableName, RepairProgress> progressByTable,
    Set<TableName> forcedTables) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairRound.class);
  static final int REPORTED_FAILURE_COUNT = 5;

  /**
   * A table that waits for an operator or a node is compared for one twentieth of the time at most.
   */
  private static final int IDLE_FACTOR = 20;

  /** Returns those of {@code tables} that are equal on all copies and have no mark any more. */
  List<TableName> repairTables(List<TableName> tables) throws InterruptedException {
    long startNs = System.nanoTime();
    try {
      long minPosition = copies.getLatestPosition();
      Map<TableName, TableRepair> results = new LinkedHashMap<>();
      for (TableName table : tables) {
        TableRepair result = repairTable(table, minPosition);
        if (result != null) {
          results.put(table, result);
        }
      }
      if (results.size() < tables.size()) {
        results.keySet().forEach(table -> getProgress(table).recordFailure());
        return List.of();
      }
      boolean needsRound = false;
      for (String nodeId : copies.getNodeIds()) {
        needsRound |= updateMarks(nodeId, results);
      }
      Duration idleTime = Duration.ofNanos(IDLE_FACTOR * (System.nanoTime() - startNs));
      Duration delay =
          needsRound ? Duration.ZERO : shard.context().settings().tableInterval().plus(idleTime);
      tables.forEach(table -> getProgress(table).delayNextRound(delay));
      boolean isComplete =
          !needsRound
              && copies.listMissingNodeIds().isEmpty()
              && results.values().stream()
                  .allMatch(result -> isEqual(copies.getPrimaryId(), result));
      return isComplete ? tables : List.of();
    } catch (IOException e) {
      tables.forEach(table -> recordFailure(table, e));
      return List.of();
    }
  }

  /** Returns the completed round, or null if it failed. */
  private @Nullable TableRepair repairTable(TableName table, long minPosition)
      throws IOException, InterruptedException {
    RepairProgress progress = getProgress(table);
    Map<String, MarkRequest.Mark> marksByNode = marks.getMarksByNode(table);
    Map<String, String> cloneReasonsByNode = new TreeMap<>();
    TableRepair repair =
        new TableRepair(shard, copies, table, marksByNode, progress, forcedTables.contains(table));
    try (repair) {
      repair.run(minPosition);
      // One replica can receive a cause later than the other, and its mark then decides the keys.
      if (!repair.getUndecidedNodeIds().isEmpty() && hasNewKnownCause(table, marksByNode)) {
        throw new SQLTransientException("the marks of " + table + " have changed");
      }
      markUndecidedReplicas(table, repair);
    } catch (SQLException | IOException e) {
      recordFailure(table, e);
      if (isPermanent(e) && progress.recordOutcome(Objects.hashCode(e.getMessage()))) {
        Set<String> undecidedNodeIds = new TreeSet<>(marksByNode.keySet());
        for (String nodeId : repair.getOverwritableNodeIds()) {
          cloneReasonsByNode.put(nodeId, table + " cannot be repaired: " + e.getMessage());
          undecidedNodeIds.remove(nodeId);
        }
        escalateDifferences(table, cloneReasonsByNode, undecidedNodeIds, List.of());
      }
      return null;
    }
    if (progress.recordOutcome(repair.getKeyFingerprint()) && repair.getKeyFingerprint() != 0) {
      copies.getReplicaIds().stream()
          .filter(nodeId -> !repair.isSettled(nodeId))
          .forEach(
              nodeId ->
                  cloneReasonsByNode.put(
                      nodeId, "rows of " + table + " differ after their repair"));
    }
    cloneReasonsByNode.putAll(repair.getCloneReasonsByNode());
    List<String> missingNodeIds = copies.listMissingNodeIds();
    progress.setDetail(
        missingNodeIds.isEmpty() ? "repairing" : "waiting for " + missingNodeIds + " to serve");
    escalateDifferences(
        table,
        cloneReasonsByNode,
        new TreeSet<>(repair.getUndecidedNodeIds()),
        repair.getExampleKeys());
    return repair;
  }

  /**
   * Requests the clones, and leaves the rest to the operator. A node is cloned once for one
   * difference, and not while it may have the only right rows of another table.
   */
  private void escalateDifferences(
      TableName table,
      Map<String, String> cloneReasonsByNode,
      Set<String> undecidedNodeIds,
      List<RowKey> exampleKeys)
      throws IOException, InterruptedException {
    RepairProgress progress = getProgress(table);
    boolean wasUndecided = !progress.getUndecidedNodeIds().isEmpty();
    progress.setUndecidedNodeIds(undecidedNodeIds);
    progress.setEscalated(!cloneReasonsByNode.isEmpty());
    for (Map.Entry<String, String> clone : cloneReasonsByNode.entrySet()) {
      String nodeId = clone.getKey();
      if (progress.getClonedNodeIds().contains(nodeId)) {
        undecidedNodeIds.add(nodeId);
        progress.setDetail("after a clone of node " + nodeId + ", " + clone.getValue());
      } else if (progressByTable.values().stream()
          .anyMatch(other -> other.getUndecidedNodeIds().contains(nodeId))) {
        progress.setDetail(
            "the clone of node " + nodeId + " waits for the repair of the undecided tables");
      } else if (progress.mayDelayClone()
          && progressByTable.values().stream().anyMatch(RepairProgress::awaitsKeyRepair)) {
        // A clone would copy their unlogged rows without events.
        progress.setDetail("the clone of node " + nodeId + " waits for the other repairs");
      } else {
        shard.sendMarkRequest(
            nodeId,
            new MarkRequest(MarkRequest.Type.CLONE, List.of(), 0, List.of(), clone.getValue()));
        progress.getClonedNodeIds().add(nodeId);
        progress.setDetail("cloning, because " + clone.getValue());
        shard.metrics().countClone();
      }
    }
    if (!wasUndecided && !undecidedNodeIds.isEmpty()) {
      LOGGER.error(
          "{} differs between the primary and {}{}, and the primary may be the wrong copy. Run: tidemark repair --shard {} --table {} --from NODE",
          table,
          undecidedNodeIds,
          exampleKeys.isEmpty() ? "" : " in keys such as " + exampleKeys,
          shard.context().node().self().shard(),
          table);
    }
  }

  /**
   * Takes the node's marks one step further. Returns whether another round should follow at once.
   */
  private boolean updateMarks(String nodeId, Map<TableName, TableRepair> results)
      throws IOException, InterruptedException {
    boolean isPrimary = nodeId.equals(copies.getPrimaryId());
    if (!results.values().stream().allMatch(result -> result.isSettled(nodeId))) {
      return results.entrySet().stream()
          .anyMatch(
              entry ->
                  entry.getValue().getKeyFingerprint() != 0
                      && !entry.getValue().isSettled(nodeId)
                      && !getProgress(entry.getKey()).isEscalated());
    }
    List<TableName> equalTables = new ArrayList<>();
    boolean isStrict = true;
    for (Map.Entry<TableName, TableRepair> entry : results.entrySet()) {
      MarkRequest.Mark mark = marks.getMarksByNode(entry.getKey()).get(nodeId);
      if (!isEqual(nodeId, entry.getValue())) {
        narrowMark(nodeId, entry.getKey(), entry.getValue());
      } else if (mark != null) {
        equalTables.add(entry.getKey());
        isStrict &= mark.isStrict();
      }
    }
    // A primary with a mark may lack what only the missing node has, and so may its equal replica.
    // That does not hold for a rebuild, in which no replica loses rows.
    boolean needsAllNodes =
        equalTables.stream()
            .map(table -> marks.getMarksByNode(table).get(copies.getPrimaryId()))
            .filter(Objects::nonNull)
            .anyMatch(
                mark ->
                    isPrimary
                        ? !MarkRequest.Mark.isPrecautionary(mark)
                        : CopyTrust.hasKnownCause(mark));
    if (equalTables.isEmpty() || (needsAllNodes && !copies.listMissingNodeIds().isEmpty())) {
      return false;
    }
    long position =
        results.values().stream().mapToLong(TableRepair::getPosition).min().orElseThrow();
    if (!isPrimary) {
      logQuarantineEnd(nodeId, equalTables, position, isStrict);
    }
    MarkRequest.Type type = isStrict ? MarkRequest.Type.LIFT : MarkRequest.Type.RESUME_STRICT;
    return shard
        .sendMarkRequest(nodeId, MarkRequest.of(type, equalTables, position))
        .marks()
        .stream()
        .anyMatch(mark -> equalTables.contains(mark.table()));
  }

  /** Precedes the change of the marks, so that no failover can lose the record of a lifted one. */
  private void logQuarantineEnd(
      String nodeId, List<TableName> tables, long position, boolean isLift)
      throws IOException, InterruptedException {
    List<QuarantineEnd.Table> equalTables = new ArrayList<>();
    // Read again, because the replica can have been cloned since the round began.
    for (MarkRequest.Mark mark : shard.readMarks(nodeId).marks()) {
      if (tables.contains(mark.table()) && mark.firstPosition() != null) {
        equalTables.add(new QuarantineEnd.Table(mark.table(), mark.firstPosition()));
      }
    }
    if (!equalTables.isEmpty()) {
      QuarantineEnd.Kind kind = isLift ? QuarantineEnd.Kind.LIFTED : QuarantineEnd.Kind.EQUAL;
      QuarantineEndStore.commitRecord(
          shard.context().consensus(), new QuarantineEnd(kind, position, equalTables));
    }
  }

  private void markUndecidedReplicas(TableName table, TableRepair repair)
      throws IOException, InterruptedException {
    Set<String> nodeIds = repair.getUndecidedNodeIds();
    if (nodeIds.size() < shard.context().listNodeIds().size() - 1) {
      return;
    }
    for (String nodeId : nodeIds) {
      if (!CopyTrust.hasReason(
          marks.getMarksByNode(table).get(nodeId), QuarantineReason.UNDECIDED)) {
        shard.sendMarkRequest(
            nodeId,
            MarkRequest.of(MarkRequest.Type.MARK_UNDECIDED, List.of(table), repair.getPosition()));
      }
    }
  }

  private boolean hasNewKnownCause(TableName table, Map<String, MarkRequest.Mark> marksByNode)
      throws IOException, InterruptedException {
    return ShardMarks.readMarks(shard).getMarksByNode(table).entrySet().stream()
        .anyMatch(
            mark ->
                !marksByNode.containsKey(mark.getKey())
                    && CopyTrust.hasOnlyKnownCauses(mark.getValue()));
  }

  private void narrowMark(String nodeId, TableName table, TableRepair result)
      throws IOException, InterruptedException {
    Set<Key> keys = result.getUndecidedKeys();
    if (keys != null) {
      List<byte[]> encodedKeys = keys.stream().map(Key::toByteArray).toList();
      shard.sendMarkRequest(
          nodeId,
          new MarkRequest(
              MarkRequest.Type.NARROW, List.of(table), result.getPosition(), encodedKeys, ""));
      getProgress(table).setNarrowedKeys(keys);
    }
  }

  private boolean isEqual(String nodeId, TableRepair result) {
    Set<String> undecidedNodeIds = result.getUndecidedNodeIds();
    return result.isSettled(nodeId)
        && (nodeId.equals(copies.getPrimaryId())
            ? undecidedNodeIds.isEmpty()
            : !undecidedNodeIds.contains(nodeId));
  }

  private void recordFailure(TableName table, Exception failure) {
    getProgress(table).setDetail("retrying: " + failure.getMessage());
    if (getProgress(table).recordFailure() == REPORTED_FAILURE_COUNT) {
      LOGGER.warn("The repair of {} fails, and is retried: {}", table, failure.getMessage());
    }
    LOGGER.debug("A repair round of {} failed", table, failure);
  }

  /**
   * Returns whether the primary rejects a statement whatever else runs, as for a row size limit.
   */
  private static boolean isPermanent(Exception failure) {
    return failure instanceof SQLSyntaxErrorException
        || failure instanceof SQLDataException
        || failure instanceof DataTruncation
        || failure instanceof SQLIntegrityConstraintViolationException;
  }

  private RepairProgress getProgress(TableName table) {
    return Objects.requireNonNull(progressByTable.get(table), "progress");
  }
}
