package io.tidemark.mysql.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.testing.RandomTable;
import io.tidemark.mysql.testing.RandomValues;
import io.tidemark.mysql.testing.SharedMysqlServer;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks the comparison's SQL on one server. {@code -Dtidemark.seedCount} adds random tables. */
@Timeout(60)
@ExtendWith(SharedMysqlServer.class)
class TableQueriesIT {
  private static final TableName TABLE = new TableName("compared", "t");

  private final TestMysqlServer server;
  private final ComparisonConnection connection;

  TableQueriesIT(TestMysqlServer server) throws SQLException {
    this.server = server;
    server.execute("CREATE DATABASE compared");
    connection = new ComparisonConnection(server.getEndpoint(), Duration.ofMinutes(1));
  }

  @AfterEach
  void dropDatabase() throws SQLException {
    connection.close();
    server.execute("DROP DATABASE compared");
  }

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("tidemark.seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void rangesKeysAndLiteralsCoverEachRowOnce(long seed) throws SQLException {
    RandomValues random = new RandomValues(seed);
    RandomTable table = new RandomTable(TABLE, (int) (seed % 4), random);
    server.execute(RandomTable.SESSION_SQL, table.getCreateSql(), table.nextInsert(30));
    TableQueries queries = new TableQueries(connection.readLayout(TABLE));
    if (table.getCreateSql().contains("JSON")) {
      String sql =
          queries.formatQuery(
              String.join(
                  ", ",
                  queries.getLayout().columns().stream()
                      .map(column -> "CAST(" + column.getQuotedName() + " AS BINARY)")
                      .toList()),
              "TRUE");
      List<RawRow> originalRows = connection.queryRows(sql);
      reinsertFromLiterals(queries); // A literal keeps a document's text, but not its types.
      assertThat(connection.queryRows(sql)).containsExactlyInAnyOrderElementsOf(originalRows);
    }
    List<RawRow> rows = connection.queryRows(queries.formatKeyQuery("TRUE"));

    assertThat(listByRanges(queries))
        .as(table.getCreateSql())
        .containsExactlyInAnyOrderElementsOf(rows);
    List<RowKey> keys = rows.stream().map(queries::readKey).toList();
    assertThat(
            connection.queryRows(queries.formatVersionQuery(keys)).stream()
                .map(row -> row.getString(0))
                .distinct())
        .as(table.getCreateSql())
        .hasSameSizeAs(rows);
    for (RawRow row : rows) {
      String sql =
          queries.formatKeyQuery(queries.formatKeyCondition(List.of(queries.readKey(row))));
      assertThat(connection.queryRows(sql))
          .as("%s; %s", table.getCreateSql(), sql)
          .containsExactly(row);
    }
    reinsertFromLiterals(queries);
    assertThat(connection.queryRows(queries.formatKeyQuery("TRUE")))
        .as(table.getCreateSql())
        .containsExactlyInAnyOrderElementsOf(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a INT, b INT                 | (1, NULL)          | (NULL, 1)
          a INT, b INT                 | (1, 1), (2, 2)     | (1, 2), (2, 1)
          a INT                        | (1), (1), (2), (2) | (1), (1), (1), (1)
          a TEXT                       | ('')               | (NULL)
          a TEXT, b TEXT               | ('a,', 'b')        | ('a', ',b')
          a VARCHAR(9) CHARSET latin1  | ('a')              | ('A ')
          a FLOAT                      | (16777216)         | (16777218)
          a DOUBLE | (-1.2345678901234567e-300) | (-1.2345678901234569e-300)
          a ENUM('', 'x')              | (0)                | (1)
          a TIMESTAMP(6)               | (20200101000000.1) | (20200101000000.2)
          a POINT                      | (POINT(1, 2))      | (POINT(2, 1))
          a JSON | (JSON_ARRAY(DATE '2020-01-01')) | (JSON_ARRAY('2020-01-01'))
          a JSON | (JSON_ARRAY(TIME '10:00:00'))   | (JSON_ARRAY('10:00:00.000000'))
          a JSON | (JSON_ARRAY(x'01'))             | (JSON_ARRAY('base64:type15:AQ=='))
          a JSON | (JSON_OBJECT('n', 1.5))         | (JSON_OBJECT('n', 1.5e0))
          """)
  void checksumsTellSimilarRowsApart(String columns, String firstRows, String secondRows)
      throws SQLException {
    connection.execute("CREATE TABLE compared.t (" + columns + ")");
    String sql = new TableQueries(connection.readLayout(TABLE)).formatChecksumQuery("TRUE");
    connection.execute("INSERT INTO compared.t VALUES " + firstRows);
    List<RawRow> checksum = connection.queryRows(sql);

    connection.execute("DELETE FROM compared.t");
    connection.execute("INSERT INTO compared.t VALUES " + secondRows);

    assertThat(connection.queryRows(sql)).isNotEqualTo(checksum);
  }

  @Test
  @ExpectedToFail(
      value = "Types inside JSON that have the same text and size give equal checksums",
      withExceptions = AssertionError.class)
  void checksumsTellSignedFromUnsignedJsonIntegers() throws SQLException {
    checksumsTellSimilarRowsApart("a JSON", "(JSON_ARRAY(1))", "(JSON_ARRAY(CAST(1 AS UNSIGNED)))");
  }

  @Test
  void checksumsIgnoreTheSpaceThatAPartialJsonUpdateFreed() throws SQLException {
    connection.execute("CREATE TABLE compared.t SELECT JSON_ARRAY('x', 1, 0.50) a");
    String sql = new TableQueries(connection.readLayout(TABLE)).formatChecksumQuery("TRUE");
    List<RawRow> checksum = connection.queryRows(sql);

    connection.execute("UPDATE compared.t SET a = JSON_ARRAY(REPEAT('x', 1e5), 9999999999, 0.50)");
    connection.execute("UPDATE compared.t SET a = JSON_SET(a, '$[0]', 'x', '$[1]', 1)");

    RawRow freeBytes = connection.queryRows("SELECT JSON_STORAGE_FREE(a) FROM compared.t").get(0);
    assertThat(freeBytes.getLong(0)).isPositive();
    assertThat(connection.queryRows(sql)).isEqualTo(checksum);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          CREATE TABLE t (a INT) %s                                | ROW_FORMAT = COMPACT
          CREATE TABLE t (a INT) %s                                | STATS_PERSISTENT = 0
          CREATE TABLE t (a INT) COMMENT '5%s'                     | "
          CREATE TABLE t (a INT, KEY (a) %s)                       | COMMENT 'k'
          CREATE TABLE t (a ENUM('5', '5"') DEFAULT '5%s')         | "
          CREATE TABLE t (a CHAR(9), b TEXT AS (CONCAT(a, '5%s'))) | "
          CREATE TABLE t (a CHAR(9), b TEXT AS (CONCAT(a, '5%s'))) | `
          CREATE TABLE t (a TEXT DEFAULT ('it''s%s'))              | `
          CREATE TABLE t (`it's` TEXT CHECK (`it's` <> '5%s'))     | `
          CREATE TABLE t (a CHAR(9), KEY ((CONCAT('\\\\', a, '%s')))) | `
          CREATE VIEW v AS SELECT '5%s' a                          | "
          CREATE VIEW v AS SELECT '\\\\' `it's`, 'it''s%s' a       | `
          SET default_week_format = 0%s; CREATE TABLE t (d DATE, w INT AS (WEEK(d))) | 3
          CREATE FUNCTION f() RETURNS ENUM('5%s') RETURN 1         | "
          CREATE PROCEDURE p() DO '5%s'                            | `
          CREATE PROCEDURE p() %s DO 1                             | DETERMINISTIC
          SET sql_mode = '%s'; CREATE PROCEDURE p() DO 1           | PIPES_AS_CONCAT
          SET sql_mode = '%s'; CREATE TABLE t (a INT); CREATE TRIGGER g AFTER DELETE ON t FOR EACH ROW DO 1 | ANSI
          SET sql_mode = '%s'; CREATE EVENT e ON SCHEDULE AT '2037-01-01' DO DO 1 | ANSI
          CREATE EVENT e ON SCHEDULE AT '2037-01-01' %s DO DO 1    | ON COMPLETION PRESERVE
          """)
  void definitionsTellSimilarObjectsApart(String script, String difference) throws SQLException {
    Set<List<RawRow>> definitions = new HashSet<>();
    for (String text : List.of("", difference)) {
      server.execute(
          ("DROP DATABASE compared; CREATE DATABASE compared; USE compared;"
                  + script.formatted(text))
              .split(";"));
      connection.openSnapshot();
      definitions.add(readDefinitions());
    }
    assertThat(definitions).hasSize(2);
  }

  @Test
  void definitionsFollowTheSnapshotAndShowEachChange() throws SQLException {
    for (String ddl :
        List.of(
            "CREATE TABLE t (id INT PRIMARY KEY, a INT)",
            "ALTER TABLE t MODIFY a INT NOT NULL",
            "ALTER TABLE t ALTER a SET DEFAULT 1",
            "ALTER TABLE t ADD size ENUM('5')",
            "ALTER TABLE t MODIFY size ENUM('5\"')",
            "ALTER TABLE t ADD INDEX (a)",
            "ALTER TABLE t ALTER INDEX a INVISIBLE",
            "ALTER TABLE t ADD CHECK (a > 0)",
            "ALTER TABLE t PARTITION BY HASH (id)",
            "ALTER TABLE t REMOVE PARTITIONING",
            "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES t (id)",
            "ALTER DATABASE compared CHARSET latin1",
            "CREATE VIEW v AS SELECT 1 a",
            "ALTER VIEW v AS SELECT 2 a",
            "CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1",
            "CREATE PROCEDURE p(a INT) DO 1",
            "CREATE EVENT e ON SCHEDULE EVERY 1 DAY DISABLE DO DO 1")) {
      connection.openSnapshot();
      List<RawRow> definitions = readDefinitions();
      server.execute("USE compared", ddl);
      assertThat(readDefinitions()).as(ddl).isEqualTo(definitions);
      connection.openSnapshot();
      assertThat(readDefinitions()).as(ddl).isNotEqualTo(definitions);
    }
  }

  @Test
  void typedJsonExpressionsEqualTheirDocuments() throws SQLException, IOException {
    server.execute("CREATE TABLE " + TABLE.toSql() + " (id INT PRIMARY KEY, document JSON)");
    TableQueries queries = new TableQueries(connection.readLayout(TABLE));
    Operand column = queries.getLayout().columns().get(1);
    connection.allowInvalidDates(); // As on the connection that fills the scratch tables.
    for (long seed = 0; seed < 300; seed++) {
      String original = new RandomValues(seed).nextJson(2);
      server.execute(
          RandomTable.SESSION_SQL, "REPLACE " + TABLE.toSql() + " VALUES (1, " + original + ")");
      RawRow row = connection.queryRows(queries.formatValueQuery("TRUE")).get(0);
      byte[] text = Objects.requireNonNull(row.getBytes(1));
      List<String> paths = JsonLiteral.listAmbiguousPaths(text);
      String types =
          paths.isEmpty()
              ? ""
              : connection
                  .queryRows(
                      queries.formatJsonTypeQuery(column, Map.of(row.getString(2), paths), "TRUE"))
                  .get(0)
                  .getString(1);

      String expression = JsonLiteral.formatDocument(text, List.of(types.split(",", -1)));

      RawRow result =
          connection
              .queryRows(
                  queries.formatQuery(
                      "CAST(" + expression + " AS BINARY), document = " + expression, "TRUE"))
              .get(0);
      assertThat(result.getString(0)).as(original).isEqualTo(row.getString(1));
      boolean hasLongTime =
          row.getString(1).matches("(?s).*\"-?(3[2-9]|[4-9]\\d|\\d{3}):\\d\\d:.*");
      assertThat(result.getLong(1))
          .as(original + " as " + expression)
          .isEqualTo(hasLongTime ? 0 : 1);
    }
  }

  @Test
  @ExpectedToFail(
      value = "an expression above 16,384 characters is not searched for literals",
      withExceptions = AssertionError.class)
  void definitionsTellQuotesInLongExpressionsApart() throws SQLException {
    definitionsTellSimilarObjectsApart(
        "CREATE VIEW v AS SELECT '" + "x".repeat(20_000) + "%s' a", "`");
  }

  @Test
  void definitionsIgnoreHowTheWriterQuotedNames() throws SQLException {
    String expression = "CONCAT(a, '\\'', a, '\\\\', a, `it's`, a, '`\"é\\n', `b\"```, a, '', a)";
    Set<List<RawRow>> definitions = new HashSet<>();
    for (String setting : List.of("sql_quote_show_create = 0", "sql_quote_show_create = 1")) {
      server.execute(
          "SET " + setting,
          "DROP TABLE IF EXISTS compared.t",
          "CREATE TABLE compared.t (a INT CHECK (a > 0), b INT AS (a + 1), c INT DEFAULT (a),"
              + " INDEX ((a * 2))) PARTITION BY HASH (a)",
          "CREATE OR REPLACE VIEW compared.v AS SELECT a FROM compared.t",
          "DROP TABLE IF EXISTS compared.u",
          """
          CREATE TABLE compared.u (a CHAR(9), `it's` INT, `b"``` INT, c BLOB AS (%1$s),
            d BLOB DEFAULT (%1$s), CHECK (%1$s <> a), INDEX ((CRC32(%1$s))))
          """
              .formatted(expression),
          "CREATE OR REPLACE VIEW compared.w AS SELECT %s, '😀' e, _binary 0xff27 f, a FROM compared.u"
              .formatted(expression));
      // The lengths are on both sides of the limit of the search for literals.
      for (int count : List.of(5_000, 100_000)) {
        server.execute(
            "SET " + setting,
            "CREATE OR REPLACE VIEW compared.long_%d AS SELECT '' IN (%s '') a"
                .formatted(count, "'',".repeat(count)),
            "CREATE OR REPLACE VIEW compared.escapes_%d AS SELECT '%s' a"
                .formatted(count, "''x".repeat(count)));
      }
      connection.openSnapshot();
      definitions.add(readDefinitions());
    }
    assertThat(definitions).hasSize(1);
  }

  @Test
  void namesTriggersAndFunctionsThatCanDamageTheBinlog() throws SQLException {
    server.execute(
        "USE compared",
        "CREATE TABLE t (id INT)",
        "CREATE PROCEDURE inner_step() BEGIN SAVEPOINT s; ROLLBACK /* */ WORK TO s; CALL outer_step(); END",
        "CREATE PROCEDURE outer_step() CALL compared.`INNER_STEP`()",
        "CREATE TRIGGER indirect BEFORE INSERT ON t FOR EACH ROW CALL outer_step()",
        "CREATE TRIGGER harmless AFTER INSERT ON t FOR EACH ROW DO 'ROLLBACK TO' /* CREATE TEMPORARY */",
        "CREATE FUNCTION stage() RETURNS INT BEGIN DO 'it''s'; CREATE TEMPORARY TABLE s (id INT); RETURN 1; END");

    try (Connection reader = server.openConnection()) {
      assertThat(UnsafePrograms.listWarnings(reader))
          .filteredOn(warning -> warning.contains(" compared."))
          .map(warning -> warning.substring(0, warning.indexOf(';')))
          .containsExactly(
              "function compared.stage creates or drops a temporary table",
              "trigger compared.indirect runs ROLLBACK TO");
    }
  }

  @Test
  void cancelsAScanOnlyIfItBlocksDdl() throws Exception {
    server.execute("CREATE TABLE compared.t (id INT) SELECT 1 id");
    connection.openSnapshot();
    var scan =
        new FutureTask<>(
            () -> connection.querySnapshot("SELECT 1 FROM compared.t WHERE SLEEP(50)"));
    new Thread(scan).start();
    while (server
        .getSession()
        .listSessions(Duration.ZERO, row -> row.get("State").equals("User sleep"))
        .isEmpty()) {
      Thread.sleep(5);
    }
    connection.cancelIfBlocking();
    assertThat(scan).isNotDone();

    try (Connection user = server.getApplicationEndpoint().openConnection()) {
      var ddl =
          new FutureTask<>(
              () -> user.createStatement().execute("ALTER TABLE compared.t ADD a INT"));
      new Thread(ddl).start();
      while (!scan.isDone()) {
        Thread.sleep(50);
        connection.cancelIfBlocking();
      }
      assertThatThrownBy(scan::get).hasMessageContaining("interrupted");
      assertThat(ddl.get()).isFalse();
    }
  }

  private List<RawRow> readDefinitions() throws SQLException {
    List<RawRow> rows = new ArrayList<>();
    for (DefinitionQueries.Aspect aspect : DefinitionQueries.ASPECTS) {
      rows.addAll(
          RawRow.decodeRows(connection.querySnapshot(aspect.formatQuery(null) + " ORDER BY 1, 2")));
    }
    return rows;
  }

  private List<RawRow> listByRanges(TableQueries queries) throws SQLException {
    List<Operand> rangeKey = queries.getLayout().getRangeKey();
    List<RawRow> rows = new ArrayList<>();
    RowKey lowerBound = null;
    do {
      List<RawRow> bounds =
          rangeKey.isEmpty()
              ? List.of()
              : connection.queryRows(queries.formatBoundQuery(lowerBound, 2));
      RowKey upperBound = bounds.isEmpty() ? null : RowKey.readKey(rangeKey, bounds.get(0));
      rows.addAll(
          connection.queryRows(
              queries.formatKeyQuery(queries.formatRangeCondition(lowerBound, upperBound))));
      lowerBound = upperBound;
    } while (lowerBound != null);
    return rows;
  }

  private void reinsertFromLiterals(TableQueries queries) throws SQLException {
    List<Operand> columns = queries.getLayout().columns();
    List<RawRow> rows = connection.queryRows(queries.formatSelectionQuery(columns, "TRUE"));
    connection.allowInvalidDates();
    connection.execute("DELETE FROM compared.t");
    for (RawRow row : rows) {
      connection.execute(
          "INSERT INTO compared.t ("
              + TableLayout.formatNames(columns)
              + ") VALUES "
              + RowKey.readKey(columns, row));
    }
    connection.useServerModes();
    assertThat(connection.queryRows(queries.formatSelectionQuery(columns, "TRUE")))
        .containsExactlyInAnyOrderElementsOf(rows);
  }
}
