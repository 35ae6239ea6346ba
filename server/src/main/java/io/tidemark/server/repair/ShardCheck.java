package io.tidemark.server.repair;

import io.tidemark.mysql.compare.RowKey;
import io.tidemark.mysql.compare.UnsafePrivileges;
import io.tidemark.mysql.compare.UnsafePrograms;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.apply.ReplicationTask;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of all definitions and rows at full speed, on several connections. {@link #run} is
 * for one thread, and starts the others.
 */
final class ShardCheck {
  private static final Duration CHUNK_TIME = Duration.ofMillis(100);
  private static final int STATUS_ATTEMPT_COUNT = 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_ATTEMPTS = 10;

  private final ShardCopies shard;
  private final PolledJob<CheckReport> job;
  private final ExecutorService executor;
  private final List<CopyGroup> groups = new ArrayList<>();
  private final List<CheckReport.Difference> differences = new ArrayList<>();
  private final Map<TableName, Set<String>> differingNodeIdsByTable = new HashMap<>();
  private final List<String> failures = new ArrayList<>();
  private final AtomicLong rowCount = new AtomicLong();

  ShardCheck(ShardCopies shard, PolledJob<CheckReport> job, ExecutorService executor) {
    this.shard = shard;
    this.job = job;
    this.executor = executor;
  }

  /** Compares the copies, and then quarantines what differs, which starts its repair. */
  CheckReport run() throws SQLException, IOException, InterruptedException, ExecutionException {
    Instant startTime = Instant.now();
    shard.history().readLog();
    try {
      CopyGroup copies = openGroups();
      if (shard.context().observerId() != null && copies.getReplicaIds().isEmpty()) {
        return new CheckReport(copies.getPrimaryId(), 0, 0, List.of(), failures, List.of());
      }
      copies.refreshSnapshots(copies.getLatestPosition());
      long position = copies.getPosition();
      List<TableName> tables = DefinitionComparator.listTables(copies, null);
      for (DefinitionComparator.Difference difference :
          DefinitionComparator.compareDefinitions(copies, null)) {
        addDifference(difference.name(), difference.nodeId(), difference.aspect(), List.of());
      }
      compareRows(copies, tables);
      for (Map.Entry<TableName, Set<String>> entry : differingNodeIdsByTable.entrySet()) {
        shard.reportDifference(copies, entry.getKey(), entry.getValue(), position);
      }
      if (failures.isEmpty()) {
        shard.metrics().recordComparison(startTime);
      }
      return new CheckReport(
          copies.getPrimaryId(),
          tables.size(),
          rowCount.get(),
          differences,
          failures,
          listWarnings());
    } finally {
      groups.forEach(CopyGroup::close);
    }
  }

  private CopyGroup openGroups() throws SQLException, IOException, InterruptedException {
    // A peer's role arrives with a poll, so a node can serve before the primary knows it.
    for (int attempt = 0;
        attempt < STATUS_ATTEMPT_COUNT
            && shard.context().listReplicaIds().size() < shard.context().listNodeIds().size() - 1;
        attempt++) {
      Thread.sleep(RETRY_DELAY.toMillis());
    }
    CopyGroup first = shard.openGroup("check-0", shard.context().listReplicaIds());
    long deadlineNs = System.nanoTime() + shard.context().settings().queryTimeout().toNanos();
    while (!first.getReplicaIds().containsAll(shard.context().listReplicaIds())
        && canContinue(first)
        && System.nanoTime() - deadlineNs < 0) {
      job.setDetail("waiting for " + first.listMissingNodeIds() + " to catch up");
      first.close();
      Thread.sleep(RETRY_DELAY.toMillis());
      first = shard.openGroup("check-0", shard.context().listReplicaIds());
    }
    groups.add(first);
    while (groups.size() < shard.context().settings().checkConnections()) {
      groups.add(shard.openCompleteGroup("check-" + groups.size(), first.getReplicaIds()));
    }
    for (String nodeId : first.listMissingNodeIds()) {
      failures.add("node " + nodeId + " was not compared, because it does not serve or lags");
    }
    return first;
  }

  /**
   * Retries tables after DDL or a failure. A dropped table is skipped, and a renamed one followed.
   */
  private void compareRows(CopyGroup copies, List<TableName> tables)
      throws IOException, InterruptedException, ExecutionException {
    Set<TableName> listedTables = Set.copyOf(tables);
    Map<TableName, String> failuresByTable =
        compareTables(
            tables.stream().filter(table -> !differingNodeIdsByTable.containsKey(table)).toList());
    for (int attempt = 1; !failuresByTable.isEmpty(); attempt++) {
      Thread.sleep(RETRY_DELAY.toMillis());
      copies.refreshSnapshots(copies.getLatestPosition());
      List<TableName> remaining = new ArrayList<>();
      for (TableName table : DefinitionComparator.listTables(copies, null)) {
        String failure = failuresByTable.get(table);
        if (failure != null && attempt == MAX_ATTEMPTS) {
          failures.add("table " + table + " was not compared: " + failure);
        } else if (failure != null || (attempt == 1 && !listedTables.contains(table))) {
          remaining.add(table);
        }
      }
      failuresByTable = compareTables(remaining);
    }
  }

  /** Returns the failure of each table that was not compared. */
  private Map<TableName, String> compareTables(List<TableName> tables)
      throws IOException, InterruptedException, ExecutionException {
    List<TablePass> passes = tables.stream().map(TablePass::new).toList();
    AtomicInteger nextIndex = new AtomicInteger();
    List<Callable<Boolean>> tasks = new ArrayList<>();
    groups.forEach(copies -> tasks.add(() -> comparePasses(copies, passes, nextIndex)));
    for (Future<Boolean> task : executor.invokeAll(tasks)) {
      if (!task.get()) {
        throw new IOException("the shard's nodes changed during the check, or it was cancelled");
      }
    }
    Map<TableName, String> failuresByTable = new HashMap<>();
    for (TablePass pass : passes) {
      String failure = pass.failure;
      if (failure == null) {
        pass.differingNodeIds.forEach(
            nodeId -> addDifference(pass.table, nodeId, "rows", pass.exampleKeys));
      } else {
        rowCount.addAndGet(-pass.passRowCount.get());
        failuresByTable.put(pass.table, failure);
      }
    }
    return failuresByTable;
  }

  /**
   * Takes whole tables first, and then helps with unfinished ones. Returns false to end the check.
   */
  private boolean comparePasses(CopyGroup copies, List<TablePass> passes, AtomicInteger nextIndex)
      throws InterruptedException {
    for (int index = nextIndex.getAndIncrement();
        index < passes.size();
        index = nextIndex.getAndIncrement()) {
      passes.get(index).compareChunks(copies);
    }
    for (TablePass pass : passes) {
      pass.compareChunks(copies);
    }
    return canContinue(copies);
  }

  private boolean canContinue(CopyGroup copies) {
    return !job.hasEnded()
        && shard.context().isCoordinator()
        && shard.context().listReplicaIds().containsAll(copies.getReplicaIds());
  }

  /** Adds the first difference of an object on a node. A missing table differs in every aspect. */
  private void addDifference(
      TableName name, String nodeId, String aspect, List<String> exampleKeys) {
    if (differingNodeIdsByTable.computeIfAbsent(name, table -> new HashSet<>()).add(nodeId)) {
      differences.add(
          new CheckReport.Difference(
              name.table().isEmpty() ? name.database() : name.toString(),
              nodeId,
              aspect,
              exampleKeys));
    }
  }

  private List<String> listWarnings() {
    try (Connection connection = ReplicationTask.openTimedConnection(shard.context().mysql())) {
      List<String> warnings = new ArrayList<>(UnsafePrograms.listWarnings(connection));
      warnings.addAll(UnsafePrivileges.listWarnings(connection));
      return warnings;
    } catch (SQLException e) {
      return List.of("the triggers, functions and accounts were not examined: " + e.getMessage());
    }
  }

  /** One attempt to compare a table's rows. Thread-safe. */
  private final class TablePass {
    final TableName table;
    final Set<String> differingNodeIds = new ConcurrentSkipListSet<>();
    final AtomicLong passRowCount = new AtomicLong();
    volatile List<String> exampleKeys = List.of();
    volatile @Nullable String failure;
    private @Nullable TableComparator comparator;

    TablePass(TableName table) {
      this.table = table;
    }

    void compareChunks(CopyGroup copies) throws InterruptedException {
      try {
        while (failure == null && canContinue(copies) && !getComparator(copies).isExhausted()) {
          compareChunk(copies, getComparator(copies));
        }
      } catch (SQLException | IOException e) {
        failure = String.valueOf(e.getMessage());
      }
    }

    private void compareChunk(CopyGroup copies, TableComparator rows)
        throws SQLException, IOException, InterruptedException {
      TableComparator.Chunk chunk = rows.compareNextChunk(copies);
      if (chunk == null) {
        return;
      }
      passRowCount.addAndGet(chunk.rowCount());
      job.setDetail("compared " + rowCount.addAndGet(chunk.rowCount()) + " rows");
      if (differingNodeIds.addAll(chunk.differingNodeIds()) && !rows.getLayout().isKeyless()) {
        rows.listKeys(
            copies,
            chunk,
            keys -> {
              exampleKeys =
                  keys.stream().limit(CheckReport.MAX_EXAMPLE_KEYS).map(RowKey::toString).toList();
              return false;
            });
      }
    }

    private synchronized TableComparator getComparator(CopyGroup copies) throws SQLException {
      if (comparator == null) {
        comparator = new TableComparator(shard, copies, table, CHUNK_TIME);
      }
      return comparator;
    }
  }
}
