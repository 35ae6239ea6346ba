package io.tidemark.server.capture;

import static io.tidemark.server.capture.ReplicatedServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.DivergenceRisk;
import io.tidemark.mysql.binlog.TransactionAttributes;
import io.tidemark.mysql.catalog.TableDefinition;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what the capture logs beside the binlog events, and its effect on a replica. */
class TransactionAttributesIT extends ReplicationFixture {
  /** MySQL logs no zone for this transaction, because its first statement uses none. */
  private static final String ZONED_INSERT =
      "SET time_zone = '%s'; BEGIN; INSERT INTO u VALUES (); INSERT INTO t VALUES (%d, '2027-01-02 01:00');";

  @BeforeEach
  void createTable() throws SQLException {
    writeScript("DROP TABLE IF EXISTS v, u, t; CREATE TABLE t (id INT PRIMARY KEY, ts TIMESTAMP)");
  }

  @Test
  void logsTablesWithCascadeDescendantsAndPreparedTables() throws Exception {
    writeScript(
        """
        CREATE TABLE u (id INT KEY, FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE);
        CREATE TABLE v (id INT KEY, FOREIGN KEY (id) REFERENCES u (id));
        XA START 'x'; INSERT INTO t SET id = 1; XA END 'x'; XA PREPARE 'x'; XA COMMIT 'x'
        """);

    assertThat(getLastTransaction().getTables()).hasToString("[shop.t, shop.u]");
    assertThat(
            getLastTransaction()
                .getCatalog()
                .findConnectedTables(List.of(TableName.parse("shop.v"))))
        .hasToString("[shop.v, shop.u, shop.t]");
  }

  @Test
  void warmupOnAReplicaEncodesNewTransactionsAndChangesNothing() throws Exception {
    try (var warmup = CaptureWarmup.start(replica.mysql.getEndpoint(), log.getCommitted())) {
      ReplicatedServer.waitUntil(
          () -> {
            writeScript("INSERT INTO t SET id = " + getLastPosition());
            return warmup.getEncodedCount() > 1;
          });
      writeScript("ALTER TABLE t ADD note TEXT");
      assertCopiesEqual();
    }
  }

  @Test
  void followsAnUnsafeTriggerWhoseTableIsRenamedBeforeATermsFirstWrite() throws Exception {
    write(
        "CREATE TRIGGER shop.unsafe BEFORE INSERT ON shop.t FOR EACH ROW"
            + " BEGIN SAVEPOINT inner_point; ROLLBACK TO inner_point; END");
    switchOver();
    writeScript("RENAME TABLE t TO u");
    try (Connection connection = primary.mysql.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN");
      statement.execute("INSERT INTO shop.u SET id = 1");
      assertThatThrownBy(() -> statement.execute("INSERT INTO shop.u (id) VALUES (2), (1)"))
          .hasMessageContaining("Duplicate");
      statement.execute("COMMIT");
    }

    assertThat(getLastAttributes().divergenceRisk()).isEqualTo(DivergenceRisk.UNLOGGED_STATE);
    replaceServers();
  }

