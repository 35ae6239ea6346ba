package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Makes appliers fail by changing the replicas' copies without the log. */
@Timeout(300)
class QuarantineIT {
  private static TestCluster cluster;
  private static RepairCluster copies;
  private static TidemarkClient client;
  private static String notesKey;
  private static String ordersKey;

  @BeforeAll
  static void startCluster() throws Exception {
    // A background comparison would repair the replicas before their appliers fail.
    cluster = TestCluster.builder().setting("repair.background_percent", 0).start();
    copies = new RepairCluster(cluster);
    cluster.executeSql(0, "CREATE DATABASE shop");
    client = cluster.connectClient();
    notesKey = createKey("notes");
    ordersKey = createKey("orders");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @AfterEach
  void waitUntilNothingIsQuarantined() throws Exception {
    cluster.start();
    cluster.waitUntil(
        "nothing is quarantined",
        () ->
            cluster.getStatuses().stream()
                .allMatch(
                    node ->
                        node.role().isServing()
                            && node.quarantinedTables().isEmpty()
                            && !node.detail().contains("clone")));
  }

  @Test
  void primaryServesTablesThatAnApplierErrorHasQuarantined() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, total INT)",
        "CREATE TABLE shop.items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES shop.orders (id))",
        "CREATE TABLE shop.notes (id INT PRIMARY KEY)",
        "INSERT INTO shop.orders VALUES (1, 10), (2, 20)");
    NodeStatus primary = cluster.waitForPrimary(0);
    changeReplicas("DELETE FROM shop.orders");
    try (Connection blocker = cluster.openPrimaryConnection(0)) {
      // The lock delays the repair of this row.
      blocker.setAutoCommit(false);
      blocker.createStatement().execute("SELECT * FROM shop.orders WHERE id = 2 FOR UPDATE");
      cluster.executeSql(0, "UPDATE shop.orders SET total = 11 WHERE id = 1");
      Token token = cluster.getCommitToken(client, 0);
      assertPrimaryServesOrder(primary, token);

      String replicaId = cluster.getReplicas(0).get(0).id();
      assertThat(cluster.getLogFile(replicaId))
          .content()
          .containsPattern("Quarantined .*shop.items");
      cluster.stopNode(replicaId);
      cluster.start();
      assertPrimaryServesOrder(primary, token);
    }
    waitUntilNothingIsQuarantined();
    cluster.assertAllCopiesReturn("SELECT * FROM shop.orders", "1 11", "2 20");
  }

  @Test
  void operatorPromotesReplicaAfterEntryThatNoReplicaCanApply() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.accepted (id INT PRIMARY KEY)",
        "CREATE TABLE shop.rejected (id INT PRIMARY KEY)");
    changeReplicas("ALTER TABLE shop.rejected ADD CHECK (id > 0)");
    String primaryId = cluster.waitForPrimary(0).id();
    cluster.executeSql(
        0,
        "BEGIN",
        "INSERT INTO shop.accepted VALUES (1)",
        "INSERT INTO shop.rejected VALUES (-1)",
        "DELETE FROM shop.rejected",
        "COMMIT");
    cluster.killNode(primaryId);
    forcePromotion();

    cluster.executeSql(0, "INSERT INTO shop.accepted VALUES (2)", "DROP TABLE shop.rejected");
    cluster.start();
    waitUntilNothingIsQuarantined();
    cluster.assertAllCopiesReturn("SELECT * FROM shop.accepted", "1", "2");
  }

  @Test
  void operatorPromotesReplicaAfterXaTransactionThatNoReplicaCanPrepare() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.prepared (id INT PRIMARY KEY, total INT)",
        "INSERT INTO shop.prepared VALUES (1, 10)");
    changeReplicas("DELETE FROM shop.prepared");
    cluster.executeSql(
        0, "XA START 'x'", "UPDATE shop.prepared SET total = 11", "XA END 'x'", "XA PREPARE 'x'");
    cluster.killNode(cluster.waitForPrimary(0).id());
    forcePromotion();

    cluster.executeSql(0, "XA COMMIT 'x'");
    assertThat(copies.readMetric(copies.getPrimaryId(), "tidemark_quarantine_promotions_total"))
        .isPositive();
    cluster.start();
    cluster.assertAllCopiesReturn("SELECT * FROM shop.prepared", "1 11");
  }

  @Test
  void inexactXaTransactionIsPreparedAgainOnlyAtAnOperatorsCommand() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.carts (id INT PRIMARY KEY)",
        "CREATE TABLE shop.entries (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES carts (id) ON DELETE CASCADE)",
        "INSERT INTO shop.carts VALUES (1), (2), (3)");
    prepareCascade(1);
    copies.runCommand("switchover", "--shard=0").assertSuccess();
    cluster.executeSql(0, "SET foreign_key_checks = 0", "INSERT INTO shop.entries VALUES (1)");

    String error = copies.runCommand("switchover", "--shard=0").stderr();

    NodeStatus primary = cluster.waitForPrimary(0);
    String targetId = cluster.getReplicas(0).get(0).id();
    CompletableFuture<String> switchover = startSwitchover(primary.id(), targetId);
    try (Connection connection = cluster.openPrimaryConnection(0)) {
      // The target's last report then lacks the marks that the commit causes.
      cluster.signalNode(targetId, "STOP");
      connection.createStatement().execute("XA COMMIT 'x'");
      assertThat(switchover.get()).contains(targetId + " is not a reachable replica");
    } finally {
      cluster.signalNode(targetId, "CONT");
    }
    waitUntilRepaired();
    cluster.assertAllCopiesReturn("SELECT * FROM shop.entries", "1");
    assertThat(error).contains("commit or roll back");

    prepareCascade(2);
    cluster.executeSql(0, "SET foreign_key_checks = 0", "INSERT INTO shop.entries VALUES (2)");
    cluster.killNode(copies.getPrimaryId());
    forcePromotion();
    cluster.executeSql(0, "XA ROLLBACK 'x'");
    cluster.start();
    cluster.assertAllCopiesReturn("SELECT * FROM shop.entries", "1", "2");
  }

  /** Returns the response body of a switchover, once the primary has accepted its request. */
  private static CompletableFuture<String> startSwitchover(String primaryId, String targetId)
      throws Exception {
    HttpRequest request =
        cluster
            .newHttpRequest(primaryId, "/v1/admin/switchover")
            .setHeader("Authorization", "Bearer " + cluster.getClientConfig().adminKey())
            .POST(HttpRequest.BodyPublishers.ofString("{\"target\": \"" + targetId + "\"}"))
            .build();
    var first = cluster.getHttpClient().sendAsync(request, BodyHandlers.ofString());
    var second = cluster.getHttpClient().sendAsync(request, BodyHandlers.ofString());
    assertThat(first.applyToEither(second, HttpResponse::body).get())
        .contains("another switchover is in progress");
    return (first.isDone() ? second : first).thenApply(HttpResponse::body);
  }

  private static void prepareCascade(int id) throws Exception {
    cluster.executeSql(
        0,
        "SET transaction_isolation = 'READ-COMMITTED'",
        "XA START 'x'",
        "DELETE FROM shop.carts WHERE id = " + id,
        "XA END 'x'",
        "XA PREPARE 'x'");
  }

  @Test
  void applierErrorAmongOtherWritesQuarantinesOnlyItsTable() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.busy (id INT PRIMARY KEY)",
        "CREATE TABLE shop.damaged (id INT PRIMARY KEY)",
        "INSERT INTO shop.damaged VALUES (1)");
    changeReplicas("DELETE FROM shop.damaged");
    List<String> processes = cluster.describeNodes();
    cluster.executeSql(
        0,
        IntStream.range(0, 600)
            .mapToObj(
                id ->
                    id == 300
                        ? "UPDATE shop.damaged SET id = 2"
                        : "INSERT INTO shop.busy VALUES (" + id + ")")
            .toArray(String[]::new));

    cluster.assertAllCopiesReturn("SELECT * FROM shop.damaged", "2");
    copies.waitUntilEqual();
    assertThat(cluster.describeNodes()).isEqualTo(processes);
    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(cluster.getLogFile(replica.id()))
          .content()
          .contains("Quarantined [shop.damaged]")
          .doesNotContain("shop.busy");
    }
  }

  @Test
  void rowsWithoutTableMapQuarantineOnlyTheWritersTables() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.unrelated (id INT PRIMARY KEY) SELECT 1 id",
        "CREATE TABLE shop.unmapped (id INT PRIMARY KEY)",
        "CREATE TABLE shop.reference (id INT, FOREIGN KEY (id) REFERENCES shop.unmapped (id))");
    try (Connection connection = cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement()) {
      statement.execute("SELECT * FROM shop.unrelated");
      statement.execute("SET autocommit = 0");
      statement.execute("LOCK TABLES shop.unmapped WRITE");
      assertThatThrownBy(() -> statement.execute("INSERT INTO shop.unmapped VALUES (1), (1)"))
          .hasMessageContaining("Duplicate");
      statement.execute("SAVEPOINT first");
      statement.execute("INSERT INTO shop.unmapped VALUES (2)");
      statement.execute("ROLLBACK TO first");
      statement.execute("INSERT INTO shop.unmapped VALUES (3)");
      // This commit follows the end of the table locks.
      statement.execute("BEGIN");
    }

    waitUntilRepaired();
    cluster.assertAllCopiesReturn("SELECT * FROM shop.unmapped", "3");
    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(cluster.getLogFile(replica.id()))
          .content()
          .containsPattern("Quarantined .*shop.unmapped")
          .doesNotContain("shop.unrelated");
    }
  }

  @Test
  void writeToAQuarantinedTableWithAnExplicitFtsDocIdCausesNoClone() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.texts (id INT PRIMARY KEY, total INT, body TEXT, FULLTEXT (body),"
            + " FTS_DOC_ID BIGINT UNSIGNED NOT NULL, UNIQUE FTS_DOC_ID_INDEX (FTS_DOC_ID))",
        "CREATE TABLE shop.links (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES texts (id) ON DELETE CASCADE)",
        "INSERT INTO shop.texts VALUES (1, 0, 'first', 1), (2, 0, 'second', 2), (3, 0, 'third', 3)",
        "INSERT INTO shop.links VALUES (1), (2)");
    changeReplicas("DELETE FROM shop.links WHERE id = 1");
    List<String> processes = cluster.describeNodes();

    cluster.executeSql(
        0,
        "BEGIN",
        "DELETE FROM shop.links WHERE id = 1",
        "UPDATE shop.texts SET total = 1 WHERE id = 1",
        "DELETE FROM shop.texts WHERE id = 2",
        "INSERT INTO shop.texts VALUES (4, 0, 'fourth', 4)",
        "COMMIT");

    cluster.assertAllCopiesReturn("SELECT id, total FROM shop.texts", "1 1", "3 0", "4 0");
    waitUntilNothingIsQuarantined();
    assertThat(cluster.describeNodes()).isEqualTo(processes);
  }

  @Test
  void replicasCloneInTurnAfterFailedDdl() throws Exception {
    cluster.executeSql(
        0, "CREATE TABLE shop.altered (id INT PRIMARY KEY)", "INSERT INTO shop.altered VALUES (1)");
    changeReplicas("ALTER TABLE shop.altered ADD total INT DEFAULT 0");
    Long term = cluster.waitForPrimary(0).term();
    cluster.executeSql(
        0,
        "ALTER TABLE shop.altered ADD total INT DEFAULT 7",
        "RENAME TABLE shop.altered TO shop.renamed");
    Token token = cluster.getCommitToken(client, 0);
    cluster.waitUntil(
        "both replicas are cloned",
        () -> {
          assertThat(client.readRow(token, "shop.renamed", Key.of(1)).getInt("total")).isEqualTo(7);
          List<NodeStatus> replicas = cluster.getReplicas(0);
          return replicas.stream()
                  .filter(
                      node ->
                          node.quarantinedTables().isEmpty()
                              && node.visiblePosition() >= token.position())
                  .count()
              == 2;
        });
    cluster.assertAllCopiesReturn("SELECT * FROM shop.renamed", "1 7");
    assertThat(cluster.waitForPrimary(0).term()).isEqualTo(term);
  }

  @Test
  void replicasSkipEntryThatKeepsCrashingThem() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.fatal (id INT PRIMARY KEY)");
    // The constraint keeps the applier in the transaction until the test aborts the server.
    changeReplicas("ALTER TABLE shop.fatal ADD CHECK (SHA2(REPEAT(id, 3000000), 512) <> '')");
    List<NodeStatus> replicas = cluster.getReplicas(0);
    cluster.executeSql(
        0,
        "INSERT INTO shop.fatal WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 1000) SELECT id FROM n");
    long position = cluster.waitForPrimary(0).durablePosition();
    cluster.waitUntil(
        "the replicas have passed the entry",
        () -> {
          replicas.forEach(QuarantineIT::abortMysqlIfApplying);
          return replicas.stream()
              .allMatch(
                  node ->
                      Objects.requireNonNullElse(cluster.getStatus(node.id()).visiblePosition(), 0L)
                          >= position);
        });
    for (NodeStatus replica : replicas) {
      assertThat(cluster.getLogFile(replica.id()))
          .content()
          .contains("MySQL cannot apply position " + position);
    }
    waitUntilNothingIsQuarantined();
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.fatal", "1000");
  }

  @Test
  void gatewayDropsRowsThatChangedWithoutLoggedImage(@TempDir Path directory) throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.locked (id INT PRIMARY KEY, total INT)",
        "CREATE TABLE shop.child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES shop.locked (id))",
        "INSERT INTO shop.locked VALUES (1, 10)");
    String address = "127.0.0.1:" + TestPorts.reservePort();
    Process gateway =
        Gateways.createProcessBuilder(cluster, address, directory.resolve("log")).start();
    ClientConfig config =
        cluster.getClientConfig().withGateways(List.of(new ClientConfig.Gateway(address, false)));
    try (TidemarkClient consumer = TidemarkClient.connect(config);
        Connection connection = cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement()) {
      assertThat(Gateways.isAuthenticated(config)).isTrue();
      assertThat(readLockedTotal(consumer)).isEqualTo(10);
      connection.setAutoCommit(false);
      statement.execute("LOCK TABLES shop.locked WRITE");
      statement.execute("UPDATE shop.locked SET total = 11");
      assertThatThrownBy(() -> statement.execute("INSERT INTO shop.locked VALUES (1, 0)"))
          .hasMessageContaining("Duplicate");
      statement.execute("INSERT INTO shop.locked VALUES (2, 20)");
      connection.commit();
      statement.execute("UNLOCK TABLES");
      assertThat(readLockedTotal(consumer)).isEqualTo(11);
    } finally {
      gateway.destroyForcibly().waitFor();
    }
  }

  private static void waitUntilRepaired() throws Exception {
    // The query waits until each replica has applied the cause.
    cluster.assertAllCopiesReturn("SELECT 1", "1");
    copies.waitUntilEqual();
  }

  private static void forcePromotion() throws Exception {
    cluster.waitUntil(
        "both replicas have quarantined tables",
        () ->
            cluster.getReplicas(0).stream()
                    .filter(node -> !node.quarantinedTables().isEmpty())
                    .count()
                == 2);
    String nodeId = cluster.getReplicas(0).get(0).id();
    copies.runCommand("force-promote", "--node-id=" + nodeId, "--accept-data-loss").assertSuccess();
  }

  private static int readLockedTotal(TidemarkClient consumer) throws Exception {
    return consumer
        .readRow(cluster.getCommitToken(consumer, 0), "shop.locked", Key.of(1))
        .getInt("total");
  }

  private static void assertPrimaryServesOrder(NodeStatus primary, Token token) throws Exception {
    List<Key> keys = List.of(Key.of(2));
    ReadResult result = client.read(token, TableName.parse("shop.orders"), keys);
    assertThat(result.getFirstRow().getInt("total")).isEqualTo(20);
    assertThat(result.nodeId()).isEqualTo(primary.id());
    assertThat(client.waitForToken(token).mysqlAddress()).isEqualTo(primary.mysqlAddress());
    assertThat(readSnapshotTotals()).containsExactly(11, 20);
    String readBody = "{\"token\": \"%s\", \"table\": \"%s\", \"keys\": [{\"id\": 2}]}";
    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(
              cluster
                  .postJson(replica.id(), "/v1/read", readBody.formatted(token, "shop.orders"))
                  .body())
          .contains("\"total\":20", primary.id());
      assertThat(
              cluster
                  .postJson(replica.id(), "/v1/read", readBody.formatted(token, "shop.notes"))
                  .body())
          .contains("[null]", replica.id());
      assertThat(
              cluster.postJson(replica.id(), "/v1/wait", "{\"token\": \"" + token + "\"}").body())
          .contains(primary.mysqlAddress());
      assertThat(cluster.getStatus(replica.id()).quarantinedTables())
          .contains("shop.orders")
          .doesNotContain("shop.notes");
      assertStatusesNameOnlyAllowedTables(replica.id());
    }
  }

  private static void assertStatusesNameOnlyAllowedTables(String nodeId) throws Exception {
    for (String path :
        List.of("/v1/status", "/v1/console/node", "/v1/console/cluster", "/metrics")) {
      assertThat(fetchWithKey(nodeId, path, notesKey)).contains("shard").doesNotContain("orders");
    }
    assertThat(fetchWithKey(nodeId, "/v1/status", ordersKey)).contains("shop.orders");
  }

  private static String fetchWithKey(String nodeId, String path, String key) throws Exception {
    return cluster
        .sendHttpRequest(
            cluster.newHttpRequest(nodeId, path).setHeader("Authorization", "Bearer " + key))
        .body();
  }

  private static String createKey(String name) throws Exception {
    return cluster
        .runCommand("keys", "create", name, "--table=shop." + name)
        .assertSuccess()
        .stdout()
        .strip();
  }

  private static List<Integer> readSnapshotTotals() throws InterruptedException {
    List<Integer> totals = new ArrayList<>();
    var request =
        SubscriptionRequest.builder().table("shop.orders").from(StartPosition.snapshot()).build();
    try (Subscription subscription = client.subscribe(request)) {
      EventBatch batch;
      do {
        batch = subscription.pollBatch(TestCluster.TIMEOUT);
        batch.events().stream()
            .filter(event -> event.operation() == Operation.READ)
            .forEach(event -> totals.add(event.after().getInt("total")));
      } while (batch.snapshot() != null);
    }
    return totals;
  }

  private static void abortMysqlIfApplying(NodeStatus node) {
    try (AdminSession session = new AdminSession(copies.getNodeEndpoint(node.id()))) {
      String sql = "SELECT 1 FROM information_schema.innodb_trx WHERE trx_rows_modified > 3";
      if (!session.execute(TestCluster.TIMEOUT, sql).isEmpty()) {
        cluster.signalMysql(node.id(), "ABRT");
      }
      // MySQL refreshes innodb_trx only after 100 ms without a query.
      Thread.sleep(110);
    } catch (SQLException | IOException | NoSuchElementException e) {
      // The server is restarting.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void changeReplicas(String sql) throws Exception {
    for (NodeStatus replica : cluster.getReplicas(0)) {
      copies.damageCopy(replica.id(), sql);
    }
    cluster.waitUntilHealthy();
  }
}
