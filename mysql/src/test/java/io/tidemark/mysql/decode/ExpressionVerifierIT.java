package io.tidemark.mysql.decode;

import static io.tidemark.protocol.row.TableName.quoteIdentifier;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.TransactionScanner;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.binlog.rewrite.RewriteOptions;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.expression.ExpressionCatalog;
import io.tidemark.mysql.protocol.PreparedXaTransactions;
import io.tidemark.mysql.testing.RandomTable;
import io.tidemark.mysql.testing.RandomValues;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the verifier's verdicts with what MySQL's applier does with the same events. */
class ExpressionVerifierIT extends RecordingTest {
  private static final TableName TABLE = new TableName(RecordingSession.DATABASE, "t");
  private static final int TRANSACTION_COUNT = 40;
  private static final List<String> MODES =
      List.of(
          """
          PAD_CHAR_TO_FULL_LENGTH TIME_TRUNCATE_FRACTIONAL NO_ZERO_DATE NO_ZERO_IN_DATE ANSI
          ALLOW_INVALID_DATES STRICT_ALL_TABLES ERROR_FOR_DIVISION_BY_ZERO NO_BACKSLASH_ESCAPES
          """
              .split("\\s"));
  private static final String COLUMNS =
      "id INT PRIMARY KEY, n INT, c CHAR(8), s VARCHAR(30), b VARBINARY(8), dt DATETIME(6), j JSON";

  private final ExpressionCatalog catalog = new ExpressionCatalog();
  private TestMysqlServer server;
  private Connection verifierConnection;
  private ExpressionVerifier verifier;

  @BeforeEach
  void openVerifier(TestMysqlServer sharedServer) throws SQLException {
    server = sharedServer;
    verifierConnection = server.getEndpoint().openConnection(ExpressionVerifier.DRIVER_OPTIONS);
    verifier = new ExpressionVerifier(verifierConnection, catalog);
  }

