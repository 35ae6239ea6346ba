package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary stops or fails while it has the only copy of an unlogged change. */
@Timeout(300)
class InexactPromotionIT {
  private static final String QUERY = "SELECT total FROM shop.orders WHERE id = 1";

  private static TestCluster cluster;
  private static RepairCluster copies;

  private String exactId;
  private Connection writer;
  private Token token;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().setting("repair.background_percent", 0).start();
    copies = new RepairCluster(cluster);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void commitUnloggedChangeAndBlockItsRepair() throws Exception {
    cluster.start();
    createTables(cluster);
    copies.waitUntilEqual();
    exactId = copies.getPrimaryId();
    writer = cluster.openPrimaryConnection(0);
    updateWithoutLog(writer, 1);
    token = copies.getToken();
  }

  @AfterEach
  void closeWriter() throws SQLException {
    writer.abort(Runnable::run);
  }

  @Test
  void writesWaitForExactCopyAndLeadershipReturnsToIt() throws Exception {
    assertExactCopyCannotBeReplaced();
    killExactCopy();
    assertExactCopyCannotBeReplaced();

    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(readRow(replica.id(), "shop.orders")).contains("\"retryable\":true");
      assertThat(readRow(replica.id(), "shop.notes")).contains("[{\"id\":1}]");
    }
    String replicaId = cluster.getReplicas(0).get(0).id();
    assertThat(copies.runCommand("force-promote", "--node-id=" + replicaId).stderr())
        .contains("--accept-data-loss");
    cluster.start();

