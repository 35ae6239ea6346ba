package io.tidemark.server.repair;

import io.tidemark.mysql.compare.RowKey;
import io.tidemark.mysql.compare.TableLayout;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.quarantine.QuarantineReason;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One round of a table's repair: a comparison, and the repair of the keys that it lists. Not
 * thread-safe.
 */
final class TableRepair implements AutoCloseable {
  private static final Duration CHUNK_TIME = Duration.ofMillis(50);

  /**
   * The keys of one transaction. A keyless table is scanned for each, so it takes all that are
   * listed.
   */
  private static final int BATCH_KEY_COUNT = 250;

  /** With more undecided keys, the replicas refuse the whole table. */
  private static final int MAX_NARROWED_KEY_COUNT = 4000;

  private final ShardCopies shard;
  private final CopyGroup copies;
  private final TableName table;
  private final Map<String, MarkRequest.Mark> marksByNode;
  private final RepairProgress progress;
  private final boolean isForced;
  private final Set<String> markedNodeIds = new HashSet<>();
  private final Set<String> unsettledNodeIds = new HashSet<>();
  private final Set<String> undecidedNodeIds = new TreeSet<>();
  private final Map<String, String> cloneReasonsByNode = new HashMap<>();
  private final List<RowKey> exampleKeys = new ArrayList<>();
  private CopyTrust trust;
  private @Nullable Set<Key> undecidedKeys = new HashSet<>();
  private @Nullable KeyRepairer repairer;
  private boolean hasUndecidedKey;
  private long position;
  private long keyFingerprint;

  /**
   * Prepares a round.
   *
   * @param isForced whether the operator has chosen the primary as the right copy
   */
  TableRepair(
      ShardCopies shard,
      CopyGroup copies,
      TableName table,
      Map<String, MarkRequest.Mark> marksByNode,
      RepairProgress progress,
      boolean isForced) {
    this.shard = shard;
    this.copies = copies;
    this.table = table;
    this.marksByNode = marksByNode;
    this.progress = progress;
    this.isForced = isForced;
    trust = CopyTrust.fromMarks(copies, marksByNode, isForced);
  }

  void run(long minPosition) throws SQLException, IOException, InterruptedException {
    copies.refreshSnapshots(minPosition);
    position = copies.getPosition();
    if (compareDefinitions() && !DefinitionComparator.listTables(copies, table).isEmpty()) {
      compareRows();
    }
    // The rows that differ may have moved to another table, or the new definition was not compared.
    if (shard.history().findDdlPosition(table) > position) {
      throw new SQLTransientException("DDL has changed " + table);
    }
  }

  /** Returns the position at or after which all was compared. */
  long getPosition() {
    return position;
  }

  /**
   * Returns whether the node needs no further round. The primary is settled if all replicas are.
   */
  boolean isSettled(String nodeId) {
    return nodeId.equals(copies.getPrimaryId())
        ? unsettledNodeIds.isEmpty()
        : !unsettledNodeIds.contains(nodeId);
  }

  /** Returns the replicas that have a difference for which the primary may be the wrong copy. */
  Set<String> getUndecidedNodeIds() {
    return undecidedNodeIds;
  }

  /** Returns the keys of those differences, or null if keys cannot describe them. */
  @Nullable Set<Key> getUndecidedKeys() {
    return undecidedKeys;
  }

  /** Returns some undecided keys, for a message. */
  List<RowKey> getExampleKeys() {
    return exampleKeys;
  }

  /** Returns the replicas against which the primary is known to be right. */
  Set<String> getOverwritableNodeIds() {
    return trust.overwritableIds();
  }

  Map<String, String> getCloneReasonsByNode() {
    return cloneReasonsByNode;
  }

  /** Returns a hash of the set of keys that differed. */
  long getKeyFingerprint() {
    return keyFingerprint;
  }

  @Override
  public void close() throws SQLException, IOException {
    if (repairer != null) {
      repairer.close();
    }
  }

  /** Returns whether the definitions are equal. */
  private boolean compareDefinitions() throws IOException, InterruptedException {
    List<DefinitionComparator.Difference> differences =
        DefinitionComparator.compareDefinitions(copies, table);
    reportDifference(
        differences.stream()
            .map(DefinitionComparator.Difference::nodeId)
            .collect(Collectors.toSet()));
    for (DefinitionComparator.Difference difference : differences) {
      String nodeId = difference.nodeId();
      widenMark(nodeId);
      undecidedKeys = null;
      unsettledNodeIds.addAll(copies.getReplicaIds());
      cloneReasonsByNode.putIfAbsent(
          nodeId, "the " + difference.aspect() + " of " + table + " differ");
    }
    boolean losesNothing =
        differences.stream().noneMatch(DefinitionComparator.Difference::canLoseData);
    if (!trust.mayOverwrite(cloneReasonsByNode.keySet(), nodeId -> losesNothing)) {
      undecidedNodeIds.addAll(cloneReasonsByNode.keySet());
      cloneReasonsByNode.clear();
    }
    return differences.isEmpty();
  }

