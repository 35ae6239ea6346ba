package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.protocol.row.Key;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks which changes each kind of statement and transaction gives. */
class TransactionDecoderIT extends RecordingTest {
  @BeforeEach
  void createTable() throws Exception {
    session.recordChanges(
        "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 10)");
  }

  @Test
  void keepsEveryChangeToOneRowInOrder() throws Exception {
    assertThat(
            summarizeChanges(
                "BEGIN",
                "UPDATE t SET v = 11",
                "DELETE FROM t",
                "INSERT INTO t VALUES (1, 12)",
                "INSERT INTO t VALUES (1, 0) ON DUPLICATE KEY UPDATE v = 13",
                "COMMIT"))
        .containsExactly(
            "u shop.t [1, 10] [1, 11]",
            "d shop.t [1, 11]",
            "c shop.t [1, 12]",
            "u shop.t [1, 12] [1, 13]");
  }

  @Test
  void splitsKeyChangeIntoDeleteAndCreate() throws Exception {
    assertThat(summarizeChanges("UPDATE t SET id = 2"))
        .containsExactly("d shop.t [1, 10]", "c shop.t [2, 10]");
    session.recordChanges(
        "CREATE TABLE n (name CHAR(9) PRIMARY KEY)", "INSERT INTO n VALUES ('a')");
    assertThat(session.recordChanges("UPDATE n SET name = 'A'"))
        .map(Change::key)
        .containsExactly(Key.of("a"), Key.of("A"));
  }

  @Test
  void skipsToAnyChangeIndex() throws Exception {
    byte[] events =
        session.recordEvents(
            "BEGIN",
            "INSERT INTO t VALUES (2, 0), (3, 0)",
            "UPDATE t SET id = id + 10 * (id <> 2), v = 1",
            "COMMIT");
    List<Change> changes = session.decodeChanges(events);
    assertThat(changes).hasSize(7);
    for (int index = 0; index < changes.size(); index++) {
      try (ChangeReader reader = session.openChanges(events)) {
        assertThat(reader.skipChanges(index)).isEqualTo(index);
        assertThat(reader.next()).isEqualTo(changes.get(index));
      }
    }
  }

  @Test
  void includesRowsThatTriggersWrite() throws Exception {
    session.recordChanges(
        "CREATE TABLE audit (v INT)",
        "CREATE TRIGGER doubles BEFORE UPDATE ON t FOR EACH ROW SET NEW.v = NEW.v * 2",
        "CREATE TRIGGER audits AFTER UPDATE ON t FOR EACH ROW INSERT INTO audit VALUES (NEW.v)");
    assertThat(summarizeChanges("SET binlog_rows_query_log_events = ON", "UPDATE t SET v = 4"))
        .containsExactly("u shop.t [1, 10] [1, 8]", "c shop.audit [8]");
  }

  @Test
  void omitsRowsRolledBackToSavepoint() throws Exception {
    assertThat(
            summarizeChanges(
                "BEGIN",
                "INSERT INTO t VALUES (2, 0)",
                "SAVEPOINT s",
                "DELETE FROM t",
                "CREATE TEMPORARY TABLE scratch (v INT)",
                "ROLLBACK TO s",
                "INSERT INTO t VALUES (3, 0)",
                "COMMIT"))
        .containsExactly("c shop.t [2, 0]", "c shop.t [3, 0]");
  }

  @Test
  void decodesXaRowsFromThePreparedTransaction() throws Exception {
    assertThat(summarizeChanges("XA START 'x'", "DELETE FROM t", "XA END 'x'", "XA PREPARE 'x'"))
        .containsExactly("d shop.t [1, 10]");
    assertThat(summarizeChanges("XA ROLLBACK 'x'")).isEmpty();
    assertThat(
            summarizeChanges(
                "XA START 'y'", "DELETE FROM t", "XA END 'y'", "XA COMMIT 'y' ONE PHASE"))
        .containsExactly("d shop.t [1, 10]");
  }

  @Test
  void decodesTransactionWithTaggedGtid() throws Exception {
    assertThat(summarizeChanges("SET gtid_next = 'AUTOMATIC:backfill'", "DELETE FROM t"))
        .containsExactly("d shop.t [1, 10]");
  }

