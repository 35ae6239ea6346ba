package io.tidemark.it.binlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.it.adoption.StockMysql;
import io.tidemark.it.schema.RepairCluster;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.MysqlPrograms;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads the binlog addresses of one cluster with real clients. */
@Timeout(300)
class BinlogSourceIT {
  private static final Duration TIMEOUT = TestCluster.TIMEOUT;

  private static TestCluster cluster;
  private static BinlogReaders readers;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(1);
    readers = BinlogReaders.create(cluster, directory, "pipeline");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void waitUntilHealthy() throws Exception {
    cluster.waitUntilHealthy();
  }

  @Test
  void stockReplicaFollowsAFailoverXaAndARepair() throws Exception {
    createOrders("shop");
    String rows = "SELECT GROUP_CONCAT(id, status, total ORDER BY id) FROM shop.orders";
    try (StockMysql replica = readers.seedReplica("replica", Map.of())) {
      String primaryId = cluster.waitForPrimary(0).id();
      readers.followNode(replica, primaryId, "SOURCE_SSL = 1");
      cluster.executeSql(0, "UPDATE shop.orders SET status = 'paid'");
      cluster.executeSql(
          0,
          "XA START 'a'",
          "INSERT INTO shop.orders (id) VALUES (3)",
          "XA END 'a'",
          "XA PREPARE 'a'");
      readers.assertReplicaEquals(replica, rows);

      cluster.killNode(primaryId);
      cluster.executeSql(0, "XA COMMIT 'a'", "CREATE TABLE shop.copy SELECT id FROM shop.orders");
      readers.followNode(
          replica, getReplicaId(), "SOURCE_SSL = 0, GET_SOURCE_PUBLIC_KEY = 1, SOURCE_DELAY = 1");
      readers.assertReplicaEquals(replica, rows);
      readers.assertReplicaEquals(replica, "SELECT SUM(id) FROM shop.copy");
      cluster.startNode(primaryId);
      cluster.waitUntilHealthy();

      // The stock replica has the same difference, so only the repair can remove it.
      String damage = "UPDATE shop.orders SET status = 'bad' WHERE id = 2";
      replica.execute("SET sql_log_bin = 0", damage);
      RepairCluster repairs = new RepairCluster(cluster);
      repairs.damageCopy(getReplicaId(), damage);
      assertThat(repairs.runCommand("check").stdout()).contains("keys include (2)");
      repairs.waitUntilEqual();
      readers.assertReplicaEquals(replica, rows);
    }
  }

  @Test
  void allNodesSendMysqlbinlogTheSameEvents() throws Exception {
    GtidSet start = readers.getPrimaryGtidSet();
    createOrders("audit");
    cluster.switchOver(getReplicaId());
    cluster.executeSql(
        0,
        "XA START 'b'",
        "DELETE FROM audit.orders WHERE id = 2",
        "XA END 'b'",
        "XA PREPARE 'b'",
        "XA ROLLBACK 'b'",
        "UPDATE audit.orders SET status = 'paid' WHERE id = 1");
    cluster.assertAllCopiesReturn("SELECT 1", "1");

    List<String> outputs = new ArrayList<>();
    for (NodeStatus node : cluster.getStatuses()) {
      assertThat(node.binlogAddress()).isEqualTo(readers.getAddress(node.id()).toString());
      outputs.add(readers.runMysqlbinlog(node.id(), start).assertSuccess().stdout());
    }

    assertThat(outputs).containsOnly(outputs.get(0));
    assertThat(outputs.get(0))
        .contains("CREATE DATABASE audit", "### UPDATE `audit`.`orders`", "@2='paid'")
        .doesNotContain("XA ", "### DELETE", "CREATE USER");
  }

  @Test
  void debeziumTakesItsSnapshotAndResumesOnAnotherNode() throws Exception {
    createOrders("cdc");
    String firstId = getReplicaId();
    try (var debezium = new EmbeddedDebezium(readers, firstId, "cdc")) {
      debezium.waitForChange(cluster, "r [2, new, 20]");
      BinlogReaders.create(cluster, readers.directory(), "second");
      cluster.executeSql(
          0,
          "UPDATE cdc.orders SET status = 'paid' WHERE id = 1",
          "ALTER TABLE cdc.orders ADD note INT DEFAULT 7");
      cluster.switchOver(
          cluster.getReplicas(0).stream()
              .map(NodeStatus::id)
              .filter(id -> !id.equals(firstId))
              .findFirst()
              .orElseThrow());
      cluster.executeSql(0, "DELETE FROM cdc.orders WHERE id = 2");
      assertThat(debezium.waitForChange(cluster, "d [2, new, 20, 7]"))
          .containsExactly(
              "r [1, new, 10]", "r [2, new, 20]", "u [1, paid, 10]", "d [2, new, 20, 7]");
    }

    cluster.executeSql(0, "INSERT INTO cdc.orders (id) VALUES (3)");
    try (var debezium = new EmbeddedDebezium(readers, cluster.waitForPrimary(0).id(), "cdc")) {
      // Debezium repeats the last change if it stopped before storing that offset.
      assertThat(debezium.waitForChange(cluster, "c [3, new, 30, 7]"))
          .endsWith("c [3, new, 30, 7]")
          .isSubsetOf("d [2, new, 20, 7]", "c [3, new, 30, 7]");
    }
  }