  @AfterEach
  void closeVerifier() throws SQLException {
    verifierConnection.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          g VARCHAR(9) AS (LOWER(c)) STORED | true | true
          v INT AS (LENGTH(c)), g INT AS (v + 1) STORED | true | true
          g DATE AS (DATE(dt)) STORED | true | true
          g DATETIME AS (dt) STORED NOT NULL | true | true
          g TIME AS (SEC_TO_TIME(n * 0.7)) STORED | true | true
          g TEXT AS (CHAR(65, n USING utf8mb4)) STORED | true | false
          g JSON AS (JSON_ARRAY(j, c, '😀\\n''', _latin1 x'E980')) STORED | true | true
          g FLOAT AS (1 + LENGTH(c) * 1e-7) STORED | true | true
          CHECK (CHAR_LENGTH(c) < 8) | true | true
          g INT AS (YEAR(dt)) STORED | true | false
          g CHAR(2) AS (j->>'$.a') STORED NOT NULL, h TINYINT AS (n * 100) STORED | false | false
          g INT AS (CAST(s AS SIGNED) DIV n) STORED, h DECIMAL(3, 1) AS (s) STORED | false | false
          g INT AS (JSON_STORAGE_SIZE(j) + JSON_DEPTH(j)) STORED, h JSON AS (JSON_KEYS(j)) STORED | false | false
          g TEXT AS (b) STORED, h ENUM('a') AS (s) STORED, CHECK (n - 1 < 500) | false | false
          g TEXT AS (UPPER(CONCAT(s, MD5(n)))) STORED, h INT AS (j->>'$.a') STORED | false | false
          """)
  void refusesExactlyTheTransactionsThatAnApplierDoesNotReproduce(
      String definitions, boolean isVerified, boolean canDiverge) throws Exception {
    createTable("CREATE TABLE t (" + COLUMNS + ", " + definitions + ")");
    session.recordEvents("CREATE TABLE first_change (n INT)", "CREATE VIEW all_rows AS TABLE t");
    assertThat(catalog.needsVerification(TABLE)).isEqualTo(isVerified);
    RandomValues random = new RandomValues(Long.getLong("tidemark.firstSeed", 0));
    int refusedCount = 0;
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      String[] script = {
        nextModeChange(random),
        "BEGIN",
        "INSERT INTO first_change VALUES (1)",
        nextModeChange(random),
        nextInsert(random),
        "COMMIT"
      };
      byte[] events = session.recordEvents(script);
      String refusal = findRefusal(events);
      assertThat(refusal == null)
          .as("%s: %s", List.of(script), refusal)
          .isEqualTo(isReproducedByApplier(events));
      refusedCount += refusal == null ? 0 : 1;
      session.recordEvents("DELETE FROM t");
    }
    assertThat(refusedCount > 0).isEqualTo(canDiverge);
    assertThat(refusedCount).isLessThan(TRANSACTION_COUNT);
  }

  @ParameterizedTest
  @MethodSource("io.tidemark.mysql.decode.RandomSchemaIT#getSeeds")
  void acceptsValuesOfEveryTypeUnderOneMode(long seed) throws Exception {
    RandomValues random = new RandomValues(seed);
    RandomTable table = new RandomTable(TABLE, random.nextInt(3), random);
    session.recordEvents(
        "SET sql_mode = ALLOW_INVALID_DATES, innodb_strict_mode = 0",
        "SET binlog_row_value_options = " + random.chooseFrom("''", "PARTIAL_JSON"),
        "SET binlog_transaction_compression = " + random.nextChance(4),
        table.getCreateSql(),
        seed % 2 == 0 ? RecordingSession.ADD_PADDING_SQL : "DO 0");
    StringJoiner alter = new StringJoiner(", ADD ", "ALTER TABLE t ADD ", "");
    for (ColumnDefinition column :
        ColumnDefinition.readColumns(session.getReaderConnection(), TABLE)) {
      String name = column.column().name();
      alter.add(
          "%s LONGBLOB AS (REVERSE(CAST(%s AS BINARY))) STORED"
              .formatted(quoteIdentifier("g" + name), quoteIdentifier(name)));
    }
    createTable(alter.toString());
    assertThat(catalog.needsVerification(TABLE)).isTrue();
    for (int index = 0; index < 20; index++) {
      String sql = index == 0 ? table.nextInsert(15) : table.nextWrite();
      assertThat(findRefusal(session.recordEvents(sql)))
          .as("seed %d: %s; %s", seed, table.getCreateSql(), sql)
          .isNull();
    }
  }

  @Test
  void verifiesLargeValuesAndLongTableMaps() throws Exception {
    StringJoiner labels = new StringJoiner("','", "'😀','a\\\\b','", "'");
    for (int index = 0; index < 200; index++) {
      labels.add("x".repeat(100) + index);
    }
    createTable(
        "CREATE TABLE t (e ENUM(%s), c CHAR(2), l LONGTEXT CHARSET latin1, j JSON,"
                .formatted(labels)
            + " g LONGTEXT AS (CONCAT(e, c, MD5(l), j)) STORED)");
    String insert =
        "INSERT INTO t SET c = 'a', l = REPEAT('é', 1e6), j = JSON_ARRAY(REPEAT('€', 1e6)), e = ";
    assertThat(findRefusal(session.recordEvents(insert + 1, insert + 2))).isNull();
    byte[] events =
        session.recordEvents(
            "BEGIN", insert + 1, "SET sql_mode = PAD_CHAR_TO_FULL_LENGTH", insert + 2, "COMMIT");
    assertThat(findRefusal(events)).contains("column `g` of shop.t");
  }

  @ParameterizedTest
  @CsvSource({"PRIMARY KEY (id), false", "PRIMARY KEY (g), true", "KEY (id), true"})
  void verifiesABeforeImageOnlyIfItsGeneratedValueIdentifiesTheRow(String key, boolean isRefused)
      throws Exception {
    createTable("CREATE TABLE t (id INT, c CHAR(2), g INT AS (LENGTH(c)) STORED, " + key + ")");
    session.recordEvents("INSERT INTO t SET id = 1, c = 'a'");
    byte[] events = session.recordEvents("SET sql_mode = PAD_CHAR_TO_FULL_LENGTH", "DELETE FROM t");
    assertThat(findRefusal(events) != null).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.50",
        "1.8474337369372327E0",
        "CURDATE()",
        "x'FF'",
        "CAST(1 AS UNSIGNED)",
        "5000000000"
      })
  void keepsTheTypesAndValuesInALargeDocument(String scalar) throws Exception {
    createTable(
        "CREATE TABLE t (c CHAR(2), j JSON, g TEXT AS (CONCAT(c, JSON_TYPE(j->'$.last'), MD5(j))) STORED)");
    String insert =
        """
        INSERT INTO t (c, j) WITH RECURSIVE s (n) AS (SELECT 1 UNION SELECT n + 1 FROM s WHERE n < 100)
        SELECT 'a', JSON_OBJECT('last', %1$s, 'p', REPEAT('x', 300000),
          'é"\\0', JSON_ARRAYAGG(JSON_OBJECT('', %1$s))) FROM s, s other
        """
            .formatted(scalar);
    assertThat(findRefusal(session.recordEvents(insert))).isNull();
  }

  @Test
  void keepsADecimalBesideMoreNumbersThanCanBeReplaced() throws Exception {
    createTable("CREATE TABLE t (j JSON, g TEXT AS (JSON_VALUE(j, '$.price')) STORED)");
    String insert =
        "INSERT INTO t SET j = JSON_OBJECT('price', 1.50, 'a', CAST(CONCAT('[', REPEAT('0.5,', 300000), '1]') AS JSON))";
    assertThat(findRefusal(session.recordEvents(insert))).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "g DATE AS (DATE(dt)) STORED, h DATE AS (DATE(d)) STORED NOT NULL, CHECK (d <> dt)",
        "g TINYINT AS (YEAR(dt)) STORED, h YEAR AS (YEAR(d)) STORED, i CHAR(3) AS (TO_DAYS(dt)) STORED",
        "g INT AS (QUARTER(dt)) STORED, h INT AS (MONTH(dt)) STORED, i INT AS (DAY(dt)) STORED NOT NULL",
        "g INT AS (HOUR(dt)) STORED, h INT AS (MINUTE(dt)) STORED, i INT AS (HOUR(d)) STORED",
        "g INT AS (WEEKDAY(dt)) STORED, h INT AS (DAYOFWEEK(d)) STORED, i BOOL AS (d <= dt) STORED"
      })
  void acceptsValidDatesWithoutAQueryAndAnApplierReproducesThem(String definitions)
      throws Exception {
    createTable("CREATE TABLE t (id INT PRIMARY KEY, d DATE, dt DATETIME(6), " + definitions + ")");
    session.recordEvents("CREATE VIEW all_rows AS TABLE t");
    verifierConnection.close();
    RandomValues random = new RandomValues(Long.getLong("tidemark.firstSeed", 0));
    String[] dates = {"0001-01-01", "2027-12-31", "2028-02-29", "9999-12-31"};
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      List<String> script = new ArrayList<>(List.of("BEGIN"));
      for (int id = 0; id < 10; id++) {
        String dateTime =
            "'%s %s'"
                .formatted(
                    random.chooseFrom(dates),
                    random.chooseFrom("00:00:00.4", "23:59:58.999999", "23:59:59"));
        script.add(nextModeChange(random));
        script.add(
            "INSERT IGNORE INTO t SET id = %d, d = '%s', dt = %s"
                .formatted(id, random.chooseFrom(dates), random.nextChance(8) ? "NULL" : dateTime));
      }
      script.add("COMMIT");
      byte[] events = session.recordEvents(script.toArray(String[]::new));
      assertThat(findRefusal(events)).as("%s", script).isNull();
      assertThat(isReproducedByApplier(events)).as("%s", script).isTrue();
      session.recordEvents("DELETE FROM t");
    }
  }

  @Test
  void acceptsAStrictUpdateOfARowWithAnInvalidDate() throws Exception {
    createTable("CREATE TABLE t (n INT, d DATE, g INT AS (YEAR(d)) STORED)");
    session.recordEvents("SET sql_mode = ''", "INSERT INTO t SET d = '2027-00-01'");
    assertThat(findRefusal(session.recordEvents("SET sql_mode = DEFAULT", "UPDATE t SET n = 1")))
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({"2027-01-02, false", "text, false", "2027-02-31, true", "2027-00-01, true"})
  void refusesADateWhoseParsingDependsOnTheSessionThatOpenedTheTable(String text, boolean isRefused)
      throws Exception {
    createTable("CREATE TABLE t (s TEXT, g CHAR(10) AS (STR_TO_DATE(s, '%Y-%m-%d')) STORED)");
    for (String openMode : List.of("ALLOW_INVALID_DATES", "TRADITIONAL")) {
      session.recordEvents("SET sql_mode = " + openMode, "FLUSH LOCAL TABLES t", "TABLE t");
      byte[] events =
          session.recordEvents("SET sql_mode = ''", "INSERT IGNORE INTO t SET s = '" + text + "'");
      assertThat(findRefusal(events) != null).isEqualTo(isRefused);
    }
    assertThat(Set.copyOf(session.selectRows("t"))).hasSize(isRefused ? 2 : 1);
  }

  @Test
  void acceptsParsedDatesBesideAZeroDateLiteral() throws Exception {
    session.recordEvents("SET sql_mode = ''");
    createTable(
        "CREATE TABLE t (s TEXT, g DATE AS (STR_TO_DATE(s, '%Y%m%d')) STORED, CHECK (g > '0000-00-00'))");
    assertThat(findRefusal(session.recordEvents("INSERT INTO t SET s = '20270102'"))).isNull();
  }

  /** A switchover or a backup holds that lock while it waits for the unacknowledged commits. */
  @Test
  void verifiesUnderTheGlobalReadLock() throws Exception {
    createTable("CREATE TABLE t (c CHAR(2), g INT AS (LENGTH(c)) STORED)");
    byte[] events = session.recordEvents("INSERT INTO t SET c = 'a'");
    session.recordEvents("LOCK INSTANCE FOR BACKUP", "FLUSH TABLES WITH READ LOCK");
    verifierConnection.setNetworkTimeout(Runnable::run, 30_000);
    assertThat(findRefusal(events)).isNull();
  }

  private void createTable(String sql) throws Exception {
    session.recordEvents(sql);
    catalog.readAllTables(session.getReaderConnection());
  }

  private String findRefusal(byte[] bytes) throws SQLException {
    try (EventStream events = new EventStream(new ByteArrayInputStream(bytes))) {
      while (events.readHeader()) {
        TransactionScanner.scan(events, verifier);
      }
      verifier.verifyPendingRows();
      return null;
    } catch (UnsupportedTransactionException | IOException e) {
      closeVerifier();
      openVerifier(server);
      return e.getMessage();
    }
  }

  /** Replaces the rows of the table by those that MySQL's applier stores for {@code bytes}. */
  private boolean isReproducedByApplier(byte[] bytes) throws Exception {
    // TableReader refuses the table itself if it has a literal with an escape sequence.
    List<Row> expectedRows = session.selectRows("all_rows");
    session.recordEvents("DELETE FROM t");
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      PreparedXaTransactions.prepareTransaction(
          connection,
          "'applier'",
          () -> BinlogEventReader.of(bytes),
          Catalog.EMPTY,
          RewriteOptions.of(null));
      statement.execute("XA COMMIT 'applier'");
    } catch (IOException e) {
      assertThat(e.getMessage()).startsWith("BINLOG statement failed");
      return false;
    }
    return session.selectRows("all_rows").equals(expectedRows);
  }

  private static String nextModeChange(RandomValues random) {
    return MODES.stream()
        .filter(mode -> random.nextChance(2))
        .collect(Collectors.joining(",", "SET sql_mode = '", "'"));
  }

  private static String nextInsert(RandomValues random) {
    String date = random.chooseFrom("2027-12-31", "2027-00-01", "0000-00-00", "2027-02-31");
    return "INSERT IGNORE INTO t SET id = 1, n = %s, c = %s, s = '%s', b = %s, dt = '%s %s', j = %s"
        .formatted(
            random.chooseFrom("0", "1", "255", "NULL"),
            random.chooseFrom("'Ab'", "'Abcdefgh'", "''", "NULL"),
            random.chooseFrom(date, "a", "12345.678"),
            random.chooseFrom("'a'", "x'41FF'"),
            date,
            random.chooseFrom("00:00:00", "23:59:59.7"),
            random.chooseFrom("JSON_OBJECT('a', 1.50)", "JSON_OBJECT('a', 'long')", "'[]'"));
  }
}
