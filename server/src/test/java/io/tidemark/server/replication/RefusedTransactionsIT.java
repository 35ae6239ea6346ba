package io.tidemark.server.replication;

import static io.tidemark.server.replication.ReplicatedServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that transactions which another copy could not repeat are rolled back with the cause. */
class RefusedTransactionsIT extends ReplicationFixture {
  @BeforeEach
  void createTable() throws SQLException {
    writeScript("DROP TABLE IF EXISTS t, u; CREATE TABLE t (id INT PRIMARY KEY, ts TIMESTAMP)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE u (ts TIMESTAMP, g INT AS (ts + 0) STORED) | column `g` of shop.u converts a TIMESTAMP
          CREATE TABLE u (g INT AS (id / 7) STORED) SELECT 1 id | div_precision_increment
          ALTER TABLE t ADD CHECK (HOUR(ts) > 8), RENAME u | of shop.u converts a TIMESTAMP
          CREATE INDEX i ON t ((DATE(ts))) | index `i` of shop.t converts a TIMESTAMP
          ALTER TABLE t ADD v DATE AS (ts); RENAME TABLE t TO u; ALTER TABLE u ADD KEY (v) | column `v`
          CREATE TABLE u (d DATETIME, g DATE AS (d) STORED); ALTER TABLE u MODIFY d TIMESTAMP | column `g`
          SET default_week_format = 3; CREATE TABLE u (d DATE, v INT AS (WEEK(IFNULL(d, d)))) | WEEK(date, mode)
          """)
  void refusesASessionDependentExpression(String script, String expectedCause) throws Exception {
    assertRefused(script, expectedCause);
  }

  @Test
  void acceptsIndependentExpressions() throws Exception {
    writeScript(
        """
        CREATE TABLE u (ts TIMESTAMP, d DATE, g INT AS (WEEK(d, 3)) STORED, KEY week (g));
        ALTER TABLE u ADD v DATE AS (ts), ADD CHECK (ts IS NOT NULL), ADD KEY ((YEAR(d)));
        SET default_week_format = 1; INSERT INTO u (ts, d) VALUES (NOW(), '2027-01-02')
        """);
    assertCopiesEqual();
  }

  @Test
  void existingDependentColumnUsesTheTimeZoneOfItsOwnWriter() throws Exception {
    executeOnEachCopy("ALTER TABLE shop.t ADD day DATE AS (DATE(ts)) STORED");
    switchOver();
    writeScript(
        """
        ALTER TABLE t ADD KEY (day); CREATE TABLE u (id INT); SET time_zone = '+09:00';
        XA START 'z'; %1$s 1; XA END 'z'; XA PREPARE 'z'; XA COMMIT 'z';
        BEGIN; %1$s 2; SAVEPOINT s; %1$s 3; COMMIT;
        SET time_zone = '-09:00'; %1$s 4; SET time_zone = DEFAULT;
        /* MySQL logs no zone for this transaction, because its first statement uses none. */
        BEGIN; INSERT INTO u VALUES (1); %1$s 5; COMMIT;
        ALTER TABLE t MODIFY day DATE
        """
            .formatted("INSERT INTO t SET ts = '2027-01-02 01:00', id ="));
    assertCopiesEqual();
    assertThat(replica.query("SELECT id FROM shop.t WHERE day = '2027-01-02'")).hasSize(5);
  }

  @Test
  void refusesAStatementThatIsTooLargeToCheck() throws Exception {
    assertRefused("ALTER TABLE t" + " ".repeat(9 << 20) + "ADD extra INT", "statement exceeds");
  }

  @Test
  void refusesToImportATablespace() throws Exception {
    Path file = Path.of(primary.queryValue("SELECT @@datadir"), "shop", "t.ibd");
    byte[] tablespace;
    try (Connection connection = primary.mysql.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("FLUSH TABLES shop.t FOR EXPORT");
      tablespace = Files.readAllBytes(file);
    }
    writeScript("SET sql_log_bin = 0; ALTER TABLE t DISCARD TABLESPACE");
    Files.write(file, tablespace);
    assertCaptureRefuses("ALTER TABLE t IMPORT TABLESPACE", "replace rows outside the log");
  }

  @Test
  @Tag("long")
  void refusesAnXaRowChangeThatANewPrimaryCouldNotPrepare() throws Exception {
    writeScript("ALTER TABLE t ADD data LONGBLOB; SET GLOBAL max_allowed_packet = 1 << 30");
    assertRefused(
        "XA START 'x'; INSERT INTO t VALUES (1, NULL, REPEAT('x', 751 << 20)); XA END 'x'; XA PREPARE 'x'",
        "more than 750 MiB");
  }

  private void assertRefused(String script, String expectedCause) throws Exception {
    assertCaptureRefuses(script, expectedCause);
    assertCopiesEqual();
  }

  private void assertCaptureRefuses(String script, String expectedCause) throws Exception {
    Future<?> result = startWrite(splitScript(script));
    waitUntil(() -> result.isDone() || primary.getCapture().getFailure() != null);
    Throwable failure = primary.getCapture().getFailure();
    failOver();
    assertThat(failure).hasMessageContaining(expectedCause);
    assertThatThrownBy(result::get).hasCauseInstanceOf(SQLException.class);
  }

  /** Bypasses the capture, to create a definition that an earlier release accepted. */
  private void executeOnEachCopy(String sql) throws SQLException {
    for (ReplicatedServer server : List.of(primary, replica)) {
      server.awaitCaughtUp();
      server.mysql.execute(
          "SET sql_log_bin = 0, @was_read_only = @@super_read_only, GLOBAL super_read_only = 0",
          sql,
          "SET GLOBAL super_read_only = @was_read_only");
    }
  }

  private void writeScript(String script) throws SQLException {
    write(splitScript(script));
  }

  private static String[] splitScript(String script) {
    return ("USE shop;" + script).split(";");
  }
}