  @Test
  void readLockGivesAnExactSnapshotAndDelaysNoCopy() throws Exception {
    createOrders("locked");
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM locked.orders", "2");
    GtidSet expected = readers.getPrimaryGtidSet();
    try (AdminSession session = readers.openSession(getReplicaId())) {
      session.execute(TIMEOUT, "FLUSH TABLES WITH READ LOCK");
      cluster.executeSql(0, "DELETE FROM locked.orders");
      cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM locked.orders", "0");
      session.execute(TIMEOUT, "START TRANSACTION WITH CONSISTENT SNAPSHOT");

      String status =
          session.execute(TIMEOUT, "SHOW BINARY LOG STATUS").get(0).get("Executed_Gtid_Set");
      assertThat(GtidSet.parse(status)).isEqualTo(expected);
      assertThat(session.execute(TIMEOUT, "SELECT * FROM locked.orders")).hasSize(2);
      cluster.executeSql(0, "CREATE TABLE locked.later (id SERIAL)");
      cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM locked.later", "0");
      assertThatThrownBy(() -> session.execute(TIMEOUT, "UNLOCK TABLES"))
          .hasMessageContaining("ran during the read lock");
    }
    String dump =
        readers
            .runProgram(
                getReplicaId(),
                "mysqldump",
                "--single-transaction",
                "--source-data=2",
                "--no-tablespaces",
                "locked")
            .assertSuccess()
            .stdout();
    assertThat(dump).contains("CREATE TABLE `later`", "SET @@GLOBAL.GTID_PURGED");
    try (AdminSession session = readers.openSession(cluster.waitForPrimary(0).id())) {
      assertThatThrownBy(() -> session.execute(TIMEOUT, "FLUSH TABLES WITH READ LOCK"))
          .hasMessageContaining("use a replica");
    }
  }

  @Test
  void relaysARowOfSeveralFrames() throws Exception {
    try (AdminSession session = readers.openSession(getReplicaId())) {
      String value =
          session.execute(TIMEOUT, "SELECT REPEAT('x', 17 << 20) AS text").get(0).get("text");

      assertThat(value.length()).isEqualTo(17 << 20);
      assertThat(session.execute(TIMEOUT, "SELECT 1 AS one").get(0).get("one")).isEqualTo("1");
    }
  }

  @Test
  void accountsWorkOnlyAtTheirOwnAddress() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    var application = cluster.getClientConfig().mysql();
    var wrongPassword = new ClientConfig.MysqlAccount("pipeline", "wrong");
    HostPort binlogAddress = readers.getAddress(primary.id());

    for (ProcessBuilder builder :
        List.of(
            MysqlPrograms.createProcessBuilder(binlogAddress, application, "mysql", "-eDO 0"),
            MysqlPrograms.createProcessBuilder(binlogAddress, wrongPassword, "mysql", "-eDO 0"),
            MysqlPrograms.createProcessBuilder(
                HostPort.parse(primary.mysqlAddress()), readers.account(), "mysql", "-eDO 0"))) {
      assertThat(Launcher.runProcess(builder).stderr()).contains("ERROR 1045");
    }
    for (String sql : List.of("CREATE DATABASE denied", "FLUSH LOGS", "SHOW BINLOG EVENTS")) {
      assertThat(readers.runProgram(primary.id(), "mysql", "-e" + sql).stderr())
          .contains("Access denied");
    }
  }

  private static String getReplicaId() throws Exception {
    cluster.waitUntil("a node is a replica", () -> !cluster.getReplicas(0).isEmpty());
    return cluster.getReplicas(0).get(0).id();
  }

  private static void createOrders(String database) throws Exception {
    cluster.executeSql(
        0,
        "CREATE DATABASE " + database,
        "USE " + database,
        "CREATE TABLE orders (id INT PRIMARY KEY, status VARCHAR(9) NOT NULL DEFAULT 'new',"
            + " total INT AS (id * 10) STORED)",
        "INSERT INTO orders (id) VALUES (1), (2)");
  }
}
