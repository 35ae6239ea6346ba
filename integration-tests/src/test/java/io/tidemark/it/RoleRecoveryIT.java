package io.tidemark.it;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.DumpClient;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.capture.BinlogRewinder;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives a node through each recovery path of the role state machine, one fault at a time. */
class RoleRecoveryIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .setting("consensus.segment_bytes", "256KiB")
            .setting("consensus.retention_bytes", "1MiB")
            .start();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, note MEDIUMTEXT)");
    compareCopies();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @AfterEach
  void checkRecovery() throws Exception {
    compareCopies();
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO shop.orders VALUES (1, 'a')", "CREATE DATABASE archive"})
  void rewindsUnacknowledgedTransaction(String sql) throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    Future<Boolean> commit = startUnacknowledgedCommit(primary, sql);
    cluster.killNode(primary.id());
    assertThatThrownBy(commit::get).hasCauseInstanceOf(SQLException.class);

    int logOffset = readLog(primary).length();
    cluster.executeSql(0, sql);
    cluster.startNode(primary.id());
    compareCopies();
    assertThat(readLog(primary).substring(logOffset))
        .contains("rewinding")
        .doesNotContain("cloning");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsNothingWhenMysqlShutsDownWhileItsNodeIsFrozen(boolean signalsProcessTree)
      throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    Future<Boolean> commit =
        startUnacknowledgedCommit(primary, "REPLACE INTO shop.orders VALUES (2, UUID())");
    try {
      ProcessHandle.of(primary.pid())
          .orElseThrow()
          .descendants()
          .filter(process -> signalsProcessTree && process.pid() != primary.mysqlPid())
          .forEach(ProcessHandle::destroy);
      ProcessHandle.of(primary.mysqlPid()).ifPresent(ProcessHandle::destroy);
      assertThatThrownBy(commit::get).hasCauseInstanceOf(SQLException.class);
    } finally {
      cluster.signalNode(primary.id(), "CONT");
    }
    waitUntilRestarted(primary);
  }

  @Test
  void waitsForAcknowledgmentAfterBinlogNumberPasses999999() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    cluster.stopNode(replica.id());
    Path mysqlDirectory = Path.of(replica.dataDirectory(), "mysql");
    BinlogRewinder.discardBinlog(mysqlDirectory);
    Files.createFile(mysqlDirectory.resolve("binlog.999998"));
    cluster.startNode(replica.id());
    cluster.switchOver(replica.id());
    NodeStatus primary = cluster.waitForPrimary(0);
    String sql = "REPLACE INTO shop.orders VALUES (2, UUID())";
    cluster.executeSql(0, sql);
    executeAsAdministrator(primary, "FLUSH BINARY LOGS");

    Future<Boolean> commit;
    try {
      commit = startUnacknowledgedCommit(primary, sql);
    } finally {
      cluster.killNode(primary.id());
      cluster.startNode(primary.id());
    }
    assertThatThrownBy(commit::get).hasCauseInstanceOf(SQLException.class);
  }

  /** The writer runs {@code lateCount} statements as soon as the former primary stops waiting. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void confirmsNoXaStatementOnFormerPrimary(int lateCount) throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    List<String> statements =
        List.of(
            "XA START 'late'",
            "REPLACE INTO shop.orders VALUES (8, 'xa " + lateCount + "')",
            "XA END 'late'",
            "XA PREPARE 'late'",
            "XA COMMIT 'late'");
    int earlyCount = statements.size() - lateCount;
    try (Connection writer = cluster.openConnection(primary.mysqlAddress());
        AdminSession observer = new AdminSession(getNodeEndpoint(primary))) {
      for (String sql : statements.subList(0, earlyCount)) {
        writer.createStatement().execute(sql);
      }
      FutureTask<NodeStatus> switchover = new FutureTask<>(RoleRecoveryIT::switchOver);
      new Thread(switchover).start();
      String query = "SELECT 1 FROM DUAL WHERE @@rpl_semi_sync_source_enabled";
      while (!switchover.isDone() && !observer.execute(TestCluster.TIMEOUT, query).isEmpty()) {
        Thread.onSpinWait();
      }
      assertThatThrownBy(() -> writer.createStatement().execute(statements.get(earlyCount)))
          .isInstanceOf(SQLException.class);
      switchover.get();
    }
    assertThat(executeAsAdministrator(primary, "XA RECOVER")).isEmpty();

    if (lateCount == 1) {
      cluster.executeSql(0, "XA COMMIT 'late'");
      cluster.assertAllCopiesReturn("SELECT note FROM shop.orders WHERE id = 8", "xa 1");
    }
    assertThat(cluster.getStatus(primary.id()).mysqlPid()).isEqualTo(primary.mysqlPid());
  }

  /** A reader's ANALYZE TABLE could take the GTID of a commit that the peers may still complete. */
  @Test
  void keepsRewoundPrimaryOfflineUntilItHasAnotherLeader() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    List<NodeStatus> replicas = cluster.getReplicas(0);
    try (Connection connection = cluster.openConnection(primary.mysqlAddress())) {
      for (NodeStatus replica : replicas) {
        cluster.signalNode(replica.id(), "STOP");
      }
      assertThatThrownBy(
              () -> connection.createStatement().execute("INSERT INTO shop.orders VALUES (70, '')"))
          .isInstanceOf(SQLException.class);
      ProcessHandle.of(primary.mysqlPid()).ifPresent(ProcessHandle::destroyForcibly);
      waitUntilRestarted(primary);
      cluster.waitUntil(
          "MySQL has started",
          () ->
              cluster
                  .getStatus(primary.id())
                  .detail()
                  .matches("waiting for a leader|no leader is known"));
      assertThatThrownBy(() -> cluster.openConnection(primary.mysqlAddress()).close())
          .hasMessageContaining("offline");
    } finally {
      for (NodeStatus replica : replicas) {
        cluster.signalNode(replica.id(), "CONT");
      }
    }
  }

  @Test
  void clonesReplicaWithErrantTransaction() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    cluster.signalNode(replica.id(), "STOP");
    try {
      executeAsAdministrator(
          replica, "SET GLOBAL read_only = OFF", "INSERT INTO shop.orders VALUES (3, 'errant')");
    } finally {
      cluster.signalNode(replica.id(), "CONT");
    }
    waitUntilRestarted(replica);
  }

  @Test
  void clonesReplicaBehindRetainedLog() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    cluster.killNode(replica.id());
    int logOffset = readLog(replica).length();
    cluster.executeSql(0, "INSERT INTO shop.orders VALUES (4, '')");
    String token;
    String primaryId = cluster.waitForPrimary(0).id();
    try (HttpEventStream stream = HttpEventStream.open(cluster, primaryId, "shard=0&from=latest")) {
      token = stream.readObject().get("token").asText();
    }
    cluster.waitUntil(
        "the replica's position has expired",
        () -> {
          try (HttpEventStream stream =
              HttpEventStream.open(cluster, primaryId, "shard=0&from=earliest")) {
            cluster.executeSql(
                0, "UPDATE shop.orders SET note = REPEAT(UUID(), 2000) WHERE id = 4");
            return stream.readObject().get("token").asText().compareTo(token) > 0;
          } catch (SQLException e) {
            throw new IOException(e);
          }
        });
    cluster.startNode(replica.id());
    compareCopies();
    assertThat(readLog(replica).substring(logOffset)).contains("cloning");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM shop.orders",
        "SELECT * FROM shop.orders FOR SHARE",
        "LOCK TABLES shop.orders READ"
      })
  void killsConnectionThatBlocksApplier(String blockingSql) throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    try (Connection blocker = cluster.openConnection(replica.mysqlAddress())) {
      blocker.setAutoCommit(false);
      blocker.createStatement().execute(blockingSql);
      cluster.executeSql(
          0, "REPLACE INTO shop.orders VALUES (5, UUID())", "ALTER TABLE shop.orders COMMENT 'a'");
      compareCopies();
      assertThat(blocker.isValid(10)).isFalse();
    }
    assertThat(cluster.getStatus(replica.id()).mysqlPid()).isEqualTo(replica.mysqlPid());
  }

  /** Only the server that prepared the transaction holds the locks of its reads. */
  @ParameterizedTest
  @ValueSource(strings = {"SELECT * FROM shop.orders FOR UPDATE", "SELECT * FROM shop.orders"})
  void releasesLocksOfPreparedTransactionThatBlockApplier(String lockingSql) throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.transfers (id INT PRIMARY KEY)",
        "XA START 'x'",
        "INSERT INTO shop.transfers VALUES (1)",
        lockingSql,
        "XA END 'x'",
        "XA PREPARE 'x'");
    NodeStatus formerPrimary = switchOver();
    cluster.executeSql(
        0,
        "REPLACE INTO shop.orders VALUES (6, UUID())",
        "ALTER TABLE shop.orders COMMENT 'b'",
        "XA COMMIT 'x'");
    compareCopies();
    assertThat(executeAsAdministrator(formerPrimary, "SELECT * FROM shop.transfers")).hasSize(1);
    cluster.executeSql(0, "DROP TABLE shop.transfers");
  }

  @Test
  void clonesReplicaWithCorruptPage() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.damaged (id INT PRIMARY KEY, note TEXT)",
        "INSERT INTO shop.damaged VALUES (1, 'intact-row')");
    compareCopies();
    NodeStatus replica = cluster.getReplicas(0).get(0);
    // The next start then leaves the page on disk until the applier needs it.
    executeAsAdministrator(replica, "SET GLOBAL innodb_buffer_pool_dump_at_shutdown = OFF");
    cluster.stopNode(replica.id());
    Path tablespace = Path.of(replica.dataDirectory(), "mysql", "shop", "damaged.ibd");
    Files.writeString(
        tablespace,
        Files.readString(tablespace, ISO_8859_1).replace("intact-row", "broken-row"),
        ISO_8859_1);

    cluster.executeSql(0, "INSERT INTO shop.damaged VALUES (2, 'intact-row')");
    cluster.startNode(replica.id());
    compareCopies();
    assertThat(
            executeAsAdministrator(
                replica, "SELECT id FROM shop.damaged WHERE note = 'intact-row'"))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clonesReplicaWithEmptyOrZeroedTablespace(boolean isEmpty) throws Exception {
    cluster.executeSql(
        0, "CREATE TABLE shop.prices (id INT PRIMARY KEY)", "INSERT INTO shop.prices VALUES (1)");
    compareCopies();
    NodeStatus replica = cluster.getReplicas(0).get(0);
    // After a clean shutdown, the redo log does not refer to the file.
    cluster.stopNode(replica.id());
    Path tablespace = Path.of(replica.dataDirectory(), "mysql", "shop", "prices.ibd");
    Files.write(tablespace, new byte[isEmpty ? 0 : (int) Files.size(tablespace)]);

    cluster.startNode(replica.id());
    compareCopies();
    assertThat(executeAsAdministrator(replica, "SELECT id FROM shop.prices")).hasSize(1);
    cluster.executeSql(0, "DROP TABLE shop.prices");
  }

  @Test
  void failsOverWhenWatchdogEnds() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    ProcessHandle node = ProcessHandle.of(primary.mysqlPid()).orElseThrow().parent().orElseThrow();
    node.children()
        .filter(child -> child.pid() != primary.mysqlPid())
        .forEach(ProcessHandle::destroyForcibly);
    waitUntilRestarted(primary);
  }

  /** MySQL's shutdown waits up to 10 s for these sessions. */
  @Test
  void endsSessionsOfPrimaryRoleAtSwitchover() throws Exception {
    String query =
        "SELECT id FROM information_schema.processlist"
            + " WHERE command LIKE 'Binlog Dump%' OR (state = 'User sleep' AND command <> 'Killed')";
    assertThat(executeAsAdministrator(switchOver(), query)).isEmpty();
  }

  @Test
  void rollsBackPreparedReaderThatBlocksApplier() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    try (Connection reader = cluster.openConnection(replica.mysqlAddress())) {
      for (String sql :
          List.of(
              "XA START 'a', 'b'",
              "SELECT id FROM shop.orders",
              "XA END 'a', 'b'",
              "XA PREPARE 'a', 'b'")) {
        reader.createStatement().execute(sql);
      }
    }

    cluster.executeSql(0, "ALTER TABLE shop.orders COMMENT 'b'");

    compareCopies();
    assertThat(cluster.getStatus(replica.id()).mysqlPid()).isEqualTo(replica.mysqlPid());
  }

  @Test
  void keepsServingAfterMaintenanceStatementsOnAReplica() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    int logOffset = readLog(replica).length();
    cluster.signalNode(replica.id(), "STOP");
    try (Connection connection = cluster.openConnection(replica.mysqlAddress())) {
      connection.createStatement().execute("/* nightly */ REPAIR TABLE shop.orders");
      connection.createStatement().execute("ANALYZE TABLE shop.orders UPDATE HISTOGRAM ON note");
    } finally {
      cluster.signalNode(replica.id(), "CONT");
    }

    String gtids = cluster.queryRows(replica, "SELECT @@gtid_executed").get(0);
    String sql = "SELECT WAIT_FOR_EXECUTED_GTID_SET('" + gtids + "', 60)";
    assertThat(cluster.queryRows(cluster.waitForPrimary(0), sql)).containsExactly("0");
    compareCopies();

    assertThat(cluster.getStatus(replica.id()).mysqlPid()).isEqualTo(replica.mysqlPid());
    assertThat(readLog(replica).substring(logOffset)).doesNotContain("cloning");
  }

  @Test
  void disconnectsWritersOfFormerPrimaryAfterSwitchover() throws Exception {
    try (Connection writer = cluster.openPrimaryConnection(0)) {
      switchOver();
      cluster.waitUntil(
          "the writer is disconnected",
          () -> {
            try {
              return !writer.isValid(10);
            } catch (SQLException e) {
              throw new IOException(e);
            }
          });
    }
  }

  @Test
  void keepsDataOfAnotherHistory() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    cluster.killNode(replica.id());
    Path stateFile = Path.of(replica.dataDirectory(), "mysql", MysqlDataDirectory.STATE_FILE_NAME);
    String ownState = Files.readString(stateFile);
    String foreignState = ownState.replaceAll("history_id=.*", "history_id=42");
    Files.writeString(stateFile, foreignState);
    cluster.startNode(replica.id());
    cluster.waitUntil(
        "the node refuses the data",
        () -> cluster.getStatus(replica.id()).detail().contains("another history"));
    assertThat(stateFile).hasContent(foreignState);

    cluster.killNode(replica.id());
    Files.writeString(stateFile, ownState);
    cluster.startNode(replica.id());
  }

  @Test
  void fencesPrimaryWithSecondAcknowledger() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    String gtids =
        executeAsAdministrator(primary, "SELECT @@gtid_executed AS gtids").get(0).get("gtids");
    DumpClient acknowledger =
        DumpClient.open(getNodeEndpoint(primary).openConnection(), 999, GtidSet.parse(gtids), true);
    try (acknowledger) {
      waitUntilRestarted(primary);
    }
    assertThat(readLog(primary)).contains("2 semi-sync acknowledgers");
  }

  @Test
  void savesCommitsConfirmedAfterSafetySettingChanged() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    executeAsAdministrator(primary, "SET GLOBAL rpl_semi_sync_source_timeout = 0");
    int confirmedCount = 0;
    try (Connection connection = cluster.openConnection(primary.mysqlAddress())) {
      while (true) {
        connection
            .createStatement()
            .execute("INSERT INTO shop.orders VALUES (100 + " + confirmedCount + ", '')");
        confirmedCount++;
      }
    } catch (SQLException fenced) {
      waitUntilRestarted(primary);
    }
    compareCopies();
    assertThat(executeAsAdministrator(primary, "SELECT id FROM shop.orders WHERE id >= 100"))
        .hasSizeGreaterThanOrEqualTo(confirmedCount);
  }

  /** Freezes the node and returns once {@code sql} waits for an acknowledgment. */
  private static Future<Boolean> startUnacknowledgedCommit(NodeStatus primary, String sql)
      throws Exception {
    cluster.signalNode(primary.id(), "STOP");
    FutureTask<Boolean> commit =
        new FutureTask<>(
            () -> {
              try (Connection connection = cluster.openConnection(primary.mysqlAddress())) {
                return connection.createStatement().execute(sql);
              }
            });
    new Thread(commit).start();
    String query =
        "SELECT id FROM information_schema.processlist WHERE state LIKE '%semi-sync ACK%'";
    cluster.waitUntil(
        "the commit waits",
        () -> commit.isDone() || !executeAsAdministrator(primary, query).isEmpty());
    assertThat(commit).isNotDone();
    return commit;
  }

  /** Returns the former primary. */
  private static NodeStatus switchOver() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    var request =
        cluster
            .newHttpRequest(primary.id(), "/v1/admin/switchover")
            .setHeader("Authorization", "Bearer " + cluster.getClientConfig().adminKey())
            .POST(BodyPublishers.ofString("{}"));
    assertThat(cluster.sendHttpRequest(request).statusCode()).isEqualTo(200);
    return primary;
  }

  private static void waitUntilRestarted(NodeStatus node) throws Exception {
    cluster.waitUntil(
        "MySQL has restarted",
        () -> {
          NodeStatus status = cluster.getStatus(node.id());
          Long pid = status.mysqlPid();
          assertThat(pid == null && status.role().isServing()).as("%s", status).isFalse();
          return pid != null && !pid.equals(node.mysqlPid());
        });
  }

  private static void compareCopies() throws Exception {
    cluster.waitUntilHealthy();
    long position = cluster.waitForPrimary(0).durablePosition();
    Set<String> checksums = new HashSet<>();
    for (NodeStatus node : cluster.getStatuses()) {
      cluster.waitUntil(
          node.id() + " has applied the log",
          () -> Long.valueOf(position).equals(cluster.getStatus(node.id()).visiblePosition()));
      checksums.add(
          executeAsAdministrator(node, "CHECKSUM TABLE shop.orders").get(0).get("Checksum"));
    }
    assertThat(checksums).hasSize(1);
  }

  /** Returns the rows of the last statement. */
  private static List<AdminSession.ResultRow> executeAsAdministrator(
      NodeStatus node, String... statements) throws IOException {
    List<AdminSession.ResultRow> rows = List.of();
    try (AdminSession session = new AdminSession(getNodeEndpoint(node))) {
      for (String sql : statements) {
        rows = session.execute(TestCluster.TIMEOUT, sql);
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
    return rows;
  }

  private static MysqlEndpoint getNodeEndpoint(NodeStatus node) throws IOException {
    return new MysqlEndpoint(
        MysqlAccounts.LOOPBACK_HOST,
        cluster.getConfig().getNode(node.id()).ports().mysql(),
        MysqlAccounts.NODE_USER,
        Credentials.load(cluster.getConfig().credentialsDirectory()).nodePassword());
  }

  private static String readLog(NodeStatus node) throws IOException {
    return Files.readString(cluster.getLogFile(node.id()));
  }
}