  private void compareRows() throws SQLException, IOException, InterruptedException {
    TableComparator comparator = new TableComparator(shard, copies, table, CHUNK_TIME);
    if (CopyTrust.hasReason(
        marksByNode.get(copies.getPrimaryId()), QuarantineReason.IN_PLACE_REBUILD)) {
      RenumberingCheck check = progress.getRenumberingCheck();
      trust =
          trust.withOverwritableIds(
              check.findOverwritableIds(shard, copies, comparator.getLayout()));
    }
    if (comparator.getLayout().hasUnsearchableKey()) {
      // An upsert can displace any differing row, so all must be decided and saved before the
      // first.
      runPass(comparator, trust.protectAllReplicas(), /* defersUpserts= */ false);
      if (hasUndecidedKey || undecidedNodeIds.isEmpty()) {
        return;
      }
      unsettledNodeIds.addAll(undecidedNodeIds);
      undecidedNodeIds.clear();
      comparator.restart();
      runPass(comparator, trust, /* defersUpserts= */ true);
      if (hasUndecidedKey) {
        return;
      }
      comparator.restart();
    }
    runPass(comparator, trust, /* defersUpserts= */ false);
  }

  private void runPass(TableComparator comparator, CopyTrust passTrust, boolean defersUpserts)
      throws SQLException, IOException, InterruptedException {
    TableLayout layout = comparator.getLayout();
    for (TableComparator.Chunk chunk = comparator.compareNextChunk(copies);
        chunk != null;
        chunk = comparator.compareNextChunk(copies)) {
      Set<String> nodeIds = chunk.differingNodeIds();
      if (!nodeIds.isEmpty()) {
        reportDifference(nodeIds);
        comparator.listKeys(
            copies,
            chunk,
            keys -> repairKeys(layout, List.copyOf(keys), nodeIds, passTrust, defersUpserts));
      }
    }
  }

  private boolean repairKeys(
      TableLayout layout,
      List<RowKey> keys,
      Set<String> nodeIds,
      CopyTrust passTrust,
      boolean defersUpserts)
      throws SQLException, IOException, InterruptedException {
    if (repairer == null) {
      repairer = KeyRepairer.open(shard, copies.getReplicaIds(), layout, this::checkTrust);
    }
    int batchSize = layout.isKeyless() ? keys.size() : BATCH_KEY_COUNT;
    for (int start = 0; start < keys.size(); start += batchSize) {
      List<RowKey> batch = keys.subList(start, Math.min(keys.size(), start + batchSize));
      batch.forEach(key -> keyFingerprint += new SplittableRandom(key.hashCode()).nextLong());
      KeyRepairer.Result result = repairer.repairKeys(batch, passTrust, progress, defersUpserts);
      shard.metrics().countRepairedKeys(result.repairedKeyCount());
      addUndecidedKeys(result, layout);
      hasUndecidedKey |= result.undecided().stream().anyMatch(key -> !key.isRepairable(trust));
      // A writer may have moved a differing row to another key since it was listed.
      if (result.hasDecidedKeys()) {
        unsettledNodeIds.addAll(nodeIds);
      }
      if (result.hasDecidedKeys()
          || !progress.getNarrowedKeys().containsAll(result.undecidedEventKeys())) {
        for (String nodeId : nodeIds) {
          widenMark(nodeId);
        }
      }
    }
    return true;
  }

  /** A transaction that a copy has applied since its marks were read can have added a reason. */
  private void checkTrust() throws SQLException, IOException, InterruptedException {
    Map<String, MarkRequest.Mark> currentMarks = new HashMap<>();
    for (String nodeId : copies.getNodeIds()) {
      shard.readMarks(nodeId).marks().stream()
          .filter(mark -> mark.table().equals(table))
          .forEach(mark -> currentMarks.put(nodeId, mark));
    }
    if (!CopyTrust.fromMarks(copies, currentMarks, isForced)
        .permitsAllOf(CopyTrust.fromMarks(copies, marksByNode, isForced))) {
      throw new SQLTransientException("the marks of " + table + " have changed");
    }
  }

  private void addUndecidedKeys(KeyRepairer.Result result, TableLayout layout) {
    for (KeyDifference difference : result.undecided()) {
      undecidedNodeIds.addAll(difference.listDifferingNodeIds());
      if (!layout.isKeyless() && exampleKeys.size() < CheckReport.MAX_EXAMPLE_KEYS) {
        exampleKeys.add(difference.key());
      }
    }
    if (undecidedKeys != null) {
      undecidedKeys.addAll(result.undecidedEventKeys());
      if (layout.isKeyless() || undecidedKeys.size() > MAX_NARROWED_KEY_COUNT) {
        undecidedKeys = null;
      }
    }
  }

  private void reportDifference(Set<String> nodeIds) throws IOException, InterruptedException {
    if (!shard.reportDifference(copies, table, nodeIds, position).isEmpty()) {
      progress.addCause(copies.getLatestPosition());
    }
  }

  /** Makes the replica's mark cover the whole table. */
  private void widenMark(String nodeId) throws IOException, InterruptedException {
    MarkRequest.Mark mark = marksByNode.get(nodeId);
    if (mark != null && mark.isNarrowed() && markedNodeIds.add(nodeId)) {
      shard.quarantineTable(table, nodeId, position);
    }
  }
}
