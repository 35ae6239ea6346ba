package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.DivergenceRisk;
import io.tidemark.mysql.binlog.rewrite.QuarantineCause;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.apply.FeedMode;
import io.tidemark.server.log.LoggedTransaction;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks each rule of the rewriter against a stock applier. */
class RewrittenFeedIT extends ReplicationFixture {
  private static final TableName ORDERS = new TableName("shop", "orders");
  private static final TableName ITEMS = new TableName("shop", "items");
  private static final String JOINED_DELETE =
      "DELETE o, i FROM orders o STRAIGHT_JOIN items i ON i.order_id = o.id WHERE o.id = ";

  @BeforeEach
  void createTables() throws SQLException {
    setMode(FeedMode.STRICT);
    write("DROP DATABASE shop", "CREATE DATABASE shop");
    runScript(
        """
        CREATE TABLE orders (id INT PRIMARY KEY, code INT UNIQUE, note LONGTEXT);
        CREATE TABLE items (id INT PRIMARY KEY, order_id INT, quantity INT, details JSON, extras JSON,
          FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE);
        INSERT INTO orders (id, code) VALUES (1, 1), (2, 2), (3, 3);
        INSERT INTO items SELECT id * 10, id, 1, '[1]', JSON_ARRAY(REPEAT('x', 200), 1) FROM orders""");
    replica.policy.causes.clear();
    primary.policy.causes.clear();
  }

