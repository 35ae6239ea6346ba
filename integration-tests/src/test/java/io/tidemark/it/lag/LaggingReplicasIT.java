package io.tidemark.it.lag;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Makes a shard's replicas slower than its primary, or blocks their appliers. */
class LaggingReplicasIT {
  private static final int WRITER_COUNT = 4;
  private static final String INSERT = "INSERT INTO shop.notes (note) VALUES ('')";

  private static TestCluster cluster;
  private NodeAccess primary;
  private List<NodeAccess> replicas;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .mysqlOption("max_binlog_size", "1M")
            .setting("storage.max_binlog_bytes", "4MiB")
            .setting("consensus.segment_bytes", "1MiB")
            .setting("consensus.retention_bytes", "8MiB")
            .start();
    // An applier ignores the invisible index, and scans the table for each row.
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.notes (id SERIAL, note MEDIUMTEXT)",
        "CREATE TABLE shop.scanned (id INT, version INT, KEY (id) INVISIBLE)",
        "SET cte_max_recursion_depth = 50000",
        "INSERT INTO shop.scanned WITH RECURSIVE ids (id) AS"
            + " (SELECT 30000 UNION ALL SELECT id - 1 FROM ids WHERE id > 0) SELECT id, 0 FROM ids");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void findRoles() throws Exception {
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.scanned", "30001");
    primary = new NodeAccess(cluster, cluster.waitForPrimary(0).id());
    replicas =
        cluster.getReplicas(0).stream().map(node -> new NodeAccess(cluster, node.id())).toList();
  }

  @Test
  void slowsWritersToTheApplyRateAndReleasesThem() throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    List<Future<Void>> writers = new ArrayList<>();
    try {
      for (int index = 0; index < WRITER_COUNT; index++) {
        int id = index;
        writers.add(executor.submit(() -> updateScannedRow(id, executor::isShutdown)));
      }
      cluster.waitUntil(
          "flow control has started",
          () -> cluster.getStatus(primary.id()).detail().contains("flow control"));
      long endPosition = cluster.getStatus(primary.id()).durablePosition() + 500;
      long appliedPosition = readAppliedPosition();
      cluster.waitUntil(
          "500 more commits",
          () -> cluster.getStatus(primary.id()).durablePosition() >= endPosition);
      assertThat(readAppliedPosition() - appliedPosition).isGreaterThan(350);
      assertThat(primary.readMetric("flow_control_delay_seconds_total")).isPositive();
    } finally {
      executor.shutdown();
    }
    for (Future<Void> writer : writers) {
      writer.get();
    }
    cluster.waitUntil(
        "the limit has ended",
        () -> Double.isInfinite(primary.readMetric("flow_control_rate_limit")));
  }

  @Test
  void refusesToStopTheOnlyCurrentReplica() throws Exception {
    List<String> expectedNodes = cluster.describeNodes();
    Connection lock = blockApplier(replicas.get(1));
    try (lock) {
      cluster.executeSql(0, INSERT);
      CommandResult result = cluster.runCommand("rolling-restart", "--timeout", "2s");
      assertThat(result.exitStatus()).isNotZero();
      assertThat(result.stderr()).contains("a replica lags", "lagging, with a backlog");
      assertThat(cluster.describeNodes()).isEqualTo(expectedNodes);
    }
  }

  @Test
  void servesAfterSigtermUntilAReplicaCanTakeOver() throws Exception {
    ProcessHandle process = ProcessHandle.of(cluster.getStatus(primary.id()).pid()).orElseThrow();
    Connection firstLock = blockApplier(replicas.get(0));
    Connection secondLock = blockApplier(replicas.get(1));
    try (firstLock;
        secondLock;
        Connection writer = cluster.openPrimaryConnection(0)) {
      writer.createStatement().execute(INSERT);
      cluster.signalNode(primary.id(), "TERM");
      cluster.waitUntil(
          "the lag exceeds the timeout of a switchover",
          () -> primary.readMetric("failover_expected_seconds") > 12);
      writer.createStatement().execute(INSERT);
    }
    cluster.waitUntil("the primary has stopped", () -> !process.isAlive());
    assertThat(primary.readLog()).doesNotContain("without a successor");
    cluster.startNode(primary.id());
  }

  @Test
  void promotesTheRestartedServerIfBothReplicasLag() throws Exception {
    Connection firstLock = blockApplier(replicas.get(0));
    Connection secondLock = blockApplier(replicas.get(1));
    try (firstLock;
        secondLock) {
      cluster.executeSql(0, INSERT);
      long term = cluster.getStatus(primary.id()).term();
      cluster.signalMysql(primary.id(), "KILL");
      cluster.waitUntil(
          "a later term has a primary", () -> cluster.waitForPrimary(0).term() > term);
      cluster.executeSql(0, INSERT);
      assertThat(cluster.waitForPrimary(0).id()).isEqualTo(primary.id());
    }
  }

  @Test
  void boundsTheBinlogAndReportsTheLogsRetention() throws Exception {
    cluster.executeSql(
        0, "INSERT INTO shop.notes (note) VALUES (REPEAT('x', 1 << 20));".repeat(12).split(";"));
    Path directory = primary.resolvePath("mysql");
    cluster.waitUntil(
        "the binlog is within its size", () -> listBinlogFiles(directory).size() == 4);
    cluster.waitUntil(
        "the last 4 MiB are half of the retention",
        () -> Math.abs(primary.readMetric("log_half_retention_transactions") - 4) <= 2);
    assertThat(primary.readMetric("log_retained_seconds")).isBetween(0.0, 3600.0);

    cluster.switchOver(replicas.get(0).id());
    for (Path file : listBinlogFiles(directory)) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    }
    cluster.waitUntil(
        "the former primary's binlog has expired", () -> listBinlogFiles(directory).size() == 1);
  }

  /** MySQL's index file is briefly missing during each rotation and purge. */
  private static List<Path> listBinlogFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().matches("binlog\\.\\d+")).toList();
    }
  }

  /** The node kills no connection of its own account. */
  private static Connection blockApplier(NodeAccess replica) throws Exception {
    Connection connection = replica.openAdminConnection();
    connection.createStatement().execute("LOCK TABLES shop.notes READ");
    return connection;
  }

  private static Void updateScannedRow(int id, BooleanSupplier isStopped) throws Exception {
    try (Connection connection = cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement()) {
      statement.execute("SET optimizer_switch = 'use_invisible_indexes=on'");
      while (!isStopped.getAsBoolean()) {
        statement.execute("UPDATE shop.scanned SET version = version + 1 WHERE id = " + id);
      }
    }
    return null;
  }

  private static long readAppliedPosition() throws InterruptedException {
    return cluster.getReplicas(0).stream()
        .mapToLong(NodeStatus::visiblePosition)
        .max()
        .orElseThrow();
  }
}
