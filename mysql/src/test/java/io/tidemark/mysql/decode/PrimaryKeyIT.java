package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.tidemark.mysql.query.SchemaChangedException;
import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the keys of decoded changes, and keys from clients, read the right rows with SQL. */
class PrimaryKeyIT extends RecordingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a INT, b CHAR(9), PRIMARY KEY (b, a) | (text, 1)
          a INT, b TEXT, PRIMARY KEY (b(2), a) | (text, 1)
          a INT NOT NULL, b CHAR(9) NOT NULL, UNIQUE z (b), UNIQUE y (a) | (text)
          a INT NOT NULL, b CHAR(9) NOT NULL, UNIQUE (b(2)), UNIQUE (a) | (1)
          a INT, b TINYTEXT CHARSET latin1 NOT NULL, UNIQUE (b(255)) | (text)
          a INT, b TEXT, v INT AS (a) NOT NULL, UNIQUE (v) | null
          a INT NOT NULL, b TEXT, UNIQUE (a, (a + 1)) | null
          a INT UNIQUE, b TEXT | null
          """)
  void usesTheKeyThatMysqlTreatsAsPrimary(String definition, String expectedKey) throws Exception {
    session.recordChanges("CREATE TABLE t (" + definition + ")");
    Change change = session.recordChanges("INSERT INTO t (a, b) VALUES (1, 'text')").get(0);
    assertThat(String.valueOf(change.key())).isEqualTo(expectedKey);
    assertThat(session.describeTable("t").getSchema()).isEqualTo(change.schema());
    if (change.key() == null) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> readRows(Key.of(1)))
          .withMessageContaining("no primary key");
    } else {
      assertThat(readRows(change.key())).containsExactly(change.after());
    }
  }

  @Test
  void readsByGeneratedInvisiblePrimaryKey() throws Exception {
    session.recordChanges("SET sql_generate_invisible_primary_key = ON", "CREATE TABLE t (v INT)");
    Change change = session.recordChanges("INSERT INTO t VALUES (7)").get(0);
    assertThat(change.after()).hasToString("shop.t{my_row_id=1, v=7}");
    assertThat(readRows(Key.of(1), Key.of(2), change.key()))
        .containsExactly(change.after(), null, change.after());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          VARCHAR(4) | 'José' | JOSE | Joséf
          VARCHAR(4) COLLATE utf8mb4_bin | 'a' | ~a      ~ | A
          VARCHAR(9) CHARSET latin1 | '?' | ? | 中
          VARCHAR(9) CHARSET utf8mb3 | '?' | ? | 😀
          VARCHAR(9) CHARSET gbk | '中a' | 中A | 文
          VARCHAR(20) | 'a''\\\\' | a'\\ | ' OR ''='
          ENUM('b', 'a') | 'b' | B | 1
          BINARY(2) | 'ab' | ab | abc
          TINYINT | 127 | 127.0 | 128
          BIGINT UNSIGNED | 18446744073709551615 | 18446744073709551615 | -1
          BIGINT | 9223372036854775807 | 9223372036854775807 | 1e30
          YEAR | 2005 | 2005 | 5
          DECIMAL(4,2) | 1.5 | 1.5 | 1.501
          FLOAT | 0.1 | 0.1 | 0.2
          DATE | '0000-00-00' | 0000-00-00 | 2026-02-31
          TIMESTAMP | 0 | 0000-00-00 00:00:00 | 1900-02-31 00:00:00
          DATETIME(3) | '2026-01-02 03:04:05.5' | 2026-01-02T03:04:05.5 | 2026-01-02 03:04:05.5001
          """)
  void matchesEqualKeysOnly(String type, String storedValue, String equalKey, String differentKey)
      throws Exception {
    session.recordChanges("SET sql_mode = ''", "CREATE TABLE t (k " + type + " PRIMARY KEY)");
    Row row = session.recordChanges("INSERT INTO t VALUES (" + storedValue + ")").get(0).after();
    assertThat(readRows(Key.of(differentKey), Key.of(equalKey), row.getKey()))
        .containsExactly(null, row, row);
    assertThat(readRows(Key.of(equalKey))).containsExactly(row);
    assertThat(readRows(Key.of(differentKey))).containsOnlyNulls();
  }

  @Test
  void readsKeyWithSeveralEncodings() throws Exception {
    session.recordChanges("CREATE TABLE t (k VARCHAR(4) COLLATE cp932_bin PRIMARY KEY)");
    Change change = session.recordChanges("INSERT INTO t VALUES (x'8790')").get(0);
    assertThat(change.cachePolicy().toCollationKey(change.schema(), change.key())).isNull();
    assertThat(readRows(change.key())).containsExactly(change.after());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          BIGINT | n | k
          BIT(20) | n | k
          DECIMAL(9,2) | n | g, k
          BINARY(16) | n | g, k DESC
          VARCHAR(20) | n | k
          CHAR(20) | n | k, g
          CHAR(20) CHARSET latin1 | n | g, k
          VARCHAR(20) COLLATE utf16_bin | n | k DESC, g
          DOUBLE | n | g, k
          FLOAT | n | k
          DATETIME(3) | FROM_UNIXTIME(n) | g, k
          TIMESTAMP | FROM_UNIXTIME(n) | k
          TIME | SEC_TO_TIME(n % 2) | k, id
          ENUM('b', 'a') | 1 + n % 2 | k, id
          """)
  void readsAndScansThroughThePrimaryIndex(String type, String expression, String primaryKey)
      throws Exception {
    session.recordChanges(
        "CREATE TABLE t (id INT, g INT, k " + type + ", PRIMARY KEY (" + primaryKey + "))");
    List<Change> changes =
        session.recordChanges(
            "INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000)"
                + " SELECT n, n % 2, "
                + expression
                + " FROM s");
    Connection connection = session.getReaderConnection();
    TableDescription description = session.describeTable("t");
    Key cursor =
        TableReader.scanRows(connection, description, null, 900, Long.MAX_VALUE).nextCursor();
    List<Key> keys = changes.subList(500, 505).stream().map(Change::key).toList();

    long initialReadCount = getHandlerReadCount();
    assertThat(TableReader.readRows(connection, description, keys, Long.MAX_VALUE))
        .doesNotContainNull();
    assertThat(TableReader.readRows(connection, description, keys.subList(0, 1), Long.MAX_VALUE))
        .doesNotContainNull();
    assertThat(getHandlerReadCount() - initialReadCount).as("reads for lookups").isLessThan(50);
    assertThat(TableReader.scanRows(connection, description, cursor, 5, Long.MAX_VALUE).rows())
        .hasSize(5);
    assertThat(getHandlerReadCount() - initialReadCount).as("reads with a scan").isLessThan(90);
  }

  @Test
  void scansKeysThatDifferOnlyLateInAnIndexPrefix() throws Exception {
    session.recordChanges(
        "CREATE TABLE t (k TEXT CHARSET latin1, PRIMARY KEY (k(3000)))",
        "INSERT INTO t VALUES (LPAD('c', 2900, 'x')), (LPAD('a', 2900, 'x')), (LPAD('B', 2900, 'x'))");
    assertThat(session.scanRows("t", 9))
        .map(row -> row.getString("k").substring(2899))
        .containsExactly("a", "B", "c");
    session.recordChanges("ALTER TABLE t CONVERT TO CHARACTER SET latin7");
    assertThatThrownBy(() -> session.scanRows("t", 9))
        .hasMessageContaining("does not sort collation latin7_general_ci");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "utf8mb4_0900_ai_ci",
        "utf8mb4_0900_bin",
        "utf8mb4_general_ci",
        "latin1_german2_ci"
      })
  void scansAndReadsKeysAroundThePadCharacter(String collation) throws Exception {
    for (String type : List.of("CHAR(4)", "VARCHAR(4)")) {
      session.recordChanges(
          "DROP TABLE IF EXISTS t",
          "CREATE TABLE t (k " + type + " COLLATE " + collation + ", n INT, PRIMARY KEY (k, n))");
      List<Change> changes =
          session.recordChanges(
              "INSERT IGNORE INTO t WITH s (c) AS (VALUES ROW(''), ROW(' '), ROW('\\t'), ROW('\\0'), ROW('a'), ROW('ä'))"
                  + " SELECT CONCAT(x.c, y.c, z.c), LENGTH(x.c) FROM s x, s y, s z");
      List<Row> rows = changes.stream().map(Change::after).toList();
      List<Key> keys = changes.stream().map(Change::key).toList();
      assertThat(
              TableReader.readRows(
                  session.getReaderConnection(), session.describeTable("t"), keys, Long.MAX_VALUE))
          .as("lookup of %s %s", type, collation)
          .isEqualTo(rows);
      assertThat(session.scanRows("t", 1))
          .as("scan of %s %s", type, collation)
          .containsExactlyInAnyOrderElementsOf(rows);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "utf8mb4_0900_ai_ci",
        "utf8mb4_cs_0900_ai_ci",
        "utf8mb4_unicode_ci",
        "latin1_german2_ci",
        "`binary`"
      })
  void scansKeysWhosePrefixesSortUnlikeTheirValues(String collation) throws Exception {
    for (String type : List.of("CHAR(9)", "VARCHAR(9)", "TEXT")) {
      for (String key : List.of("k(3)", "k(2) DESC, n", "n, k(1)")) {
        session.recordChanges(
            "DROP TABLE IF EXISTS t",
            "CREATE TABLE t (k %s COLLATE %s, n INT, PRIMARY KEY (%s))"
                .formatted(type, collation, key));
        List<Change> changes =
            session.recordChanges(
                "INSERT IGNORE INTO t WITH s (c) AS (VALUES ROW('ß'), ROW('ss'), ROW('ch'), ROW('d'), ROW('ä'), ROW(' x'), ROW(' '), ROW('\\t'), ROW('\\0'), ROW(''))"
                    + " SELECT CONCAT(x.c, y.c, z.c), LENGTH(z.c) % 2 FROM s x, s y, s z"
                    + " ORDER BY CRC32(CONCAT(x.c, y.c, z.c))");
        assertThat(session.scanRows("t", 1))
            .as("scan of %s %s by %s", type, collation, key)
            .containsExactlyInAnyOrderElementsOf(changes.stream().map(Change::after).toList());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"big5_chinese_ci", "euckr_korean_ci", "gb18030_chinese_ci"})
  void refusesOnlyPrefixKeysInInconsistentCollations(String collation) throws Exception {
    session.recordChanges(
        "CREATE TABLE t (k VARCHAR(9) COLLATE " + collation + " PRIMARY KEY)",
        "INSERT INTO t VALUES ('日'), ('中')");
    assertThat(session.scanRows("t", 1)).hasSize(2);
    session.recordChanges("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (k(2))");
    assertThatThrownBy(() -> session.scanRows("t", 1))
        .hasMessageContaining("does not sort collation " + collation);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          k | KEY () PARTITIONS 4
          k DESC | LINEAR KEY () PARTITIONS 7
          k, n | KEY (k) PARTITIONS 5
          n, k DESC, v | KEY (k) PARTITIONS 5
          k, v(1) | KEY (k) PARTITIONS 5
          e, k, n | KEY (k) PARTITIONS 5
          k, n | RANGE (n) SUBPARTITION BY KEY (k) SUBPARTITIONS 5 (PARTITION p VALUES LESS THAN (9))
          """)
  void scansEqualKeysInDifferentPartitions(String key, String partitioning) throws Exception {
    session.recordChanges(
        "CREATE TABLE t (k CHAR(20), n INT, v VARCHAR(4) CHARSET latin1, e ENUM('b', 'a'),"
            + " PRIMARY KEY (%s)) PARTITION BY %s".formatted(key, partitioning));
    List<Change> changes =
        session.recordChanges(
            "INSERT IGNORE INTO t WITH s (c) AS (VALUES ROW('e'), ROW('é'), ROW('E'), ROW('f'), ROW(' '), ROW('\\t'), ROW('\\0'), ROW(''))"
                + " SELECT CONCAT(x.c, y.c), CRC32(CONCAT(x.c, z.c)) % 4, z.c, 1 + LENGTH(z.c) % 2 FROM s x, s y, s z");
    List<Row> rows = session.scanRows("t", 1);
    assertThat(rows)
        .containsExactlyInAnyOrderElementsOf(changes.stream().map(Change::after).toList());
    for (int chunkSize : List.of(2, 3, 1000)) {
      assertThat(session.scanRows("t", chunkSize)).as("chunks of %d", chunkSize).isEqualTo(rows);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DOUBLE | (n - 2) * 0E0
          FLOAT | (n - 2) * 0E0
          VARCHAR(4) COLLATE utf8mb4_unicode_520_ci | CONCAT('a', CONVERT(CHAR(n) USING latin2))
          VARCHAR(4) COLLATE latin2_czech_cs | CONCAT('a', CONVERT(CHAR(n) USING latin2))
          """)
  void scansEqualKeysWithDifferentHashes(String type, String expression) throws Exception {
    session.recordChanges(
        "CREATE TABLE t (k " + type + " PRIMARY KEY) PARTITION BY KEY () PARTITIONS 7");
    List<Change> changes =
        session.recordChanges(
            "INSERT IGNORE INTO t WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 255)"
                + " SELECT %s FROM s".formatted(expression));
    assertThat(session.scanRows("t", 1))
        .containsExactlyInAnyOrderElementsOf(changes.stream().map(Change::after).toList());
  }

  @Test
  void scansPartitionedCharKeyThroughThePrimaryIndex() throws Exception {
    session.recordChanges(
        "CREATE TABLE t (g INT, k CHAR(20), PRIMARY KEY (g, k)) PARTITION BY KEY () PARTITIONS 4",
        "INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000)"
            + " SELECT n % 3, n FROM s");
    Connection connection = session.getReaderConnection();
    TableDescription description = session.describeTable("t");
    Key cursor = TableReader.scanRows(connection, description, null, 500, 1 << 20).nextCursor();
    long initialReadCount = getHandlerReadCount();
    assertThat(TableReader.scanRows(connection, description, cursor, 5, 1 << 20).rows()).hasSize(5);
    assertThat(getHandlerReadCount() - initialReadCount).isLessThan(50);
  }

  @Test
  @Tag("long")
  void scansAndReadsKeysInEveryCollation() throws Exception {
    List<Executable> checks = new ArrayList<>();
    try (Statement statement = session.getReaderConnection().createStatement();
        ResultSet result = statement.executeQuery("SHOW COLLATION")) {
      while (result.next()) {
        String collation = TableName.quoteIdentifier(result.getString(1));
        checks.add(() -> scansAndReadsKeysAroundThePadCharacter(collation));
        if (!collation.matches(
            "`(cp1250_czech_cs|tis620_thai_ci|(latin7|big5|euckr)_.*_c[is]|gb18030_chinese_ci)`")) {
          checks.add(() -> scansKeysWhosePrefixesSortUnlikeTheirValues(collation));
        }
      }
    }
    assertAll(checks);
  }

  @Test
  void changesScanOrderFingerprintOnlyWithTheKey() throws Exception {
    session.recordChanges("CREATE TABLE t (k CHAR(9) PRIMARY KEY)");
    long fingerprint = session.describeTable("t").getScanOrderFingerprint();
    session.recordChanges("ALTER TABLE t ADD v INT FIRST, ADD INDEX (v)");
    assertThat(session.describeTable("t").getScanOrderFingerprint()).isEqualTo(fingerprint);
    session.recordChanges("ALTER TABLE t MODIFY k CHAR(9) COLLATE utf8mb4_bin");
    assertThat(session.describeTable("t").getScanOrderFingerprint()).isNotEqualTo(fingerprint);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD w INT",
        "ALTER TABLE t DROP v",
        "ALTER TABLE t MODIFY v TEXT",
        "ALTER TABLE t RENAME COLUMN v TO w",
        "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (k, v)",
        "ALTER TABLE t DROP PRIMARY KEY",
        "DROP TABLE t"
      })
  void detectsStaleDescription(String ddl) throws Exception {
    session.recordChanges("CREATE TABLE t (k INT PRIMARY KEY, v INT)");
    TableDescription description = session.describeTable("t");
    session.recordChanges(ddl);
    assertThatThrownBy(
            () ->
                TableReader.readRows(
                    session.getReaderConnection(), description, List.of(Key.of(1)), 1))
        .isInstanceOf(SchemaChangedException.class);
  }

  @Test
  void boundsTheSizeOfSeveralRows() throws Exception {
    session.recordChanges(
        "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)",
        "INSERT INTO t VALUES (1, REPEAT('x', 2000)), (2, '')");
    assertThatThrownBy(() -> readRows(Key.of(1), Key.of(2)))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining("exceeds max_result_bytes=1000");
    assertThat(readRows(Key.of(1))).doesNotContainNull();
  }

  @Test
  void describesOnlyUserTablesUnderTheirExactName() throws Exception {
    session.recordChanges("CREATE TABLE t (k INT PRIMARY KEY)", "CREATE VIEW v AS SELECT * FROM t");
    Connection connection = session.getReaderConnection();
    for (String name :
        List.of(
            "mysql.user", "mysql .user", "shop.T", "shop.t ", "shop.😀", "shop.t`;", "missing.t")) {
      assertThat(TableReader.describeTable(connection, TableName.parse(name))).as(name).isNull();
    }
    assertThat(TableReader.listTables(connection)).containsExactly(TableName.parse("shop.t"));
    assertThat(session.describeTable("v").getSchema().hasPrimaryKey()).isFalse();
  }

  private List<Row> readRows(Key... keys) throws SQLException {
    return TableReader.readRows(
        session.getReaderConnection(), session.describeTable("t"), List.of(keys), 1000);
  }

  private long getHandlerReadCount() throws SQLException {
    long readCount = 0;
    try (Statement statement = session.getReaderConnection().createStatement();
        ResultSet result = statement.executeQuery("SHOW SESSION STATUS LIKE 'Handler_read%'")) {
      while (result.next()) {
        readCount += result.getLong(2);
      }
    }
    return readCount;
  }
}