  @Test
  void switchesTheModeAroundSuspectDeletesWithParallelWorkers() throws Exception {
    replica.mysql.getAdmin().setApplierWorkerCount(4);
    List<Future<?>> writers = new ArrayList<>();
    for (int id = 100; id < 104; id++) {
      String cycle =
          "INSERT INTO orders (id) VALUES (?); INSERT INTO items (id, order_id) VALUES (?, ?);"
              + JOINED_DELETE
              + "?;";
      writers.add(
          startWrite(
              ("USE shop;" + cycle.replace("?", Integer.toString(id)).repeat(100)).split(";")));
    }
    for (Future<?> writer : writers) {
      writer.get();
    }
    assertEqualWithoutCause();
    ReplicatedServer.waitUntil(() -> replica.queryValue("@@replica_exec_mode").equals("STRICT"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"''", "'PARTIAL_JSON'"})
  void updatesOnlyTheChangedColumnsOfASuspect(String valueOptions) throws SQLException {
    runScript(
        "SET binlog_row_value_options = "
            + valueOptions
            + """
        ; ALTER TABLE items ADD INDEX ((quantity + id)), ADD CHECK (quantity < id);
        UPDATE orders o STRAIGHT_JOIN items i ON i.order_id = o.id
          SET o.id = o.id + 5, i.quantity = 7, i.extras = JSON_SET(i.extras, '$[1]', 2)""");
    assertEqualWithoutCause();
    assertThat(replica.queryValue("SELECT SUM(order_id) FROM shop.items")).isEqualTo("21");
    assertThat(replica.query("CHECK TABLE shop.items").get(0).get("Msg_text")).isEqualTo("OK");
  }

  @Test
  void followsASuspectWithAnUndeterminedCascade() throws SQLException {
    runScript(JOINED_DELETE + 1);
    assertThat(describeLastChanges())
        .containsExactly(
            "DELETE orders", "CASCADE items", "DELETE items", "CASCADE items undetermined");
  }

  @Test
  void aSingleDeleteFromASelfReferencingTableIsNotSuspect() throws SQLException {
    runScript(
        """
        CREATE TABLE tree (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES tree (id) ON DELETE CASCADE);
        INSERT INTO tree VALUES (1, NULL), (2, 1), (3, NULL), (4, NULL); DELETE FROM tree WHERE id = 1""");
    assertThat(analyzeLastTransaction().needsRewrite()).isFalse();
    runScript("DELETE FROM tree");
    assertThat(analyzeLastTransaction().needsIdempotent()).isTrue();
    assertEqualWithoutCause();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", KEY (position)", ", UNIQUE (position)"})
  void ordersKeylessUpdates(String index) throws SQLException {
    runScript(
        "CREATE TABLE entries (position INT, label TEXT"
            + index
            + """
        ); INSERT INTO entries VALUES (1, 'a'), (2, 'b'), (3, 'c');
        UPDATE entries SET position = position + 1 ORDER BY position DESC;
        CREATE TRIGGER relabel AFTER UPDATE ON orders FOR EACH ROW UPDATE entries SET label = NEW.id;
        CREATE FUNCTION relabel(n INT) RETURNS INT BEGIN UPDATE entries SET label = n % 2;; RETURN n;; END;
        SELECT relabel(id) FROM orders; UPDATE orders SET note = 'x'""");
    assertEqualWithoutCause();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNIQUE (code)",
        "UNIQUE (label(1), code)",
        "UNIQUE ((code + amount))",
        "KEY (amount)",
        "twice INT AS (code * 2) UNIQUE",
        "twice INT AS (code * 2)"
      })
  void randomKeylessUpdatesGiveEqualCopies(String index) throws SQLException {
    Random random = new Random(1);
    List<String> assignments =
        List.of(
            "code = code + 1",
            "code = code - 1",
            "code = NULL",
            "code = amount",
            "amount = (amount + 1) % 4",
            "label = amount",
            "label = NULL");
    runScript("CREATE TABLE entries (code INT, amount INT, label TEXT, " + index + ")");
    for (int round = 0; round < 30; round++) {
      StringBuilder updates = new StringBuilder();
      for (int updateCount = 0; updateCount < 4; updateCount++) {
        updates.append(
            "UPDATE IGNORE entries SET %s ORDER BY RAND(%d) LIMIT 6;;"
                .formatted(assignments.get(random.nextInt(assignments.size())), random.nextInt()));
      }
      // A function logs the rows of all its updates in one event.
      runScript(
          """
        INSERT IGNORE INTO entries (code, amount, label) VALUES (1, 0, '0'), (2, 1, '0'), (NULL, 2, '0');
        CREATE FUNCTION update_entries() RETURNS INT BEGIN %s RETURN 0;; END;
        DO update_entries(); DROP FUNCTION update_entries;
        DELETE FROM entries WHERE code IS NULL LIMIT 2"""
              .formatted(updates));
      String query = "SELECT JSON_ARRAY(code, amount, label) AS text FROM shop.entries";
      assertThat(replica.query(query))
          .as("%s", updates)
          .containsExactlyInAnyOrderElementsOf(primary.query(query));
    }
  }

  @Test
  void deletesKeylessRowsThatReferenceEachOther() throws SQLException {
    runScript(
        """
        CREATE TABLE tree (id INT UNIQUE, parent INT, FOREIGN KEY (parent) REFERENCES tree (id));
        INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2); DELETE FROM tree ORDER BY id DESC""");
    assertEqualWithoutCause();
  }

  /** With a BEFORE trigger, the primary computes the column before it turns NULL into 0. */
  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY", "UNIQUE", ""})
  void forcesTheLoggedValuesOfStoredColumns(String key) throws SQLException {
    runScript(
        """
        CREATE TABLE totals (id INT %s, quantity INT NOT NULL, doubled INT AS (quantity * 2) STORED, note INT DEFAULT 0);
        CREATE TRIGGER on_insert BEFORE INSERT ON totals FOR EACH ROW SET NEW.id = ABS(NEW.id);
        INSERT IGNORE INTO totals (id, quantity) VALUES (1, NULL), (2, 5), (3, NULL), (4, NULL)"""
            .formatted(key));
    assertThat(replica.queryValue("SELECT COUNT(doubled) FROM shop.totals")).isEqualTo("1");
    assertEqualWithoutCause();
    runScript(
        "DELETE FROM totals WHERE id = 4; UPDATE totals SET id = id + 1, note = 1 ORDER BY id DESC");
    assertEqualWithoutCause();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO orders (id) VALUES (4); CALL fail()",
        "INSERT INTO orders (id) VALUES (4); CALL fail(); INSERT INTO orders (id) VALUES (5)",
        "UPDATE orders SET note = 'x'; INSERT INTO orders (id) VALUES (4); CALL fail()",
        "UPDATE orders SET note = 'x'; INSERT INTO orders (id) VALUES (4); CALL fail(); DELETE FROM orders WHERE id = 1"
      })
  void reportsAMalformedStatementAndAppliesTheLoggedRows(String statements) throws SQLException {
    runLocked(statements);
    assertThat(replica.policy.causes)
        .isEqualTo(Map.of(ORDERS, QuarantineCause.MALFORMED_STATEMENT));
    assertThat(describeLastChanges()).endsWith("CASCADE orders undetermined");
    runScript("SET sql_log_bin = 0; DELETE FROM orders WHERE id = 4");
    assertCopiesEqual();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL fail(); SAVEPOINT a; DELETE FROM orders; ROLLBACK TO a; %s",
        "UPDATE orders SET note = 1; SAVEPOINT a; COMMIT; UNLOCK TABLES; SET autocommit = 1; %s",
        "UPDATE orders SET note = 1; SAVEPOINT a; COMMIT; UNLOCK TABLES; %s; UPDATE items SET quantity = 2",
        "UPDATE orders SET note = 1; SAVEPOINT a; COMMIT; UNLOCK TABLES; XA START 'x'; %s; XA END 'x'; XA PREPARE 'x'; XA COMMIT 'x'"
      })
  void reportsRowsWithoutAnyTableMap(String script) throws SQLException {
    runScript("ALTER TABLE orders FORCE"); // Gives the table an id that no table map has had.
    runLocked(script.formatted("INSERT INTO orders (id) VALUES (5)"));
    LoggedTransaction last = readLogAfter(getLastPosition() - 1).get(0);
    LoggedTransaction rows = Objects.requireNonNullElse(last.getPreparedTransaction(), last);
    assertThat(rows.getInfo().attributes().divergenceRisk())
        .isEqualTo(DivergenceRisk.UNLOGGED_STATE);
    assertThat(last.getTables()).containsOnly(ORDERS, ITEMS);
  }

  @Test
  void reportsACheckedCascadeAfterAnUncheckedRow() throws SQLException {
    runScript(
        """
        CREATE TABLE audit (id INT);
        CREATE TRIGGER audit BEFORE DELETE ON orders FOR EACH ROW BEGIN
          SET foreign_key_checks = 0;; INSERT INTO audit VALUES (1);; SET foreign_key_checks = 1;; END;
        DELETE FROM orders WHERE id = 1""");
    assertThat(replica.policy.causes)
        .isEqualTo(Map.of(ORDERS, QuarantineCause.CASCADE_AFTER_UNCHECKED_ROW));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAnUncheckedWriteOnlyDuringACascadingXaTransaction(boolean reconnects)
      throws SQLException {
    String uncheckedInsert = "SET foreign_key_checks = 0; INSERT INTO items (id, order_id) VALUES ";
    runScript(uncheckedInsert + "(40, 4)");
    prepareXa("DELETE FROM orders WHERE id = 2");
    runScript("XA COMMIT 'x'");
    assertEqualWithoutCause();
    prepareXa("DELETE FROM orders WHERE id = 1");
    runScript(uncheckedInsert + "(11, 1)");
    if (reconnects) {
      replica.mysql.getAdmin().stopReplica();
      replica.mysql.getAdmin().startReplica(replica.feedEndpoint);
    }
    runScript("XA COMMIT 'x'");
    assertThat(replica.policy.causes)
        .isEqualTo(Map.of(ITEMS, QuarantineCause.UNCHECKED_WRITE_DURING_XA));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        JOINED_DELETE + "1; SAVEPOINT a",
        "UPDATE orders o STRAIGHT_JOIN items i ON i.order_id = o.id SET o.id = o.id + 5, i.quantity = 7"
      })
  void aNewPrimaryPreparesSuspectRowsAgain(String statements) throws Exception {
    prepareXa(statements);
    failOver();
    runScript("XA COMMIT 'x'");
    assertEqualWithoutCause();
    assertThat(primary.queryValue("SELECT COUNT(*) FROM shop.items WHERE order_id = 1"))
        .isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3 << 20})
  void quarantinedRowsGetTheirLoggedState(int noteLength) throws SQLException {
    runScript(
        """
        SET sql_log_bin = 0, foreign_key_checks = 0;
        UPDATE orders SET code = -code;
        INSERT INTO orders (id, code) VALUES (4, 1), (5, 5), (6, 6);
        INSERT INTO items VALUES (60, 6, 1, '[]', JSON_ARRAY(REPEAT('x', 200), 1));
        SET sql_log_bin = 1; INSERT INTO items (id, order_id) VALUES (40, 4), (50, 5)""");
    setMode(new FeedMode(Set.of(ORDERS, ITEMS), Set.of()));
    runScript(
        "UPDATE orders SET note = REPEAT(id, "
            + noteLength
            + """
        ) WHERE id <> 5;
        SET binlog_transaction_compression = ON, binlog_row_value_options = 'PARTIAL_JSON';
        DELETE FROM orders WHERE id = 5; UPDATE items SET extras = JSON_SET(extras, '$[1]', 2);
        UPDATE orders SET id = id + 10, note = CONCAT('x', note)""");
    assertEqualWithoutCause();
  }

  @Test
  void aQuarantineOfAnotherTableHidesNoMissingSuspect() throws SQLException {
    runScript("CREATE TABLE audit (id INT PRIMARY KEY)");
    setMode(new FeedMode(Set.of(new TableName("shop", "audit")), Set.of()));
    String update =
        "UPDATE orders o STRAIGHT_JOIN items i ON i.order_id = o.id SET o.id = o.id + 5, i.quantity = i.quantity + 1";
    runScript("INSERT INTO audit VALUES (1);" + update);
    assertThat(replica.queryValue("@@replica_exec_mode")).isEqualTo("STRICT");
    assertEqualWithoutCause();
    runScript("BEGIN; INSERT INTO audit VALUES (2);" + update + "; COMMIT");
    assertThat(replica.policy.causes)
        .isEqualTo(Map.of(ITEMS, QuarantineCause.SUSPECT_BESIDE_QUARANTINE));
  }

  @Test
  void copiesAQuarantinedTableThatHasOrphans() throws SQLException {
    setMode(new FeedMode(Set.of(ORDERS, ITEMS), Set.of()));
    runScript(
        """
        SET sql_log_bin = 0; INSERT INTO orders (id) VALUES (4); SET sql_log_bin = 1;
        INSERT INTO items (id, order_id) VALUES (40, 4); ALTER TABLE items FORCE, ALGORITHM = COPY""");
    assertThat(replica.queryValue("SELECT COUNT(*) FROM shop.items")).isEqualTo("4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "INT AS (IFNULL(debit, 0) * 2) STORED"})
  void updatesTheRightOneOfKeylessRowsWithEqualHashes(String total) throws SQLException {
    runScript(
        """
        CREATE TABLE entries (debit INT, credit INT, payer VARCHAR(9), payee VARCHAR(9), total %s);
        INSERT INTO entries (debit, credit, payer, payee)
          VALUES (1, NULL, 'x', ''), (NULL, 1, 'x', ''), (NULL, 1, '', 'x')"""
            .formatted(total));
    assertEqualWithoutCause();
    runScript("UPDATE entries SET debit = 7 WHERE payee = 'x'");
    assertEqualWithoutCause();
    runScript("DELETE FROM entries WHERE debit IS NULL");
    assertEqualWithoutCause();
  }

  @Test
  void restoresATableMapFromAnEarlierTransaction() throws SQLException {
    runLocked(
        "UPDATE orders SET note = 1; SAVEPOINT a; COMMIT; UNLOCK TABLES; INSERT INTO orders (id) VALUES (5)");
    assertCopiesEqual();
    assertThat(describeLastChanges()).containsExactly("CREATE orders");
  }

  @Test
  void omitsOnlyTheGivenTables() throws SQLException {
    setMode(new FeedMode(Set.of(), Set.of(ITEMS)));
    runScript("UPDATE orders, items SET note = 'x', quantity = 2; DELETE FROM items");
    assertThat(replica.queryValue("SELECT COUNT(note) FROM shop.orders")).isEqualTo("3");
    assertThat(replica.queryValue("SELECT SUM(quantity) FROM shop.items")).isEqualTo("3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      OFF | (my_row_id BIGINT UNSIGNED PRIMARY KEY, code INT UNIQUE) | PRIMARY KEY
      ON  | (code INT UNIQUE)                                        | PRIMARY KEY AUTO_INCREMENT INVISIBLE
      OFF | (my_row_id BIGINT UNSIGNED, code INT)                    | NULL
      """)
  void turnsARepairIntoDeletesAndUpserts(String generatesKey, String definition, String key)
      throws SQLException {
    runScript(
        """
        SET sql_generate_invisible_primary_key = %s; CREATE TABLE codes %s;
        INSERT INTO codes (my_row_id, code) VALUES (1, 1), (2, 2), (3, 3);
        SET sql_log_bin = 0, sql_generate_invisible_primary_key = OFF;
        DELETE FROM codes WHERE code < 3; INSERT INTO codes (my_row_id, code) VALUES (2, 1), (4, 2);
        USE mysql;
        DROP TABLE IF EXISTS tidemark_repair_target, tidemark_repair_keys, tidemark_repair_rows, tidemark_repair_events;
        CREATE TABLE tidemark_repair_target (database_name VARCHAR(64), table_name VARCHAR(64));
        CREATE TABLE tidemark_repair_keys (my_row_id BIGINT UNSIGNED %s, code INT);
        CREATE TABLE tidemark_repair_rows LIKE tidemark_repair_keys;
        CREATE TABLE tidemark_repair_events LIKE tidemark_repair_keys;
        SET sql_log_bin = 1; BEGIN;
        INSERT INTO tidemark_repair_target VALUES ('shop', 'codes');
        INSERT INTO tidemark_repair_keys (my_row_id, code) VALUES (1, 1), (2, 2), (4, 2);
        INSERT INTO tidemark_repair_rows (my_row_id, code) SELECT my_row_id, code FROM shop.codes WHERE code < 3;
        INSERT INTO tidemark_repair_events (my_row_id, code) VALUES (4, 2);
        DELETE FROM tidemark_repair_keys; DELETE FROM tidemark_repair_rows; COMMIT"""
            .formatted(generatesKey, definition, key));
    assertEqualWithoutCause();
    assertThat(describeLastChanges()).containsExactly("CREATE codes");
  }

  /** Runs statements that single semicolons separate, and waits for the replica. */
  private void runScript(String script) throws SQLException {
    write(
        Stream.of(("USE shop;" + script).split("(?<!;);(?!;)", -1))
            .map(sql -> sql.replace(";;", ";"))
            .toArray(String[]::new));
    replica.awaitCaughtUp();
  }

  private void runLocked(String statements) throws SQLException {
    runScript(
        """
        CREATE PROCEDURE fail() BEGIN
          DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;; INSERT INTO orders (id) VALUES (9), (9);; END;
        SET autocommit = 0; LOCK TABLES orders WRITE; %s; COMMIT"""
            .formatted(statements));
  }

  private void prepareXa(String statements) throws SQLException {
    runScript(
        "SET transaction_isolation = 'READ-COMMITTED'; XA START 'x';"
            + statements
            + "; XA END 'x'; XA PREPARE 'x'");
  }

  private void setMode(FeedMode mode) {
    replica.awaitCaughtUp();
    replica.policy.mode = mode;
  }

  private void assertEqualWithoutCause() throws SQLException {
    assertCopiesEqual();
    assertThat(replica.policy.causes).isEmpty();
  }

  private TransactionAnalysis analyzeLastTransaction() {
    LoggedTransaction last = readLogAfter(getLastPosition() - 1).get(0);
    return new TransactionRewriter().analyzeTransaction(last.openEvents(), last.getCatalog());
  }

  private List<String> describeLastChanges() {
    LoggedTransaction last = readLogAfter(getLastPosition() - 1).get(0);
    TransactionDecoder decoder = new TransactionDecoder();
    try (ChangeReader reader = decoder.openChanges(last.openEvents(), last.getCatalog())) {
      List<Change> changes = reader.readAll();
      assertThat(decoder.countChanges(last.openEvents(), last.getCatalog()))
          .isEqualTo(changes.size());
      return changes.stream()
          .map(
              change ->
                  change.operation().name()
                      + " "
                      + change.table().table()
                      + (change.before() == null && change.after() == null ? " undetermined" : ""))
          .toList();
    }
  }
}