    assertThat(copies.getPrimaryId()).isEqualTo(exactId);
    assertChangeIsOnAllCopies();
  }

  @Test
  void exactCopyCannotBeReplacedWhileAQuarantinedPeerIsDown() throws Exception {
    assertExactCopyCannotBeReplaced();
    killExactCopy();
    cluster.stopNode(cluster.getReplicas(0).get(0).id());

    assertThat(copies.runCommand("replace-node", "--node-id=" + exactId).stderr())
        .contains("may have the only right copy");
    cluster.start();

    assertChangeIsOnAllCopies();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exactCopyThatReturnsAfterForcedPromotionIsNeitherReadNorOverwritten(boolean hasSecondCause)
      throws Exception {
    killExactCopy();
    List<NodeStatus> replicas = cluster.getReplicas(0);
    String followerId =
        replicas.stream().filter(node -> !isWaiting(node)).findFirst().orElseThrow().id();

    copies
        .runCommand("force-promote", "--node-id=" + followerId, "--accept-data-loss")
        .assertSuccess();

    assertThat(copies.getPrimaryId()).isEqualTo(followerId);
    assertThat(copies.readMetric(followerId, "tidemark_quarantine_promotions_total")).isPositive();
    waitUntilReplicaIsEqual();
    if (hasSecondCause) {
      try (Connection secondWriter = cluster.openPrimaryConnection(0)) {
        updateWithoutLog(secondWriter, 2);
      }
      waitUntilReplicaIsEqual();
    } else {
      copies.runCommand("switchover", "--shard=0").assertSuccess();
    }
    int logOffset = Files.readString(cluster.getLogFile(exactId)).length();
    cluster.start();
    assertThat(Files.readString(cluster.getLogFile(exactId)).substring(logOffset))
        .containsSubsequence("Quarantined", "ACCEPTED_LOSS", " is replica");
    token = copies.getToken();
    assertThat(readRow(exactId, "shop.orders")).contains("\"total\":10");
    copies.waitUntilUndecided("shop.orders");
    assertThat(cluster.queryRows(cluster.getStatus(exactId), QUERY)).containsExactly("11");

    cluster.waitUntil(
        "only the differing table is quarantined",
        () -> cluster.getStatus(exactId).quarantinedTables().equals(List.of("shop.orders")));
    copies.repairTable("shop.orders", exactId);
    assertChangeIsOnAllCopies();
  }

  @Test
  void forcedPrimaryDoesNotOverwriteACopyThatHasItsOwnMark() throws Exception {
    List<NodeStatus> replicas = cluster.getReplicas(0);
    String forcedId = replicas.get(0).id();
    NodeStatus other = replicas.get(1);
    copies.damageCopy(other.id(), "UPDATE shop.orders SET total = 11 WHERE id = 1");
    killExactCopy();

    copies
        .runCommand("force-promote", "--node-id=" + forcedId, "--accept-data-loss")
        .assertSuccess();

    copies.waitUntilUndecided("shop.orders");
    assertThat(cluster.queryRows(other, QUERY)).containsExactly("11");
  }

  @Test
  void stoppingPrimaryFirstCompletesTheRepair() throws Exception {
    cluster.stopNode(exactId);

    assertThat(readRow(copies.getPrimaryId(), "shop.orders")).contains("\"total\":11");
    cluster.start();
    assertChangeIsOnAllCopies();
  }

  @Test
  void changeSurvivesStopOfAllNodes() throws Exception {
    cluster.getLocalCluster().stop();
    cluster.start();

    assertChangeIsOnAllCopies();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeSurvivesKillDirectlyAfterItsCommit(boolean killsAllNodes) throws Exception {
    ProcessHandle mysql = ProcessHandle.of(cluster.getStatus(exactId).mysqlPid()).orElseThrow();
    List<NodeStatus> killedNodes = killsAllNodes ? cluster.getStatuses() : List.of();

    updateWithoutLog(writer, 2);
    mysql.destroyForcibly();
    for (NodeStatus node : killedNodes) {
      cluster.killNode(node.id());
    }
    cluster.waitUntil(
        "the node notices the kill",
        () -> !Objects.equals(cluster.getStatus(exactId).mysqlPid(), mysql.pid()));
    cluster.start();

    copies.waitUntilEqual();
    cluster.assertAllCopiesReturn("SELECT total FROM shop.orders WHERE id > 0", "11", "11");
  }

  private static void waitUntilReplicaIsEqual() throws Exception {
    long position = cluster.waitForPrimary(0).durablePosition();
    cluster.waitUntil(
        "the two copies are equal",
        () ->
            cluster.getReplicas(0).stream()
                .anyMatch(
                    node ->
                        Objects.requireNonNullElse(node.visiblePosition(), -1L) >= position
                            && node.quarantinedTables().isEmpty()));
  }

  private void killExactCopy() throws Exception {
    cluster.killNode(exactId);
    waitForLeader(cluster);
    assertThat(cluster.getStatuses()).noneMatch(node -> node.role() == NodeRole.PRIMARY);
  }

  private void assertExactCopyCannotBeReplaced() throws Exception {
    cluster.waitUntil(
        "both replicas have quarantined the table",
        () ->
            cluster.getReplicas(0).stream().noneMatch(node -> node.quarantinedTables().isEmpty()));
    assertThat(copies.runCommand("replace-node", "--node-id=" + exactId).stderr())
        .contains("may have the only right copy");
  }

  private static boolean isWaiting(NodeStatus node) {
    return node.role() == NodeRole.REPLICA && node.detail().contains("may lack acknowledged");
  }

  private String readRow(String nodeId, String table) throws IOException, InterruptedException {
    String body =
        "{\"token\": \"%s\", \"table\": \"%s\", \"keys\": [{\"id\": 1}], \"timeout_ms\": 5000}";
    return cluster.postJson(nodeId, "/v1/read", body.formatted(token, table)).body();
  }

  private static void assertChangeIsOnAllCopies() throws Exception {
    copies.waitUntilEqual();
    cluster.assertAllCopiesReturn(QUERY, "11");
  }

  static void createTables(TestCluster target) throws Exception {
    target.executeSql(
        0,
        "DROP DATABASE IF EXISTS shop",
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, total INT)",
        "CREATE TABLE shop.items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES shop.orders (id))",
        "CREATE TABLE shop.notes (id INT PRIMARY KEY)",
        "INSERT INTO shop.orders VALUES (1, 10), (2, 10)",
        "INSERT INTO shop.notes VALUES (1)");
  }

  static void waitForLeader(TestCluster target) throws Exception {
    target.waitUntil(
        "a leader waits or is the primary",
        () ->
            target.getStatuses().stream()
                .anyMatch(node -> isWaiting(node) || node.role() == NodeRole.PRIMARY));
  }

  /** Leaves {@code writer} with a table lock, which blocks the repair. */
  static void updateWithoutLog(Connection writer, int id) throws SQLException {
    writer.setAutoCommit(false);
    try (Statement statement = writer.createStatement()) {
      statement.execute("LOCK TABLES shop.orders WRITE");
      statement.execute("UPDATE shop.orders SET total = 11 WHERE id = " + id);
      assertThatThrownBy(() -> statement.execute("INSERT INTO shop.orders VALUES (1, 0)"))
          .hasMessageContaining("Duplicate");
      statement.execute("INSERT INTO shop.orders VALUES (" + -id + ", 0)");
      writer.commit();
    }
  }
}
