package io.tidemark.it.binlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.it.adoption.StockMysql;
import io.tidemark.it.schema.RepairCluster;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.repair.UnreproducedReporter;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The cases in which a binlog address must refuse or stop a reader. */
@Tag("long")
@Timeout(600)
class BinlogFaultsIT {
  private static final String INSERT = "INSERT INTO shop.notes (note) VALUES (UUID())";
  private static final String ROWS = "SELECT GROUP_CONCAT(id, note ORDER BY id) FROM shop.notes";
  private static final String TLS = "SOURCE_SSL = 1";

  @TempDir private Path directory;
  private TestCluster cluster;
  private BinlogReaders readers;

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void forkRefusesOnlyTheReadersOfDiscardedTransactions() throws Exception {
    startCluster(TestCluster.builder());
    try (StockMysql replica = readers.seedReplica("replica", Map.of())) {
      replica.execute("CREATE DATABASE own_reports");
      readers.followNode(replica, "s0-c", TLS);
      GtidSet early = readers.getPrimaryGtidSet();
      Launcher.runCommand("cluster", "stop", "--data-dir=" + cluster.getDirectory())
          .assertSuccess();
      cluster.start();
      cluster.executeSql(0, INSERT);
      readers.assertReplicaEquals(replica, ROWS);
      assertThat(readers.getPrimaryGtidSet().toString()).contains("74696465-666f-726b");

      cluster.stopNode("s0-c");
      readers.followNode(replica, "s0-a", TLS);
      cluster.executeSql(0, INSERT);
      readers.assertReplicaEquals(replica, ROWS);
      replica.execute("STOP REPLICA");
      for (String nodeId : List.of("s0-a", "s0-b")) {
        cluster.killNode(nodeId);
        DurableFiles.deleteRecursively(cluster.getConfig().getNode(nodeId).dataDirectory());
      }
      cluster.start();
      cluster.executeSql(0, INSERT);

      for (String nodeId : List.of("s0-a", "s0-c")) {
        readers.followNode(replica, nodeId, TLS);
        assertThat(readers.waitForReplica(replica)).contains("1236", "has discarded");
      }
      readers.runMysqlbinlog("s0-b", early).assertSuccess();
      assertNewSeedFollows();
    }
  }

  @Test
  void debeziumAndMysqlbinlogLoseNoRowWhenTheirPrimaryIsKilledUnderLoad() throws Exception {
    startCluster(TestCluster.builder());
    cluster.executeSql(
        0,
        "CREATE DATABASE cdc",
        "CREATE TABLE cdc.items (id INT PRIMARY KEY)",
        "INSERT INTO cdc.items VALUES (0)");
    GtidSet start = readers.getPrimaryGtidSet();
    String primaryId = cluster.waitForPrimary(0).id();
    List<String> replicaIds = cluster.getReplicas(0).stream().map(NodeStatus::id).toList();
    AtomicBoolean isWriting = new AtomicBoolean(true);
    FutureTask<Void> writer = new FutureTask<>(() -> insertItems(isWriting));
    new Thread(writer).start();
    Set<String> changes = new HashSet<>();
    try {
      try (var debezium = new EmbeddedDebezium(readers, replicaIds.get(0), "cdc")) {
        debezium.waitForChange(cluster, "r [0]");
        cluster.executeSql(0, "INSERT INTO cdc.items VALUES (-1)");
        debezium.waitForChange(cluster, "c [-1]");
        changes.addAll(debezium.stopEngine());
      }
      try (var debezium = new EmbeddedDebezium(readers, primaryId, "cdc")) {
        cluster.executeSql(0, "INSERT INTO cdc.items VALUES (-2)");
        debezium.waitForChange(cluster, "c [-2]");
        cluster.killNode(primaryId);
        cluster.executeSql(0, "INSERT INTO cdc.items VALUES (-3)");
        changes.addAll(debezium.stopEngine());
      }
    } finally {
      isWriting.set(false);
      writer.get();
    }
    cluster.executeSql(0, "INSERT INTO cdc.items VALUES (-4)");
    try (var debezium = new EmbeddedDebezium(readers, replicaIds.get(1), "cdc")) {
      changes.addAll(debezium.waitForChange(cluster, "c [-4]"));
    }

    List<String> ids = cluster.queryRows(cluster.waitForPrimary(0), "SELECT id FROM cdc.items");
    // An id that is in both the snapshot and the stream would appear twice.
    assertThat(changes.stream().map(change -> change.replaceAll("[^-0-9]", "")).sorted().toList())
        .isEqualTo(ids.stream().sorted().toList());
    String output = readers.runMysqlbinlog(replicaIds.get(1), start).assertSuccess().stdout();
    assertThat(output.lines().filter(line -> line.startsWith("### INSERT")).count())
        .isEqualTo(ids.size() - 1);
  }

  @Test
  void cloneOfADifferingCopyStopsReaders() throws Exception {
    startCluster(TestCluster.builder());
    try (StockMysql replica = readers.seedReplica("replica", Map.of())) {
      readers.followNode(replica, cluster.waitForPrimary(0).id(), TLS);
      new RepairCluster(cluster)
          .damageCopy(cluster.getReplicas(0).get(0).id(), "DROP TABLE shop.notes");
      cluster.executeSql(0, INSERT);
      cluster.waitUntil(
          "the marker is committed",
          () ->
              cluster
                  .queryRows(cluster.waitForPrimary(0), "SELECT @@gtid_executed")
                  .get(0)
                  .contains("74696465-6469-6666"));

      assertThat(readers.waitForReplica(replica)).contains("1236", "may not reproduce");
    }
    cluster.waitUntilHealthy();
    assertNewSeedFollows();
  }

