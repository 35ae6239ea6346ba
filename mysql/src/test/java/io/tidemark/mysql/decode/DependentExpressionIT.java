package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.expression.DependentExpression;
import io.tidemark.mysql.expression.SessionDependency;
import io.tidemark.protocol.row.TableName;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the analysis with the values that MySQL computes in sessions with other variables. */
class DependentExpressionIT extends RecordingTest {
  private static final String COLUMNS =
      """
      n INT DEFAULT 199, price DECIMAL(9, 2) DEFAULT 19.99, ratio DOUBLE DEFAULT 199,
      ts TIMESTAMP DEFAULT '2027-01-01 23:00', `Время` TIMESTAMP DEFAULT '2027-01-01 23:00',
      dt DATETIME DEFAULT '2027-01-02 01:00', s VARCHAR(40) DEFAULT '2027-01-01 23:00:00+01:00',
      j JSON DEFAULT (JSON_OBJECT('a', s))
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DATE AS (DATE(ts)) | TIMESTAMP_CONVERSION
          DATETIME AS (TS) | TIMESTAMP_CONVERSION
          CHAR(40) AS (CONCAT('it''s\\\\', время)) | TIMESTAMP_CONVERSION
          TIMESTAMP AS (dt) | TIMESTAMP_CONVERSION
          BOOL AS (ts > dt) | TIMESTAMP_CONVERSION
          DATETIME AS (FROM_UNIXTIME(n)) | TIMESTAMP_CONVERSION
          TIMESTAMP AS (ts) |
          INT AS (IF(ts IS NULL, 1, NULL)) |
          INT AS (CASE WHEN ts IS NOT NULL THEN 1 ELSE ISNULL(ts) END) |
          DATE AS (DATE(dt)) |
          CHAR(60) AS (CONCAT(s, 'ts', '/', '/`ts`')) |
          CHAR(60) AS (CONCAT(s, '\\\\', '/`ts`')) | ESCAPE_SEQUENCE
          DATETIME AS (j->>'$.a') | TEXT_CONVERSION
          INT AS (HOUR(TRIM(s))) | TEXT_CONVERSION
          CHAR(30) AS (DATE(s)) | TEXT_CONVERSION
          CHAR(30) AS (ADDDATE(s, 1)) | TEXT_CONVERSION
          CHAR(40) AS (j->>'$.a') |
          DATETIME AS (STR_TO_DATE(LEFT(s, 19), '%Y-%m-%d %T')) |
          DATETIME AS (IF(s = 'paid', NULL, dt)) |
          DATETIME AS (CASE s WHEN 'paid' THEN NULL ELSE dt END) |
          DATETIME AS (dt + INTERVAL LEFT(s, 1) WEEK) |
          DATETIME AS (CONVERT_TZ(dt, '+00:00', RIGHT(s, 6))) |
          DECIMAL(9, 2) AS (n / 100) | DIVISION
          DECIMAL(30, 20) AS (price / 7) | DIVISION
          CHAR(60) AS (price / 7) | DIVISION
          DECIMAL(9, 2) AS (n / 100.0) |
          DECIMAL(12, 8) AS (price / n) |
          DOUBLE AS (ratio / 7) |
          DOUBLE AS (n / 1.5e-1) |
          DOUBLE AS (n / CAST(price AS DOUBLE)) |
          DECIMAL(9, 2) AS (price * n + n DIV 7) |
          INT AS (EXTRACT(WEEK FROM dt)) | WEEK_FORMAT
          INT AS (WEEK(dt, 3) + YEARWEEK(dt) + EXTRACT(DAY FROM dt)) |
          CHAR(30) AS (DAYNAME(dt)) | LOCALE
          CHAR(30) AS (DATE_FORMAT(dt, '%M')) | LOCALE
          CHAR(30) AS (DATE_FORMAT(dt, '%Y/%m')) |
          BLOB AS (AES_ENCRYPT(n, 'k')) | ENCRYPTION_MODE
          """)
  void reportsAStoredColumnOnlyIfSessionsComputeDifferentValues(
      String definition, SessionDependency expected) throws Exception {
    assertDependency("g " + definition + " STORED", expected);
    try (Statement statement = session.getReaderConnection().createStatement()) {
      for (String variables :
          List.of(
              "time_zone = '+09:00', div_precision_increment = 0, default_week_format = 3",
              "lc_time_names = de_DE, div_precision_increment = 30, block_encryption_mode = 'aes-256-ecb'",
              "time_zone = '+00:00', div_precision_increment = 4, default_week_format = 0,"
                  + " lc_time_names = DEFAULT, block_encryption_mode = DEFAULT")) {
        statement.execute("SET " + variables);
        if (expected == SessionDependency.ESCAPE_SEQUENCE && variables.contains("de_DE")) {
          // A table with a quote in a literal cannot be opened under this mode at all.
          statement.execute("SET sql_mode = NO_BACKSLASH_ESCAPES");
        }
        // MySQL reads some of the variables when it opens the table.
        statement.execute("FLUSH LOCAL TABLES shop.t");
        statement.execute("INSERT INTO shop.t () VALUES ()");
      }
      try (ResultSet result = statement.executeQuery("SELECT COUNT(DISTINCT g) > 1 FROM shop.t")) {
        assertThat(result.next() && result.getBoolean(1)).isEqualTo(expected != null);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v DATE AS (ts), KEY (ts) |
          v DATE AS (ts), KEY (n, v) | TIMESTAMP_CONVERSION
          v DATE AS (ts), w DATE AS (v), g INT AS (DAY(w)) STORED | TIMESTAMP_CONVERSION
          KEY ((DATE(время))) | TIMESTAMP_CONVERSION
          KEY ((LOWER(s))), KEY ((CAST(j->'$.b' AS UNSIGNED ARRAY))) |
          CHECK (время > '2000-01-01') | TIMESTAMP_CONVERSION
          CHECK (n / 3 > 1) | DIVISION
          CHECK (n / 3 > 1) NOT ENFORCED |
          CHECK (ts IS NULL OR ts <= время), CHECK (price > 0 AND s IN ('a/b')) |
          """)
  void examinesIndexesAndEnforcedConstraints(String definitions, SessionDependency expected)
      throws Exception {
    assertDependency(definitions, expected);
  }

  private void assertDependency(String definitions, SessionDependency expected) throws Exception {
    session.recordChanges("CREATE TABLE t (" + COLUMNS + ", " + definitions + ")");
    List<TableName> tables = List.of(new TableName("shop", "t"));
    // A rebuild parses and prints the expressions again.
    for (String statement : List.of("ANALYZE TABLE t", "ALTER TABLE t FORCE")) {
      session.recordChanges(statement);
      assertThat(DependentExpression.findInTables(session.getReaderConnection(), tables, Set.of()))
          .extracting(DependentExpression::dependency)
          .isEqualTo(Stream.ofNullable(expected).toList());
    }
  }
}