  @Test
  void replicaIndexesRowsInTheTimeZoneOfTheirWriter() throws Exception {
    writeScript("CREATE INDEX by_day ON t ((DATE(ts))); CREATE TABLE u (id SERIAL)");
    List<String> zones = List.of("+09:00", "+00:00", "-09:00", "+13:00");

    for (int id = 0; id < zones.size(); id++) {
      writeScript(ZONED_INSERT.formatted(zones.get(id), id) + "COMMIT");
      assertThat(getLastAttributes().timeZone()).isEqualTo(zones.get(id));
    }
    writeScript("SET time_zone = '+09:00'; INSERT INTO u VALUES ()");

    assertThat(getLastAttributes().timeZone()).isNull();
    assertCopiesEqual();
    assertThat(
            replica.query(
                "SELECT id FROM shop.t FORCE INDEX (by_day) WHERE DATE(ts) = DATE'2027-01-02'"))
        .hasSameSizeAs(zones);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO u VALUES (1, '10:00'); ALTER TABLE u CHANGE v d DATE",
        "INSERT INTO u VALUES (1, '10:00'); ALTER TABLE u ADD d CHAR(19) DEFAULT (TIMESTAMP(v))",
        "ALTER TABLE u ADD d DATE AS (v) STORED, ADD KEY (d); INSERT INTO u SET id = 1, v = '10:00'"
      })
  void replicaAddsTheWritersDateToATime(String script) throws Exception {
    writeScript("CREATE TABLE u (id INT PRIMARY KEY, v TIME)");

    // The timestamp is 2020-01-01 20:00 UTC.
    writeScript("SET timestamp = 1577908800, time_zone = '+08:00';" + script);

    assertCopiesEqual();
    assertThat(replica.queryValue("(SELECT LEFT(d, 10) FROM shop.u)")).isEqualTo("2020-01-02");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          j JSON, g VARCHAR(9) AS (j->>'$.a') | [] | false
          größe INT, g INT AS (größe * 2) STORED, CHECK (g > 0) | [] | false
          g DECIMAL(9, 2) AS (id / 7), h INT AS (g + 1) | [g, h] | false
          c CHAR(4), g INT AS (LENGTH(c)) | [g] | false
          größe INT UNSIGNED, g INT AS (größe - 1) | [g] | false
          s TEXT, g TEXT AS (REPLACE(s, '\\n', ' ')) | [g] | false
          d DATETIME, g INT AS (YEAR(d)) STORED | [g] | false
          g DATE AS (ts) | [g] | false
          g INT AS (ts + 0), h INT AS (g + 1), KEY (h) | [g, h] | true
          j JSON, g DATETIME AS (j->>'$.at') STORED | [g] | true
          g TEXT AS (FROM_UNIXTIME(id)) STORED | [g] | true
          CHECK (ts > '2000-01-01') | [] | true
          g DATETIME AS (SEC_TO_TIME(id)) STORED | [g] | true
          a TIME, b TIME, CHECK (a < b) | [] | false
          """)
  void catalogHasTheSessionDependencies(
      String definitions, String expectedColumns, boolean needsTimeZone) throws Exception {
    writeScript(
        "ALTER TABLE t ADD ("
            + definitions
            + "); CREATE TABLE u (id INT); INSERT INTO u VALUES (1)");

    TableDefinition definition =
        getLastTransaction().getCatalog().getTableDefinition(TableName.parse("shop.t"));
    assertThat(definition.sessionDependentColumns()).hasToString(expectedColumns);
    assertThat(definition.needsTimeZone()).isEqualTo(needsTimeZone);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE t MODIFY id INT AUTO_INCREMENT | UNLOGGED_STATE
          SET insert_id = 50; ALTER TABLE t ADD n SERIAL, ALGORITHM = COPY | UNLOGGED_STATE
          SET div_precision_increment = 0; ALTER TABLE t ADD x INT DEFAULT (id / 7) | UNLOGGED_STATE
          SET default_week_format = 3; CREATE TABLE u (d DATE, v INT AS (WEEK(d))) | UNLOGGED_STATE
          ALTER TABLE t ADD g BLOB AS (AES_ENCRYPT(id, 'k')) STORED; SET block_encryption_mode = 'aes-256-ecb'; OPTIMIZE TABLE t | UNLOGGED_STATE
          CREATE TABLE u (n INT AUTO_INCREMENT NULL UNIQUE); ALTER TABLE u MODIFY n BIGINT AUTO_INCREMENT | UNLOGGED_STATE
          CREATE TABLE u (n INT AUTO_INCREMENT NULL UNIQUE); ALTER TABLE u ADD PRIMARY KEY (n), ALGORITHM = COPY | UNLOGGED_STATE
          CREATE TABLE u (id SERIAL); ALTER TABLE u MODIFY id INT AUTO_INCREMENT |
          CREATE TABLE u (id SERIAL); ALTER TABLE u ADD PRIMARY KEY (id) |
          ALTER TABLE t MODIFY id BIGINT |
          SET old_alter_table = ON; ALTER TABLE t MODIFY id BIGINT, ALGORITHM = COPY |
          SET old_alter_table = ON; ALTER TABLE t ADD x INT |
          ALTER TABLE t ADD x INT DEFAULT (id / 7), ADD g DATE AS (ts) STORED |
          SET div_precision_increment = 0; ALTER TABLE t ADD x INT |
          SET time_zone = '+09:00'; CREATE INDEX i ON t ((DATE(ts))) |
          """)
  void marksOnlyDdlWhoseResultCanDiffer(String script, DivergenceRisk expectedRisk)
      throws Exception {
    writeScript(script);

    assertThat(getLastAttributes().divergenceRisk()).isEqualTo(expectedRisk);
    assertThat(getLastAttributes().tables()).hasSize(1);
    assertCopiesEqual();
  }

  @ParameterizedTest
  @CsvSource({"3, WEEK(ts), UNLOGGED_STATE", "0, WEEK(ts),", "3, ts + INTERVAL 1 WEEK,"})
  void marksAViewThatStoresTheWeekFormatOfItsWriter(
      int weekFormat, String expression, DivergenceRisk expectedRisk) throws Exception {
    writeScript(
        "SET default_week_format = %d; CREATE VIEW weeks AS SELECT %s w FROM t"
            .formatted(weekFormat, expression));

    var attributes = getLastAttributes();
    writeScript("DROP VIEW weeks");

    assertThat(attributes.divergenceRisk()).isEqualTo(expectedRisk);
    assertThat(attributes.tables()).containsExactly(TableName.parse("shop.weeks"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"MODIFY c BINARY(4)", "CHANGE d e DOUBLE(9, 1)", "CONVERT TO CHARSET binary"})
  void marksAConversionThatOnlyThePrimaryCopies(String clause) throws Exception {
    writeScript(
        "CREATE TABLE u (c CHAR(4) CHARSET latin1, d DOUBLE(9, 3)); INSERT INTO u VALUES ()");

    writeScript("SET old_alter_table = ON; ALTER TABLE u " + clause);

    boolean copiesByDefault = primary.queryValue("@@global.old_alter_table").equals("1");
    assertThat(getLastAttributes().divergenceRisk())
        .isEqualTo(copiesByDefault ? null : DivergenceRisk.UNLOGGED_STATE);
  }

  @Test
  void marksAnInPlaceRebuildOnlyOnAnAffectedVersion() throws Exception {
    writeScript("ALTER TABLE t FORCE, ALGORITHM = INPLACE");

    boolean isAffected = MysqlVersion.parse(primary.queryValue("@@version")).hasInPlaceRebuildBug();
    assertThat(getLastAttributes().divergenceRisk())
        .isEqualTo(isAffected ? DivergenceRisk.IN_PLACE_REBUILD : null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK; CREATE TABLE w (n INT, g DOUBLE AS (n / 7))"})
  void marksATransactionIfAnAccountStatementBlocksItsLookup(String script) throws Exception {
    writeScript(
        "CREATE INDEX by_day ON t ((DATE(ts))); CREATE TABLE u (id SERIAL); CREATE TABLE v (b LONGBLOB)");
    writeScript("DROP USER IF EXISTS blocker; INSERT INTO v VALUES ('')");
    long position = getLastPosition();
    log.pauseCommits();
    // Backpressure stops the capture until all three transactions are in the binlog.
    Future<?> large = startWrite("INSERT INTO shop.v VALUES (REPEAT('x', 6 << 20))");
    waitUntil(() -> log.countProposedBytes() > 3 << 20);
    Future<?> write = startWrite(splitScript(ZONED_INSERT.formatted("+00:00", 1) + script));
    awaitCommittingSessions(2);
    Future<?> account = startWrite("CREATE USER blocker");
    awaitCommittingSessions(3);

    log.resumeCommits();
    for (Future<?> result : List.of(large, write, account)) {
      result.get();
    }

    assertThat(readLogAfter(position + 1).get(0).getInfo().attributes().divergenceRisk())
        .isEqualTo(DivergenceRisk.UNLOGGED_STATE);
    assertCopiesEqual();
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

  /** A session owns its GTID from its binlog write until its commit. */
  private void awaitCommittingSessions(int expectedCount) {
    waitUntil(
        () ->
            primary
                    .queryValue("@@global.gtid_owned")
                    .chars()
                    .filter(character -> character == '#')
                    .count()
                == expectedCount);
  }

  private LoggedTransaction getLastTransaction() {
    return readLogAfter(getLastPosition() - 1).get(0);
  }

  private TransactionAttributes getLastAttributes() {
    return getLastTransaction().getInfo().attributes();
  }

  private void writeScript(String script) throws SQLException {
    write(splitScript(script));
  }

  private static String[] splitScript(String script) {
    return ("USE shop;" + script).split(";");
  }
}
