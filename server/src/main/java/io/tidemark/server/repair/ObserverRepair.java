package io.tidemark.server.repair;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the quarantines of one observer, once the voters have ended theirs. A table that equals the
 * primary's loses its mark. For one that still differs, the observer clones: a repair by keys locks
 * the primary's rows for several round trips, so a distant observer would delay commits. It runs on
 * the primary. Not thread-safe.
 */
final class ObserverRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObserverRepair.class);
  private static final Duration CHUNK_TIME = Duration.ofMillis(50);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(20);

  private final ShardCopies voters;
  private final ShardCopies observer;
  private final String observerId;
  private final Map<TableName, RepairProgress> progressByTable = new HashMap<>();

  ObserverRepair(ShardCopies voters, String observerId) {
    this.voters = voters;
    this.observerId = observerId;
    observer = voters.withObserver(observerId);
  }

  /** Runs one round for the tables that are due, and returns the time until the next call. */
  Duration runStep() throws IOException, InterruptedException {
    boolean hasMarks =
        observer
            .context()
            .observers()
            .findLiveObserver(observerId)
            .filter(peer -> peer.role() == NodeRole.REPLICA && peer.state().quarantineRank() > 0)
            .isPresent();
    if (!hasMarks) {
      return POLL_INTERVAL;
    }
    MarkRequest.Marks marks = observer.readMarks(observerId);
    Map<TableName, MarkRequest.Mark> marksByTable = new TreeMap<>();
    marks.marks().forEach(mark -> marksByTable.put(mark.table(), mark));
    progressByTable.keySet().retainAll(marksByTable.keySet());
    voters.history().readLog();
    boolean hasProgress = false;
    Catalog catalog = Objects.requireNonNull(voters.context().consensus().getLog().getCatalog());
    while (!marks.awaitsClone() && !marksByTable.isEmpty()) {
      // A cascade spreads a difference, so tables that foreign keys connect are lifted together.
      TableName first = marksByTable.keySet().iterator().next();
      Set<TableName> tables = new TreeSet<>(catalog.findConnectedTables(Set.of(first)));
      tables.add(first);
      List<MarkRequest.Mark> group =
          tables.stream().map(marksByTable::remove).filter(Objects::nonNull).toList();
      hasProgress |=
          tryRound(group, progressByTable.computeIfAbsent(first, table -> new RepairProgress()));
    }
    return hasProgress ? ROUND_INTERVAL : POLL_INTERVAL;
  }

  /** Delays a group that fails, so that it neither blocks the others nor occupies the primary. */
  private boolean tryRound(List<MarkRequest.Mark> group, RepairProgress progress)
      throws InterruptedException {
    if (!progress.isDue(0, List.of())) {
      return false;
    }
    try {
      boolean hasRun = runRound(group);
      progress.delayNextRound(Duration.ZERO);
      return hasRun;
    } catch (SQLException | IOException e) {
      if (progress.recordFailure() == RepairRound.REPORTED_FAILURE_COUNT) {
        LOGGER.warn(
            "The comparison of {} on observer {} fails, and is retried: {}",
            group.get(0).table(),
            observerId,
            e.getMessage());
      }
      return false;
    }
  }

  private boolean runRound(List<MarkRequest.Mark> group)
      throws SQLException, IOException, InterruptedException {
    List<TableName> tables = group.stream().map(MarkRequest.Mark::table).toList();
    if (!areVotersSettled(tables)) {
      return false;
    }
    long position;
    try (CopyGroup copies = observer.openCompleteGroup("repair", List.of(observerId))) {
      copies.refreshSnapshots(copies.getLatestPosition());
      position = copies.getPosition();
      for (TableName table : tables) {
        if (!findDifferingNodeIds(observer, copies, table).isEmpty()) {
          requestCloneIfVotersAgree(table, position);
          return true;
        }
      }
    }
    // A cause can have arisen between the first check and the snapshots.
    if (!areVotersSettled(tables)) {
      return false;
    }
    boolean isStrict = group.stream().allMatch(MarkRequest.Mark::isStrict);
    observer.sendMarkRequest(
        observerId,
        MarkRequest.of(
            isStrict ? MarkRequest.Type.LIFT : MarkRequest.Type.RESUME_STRICT, tables, position));
    return true;
  }

  /**
   * While a voter has a mark, the primary may be the wrong copy, or a repair may be about to
   * commit.
   */
  private boolean areVotersSettled(List<TableName> tables)
      throws CopyException, InterruptedException {
    ShardMarks marks = ShardMarks.readMarks(voters);
    return !marks.replicaIds().isEmpty() && Collections.disjoint(marks.listTables(), tables);
  }

  /**
   * The observer may be the first to show that the primary is wrong, which the voters then decide.
   */
  private void requestCloneIfVotersAgree(TableName table, long position)
      throws SQLException, IOException, InterruptedException {
    try (CopyGroup copies =
        voters.openGroup("witness/" + observerId, voters.context().listReplicaIds())) {
      if (copies.getReplicaIds().isEmpty()) {
        throw new IOException("no replica keeps up with the primary");
      }
      copies.refreshSnapshots(copies.getLatestPosition());
      Set<String> differingIds = findDifferingNodeIds(voters, copies, table);
      if (!differingIds.isEmpty()) {
        voters.reportDifference(copies, table, differingIds, copies.getPosition());
      } else if (areVotersSettled(List.of(table))
          && !voters.history().hasRepairAfter(table, position)) {
        observer.sendMarkRequest(
            observerId,
            new MarkRequest(
                MarkRequest.Type.CLONE,
                List.of(),
                0,
                List.of(),
                table + " differs from the voters' copies"));
        voters.metrics().countClone();
      }
    }
  }

  /**
   * Returns the replicas with the first difference in the definition or the rows of {@code table}.
   */
  private static Set<String> findDifferingNodeIds(
      ShardCopies shard, CopyGroup copies, TableName table)
      throws SQLException, IOException, InterruptedException {
    long position = copies.getPosition();
    Set<String> nodeIds =
        DefinitionComparator.compareDefinitions(copies, table).stream()
            .map(DefinitionComparator.Difference::nodeId)
            .collect(Collectors.toSet());
    if (nodeIds.isEmpty() && !DefinitionComparator.listTables(copies, table).isEmpty()) {
      var comparator = new TableComparator(shard, copies, table, CHUNK_TIME);
      while (nodeIds.isEmpty() && !comparator.isExhausted()) {
        TableComparator.Chunk chunk = comparator.compareNextChunk(copies);
        nodeIds = chunk == null ? Set.of() : chunk.differingNodeIds();
      }
    }
    // A snapshot does not hide DDL, which the copies execute at different times.
    if (shard.history().findDdlPosition(table) > position) {
      throw new SQLTransientException("DDL has changed " + table);
    }
    return nodeIds;
  }
}
