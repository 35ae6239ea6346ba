package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that a MySQL defect without a trace in the binlog quarantines its tables, and that similar
 * SQL without the defect does not. The background comparison is off.
 */
@Timeout(300)
class DefectQuarantineIT {
  private static final String CREATE_STAGING =
      "CREATE TEMPORARY TABLE IF NOT EXISTS staging (n INT)";
  private static final String ORDER_TRIGGER =
      "CREATE TRIGGER on_order AFTER INSERT ON orders FOR EACH ROW ";
  private static final String TOGGLE_CHECKS =
      "SET foreign_key_checks = %d; DELETE FROM notes WHERE id = 0; SET foreign_key_checks = %d";
  private static final String CREATE_ITEMS =
      """
      INSERT INTO orders VALUES (1, 0), (2, 0);
      CREATE TABLE items (id INT PRIMARY KEY, order_id INT,
        FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE)
      """;

  private static TestCluster cluster;
  private static RepairCluster shard;

  private Connection writer;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().setting("repair.background_percent", 0).start();
    shard = new RepairCluster(cluster);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws Exception {
    writer = cluster.openPrimaryConnection(0);
    executeScript(
        writer,
        """
        CREATE DATABASE shop; USE shop; CREATE TABLE orders (id INT PRIMARY KEY, total INT);
        CREATE TABLE notes (id INT PRIMARY KEY)
        """);
  }

  @AfterEach
  void dropTables() throws Exception {
    writer.close();
    cluster.executeSql(0, "DROP DATABASE shop");
    shard.waitUntilEqual();
  }

  @Test
  void readsNoRowThatAFailedInsertRolledBack() throws Exception {
    executeScript(writer, ORDER_TRIGGER + "CALL stage_order()");
    executeScript(writer, "INSERT INTO notes VALUES (1)");
    executeScript(writer, "CREATE PROCEDURE stage_order() " + CREATE_STAGING);
    createFailingProcedure("(1, 0), (1, 0)");

    executeScript(writer, "BEGIN; INSERT INTO orders SET id = 9; CALL add_orders(); COMMIT");

    assertReads("orders", 1, "null");
    assertReads("orders", 9, "{\"id\":9,\"total\":null}");
    assertRepairedRows("SELECT id FROM shop.orders", "9");
  }

  @Test
  void readsNoRowOfAFailedInsertThatCalledAnUnsafeFunction() throws Exception {
    executeStatement(
        writer,
        "CREATE FUNCTION Get_Total() RETURNS INT BEGIN " + CREATE_STAGING + "; RETURN 5; END");
    createFailingProcedure("(1, GET_TOTAL()), (1, 0)");

    executeScript(writer, "BEGIN; INSERT INTO notes VALUES (1); CALL add_orders(); COMMIT");

    assertReads("orders", 1, "null");
    assertRepairedRows("SELECT COUNT(*) FROM shop.orders", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; %s; COMMIT",
        "XA START 'x'; %s; XA END 'x'; XA PREPARE 'x'; XA COMMIT 'x'"
      })
  void readsRowsThatAFailedInsertKeptInALoggedTransaction(String transaction) throws Exception {
    executeStatement(writer, ORDER_TRIGGER + "BEGIN SAVEPOINT s; ROLLBACK TO s; END");
    createFailingProcedure("(1, 0), (1, 0)");
    assertReads("orders", 1, "null");

    executeScript(writer, transaction.formatted("INSERT INTO notes VALUES (1); CALL add_orders()"));

    assertReads("orders", 1, "{\"id\":1,\"total\":0}");
    assertRepairedRows("SELECT id FROM shop.orders", "1");
  }

