package io.tidemark.it.schema;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.NodeStatus;
import java.io.IOException;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Shows the known issues of repairs, each on a cluster of its own. The background comparison is
 * off.
 */
@Timeout(400)
class KnownRepairIssuesIT {
  private TestCluster cluster;
  private RepairCluster shard;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = runSetup(() -> TestCluster.builder().setting("repair.background_percent", 0).start());
    shard = new RepairCluster(cluster);
    cluster.executeSql(0, "CREATE DATABASE shop");
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "A large JSON document is saved as text, so a date inside it becomes a string",
      withExceptions = AssertionError.class)
  void savedRowsKeepTheTypesInsideLargeJson() throws Exception {
    List<String> types =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.invoices (id INT PRIMARY KEY, details JSON)",
                  "INSERT INTO shop.invoices VALUES (1, JSON_OBJECT('due', DATE '2027-01-02', 'scan', REPEAT('a', 2e6)))");
              shard.damagePrimary("UPDATE shop.invoices SET details = NULL");
              shard.repairTable("shop.invoices", shard.getPrimaryId());
              shard.waitUntilEqual();
              shard.restoreSavedRows();
              NodeStatus primary = cluster.waitForPrimary(0);
              assertThat(cluster.queryRows(primary, "SELECT details->>'$.due' FROM shop.invoices"))
                  .containsExactly("2027-01-02");
              return cluster.queryRows(
                  primary, "SELECT JSON_TYPE(details->'$.due') FROM shop.invoices");
            });

    assertThat(types).containsExactly("DATE");
  }

  @Test
  @ExpectedToFail(
      value = "MySQL rejects an upsert with an earlier FTS_DOC_ID, so the replica is cloned",
      withExceptions = AssertionError.class)
  void repairsATableWithAnExplicitFtsDocIdWithoutAClone() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    List<String> nodes =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.notes (id INT PRIMARY KEY, n INT, body TEXT, FULLTEXT (body),"
                      + " FTS_DOC_ID BIGINT UNSIGNED NOT NULL, UNIQUE FTS_DOC_ID_INDEX (FTS_DOC_ID))",
                  "INSERT INTO shop.notes VALUES (1, 0, 'first', 1), (2, 0, 'second', 2)");
              shard.damageCopy(replica.id(), "DELETE FROM shop.notes WHERE id = 1");
              cluster.waitUntilHealthy();
              return cluster.describeNodes();
            });
    List<String> nodesAfterUpdate =
        runSetup(
            () -> {
              cluster.executeSql(0, "UPDATE shop.notes SET n = 1 WHERE id = 1");
              cluster.waitUntil("the replica has the row", () -> hasUpdatedNote(replica));
              return cluster.describeNodes();
            });

    assertThat(nodesAfterUpdate).as("no node is cloned").isEqualTo(nodes);
  }

  @Test
  @ExpectedToFail(
      value = "A repair's event has the damaged replica's row as its old row",
      withExceptions = AssertionError.class)
  void repairSendsNoRowThatWasNeverSaved() throws Exception {
    List<Integer> oldTotals =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.orders (id INT PRIMARY KEY, total INT)",
                  "INSERT INTO shop.orders VALUES (1, 10)");
              SubscriptionRequest request =
                  SubscriptionRequest.builder().from(shard.getToken()).build();
              shard.damageCopy(
                  cluster.getReplicas(0).get(0).id(), "UPDATE shop.orders SET total = 99");
              cluster.waitUntilHealthy();
              shard.repairTable("shop.orders", shard.getPrimaryId());
              cluster.executeSql(0, "UPDATE shop.orders SET total = 11");
              try (TidemarkClient client = cluster.connectClient();
                  Subscription subscription = client.subscribe(request)) {
                return subscription.poll(TestCluster.TIMEOUT).stream()
                    .map(ChangeEvent::before)
                    .filter(Objects::nonNull)
                    .map(row -> row.getInt("total"))
                    .toList();
              }
            });

    assertThat(oldTotals).doesNotContain(99);
  }

  @Test
  @ExpectedToFail(
      value = "After a cause in the log, the primary counts as right for every key of the table",
      withExceptions = AssertionError.class)
  void repairOfAKnownCauseKeepsARowThatThePrimaryLostEarlier() throws Exception {
    List<String> ids =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
                  "INSERT INTO shop.orders VALUES (1), (2)");
              NodeStatus replica = cluster.getReplicas(0).get(0);
              shard.damagePrimary("DELETE FROM shop.orders WHERE id = 1");
              cluster.executeSql(
                  0, "ALTER TABLE shop.orders ADD number INT NOT NULL AUTO_INCREMENT UNIQUE");
              cluster.assertAllCopiesReturn("SELECT 1", "1");
              cluster.waitUntil(
                  "the repair has ended",
                  () ->
                      cluster.getStatus(replica.id()).quarantinedTables().isEmpty()
                          || !shard.getComparisonStatus().undecidedTables().isEmpty());
              return cluster.queryRows(replica, "SELECT id FROM shop.orders");
            });

    assertThat(ids).contains("1");
  }

  @Test
  @ExpectedToFail(
      value = "MySQL keeps the row without its index entry",
      withExceptions = AssertionError.class)
  void whereReadFindsARowWhoseTriggerReplacedItsParent() throws Exception {
    String response =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.orders (id INT PRIMARY KEY, n INT)",
                  "CREATE TABLE shop.items (id INT PRIMARY KEY, order_id INT, quantity INT,"
                      + " FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
                  "CREATE TRIGGER shop.t BEFORE UPDATE ON shop.items FOR EACH ROW REPLACE orders VALUES (4, 1)",
                  "INSERT INTO shop.orders VALUES (4, 0)",
                  "INSERT INTO shop.items VALUES (1, 4, 6)",
                  "UPDATE shop.items SET quantity = 7 WHERE id = 1");
              NodeStatus primary = cluster.waitForPrimary(0);
              assertThat(cluster.queryRows(primary, "SELECT order_id FROM shop.items WHERE id = 1"))
                  .containsExactly("4");
              String body =
                  "{\"token\": \"%s\", \"table\": \"shop.items\", \"where\": {\"order_id\": 4}}"
                      .formatted(shard.getToken());
              var reply = cluster.postJson(primary.id(), "/v1/read", body);
              assertThat(reply.statusCode()).isEqualTo(200);
              return reply.body();
            });

    assertThat(response).contains("quantity");
  }

  @Test
  @ExpectedToFail(
      value = "Each write marks the replicas again before its predecessor's repair has ended",
      withExceptions = AssertionError.class)
  void switchesOverWhileQuarantinesRecur() throws Exception {
    int exitStatus =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.shares (id INT KEY, share DECIMAL(30, 15) AS (id / 3) STORED, INDEX (share))",
                  "INSERT INTO shop.shares SET id = 3",
                  "CREATE PROCEDURE shop.write_shares() LOOP UPDATE shares SET id = id + 3; END LOOP");
              try (Connection connection = cluster.openPrimaryConnection(0);
                  Statement writer = connection.createStatement()) {
                writer.execute("SET div_precision_increment = 15");
                // The loop runs in MySQL, so that no pause of this JVM lets the repair end.
                new Thread(new FutureTask<>(() -> writer.execute("CALL shop.write_shares()")))
                    .start();
                cluster.waitUntil(
                    "the loop runs",
                    () ->
                        !cluster
                            .queryRows(
                                cluster.waitForPrimary(0),
                                "SELECT 1 FROM shop.shares WHERE id > 300")
                            .isEmpty());
                try {
                  return shard.runCommand("switchover", "--shard=0").exitStatus();
                } finally {
                  connection.abort(Runnable::run);
                }
              }
            });

    assertThat(exitStatus).isZero();
  }

  private boolean hasUpdatedNote(NodeStatus node) {
    try {
      return !cluster.queryRows(node, "SELECT id FROM shop.notes WHERE n = 1").isEmpty();
    } catch (IOException e) {
      return false; // MySQL refuses connections during a clone.
    }
  }
}