  @Test
  void replaysEventsWithTheColumnsOfTheirTime() throws Exception {
    byte[] oldEvents = session.recordEvents("INSERT INTO t VALUES (2, 20)");
    session.recordChanges("ALTER TABLE t DROP v, ADD note TEXT FIRST, ALGORITHM = INSTANT");
    assertThat(session.recordChanges("INSERT INTO t VALUES ('n', 3)").get(0).after())
        .hasToString("shop.t{note=n, id=3}");
    assertThat(session.decodeChanges(oldEvents).get(0).after()).hasToString("shop.t{id=2, v=20}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          /* job 7 */ truncate `shop` . t | t shop.t
          /*!99999 DROP */ /*!50100 TRUNCATE TABLE*/ t | t shop.t
          CREATE TABLE copy AS SELECT * FROM t | ddl shop.copy; c shop.copy [1, 10]
          CREATE TABLE IF NOT EXISTS `a.``b` LIKE t | ddl shop.a.`b
          rename /* swap */ table t to old, p to t | ddl shop.t; ddl shop.old; ddl shop.p
          ALTER TABLE t COMMENT 'it\\'s RENAME x', RENAME COLUMN v TO w | ddl shop.t
          ALTER TABLE t RENAME shop.rename | ddl shop.t; ddl shop.rename
          ALTER TABLE p EXCHANGE PARTITION p1 WITH TABLE t | ddl shop.p; ddl shop.t
          ALTER TABLE p TRUNCATE PARTITION p0 | ddl shop.p
          INSERT INTO p VALUES (1, 1), (2, 2) | c shop.p [1, 1]; c shop.p [2, 2]
          CREATE UNIQUE INDEX `on` USING BTREE ON t (v) | ddl shop.t
          DROP TABLE IF EXISTS t, p | ddl shop.t; ddl shop.p
          CREATE OR REPLACE VIEW w AS SELECT * FROM t | ddl shop.w
          CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.v = 1 | ddl shop.t
          CREATE PROCEDURE r() TRUNCATE t | ddl shop.
          CREATE EVENT e ON SCHEDULE EVERY 1 DAY DISABLE DO TRUNCATE t | ddl shop.
          ALTER DATABASE CHARACTER SET latin1 | ddl shop.
          DROP DATABASE shop | ddl shop.
          """)
  void namesEveryAffectedTable(String sql, String expectedChanges) throws Exception {
    session.recordChanges(
        "CREATE TABLE p (id INT PRIMARY KEY, v INT) PARTITION BY HASH (id) PARTITIONS 2");
    assertThat(summarizeChanges(sql)).containsExactly(expectedChanges.split("; "));
  }

  @Test
  void decodesStatementsInTheClientCharacterSet() throws Exception {
    // The driver sends é as two UTF-8 bytes, which MySQL now reads as two latin1 characters.
    session.recordChanges("SET NAMES latin1, sql_mode = ANSI_QUOTES");
    assertThat(session.recordChanges("CREATE TABLE \"é\" (v INT)"))
        .map(Change::ddl)
        .containsExactly("CREATE TABLE \"Ã©\" (v INT)");
    assertThat(summarizeChanges("DROP TABLE \"é\"", "CREATE TABLE \"é\" SELECT 1 AS v"))
        .containsExactly("ddl shop.Ã©", "ddl shop.Ã©", "c shop.Ã© [1]");
  }

  @Test
  void omitsAccountStatementsAndSystemTables() throws Exception {
    byte[] events =
        session.recordEvents(
            "CREATE USER `table` IDENTIFIED BY 'first'",
            "SET PASSWORD FOR `table` = 'second'",
            "CREATE ROLE reader",
            "GRANT reader TO `table`",
            "SET DEFAULT ROLE reader TO `table`",
            "REVOKE reader FROM `table`",
            "UPDATE mysql.user SET max_questions = 1 WHERE user = 'table'",
            "RENAME USER `table` TO renamed",
            "DROP USER renamed",
            "DROP ROLE reader",
            "FLUSH PRIVILEGES",
            "ANALYZE TABLE t",
            "OPTIMIZE TABLE t");
    assertThat(events).isNotEmpty();
    assertThat(session.decodeChanges(events)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "binlog_row_image = MINIMAL, binlog_row_image must be FULL",
    "binlog_format = STATEMENT, binlog_format must be ROW"
  })
  void rejectsChangesWithoutFullRows(String setting, String expectedMessage) {
    assertThatThrownBy(() -> session.recordChanges("SET " + setting, "UPDATE t SET v = 2"))
        .isInstanceOf(BinlogFormatException.class)
        .hasMessageContaining(expectedMessage);
  }
}