  @Test
  void quarantinesOnlyAfterANewRollbackOfAWriterThatUsesAnUnsafeProgram() throws Exception {
    executeScript(writer, ORDER_TRIGGER + CREATE_STAGING);
    double quarantineCount = countQuarantines();

    executeScript(
        writer,
        """
        INSERT INTO orders SET id = 1; BEGIN; INSERT INTO notes VALUES (1); ROLLBACK;
        INSERT INTO notes SELECT id FROM orders
        """);
    assertThat(countQuarantines()).isEqualTo(quarantineCount);

    executeScript(writer, "DO 1;".repeat(100) + "INSERT INTO orders SET id = 2");
    executeScript(writer, "INSERT INTO orders SET id = 3; INSERT INTO orders SET id = 4");
    assertThat(countQuarantines()).isEqualTo(quarantineCount + 1);
  }

  @Test
  void restoresTheCascadesOfAParentThatOneStatementRebuiltAndRenamed() throws Exception {
    executeScript(
        writer,
        CREATE_ITEMS
            + """
            ; INSERT INTO items VALUES (10, 1), (20, 2);
            ALTER TABLE orders MODIFY total BIGINT, RENAME TO purchases
            """);
    Awaitility.await("the primary runs the cascade")
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              executeScript(writer, "BEGIN; DELETE FROM purchases WHERE id = 1");
              try (Statement statement = writer.createStatement()) {
                return !statement.executeQuery("SELECT 1 FROM items WHERE id = 10").next();
              } finally {
                executeStatement(writer, "ROLLBACK");
              }
            });
    double quarantineCount = countQuarantines();

    executeStatement(writer, "DELETE FROM purchases WHERE id = 1");

    assertThat(countQuarantines()).isEqualTo(quarantineCount);
    cluster.assertAllCopiesReturn("SELECT id FROM shop.items", "20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void readsAnUncheckedRowThatAConcurrentCascadeMissed(String level) throws Exception {
    String isolationSql = "SET TRANSACTION ISOLATION LEVEL " + level;
    executeScript(writer, CREATE_ITEMS + "; INSERT INTO items VALUES (11, 1);" + isolationSql);
    double quarantineCount = countQuarantines();
    commitAfterUncheckedInsert("UPDATE orders SET total = 5 WHERE id = 2", "(20, 2)");
    assertThat(countQuarantines()).as("without a cascade").isEqualTo(quarantineCount);
    Token startToken = shard.getToken();

    executeStatement(writer, isolationSql);
    commitAfterUncheckedInsert("DELETE FROM orders WHERE id = 1", "(10, 1)");

    assertReads("items", 10, "{\"id\":10,\"order_id\":1}");
    assertRepairedRows("SELECT id FROM shop.items ORDER BY id", "10", "20");
    assertCascadesHaveNoValues(startToken);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TRIGGER t BEFORE DELETE ON orders FOR EACH ROW BEGIN %s; END | 1 | 1   | 0
          TRIGGER t BEFORE DELETE ON orders FOR EACH ROW BEGIN %s; END | 0 | 1   | 0
          TRIGGER t BEFORE DELETE ON orders FOR EACH ROW CALL p()      | 1 | 1   | 50000
          FUNCTION f() RETURNS INT DETERMINISTIC BEGIN %s; RETURN 1; END | 1 | f() | 0
          """)
  void readsTheChildrenAfterAProgramHasSetForeignKeyChecks(
      String program, int checks, String orderId, int noteCount) throws Exception {
    String body = TOGGLE_CHECKS.formatted(1 - checks, checks);
    executeScript(writer, CREATE_ITEMS + "; INSERT INTO items VALUES (10, 1), (20, 2)");
    executeStatement(writer, "CREATE PROCEDURE p() BEGIN " + body + "; END");
    executeStatement(writer, "CREATE " + program.formatted(body));
    double quarantineCount = countQuarantines();
    executeStatement(writer, "UPDATE orders SET total = 5 WHERE id = " + orderId);
    assertThat(countQuarantines()).as("without a cascade").isEqualTo(quarantineCount);
    Token startToken = shard.getToken();

    executeScript(
        writer,
        """
        SET foreign_key_checks = %d, cte_max_recursion_depth = 100000; BEGIN;
        DELETE FROM orders WHERE id = %s;
        INSERT INTO notes WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < %d) TABLE n;
        DELETE FROM notes; COMMIT
        """
            .formatted(checks, orderId, noteCount));

    // InnoDB has kept the program's value, which is the opposite of the session's.
    assertReads("items", 10, checks == 1 ? "{\"id\":10,\"order_id\":1}" : "null");
    assertRepairedRows("SELECT COUNT(*) FROM shop.items", Integer.toString(1 + checks));
    assertCascadesHaveNoValues(startToken);
  }

  @Test
  void readsAnUncheckedRowThatAnUncommittedDeleteHidAtTheCascade() throws Exception {
    executeScript(
        writer,
        CREATE_ITEMS
            + "; INSERT INTO items VALUES (11, 1); BEGIN; DELETE FROM orders WHERE id = 1");
    try (Connection other = cluster.openPrimaryConnection(0)) {
      executeScript(
          other,
          "SET foreign_key_checks = 0; INSERT shop.items VALUES (10, 1); BEGIN; DELETE FROM shop.items WHERE id = 10");
      executeStatement(writer, "COMMIT");
      executeStatement(other, "ROLLBACK");
    }

    assertReads("items", 10, "{\"id\":10,\"order_id\":1}");
  }

  @Test
  void appliesNoSkippedCascadeToAnUpdate() throws Exception {
    executeScript(
        writer,
        CREATE_ITEMS + "; ALTER TABLE items ADD n INT; INSERT INTO items VALUES (10, 1, 0)");
    executeStatement(
        writer,
        "CREATE TRIGGER t BEFORE UPDATE ON orders FOR EACH ROW BEGIN %s; END"
            .formatted(TOGGLE_CHECKS.formatted(0, 1)));
    executeStatement(
        writer, "CREATE TRIGGER u AFTER UPDATE ON orders FOR EACH ROW UPDATE items SET n = 1");
    Token startToken = shard.getToken();

    executeStatement(writer, "UPDATE orders SET id = 3 WHERE id = 1");

    assertRepairedRows("SELECT order_id FROM shop.items WHERE n = 1", "1");
    assertThat(readEventsAfter(startToken))
        .filteredOn(event -> event.operation() == Operation.UPDATE)
        .map(event -> event.after().getInt("order_id"))
        .containsOnly(1);
  }

  @Test
  void appliesAnOrphanThatIsLoggedAsCheckedWhileAnotherTableIsQuarantined() throws Exception {
    executeScript(writer, CREATE_ITEMS + "; CREATE TABLE rates (id INT KEY) SELECT 1 id");
    executeStatement(
        writer,
        "CREATE TRIGGER t BEFORE INSERT ON items FOR EACH ROW BEGIN %s; END"
            .formatted(TOGGLE_CHECKS.formatted(0, 1)));
    shard.damagePrimary("DELETE FROM shop.rates");
    shard.runCommand("check");
    shard.waitUntilUndecided("shop.rates");

    executeScript(writer, "INSERT INTO items VALUES (90, 9)");

    cluster.assertAllCopiesReturn("SELECT id FROM shop.items", "90");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; %s | %s; COMMIT",
        "XA START 'x'; %s | %s; XA END 'x'; XA PREPARE 'x'; XA COMMIT 'x'",
        "SET timestamp = UNIX_TIMESTAMP(); %s | %s"
      })
  void cascadeBesideAnUncheckedChildOfAnotherParentQuarantinesNothing(String script)
      throws Exception {
    executeScript(writer, CREATE_ITEMS);
    double quarantineCount = countQuarantines();
    String[] parts =
        script
            .formatted("INSERT INTO notes VALUES (1)", "DELETE FROM orders WHERE id = 1")
            .split("\\|", -1);

    executeScript(writer, parts[0]);
    cluster.executeSql(0, "SET foreign_key_checks = 0", "INSERT INTO shop.items VALUES (20, 2)");
    executeScript(writer, parts[1]);

    assertThat(countQuarantines()).isEqualTo(quarantineCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET div_precision_increment = 15; INSERT",
        "INSERT /*+ SET_VAR(DIV_PRECISION_INCREMENT = 15) */"
      })
  void readsTheWritersValueOfAnIndexedColumn(String insertPrefix) throws Exception {
    double quarantineCount = countQuarantines();
    executeScript(
        writer,
        """
        CREATE TABLE shares (id INT KEY, share DECIMAL(20, 15) AS (id / 3) STORED, INDEX (share));
        SET lc_time_names = 'de_DE'; INSERT /*+ SET_VAR(sort_buffer_size = 1M) */ INTO shares SET id = 3;
        RENAME TABLE shares TO closed, closed TO shares
        """);
    assertThat(countQuarantines()).as("with an unrelated variable").isEqualTo(quarantineCount);

    executeScript(writer, insertPrefix + " INTO shares SET id = 1");

    assertThat(countQuarantines()).isEqualTo(quarantineCount + 1);
    assertReads(
        "shares",
        1,
        "{\"id\":1,\"share\":\"%s\"}"
            .formatted(
                cluster
                    .queryRows(
                        cluster.waitForPrimary(0), "SELECT share FROM shop.shares WHERE id = 1")
                    .get(0)));
  }

  private void commitAfterUncheckedInsert(String sql, String itemRow) throws Exception {
    executeScript(writer, "BEGIN; " + sql);
    cluster.executeSql(0, "SET foreign_key_checks = 0", "INSERT INTO shop.items VALUES " + itemRow);
    executeStatement(writer, "COMMIT");
  }

  /** Creates {@code add_orders}, which ignores the duplicate key error of its insert. */
  private void createFailingProcedure(String rows) throws SQLException {
    executeStatement(
        writer,
        """
        CREATE PROCEDURE add_orders() BEGIN
          DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; INSERT INTO orders VALUES %s;
        END
        """
            .formatted(rows));
  }

  /** Asserts that a token read on each node returns {@code expectedJson} for the key {@code id}. */
  private static void assertReads(String table, int id, String expectedJson) throws Exception {
    String body =
        "{\"token\": \"%s\", \"table\": \"shop.%s\", \"keys\": [{\"id\": %d}]}"
            .formatted(shard.getToken(), table, id);
    for (NodeStatus node : cluster.getStatuses()) {
      JsonNode reply;
      do {
        reply = Json.MAPPER.readTree(cluster.postJson(node.id(), "/v1/read", body).body());
      } while (reply.at("/error/retryable").asBoolean());
      assertThat(reply.at("/rows/0")).as("%s on %s", reply, node.id()).hasToString(expectedJson);
    }
  }

  private static List<ChangeEvent> readEventsAfter(Token startToken) throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.end_marker (id INT PRIMARY KEY)");
    List<ChangeEvent> events = new ArrayList<>();
    try (TidemarkClient client = cluster.connectClient();
        Subscription subscription =
            client.subscribe(SubscriptionRequest.builder().from(startToken).build())) {
      while (events.stream().noneMatch(event -> event.operation() == Operation.DDL)) {
        subscription.poll(TestCluster.TIMEOUT).forEach(events::add);
      }
    }
    return events;
  }

  private static void assertCascadesHaveNoValues(Token startToken) throws Exception {
    assertThat(readEventsAfter(startToken))
        .filteredOn(event -> event.operation() == Operation.CASCADE)
        .isNotEmpty()
        .allMatch(event -> event.before() == null);
  }

  /** Does not run {@code check}, which would itself start the repair. */
  private static void assertRepairedRows(String query, String... expectedRows) throws Exception {
    for (NodeStatus node : cluster.getStatuses()) {
      cluster.waitUntil(
          node.id() + " has the primary's rows",
          () -> cluster.queryRows(node, query).equals(List.of(expectedRows)));
    }
  }

  private static double countQuarantines() throws Exception {
    cluster.assertAllCopiesReturn("SELECT 1", "1");
    return shard.readMetric(
        cluster.getReplicas(0).get(0).id(),
        "tidemark_quarantine_transactions_total{form=\"inexact\"");
  }

  private static void executeScript(Connection connection, String script) throws SQLException {
    for (String sql : script.split(";", -1)) {
      executeStatement(connection, sql);
    }
  }

  private static void executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
