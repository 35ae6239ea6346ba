package io.tidemark.server.repair;

import io.tidemark.mysql.compare.ComparisonConnection;
import io.tidemark.mysql.compare.Operand;
import io.tidemark.mysql.compare.RawRow;
import io.tidemark.mysql.compare.RowKey;
import io.tidemark.mysql.compare.ScratchTables;
import io.tidemark.mysql.compare.TableLayout;
import io.tidemark.mysql.compare.TableQueries;
import io.tidemark.protocol.row.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the replicas' rows of given keys equal to the primary's, by ordinary transactions on the
 * primary. Each locks its keys first and then compares them again, so that its decisions, its saved
 * rows and its events are exact although writers go on. Not thread-safe, and only one instance may
 * exist at a time, because the scratch tables have fixed names.
 */
final class KeyRepairer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyRepairer.class);

  /**
   * The outcome of one transaction.
   *
   * @param hasDecidedKeys whether a key was repaired, or had become equal since it was listed
   * @param undecided the keys for which the primary may be the wrong copy
   * @param undecidedEventKeys every copy's spelling of those keys; empty for a keyless table
   */
  record Result(
      int repairedKeyCount,
      boolean hasDecidedKeys,
      List<KeyDifference> undecided,
      Set<Key> undecidedEventKeys) {}

  /** Runs before each commit, when the replicas have applied every change of the locked keys. */
  interface CommitGuard {
    void checkCommit() throws SQLException, IOException, InterruptedException;
  }

  private final CopyGroup copies;
  private final CommitGuard guard;
  private final ComparisonConnection connection;
  private final TableLayout layout;
  private final TableQueries queries;
  private final SavedRows savedRows;
  private final ScratchTables scratch;
  private long repairedKeyCount;

  private KeyRepairer(
      RepairContext context, CopyGroup copies, TableLayout layout, CommitGuard guard)
      throws SQLException {
    this.copies = copies;
    this.guard = guard;
    this.layout = layout;
    connection = copies.getPrimaryConnection();
    queries = new TableQueries(layout);
    savedRows = new SavedRows(context.node().self().dataDirectory(), layout);
    scratch = new ScratchTables(context.openConnection(), queries);
  }

  /** Connects to the copies and creates the scratch tables. */
  static KeyRepairer open(
      ShardCopies shard, List<String> replicaIds, TableLayout layout, CommitGuard guard)
      throws SQLException, IOException, InterruptedException {
    CopyGroup copies = shard.openCompleteGroup("repair", replicaIds);
    try {
      return new KeyRepairer(shard.context(), copies, layout, guard);
    } catch (SQLException e) {
      copies.close();
      throw e;
    }
  }

  /**
   * Repairs those of {@code keys} that still differ and are {@link KeyDifference#isRepairable}. A
   * repair that {@code progress} shows to have had no effect is not repeated, nor are its events.
   *
   * @param defersUpserts whether to only save the replicas' rows of the keys that the primary has
   */
  Result repairKeys(
      List<RowKey> keys, CopyTrust trust, RepairProgress progress, boolean defersUpserts)
      throws SQLException, IOException, InterruptedException {
    scratch.clearRows();
    try {
      if (!connection.lockLayout(layout.table()).equals(layout)) {
        throw new SQLTransientException("DDL has changed " + layout.table());
      }
      Map<Boolean, List<KeyDifference>> differences =
          lockAndCompare(keys).stream()
              .collect(Collectors.partitioningBy(key -> key.isRepairable(trust)));
      List<KeyDifference> repaired = new ArrayList<>(differences.getOrDefault(true, List.of()));
      boolean hasRepairableKeys = !repaired.isEmpty();
      repaired.removeIf(progress::wasRepaired);
      List<KeyDifference> undecided = new ArrayList<>(differences.getOrDefault(false, List.of()));
      List<KeyDifference> blocked = findDisplacingRepairs(repaired, trust);
      repaired.removeAll(blocked);
      undecided.addAll(blocked);
      hasRepairableKeys &= blocked.isEmpty() || !repaired.isEmpty();
      Set<Key> undecidedEventKeys = readEventKeys(undecided);
      if (defersUpserts) {
        saveAndRemoveUpserts(repaired);
      }
      if (!repaired.isEmpty()) {
        commitRepair(repaired);
        progress.addRepaired(repaired);
      }
      // The listing has each spelling of a key, such as 'a' and 'A', once.
      int undecidedCount = layout.isKeyless() ? undecided.size() : undecidedEventKeys.size();
      return new Result(
          repaired.size(),
          hasRepairableKeys || undecidedCount < keys.size(),
          undecided,
          undecidedEventKeys);
    } finally {
      connection.rollBack();
      savedRows.discardPendingRows();
    }
  }

  @Override
  public void close() throws SQLException, IOException {
    try (copies;
        scratch;
        savedRows) {
      Path file = savedRows.findPath();
      if (repairedKeyCount > 0) {
        LOGGER.warn(
            "Repaired {} keys of {} from the primary. {}",
            repairedKeyCount,
            layout.table(),
            file == null ? "No row was overwritten" : "The overwritten rows are in " + file);
      }
    }
  }

  private List<KeyDifference> lockAndCompare(List<RowKey> keys)
      throws SQLException, IOException, InterruptedException {
    String sql = queries.formatVersionQuery(keys);
    List<RawRow> primaryRows = connection.queryRows(sql + " FOR SHARE");
    copies.openCurrentSnapshots();
    return KeyDifference.findDifferences(
        keys, layout.isKeyless(), primaryRows, copies.queryNodes(copies.getReplicaIds(), sql));
  }

  /**
   * Returns those of {@code differences} whose upserts would remove the row of an undecided key.
   */
  private List<KeyDifference> findDisplacingRepairs(
      List<KeyDifference> differences, CopyTrust trust)
      throws SQLException, IOException, InterruptedException {
    if (differences.isEmpty()
        || findUniqueConflicts(formatCondition(differences)).stream()
            .allMatch(conflict -> conflict.isRepairable(trust))) {
      return List.of();
    }
    int count = differences.size();
    if (count == 1) {
      return List.copyOf(differences);
    }
    List<KeyDifference> blocked =
        new ArrayList<>(findDisplacingRepairs(differences.subList(0, count / 2), trust));
    blocked.addAll(findDisplacingRepairs(differences.subList(count / 2, count), trust));
    return blocked;
  }

  private String formatCondition(List<KeyDifference> differences) {
    String condition = queries.formatKeyCondition(listKeys(differences));
    return layout.isKeyless()
        ? condition
            + " AND "
            + queries.formatIdentityCondition(
                differences.stream().map(KeyDifference::identity).toList())
        : condition;
  }

  private void saveAndRemoveUpserts(List<KeyDifference> differences)
      throws SQLException, IOException, InterruptedException {
    Predicate<KeyDifference> isUpsert = difference -> !difference.primaryRows().isEmpty();
    new ReplicaRowCopier(copies, queries, savedRows, scratch)
        .copyRows(
            differences.stream()
                .filter(isUpsert)
                .flatMap(difference -> listSurplusRows(difference, false).stream())
                .toList());
    savedRows.retainRows();
    differences.removeIf(isUpsert);
  }

  private void commitRepair(List<KeyDifference> differences)
      throws SQLException, IOException, InterruptedException {
    String condition = formatCondition(differences);
    List<ReplicaRowCopier.Item> items = new ArrayList<>();
    Map<String, Long> missingCountsByDigest = new HashMap<>();
    for (KeyDifference difference : differences) {
      items.addAll(listSurplusRows(difference, true));
      String eventSourceId = difference.findEventSourceId(layout.isKeyless());
      if (eventSourceId != null) {
        missingCountsByDigest.putAll(difference.countMissingRows(eventSourceId));
      }
    }
    // If the primary has such a key, its own repair follows and has the event.
    for (KeyDifference conflict : findUniqueConflicts(condition)) {
      items.addAll(listSurplusRows(conflict, conflict.primaryRows().isEmpty()));
    }
    guard.checkCommit();
    new ReplicaRowCopier(copies, queries, savedRows, scratch).copyRows(items);
    scratch.writeRepair(connection, condition, missingCountsByDigest);
    savedRows.retainRows();
    connection.execute("COMMIT");
    repairedKeyCount += differences.size();
  }

  /**
   * Returns the other keys whose rows on a replica share a unique value with the primary's rows of
   * {@code condition}. The upserts remove those rows, so they must be saved too.
   */
  private List<KeyDifference> findUniqueConflicts(String condition)
      throws SQLException, IOException, InterruptedException {
    Set<RowKey> keys = new LinkedHashSet<>();
    for (List<Operand> parts : layout.uniqueKeys()) {
      List<RowKey> values =
          connection
              .queryRows(queries.formatSelectionQuery(parts, condition) + " FOR SHARE")
              .stream()
              .map(row -> RowKey.readKey(parts, row))
              .toList();
      if (!values.isEmpty()) {
        copies
            .queryNodes(
                copies.getReplicaIds(), queries.formatConflictQuery(parts, values, condition))
            .values()
            .forEach(rows -> rows.forEach(row -> keys.add(queries.readKey(row))));
      }
    }
    return keys.isEmpty() ? List.of() : lockAndCompare(List.copyOf(keys));
  }

  /** Lists each row that some replica has more often than the primary, once. */
  private Collection<ReplicaRowCopier.Item> listSurplusRows(
      KeyDifference difference, boolean isDeleted) {
    String eventSourceId = difference.findEventSourceId(layout.isKeyless());
    Map<String, Long> eventCounts =
        isDeleted && eventSourceId != null ? difference.countSurplusRows(eventSourceId) : Map.of();
    Map<String, ReplicaRowCopier.Item> itemsByDigest = new LinkedHashMap<>();
    for (String nodeId : difference.listDifferingNodeIds()) {
      Map<String, Long> surplusCounts = difference.countSurplusRows(nodeId);
      for (KeyDifference.RowVersion row : difference.getRows(nodeId)) {
        long count = surplusCounts.getOrDefault(row.digest(), 0L);
        if (count > 0) {
          itemsByDigest.merge(
              row.digest(),
              new ReplicaRowCopier.Item(
                  nodeId,
                  difference.key(),
                  row,
                  count,
                  isDeleted ? count : 0,
                  eventCounts.getOrDefault(row.digest(), 0L)),
              (first, second) -> second.saveCount() > first.saveCount() ? second : first);
        }
      }
    }
    return itemsByDigest.values();
  }

  private Set<Key> readEventKeys(List<KeyDifference> differences)
      throws SQLException, IOException, InterruptedException {
    if (differences.isEmpty() || layout.isKeyless()) {
      return Set.of();
    }
    String sql = queries.formatEventKeyQuery(listKeys(differences));
    List<RawRow> rows = new ArrayList<>(connection.queryRows(sql + " FOR SHARE"));
    copies.queryNodes(copies.getReplicaIds(), sql).values().forEach(rows::addAll);
    return rows.stream().map(queries::readEventKey).collect(Collectors.toSet());
  }

  private static List<RowKey> listKeys(List<KeyDifference> differences) {
    return differences.stream().map(KeyDifference::key).toList();
  }
}
