package io.tidemark.server.capture;

import static io.tidemark.server.capture.ReplicatedServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.apply.RebuildRequiredException;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that transactions which another copy could not repeat are rolled back with the cause. */
class RefusedTransactionsIT extends ReplicationFixture {
  private static final String CREATE_PADDED_TABLE =
      "CREATE TABLE u (id SERIAL, c CHAR(40), g INT AS (LENGTH(c)) STORED);";
  private static final String INSERT_SEVERAL_CHUNKS =
      "INSERT INTO u (c) WITH RECURSIVE s (n) AS (SELECT 1 UNION SELECT n + 1 FROM s WHERE n < 200)"
          + " SELECT MD5(RAND()) FROM s, s other";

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
          CREATE TABLE u (s TEXT, g INT AS (s LIKE 'a\\\\_') STORED) | NO_BACKSLASH_ESCAPES
          SET sql_quote_show_create = 0; ALTER TABLE t ADD g INT AS (HOUR(ts)) STORED | converts a TIMESTAMP
          ALTER TABLE t ADD x INT DEFAULT (id / 7) | the DEFAULT of a new column of shop.t divides
          ALTER TABLE t ADD v INT AS (id / 7); ALTER TABLE t ADD x INT DEFAULT (V) | column `v` of shop.t divides
          SET default_week_format = 3; CREATE TABLE u (d DATE, v INT AS (WEEK(IFNULL(d, d)))) | WEEK(date, mode)
          """)
  void refusesASessionDependentExpression(String script, String expectedCause) throws Exception {
    assertRefused(script, expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          insert_id | 50 | ALTER TABLE t MODIFY id INT AUTO_INCREMENT
          insert_id | 50 | ALTER TABLE t ADD n SERIAL, ALGORITHM = COPY
          old_alter_table | 1 | ALTER TABLE t ADD n SERIAL
          innodb_ddl_buffer_size | 65536 | ALTER TABLE t ADD n SERIAL
          innodb_parallel_read_threads | 4 | ALTER TABLE t DROP PRIMARY KEY, ADD n SERIAL
          old_alter_table | 1 | CREATE TABLE u (c CHAR(2), g INT AS (LENGTH(c)) STORED, KEY (c)); DROP INDEX c ON u
          innodb_ft_enable_stopword | 0 | CREATE TABLE u (s TEXT); CREATE FULLTEXT INDEX i ON u (s)
          """)
  void refusesDdlAfterAnUnloggedVariableWasSetAndAcceptsItsRetry(
      String variable, int value, String script) throws Exception {
    writeScript("INSERT INTO t (id) VALUES (0), (7)");
    assertRefused(
        "SET %s = %d; %s".formatted(variable, value, script), "can depend on " + variable);
    writeScript(script.substring(script.indexOf(';') + 1));
    assertCopiesEqual();
  }

  @Test
  void requestsACloneAfterOptimizeTableWithOldAlterTable() throws Exception {
    writeScript(CREATE_PADDED_TABLE + "OPTIMIZE TABLE u");
    BinlogCapture capture = primary.getCapture();
    assertRefused("SET old_alter_table = 1; OPTIMIZE TABLE u", "can depend on old_alter_table");
    assertThat(capture.getFailure()).hasCauseInstanceOf(RebuildRequiredException.class);
  }

  @Test
  void acceptsDdlThatUnloggedVariablesCannotAffect() throws Exception {
    writeScript(
        """
        CREATE TABLE u (id INT AUTO_INCREMENT KEY, n INT, g INT AS (n + 1) STORED);
        SET insert_id = 50; INSERT INTO u SET n = 1; UPDATE u SET id = 0;
        SET insert_id = 60, old_alter_table = 1;
        ALTER TABLE u MODIFY id BIGINT AUTO_INCREMENT; ALTER TABLE u ADD KEY (n)
        """);
    assertCopiesEqual();
    failOver(); // The restart clears the assignments for the other tests.
  }

  @ParameterizedTest
  @CsvSource({"KEY (n), PRIMARY KEY", "PRIMARY KEY (n), UNIQUE"})
  void numbersTheRowsOfManyPagesEquallyOnEachCopy(String oldKey, String newKey) throws Exception {
    writeScript(
        """
        CREATE TABLE u (n INT, padding CHAR(200) DEFAULT 'x', %s);
        INSERT INTO u (n) WITH RECURSIVE s (n) AS (SELECT 1 UNION SELECT n + 1 FROM s WHERE n < 200)
          SELECT s.n * 200 + other.n FROM s, s other;
        ALTER TABLE u ADD id INT AUTO_INCREMENT %s
        """
            .formatted(oldKey, newKey));
    assertCopiesEqual();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE u ADD id INT AUTO_INCREMENT, ADD KEY (id), ORDER BY s | with ORDER BY",
        "ALTER TABLE u ORDER BY s; ALTER TABLE u ADD id SERIAL | has no primary key"
      })
  void refusesToNumberSortedRows(String script, String expectedCause) throws Exception {
    assertRefused("CREATE TABLE u (s TEXT);" + script, expectedCause);
  }

  @Test
  void refusesToCopyAnExistingDependentColumnAfterItsVariableWasSet() throws Exception {
    executeOnEachCopy("ALTER TABLE shop.t ADD g BLOB AS (AES_ENCRYPT(id, 'k')) STORED");
    switchOver();
    assertRefused(
        "SET block_encryption_mode = 'aes-256-ecb'; ALTER TABLE t ALGORITHM = COPY",
        "generated columns of shop.t can depend on");
  }

  @Test
  void verifiesExpressionsWithUnquotedColumnNames() throws Exception {
    writeScript(
        """
        SET sql_quote_show_create = 0;
        CREATE TABLE u (größe CHAR(9), date DATETIME, length INT, latin1 INT, g TEXT AS (CONCAT_WS(
          'größe', LENGTH(größe), CAST(date AS DATE), length, CONVERT(latin1 USING latin1))) STORED);
        INSERT INTO u VALUES ('a', NOW(), 1, 2, DEFAULT)
        """);
    assertRefused(
        "BEGIN; INSERT INTO t SET id = 1; SET sql_mode = PAD_CHAR_TO_FULL_LENGTH; UPDATE u SET length = 3; COMMIT",
        "column `g` of shop.u has another result");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          g DECIMAL(9, 2) AS (id / 7) STORED | div_precision_increment = 0
          v DECIMAL(9, 2) AS (HOUR(ts) / 7), g DOUBLE AS (v) STORED | div_precision_increment = 0
          g TEXT AS (DAYNAME(ts)) STORED | lc_time_names = de_DE
          g INT AS (id + LENGTH('a\\nb')) STORED | sql_mode = NO_BACKSLASH_ESCAPES
          """)
  void refusesToReadAnExistingColumnThatAReaderOfTheReplicaCanChange(
      String definitions, String variable) throws Exception {
    insertAfterReplicaRead(definitions, variable);
    assertThat(replica.queryValue("SELECT g FROM shop.t"))
        .isNotEqualTo(primary.queryValue("SELECT g FROM shop.t"));
    assertThatThrownBy(this::describeReplicaTable)
        .isInstanceOf(TidemarkException.class)
        .hasMessageContainingAll("column `g` of shop.t", "redefine the column");
    // Both servers restart, so that no earlier assignment refuses the ALTER TABLE.
    failOver();
    failOver();
    writeScript("ALTER TABLE t MODIFY g DOUBLE AS (id / 7E0) STORED");
    assertCopiesEqual();
    assertThat(describeReplicaTable()).isNotNull();
  }

  @Test
  void readsExistingColumnsThatDependOnlyOnTheWriter() throws Exception {
    insertAfterReplicaRead(
        "g DATE AS (ts) STORED, w INT AS (EXTRACT(WEEK FROM ts)) STORED, v INT AS (id / 7),"
            + " b BOOL AS (ts > '2027-01-02 21:00') STORED, e BLOB AS (AES_ENCRYPT(id, 'k')) STORED",
        "time_zone = '+09:00', default_week_format = 3, block_encryption_mode = 'aes-256-ecb'");
    assertCopiesEqual();
    assertThat(describeReplicaTable()).isNotNull();
  }

  @Test
  void newPrimaryLogsAnExistingDependentExpression() throws Exception {
    executeOnEachCopy(
        "ALTER TABLE shop.t ADD g INT AS (id / 7) STORED, ADD h INT AS (id + 1) STORED");
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, StandardCharsets.UTF_8));
    try {
      switchOver();
    } finally {
      System.setErr(standardError);
    }
    assertThat(output.toString(StandardCharsets.UTF_8))
        .containsOnlyOnce("Unsupported expression")
        .contains("Unsupported expression: column `g` of shop.t divides", "use DIV");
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          g DATE AS (DATE(ts)) STORED | time_zone = '+09:00' | column `g` of shop.t converts a TIMESTAMP
          CHECK (HOUR(ts) < 8) | time_zone = '+09:00' | constraint `t_chk_1` of shop.t converts a TIMESTAMP
          g DECIMAL(9, 2) AS (id / 7) STORED | div_precision_increment = 0 | div_precision_increment
          g BLOB AS (AES_ENCRYPT(id, 'k')) STORED | block_encryption_mode = 'aes-256-ecb' | block_encryption_mode
          """)
  void refusesADivergingWriteToAnExistingDependentExpression(
      String definition, String variable, String expectedCause) throws Exception {
    executeOnEachCopy("ALTER TABLE shop.t ADD " + definition);
    switchOver();
    String insert = "INSERT INTO t SET ts = '2027-01-02 01:00', id = ";
    writeScript("CREATE TABLE u (id INT);" + insert + "1; FLUSH LOCAL TABLES");
    assertRefused(
        "SET " + variable + "; BEGIN; INSERT INTO u VALUES (1);" + insert + "2; COMMIT",
        expectedCause);
    assertThat(primary.query("SELECT id FROM shop.t")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; %1$s; %2$s; COMMIT",
        "XA START 'x'; %1$s; %2$s; XA END 'x'; XA PREPARE 'x'",
        "BEGIN; %3$s; %2$s; COMMIT",
        "SET binlog_transaction_compression = ON; BEGIN; %3$s; %2$s; %3$s; COMMIT",
        "BEGIN; %1$s; INSERT /*+ SET_VAR(sql_mode = PAD_CHAR_TO_FULL_LENGTH) */ u SET c = 'a'; COMMIT",
        "ALTER TABLE u DROP g; ALTER TABLE u ADD g INT AS (LENGTH(c)), ADD KEY (g); BEGIN; %1$s; %2$s; COMMIT",
        "CREATE TRIGGER audit BEFORE INSERT ON u FOR EACH ROW INSERT INTO t SET id = 1; %2$s"
      })
  void refusesAValueThatAnotherSqlModeComputed(String template) throws Exception {
    assertRefused(
        CREATE_PADDED_TABLE
            + template.formatted(
                "INSERT INTO u SET c = 'a'",
                "SET sql_mode = PAD_CHAR_TO_FULL_LENGTH; INSERT INTO u SET c = 'a'",
                INSERT_SEVERAL_CHUNKS),
        "column `g` of shop.u has another result under the sql_mode");
  }

  @Test
  void acceptsOneSqlModePerTransactionAndFollowsDdl() throws Exception {
    writeScript(
        CREATE_PADDED_TABLE
            + """
            %1$s; SET sql_mode = PAD_CHAR_TO_FULL_LENGTH; UPDATE u SET c = 'b' LIMIT 9;
            ALTER TABLE u MODIFY g INT AS (LENGTH(c) + 1) STORED; %1$s;
            RENAME TABLE t TO swap, u TO t, swap TO u; INSERT INTO u SET id = 1;
            DROP TABLE u; CREATE TABLE u (c CHAR(9), g INT AS (LENGTH(c)) STORED) SELECT 'a' c;
            XA START 'y'; INSERT INTO u SET c = 'a'; XA END 'y'; XA PREPARE 'y'
            """
                .formatted(INSERT_SEVERAL_CHUNKS));
    failOver();
    write("XA COMMIT 'y'");
    assertCopiesEqual();
  }

  @Test
  void verifiesRowsWhileAnAccountStatementAndDdlWait() throws Exception {
    writeScript(CREATE_PADDED_TABLE + "INSERT INTO t SET id = 1");
    try (Connection gate = primary.mysql.openConnection();
        Statement statement = gate.createStatement()) {
      statement.execute("DO GET_LOCK('commit', 0)");
      Future<?> insert =
          startWrite(
              splitScript("BEGIN; INSERT INTO u SET c = 'a'; DO GET_LOCK('commit', 60); COMMIT"));
      awaitSessionState("User lock");
      Future<?> alter = startWrite("ALTER TABLE shop.u FORCE");
      awaitSessionState("Waiting for table metadata lock");
      log.pauseCommits();
      Future<?> account = proposeWrite("CREATE USER waiting_user");
      statement.execute("DO RELEASE_LOCK('commit')");
      waitUntil(() -> log.countProposedTransactions() == 2);
      log.resumeCommits();
      for (Future<?> result : List.of(insert, account, alter)) {
        result.get();
      }
    }
    assertCopiesEqual();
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
    Files.delete(
        file); // A node would clone a peer. Here the file would block the next CREATE TABLE.
  }

  @Test
  @Tag("long")
  void refusesAnXaRowChangeThatANewPrimaryCouldNotPrepare() throws Exception {
    writeScript("ALTER TABLE t ADD data LONGBLOB; SET GLOBAL max_allowed_packet = 1 << 30");
    assertRefused(
        "XA START 'x'; INSERT INTO t VALUES (1, NULL, REPEAT('x', 751 << 20)); XA END 'x'; XA PREPARE 'x'",
        "more than 750 MiB");
  }

  /** Lets the applier use a table that a session with {@code variables} has opened. */
  private void insertAfterReplicaRead(String definitions, String variables) throws Exception {
    executeOnEachCopy("ALTER TABLE shop.t ADD (" + definitions + ")");
    switchOver();
    replica.mysql.execute("FLUSH LOCAL TABLES");
    // The connection id selects one of the table cache's 16 instances.
    for (int index = 0; index < 48; index++) {
      replica.mysql.execute("SET " + variables, "TABLE shop.t");
    }
    writeScript("INSERT INTO t SET id = 1, ts = '2027-01-02 20:00'");
    replica.awaitCaughtUp();
  }

  private TableDescription describeReplicaTable() throws SQLException {
    try (Connection connection = replica.mysql.openConnection()) {
      return TableReader.describeTable(connection, TableName.parse("shop.t"));
    }
  }

  private void awaitSessionState(String state) {
    waitUntil(
        () ->
            primary.query("SHOW PROCESSLIST").stream()
                .anyMatch(session -> session.get("State").equals(state)));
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