  @Test
  void restartOfAQuarantinedReplicaStopsNoReader() throws Exception {
    GtidSet start = restartQuarantinedReplica();

    assertThat(readers.runMysqlbinlog("s0-a", start).assertSuccess().stdout())
        .contains("ADD share");
  }

  @Test
  void enforcesRetentionTheConnectionLimitAndDroppedAccounts() throws Exception {
    startCluster(
        TestCluster.builder()
            .setting("binlog.max_connections", 1)
            .setting("consensus.segment_bytes", "256KiB")
            .setting("consensus.retention_bytes", "1MiB")
            .configure(config -> config.mapNodes(BinlogFaultsIT::addBinlogPort)));
    GtidSet early = readers.getPrimaryGtidSet();
    for (int rowCount = 2; rowCount <= 12; rowCount++) {
      cluster.executeSql(0, "INSERT INTO shop.notes (note) VALUES (REPEAT('x', 1 << 18))");
      cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.notes", Integer.toString(rowCount));
    }
    cluster.waitUntil(
        "the position has expired",
        () ->
            readers.runMysqlbinlog("s0-a", early).stderr().contains("purged required binary logs"));

    try (StockMysql replica = readers.seedReplica("replica", Map.of());
        AdminSession second = readers.openSession("s0-b")) {
      readers.followNode(replica, "s0-b", TLS);
      cluster.executeSql(0, INSERT);
      readers.assertReplicaEquals(replica, "SELECT COUNT(*) FROM shop.notes");
      assertThatThrownBy(() -> second.execute(TestCluster.TIMEOUT, "DO 0"))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("binlog.max_connections is 1");

      cluster.runCommand("accounts", "drop", "pipeline").assertSuccess();
      cluster.waitUntil(
          "the stream has ended",
          () -> cluster.readMetric("s0-b", "tidemark_binlog_connections") == 0);
    }
  }

  @Test
  void slowLoginLosesItsConnection() throws Exception {
    startCluster(TestCluster.builder().setting("binlog.max_connections", 1));
    try (Socket socket = new Socket()) {
      socket.connect(readers.getAddress("s0-a").resolve());
      // The header announces 1,024 bytes, and each byte arrives within the timeout of one read.
      socket.getOutputStream().write(new byte[] {0, 4, 0, 1});
      assertThatThrownBy(
              () -> {
                for (int byteCount = 0; byteCount < 60; byteCount++) {
                  socket.getOutputStream().write(0);
                  Thread.sleep(1000);
                }
              })
          .isInstanceOf(SocketException.class);
    }
    try (AdminSession session = readers.openSession("s0-a")) {
      session.execute(TestCluster.TIMEOUT, "DO 0");
      Thread.sleep(12_000);
      assertThat(cluster.readMetric("s0-a", "tidemark_binlog_connections"))
          .as("connections after the login timeout")
          .isOne();
    }
  }

  /** Returns the GTIDs from before the quarantine, once that has been repaired. */
  private GtidSet restartQuarantinedReplica() throws Exception {
    startCluster(TestCluster.builder());
    GtidSet start = readers.getPrimaryGtidSet();
    String replicaId = cluster.getReplicas(0).get(0).id();
    try (Connection connection = cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement()) {
      statement.execute("SET div_precision_increment = 20");
      statement.execute("ALTER TABLE shop.notes ADD share DECIMAL(30, 20) DEFAULT (1 / 3)");
      statement.execute("BEGIN");
      statement.execute("SELECT * FROM shop.notes FOR UPDATE"); // Delays the repair.
      cluster.waitUntil(
          "the replica has a quarantined table",
          () -> !cluster.getStatus(replicaId).quarantinedTables().isEmpty());
      cluster.stopNode(replicaId);
      cluster.startNode(replicaId);
    }
    new RepairCluster(cluster).waitUntilEqual();
    // The replica's record and the primary's marker each take one interval.
    Thread.sleep(UnreproducedReporter.CHECK_INTERVAL.multipliedBy(5).toMillis());
    return start;
  }

  private Void insertItems(AtomicBoolean isWriting) throws Exception {
    int id = 0;
    while (isWriting.get()) {
      try (Connection connection = cluster.openPrimaryConnection(0);
          Statement statement = connection.createStatement()) {
        while (isWriting.get()) {
          statement.execute("INSERT INTO cdc.items VALUES (" + ++id + ")");
        }
      } catch (SQLException e) {
        Thread.sleep(50); // The primary was killed.
      }
    }
    return null;
  }

  private void assertNewSeedFollows() throws Exception {
    try (StockMysql replica = readers.seedReplica("second", Map.of())) {
      readers.followNode(replica, "s0-a", TLS);
      cluster.executeSql(0, INSERT);
      readers.assertReplicaEquals(replica, ROWS);
    }
  }

  private void startCluster(TestCluster.Builder builder) throws Exception {
    cluster = builder.start();
    readers = BinlogReaders.create(cluster, directory, "pipeline");
    cluster.executeSql(
        0, "CREATE DATABASE shop", "CREATE TABLE shop.notes (id SERIAL, note MEDIUMTEXT)", INSERT);
  }

  private static NodeSpec addBinlogPort(NodeSpec node) {
    Ports ports = node.ports();
    return new NodeSpec(
        node.id(),
        node.shard(),
        node.host(),
        node.bindHost(),
        new Ports(
            ports.mysql(),
            ports.http(),
            ports.binary(),
            ports.raft(),
            ports.feed(),
            TestPorts.reservePort()),
        node.dataDirectory(),
        node.raftAddresses(),
        node.generation(),
        node.zone());
  }
}
