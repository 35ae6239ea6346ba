package io.tidemark.server.repair;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.quarantine.QuarantineReason;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Repairs the tables that any copy has quarantined, round by round, and lifts their marks. It runs
 * on the primary. {@link #forceRepair} is thread-safe; all else is for one thread.
 */
final class RepairCoordinator {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(20);

  private final ShardCopies shard;
  private final RepairContext context;
  private final NavigableMap<TableName, RepairProgress> progressByTable = new TreeMap<>();
  private final Map<PolledJob<String>, TableName> forcedTablesByJob = new ConcurrentHashMap<>();

  RepairCoordinator(ShardCopies shard) {
    this.shard = shard;
    context = shard.context();
  }

  /**
   * Treats this node's {@code table} as the right one until all copies equal it or {@code job}
   * ends.
   */
  void forceRepair(TableName table, PolledJob<String> job) {
    forcedTablesByJob.put(job, table);
  }

  /** Runs the rounds that are due, and returns the time until the next call. */
  Duration runStep() throws SQLException, IOException, InterruptedException {
    forcedTablesByJob.keySet().removeIf(PolledJob::hasEnded);
    Map<PolledJob<String>, TableName> jobs = Map.copyOf(forcedTablesByJob);
    ShardMarks marks = ShardMarks.readMarks(shard);
    Stream.concat(marks.listTables().stream(), jobs.values().stream())
        .forEach(table -> progressByTable.computeIfAbsent(table, name -> new RepairProgress()));
    List<List<TableName>> groups = listDueGroups(marks, jobs);
    if (!groups.isEmpty()) {
      shard.history().readLog();
      try (CopyGroup copies = shard.openGroup("repair-comparison", marks.replicaIds())) {
        if (copies.getReplicaIds().isEmpty()) {
          throw new IOException("no replica keeps up with the primary");
        }
        RepairRound round =
            new RepairRound(shard, copies, marks, progressByTable, Set.copyOf(jobs.values()));
        for (List<TableName> group : groups) {
          round.repairTables(group).forEach(progressByTable::remove);
          publishProgress(jobs);
        }
      }
    }
    publishProgress(jobs);
    return groups.isEmpty() ? POLL_INTERVAL : ROUND_INTERVAL;
  }

  /** Forgets all progress, because the node is not the primary. */
  void reset() {
    progressByTable.clear();
    forcedTablesByJob
        .keySet()
        .forEach(job -> job.fail("node " + context.getNodeId() + " is not the primary"));
    forcedTablesByJob.keySet().removeIf(PolledJob::hasEnded);
    publishProgress(Map.of());
  }

  /** Tables that foreign keys connect form one group, because a cascade spreads a difference. */
  private List<List<TableName>> listDueGroups(
      ShardMarks marks, Map<PolledJob<String>, TableName> jobs) {
    boolean hasAllNodes = marks.replicaIds().size() == context.listNodeIds().size() - 1;
    NavigableSet<TableName> connectedTables = new TreeSet<>();
    List<List<TableName>> groups = new ArrayList<>();
    Set<TableName> dueTables = new HashSet<>();
    progressByTable.forEach(
        (table, progress) -> {
          Collection<MarkRequest.Mark> tableMarks = marks.getMarksByNode(table).values();
          boolean isForced = jobs.containsValue(table);
          boolean awaitsNode = tableMarks.isEmpty() && !hasAllNodes && !isForced;
          if (awaitsNode || marks.replicaIds().isEmpty()) {
            progress.setDetail("waiting for the replicas to serve");
            return;
          }
          long causePosition =
              tableMarks.stream().mapToLong(MarkRequest.Mark::position).max().orElse(0);
          if (progress.isDue(causePosition, List.of(marks.replicaIds(), isForced))) {
            dueTables.add(table);
          }
          if (progress.getUndecidedNodeIds().isEmpty()
              && tableMarks.stream()
                  .flatMap(mark -> mark.reasons().stream())
                  .anyMatch(QuarantineReason::isKnownCause)) {
            connectedTables.add(table);
          } else {
            groups.add(List.of(table));
          }
        });
    Catalog catalog = Objects.requireNonNull(context.consensus().getLog().getCatalog());
    while (!connectedTables.isEmpty()) {
      List<TableName> group =
          catalog.findConnectedTables(Set.of(connectedTables.first())).stream()
              .filter(connectedTables::contains)
              .sorted()
              .toList();
      group.forEach(connectedTables::remove);
      groups.add(group);
    }
    groups.removeIf(group -> Collections.disjoint(dueTables, group));
    return groups;
  }

  private void publishProgress(Map<PolledJob<String>, TableName> jobs) {
    shard
        .metrics()
        .setUndecidedTables(
            progressByTable.entrySet().stream()
                .filter(entry -> !entry.getValue().getUndecidedNodeIds().isEmpty())
                .map(entry -> entry.getKey().toString())
                .toList());
    jobs.forEach(
        (job, table) -> {
          RepairProgress progress = progressByTable.get(table);
          if (progress == null) {
            job.complete(table.toString());
          } else {
            job.setDetail(progress.getDetail());
          }
        });
  }
}
