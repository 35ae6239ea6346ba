package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.control.BinlogPurger;
import io.tidemark.mysql.protocol.BinlogOffset;
import io.tidemark.server.apply.RebuildRequiredException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A primary is killed while it has the only copy of a row that MySQL did not log. */
class RecoveryPointIT extends ReplicationFixture {
  /** The binlog lacks row 1 of the table. */
  private static final String UNLOGGED_INSERT =
      "SET autocommit = 0; LOCK TABLES shop.orders WRITE; INSERT INTO shop.orders VALUES (1);"
          + "CALL shop.insert_duplicate(); INSERT INTO shop.orders VALUES (2); COMMIT";

  private static final String OMIT_NEXT_BEGIN =
      "SET autocommit = 0; LOCK TABLES shop.orders WRITE; INSERT INTO shop.orders VALUES (1);"
          + "SAVEPOINT first; COMMIT; UNLOCK TABLES;";

  @BeforeEach
  void createTables() throws SQLException {
    // The fixture has no quarantine, so only the primary has the rows.
    replica.mysql.getAdmin().stopReplica();
    write(
        "DROP DATABASE shop",
        "CREATE DATABASE shop",
        "USE shop",
        "CREATE TABLE orders (id INT PRIMARY KEY)",
        "CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id))",
        "CREATE TABLE notes (id INT)",
        "CREATE PROCEDURE insert_duplicate() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;"
            + " INSERT INTO orders VALUES (1); END");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DO 0",
        "SET binlog_transaction_compression = ON",
        "SET gtid_next = 'AUTOMATIC:tagged'"
      })
  void keepsConfirmedRow(String settingSql) throws Exception {
    write((settingSql + "; INSERT INTO shop.notes VALUES (1);" + UNLOGGED_INSERT).split(";"));

    restartPrimary();

    assertThat(sumIds("orders")).isEqualTo("3");
  }

  @Test
  void commitsOnlyThePreparedTransactionsOfTheLog() throws Exception {
    log.pauseCommits();
    proposeWrite("INSERT INTO shop.notes VALUES (1)");
    proposeWrite(UNLOGGED_INSERT.split(";"));
    proposeWrite("INSERT INTO shop.notes VALUES (10)");
    proposeWrite("CREATE USER rewound_user");
    commitWithoutAcknowledgment(2);

    // Two further crashes: before the start, and directly after the recovery.
    primary.kill();
    RecoveryPoint recoveryPoint = new RecoveryPoint(primary.mysql.getDataDirectory());
    recoveryPoint.rewindBinlog(log.getCommitted());
    recoveryPoint.rewindBinlog(log.getCommitted());
    primary.mysql.restartFenced();
    restartPrimary();

    assertThat(sumIds("orders")).isEqualTo("3");
    assertThat(sumIds("notes")).isEqualTo("1");
    assertThat(primary.query("SELECT 1 FROM mysql.user WHERE user = 'rewound_user'")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          OPTIMIZE TABLE shop.notes | notes | 7
          ALTER TABLE shop.notes DISABLE KEYS | notes | 7
          ALTER TABLE shop.notes CHANGE id old_id INT, ADD id INT AUTO_INCREMENT UNIQUE | notes | 1
          CREATE TABLE shop.report SELECT 5 AS id | report | 5
          XA START 'a'; INSERT INTO shop.notes VALUES (1); XA END 'a'; XA COMMIT 'a' ONE PHASE | notes | 8
          """)
  void needsNoApplierForUnconfirmedStatement(String script, String table, String expectedSum)
      throws Exception {
    write("INSERT INTO shop.notes VALUES (7)");
    log.pauseCommits();
    proposeWrite(script.split(";"));
    proposeWrite(UNLOGGED_INSERT.split(";"));
    commitWithoutAcknowledgment(2);

    restartPrimary();

    assertThat(sumIds(table)).isEqualTo(expectedSum);
    assertThat(sumIds("orders")).isEqualTo("3");
  }

  @Test
  void commitsTransactionWithoutBegin() throws Exception {
    String script = "INSERT INTO shop.orders VALUES (2); INSERT INTO shop.notes VALUES (1); COMMIT";
    write((OMIT_NEXT_BEGIN + script).split(";"));

    restartPrimary();

    assertThat(sumIds("orders")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s; COMMIT", "XA START 'a'; %s; XA END 'a'; XA COMMIT 'a' ONE PHASE"})
  void leavesTransactionThatWasNotPreparedToTheApplier(String script) throws Exception {
    write((OMIT_NEXT_BEGIN + script.formatted("INSERT INTO shop.orders VALUES (2)")).split(";"));

    primary.rewindAndRestart();
    primary.startReplica();
    primary.promote();

    assertThat(sumIds("orders")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"XA COMMIT 'a' ONE PHASE", "XA PREPARE 'a'; XA COMMIT 'a'"})
  void rollsBackTransactionThatReusesAnXid(String commitSql) throws Exception {
    // A transaction of several chunks always has a recovery point.
    write("ALTER TABLE shop.notes ADD content MEDIUMTEXT");
    String script =
        "XA START 'a'; INSERT INTO shop.notes VALUES (%d, REPEAT('x', %d)); XA END 'a';%s";
    write(script.formatted(1, 1 << 20, commitSql).split(";"));
    primary.getCapture().close();
    Path binlogFile = getBinlogFile();
    byte[] binlog = Files.readAllBytes(binlogFile);
    startWrite(script.formatted(10, 1, commitSql).split(";"));
    ReplicatedServer.waitUntil(() -> Files.size(binlogFile) > binlog.length);
    primary.query("FLUSH LOCAL ENGINE LOGS");
    primary.kill();
    Files.write(binlogFile, binlog); // A power loss can keep the prepare and lose its events.

    restartPrimary();

    assertThat(sumIds("notes")).isEqualTo("1");
    assertThat(primary.query("XA RECOVER")).isEmpty();
  }

  @Test
  void commitsPreparedXaTransaction() throws Exception {
    write("XA START 'a'", "INSERT INTO shop.notes VALUES (1)", "XA END 'a'", "XA PREPARE 'a'");
    log.pauseCommits();
    proposeWrite("XA COMMIT 'a'");
    commitWithoutAcknowledgment(1);

    restartPrimary();

    assertThat(sumIds("notes")).isEqualTo("1");
    assertThat(primary.query("XA RECOVER")).isEmpty();
  }

  @Test
  void keepsRowBehindAnXaCommitThatWaitsInAnEarlierBinlog() throws Exception {
    write("XA START 'a'", "INSERT INTO shop.notes VALUES (1)", "XA END 'a'", "XA PREPARE 'a'");
    log.pauseCommits();
    proposeWrite("XA COMMIT 'a'");
    primary.query("FLUSH LOCAL BINARY LOGS");
    primary.query("FLUSH LOCAL BINARY LOGS");
    new BinlogPurger(primary.mysql.getEndpoint(), primary.mysql.getDataDirectory(), 1).purgeFiles();
    proposeWrite(UNLOGGED_INSERT.split(";"));
    commitWithoutAcknowledgment(2);

    restartPrimary();

    assertThat(sumIds("notes")).isEqualTo("1");
    assertThat(sumIds("orders")).isEqualTo("3");
  }

  /** MySQL's recovery cannot order these xids, and rolls one transaction back. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "false | 'shipping', 'b', 1 | 'billing', 'b', 131077",
        "true | 'shipping', 'b', 1 | 'billing', 'b', 131077",
        "true | X'0001' | X'0002'"
      })
  void neverRecordsGtidOfXaCommitThatRecoveryRolledBack(
      boolean isOnePhase, String firstXid, String secondXid) throws Exception {
    proposeXaCommits(isOnePhase, firstXid, secondXid);
    commitWithoutAcknowledgment(2);
    primary.kill();
    log.discardProposals();

    try {
      primary.rewindAndRestart();
    } catch (RebuildRequiredException e) {
      assertThat(sumIds("notes")).as("only a gap justifies a clone").isEqualTo("2");
      replaceServers();
      return;
    }
    primary.startReplica();
    primary.promote();

    assertThat(sumIds("notes")).isEqualTo("3");
  }

  @Test
  @ExpectedToFail(
      value = "MySQL's recovery rolls back xids that it cannot order",
      withExceptions = AssertionError.class)
  void recoversXaCommitsWithDifferentFormatIds() throws Exception {
    proposeXaCommits(/* isOnePhase= */ false, "'shipping', 'b', 1", "'billing', 'b', 131077");
    commitWithoutAcknowledgment(2);
    primary.kill();

    Throwable failure = catchThrowable(primary::rewindAndRestart);
    String idSum = sumIds("notes");
    replaceServers();

    assertThat(failure).isNull();
    assertThat(idSum).isEqualTo("3");
  }

  /** MySQL's recovery compares xids only up to their first zero byte. */
  @ParameterizedTest
  @CsvSource({"false, 1, 1", "false, 2, 3", "true, 1, 1"})
  void distinguishesBinaryXids(boolean isOnePhase, int commitCount, String expectedSum)
      throws Exception {
    proposeXaCommits(isOnePhase, "X'0001'", "X'0002'");
    commitWithoutAcknowledgment(commitCount);

    restartPrimary();
    if (!isOnePhase && commitCount == 1) {
      write("XA ROLLBACK X'0002'");
    }

    assertThat(sumIds("notes")).isEqualTo(expectedSum);
  }

  @Test
  void keepsUnconfirmedPreparesWithBinaryXids() throws Exception {
    log.pauseCommits();
    for (String xid : List.of("X'0001'", "X'0002'")) {
      proposeWrite(
          "XA START " + xid,
          "INSERT INTO shop.notes VALUES (1)",
          "XA END " + xid,
          "XA PREPARE " + xid);
    }
    commitWithoutAcknowledgment(2);

    restartPrimary();

    assertThat(primary.query("XA RECOVER")).hasSize(2);
    write("XA COMMIT X'0001'", "XA ROLLBACK X'0002'");
    assertThat(sumIds("notes")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ON", "OFF"})
  void doesNotRepeatDurableXaCommit(String detachMode) throws Exception {
    write(
        "SET xa_detach_on_prepare = " + detachMode,
        "XA START 'a'",
        "INSERT INTO shop.notes VALUES (1)",
        "XA END 'a'",
        "XA PREPARE 'a'",
        "XA COMMIT 'a'",
        "FLUSH LOCAL ENGINE LOGS");

    restartPrimary();

    assertThat(sumIds("notes")).isEqualTo("1");
  }

  @Test
  void requiresCloneAfterCrashBetweenXaCommitAndItsGtid() throws Exception {
    proposeXaCommits(/* isOnePhase= */ true, "'a'");
    commitWithoutAcknowledgment(1);
    primary.kill();
    RecoveryPoint recoveryPoint = new RecoveryPoint(primary.mysql.getDataDirectory());
    recoveryPoint.rewindBinlog(log.getCommitted());
    primary.mysql.restartFenced();
    try (Connection connection = primary.mysql.openConnection();
        Statement statement = connection.createStatement()) {
      // MySQL refuses to add a GTID that a session owns.
      statement.execute(
          "SET gtid_next = '" + readLogAfter(getLastPosition() - 1).get(0).getGtid() + "'");
      assertThatThrownBy(() -> recoveryPoint.deleteRecoveryPoint(primary.mysql.getSession()))
          .isInstanceOf(SQLException.class);
    }
    primary.query("FLUSH LOCAL ENGINE LOGS");

    assertThatThrownBy(primary::rewindAndRestart).isInstanceOf(RebuildRequiredException.class);
    replaceServers();
  }

  @Test
  void ignoresCorruptBinlogAfterTheRecoveryPoint() throws Exception {
    Path binlogFile = getBinlogFile();
    write(UNLOGGED_INSERT.split(";"));
    primary.kill();
    Files.write(binlogFile, new byte[4096], StandardOpenOption.APPEND);

    restartPrimary();

    assertThat(sumIds("orders")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FLUSH LOCAL BINARY LOGS",
        "FLUSH TABLES WITH READ LOCK",
        "SET GLOBAL read_only = 1"
      })
  void statementThatAwaitsACommitDoesNotBlockItsRecoveryPoint(String sql) throws Exception {
    var end = new BinlogOffset(primary.query("SHOW BINARY LOG STATUS").get(0).get("File"), 0);
    TransactionMetadata last = readLogAfter(getLastPosition() - 1).get(0).getInfo();
    try (Connection connection = primary.mysql.openConnection()) {
      log.pauseCommits();
      proposeWrite("INSERT INTO shop.notes VALUES (1)");
      Future<?> statement = startWrite(sql);
      ReplicatedServer.waitUntil(() -> primary.query("SHOW PROCESSLIST").toString().contains(sql));

      new RecoveryPointWriter(new RecoveryPoint(primary.mysql.getDataDirectory()), connection)
          .recordTransaction(last, end);

      assertThat(statement).isNotDone();
    }
    restartPrimary();
  }

  @Test
  void keepsOnePhaseCommitWhoseXidIsReused() throws Exception {
    write("ALTER TABLE shop.notes ADD content MEDIUMTEXT");
    String script =
        "XA START 'a'; INSERT INTO shop.notes VALUES (%d, REPEAT('x', %d)); XA END 'a';"
            + "XA COMMIT 'a' ONE PHASE";
    write(script.formatted(1, 1 << 19).split(";"));
    log.pauseCommits();
    proposeWrite(script.formatted(10, 1).split(";"));

    restartPrimary();

    assertThat(sumIds("notes")).isEqualTo("1");
  }

  /** Leaves the commits of the rows 1, 2 and so on waiting for their acknowledgments. */
  private void proposeXaCommits(boolean isOnePhase, String... xids) throws Exception {
    write("ALTER TABLE shop.notes ADD content MEDIUMTEXT");
    String script =
        "XA START %1$s; INSERT INTO shop.notes VALUES (%2$d, REPEAT('x', 1 << 19)); XA END %1$s;";
    for (int index = 0; index < xids.length && !isOnePhase; index++) {
      write((script + "XA PREPARE %1$s").formatted(xids[index], index + 1).split(";"));
    }
    log.pauseCommits();
    String commitScript = isOnePhase ? script + "XA COMMIT %1$s ONE PHASE" : "XA COMMIT %1$s";
    for (int index = 0; index < xids.length; index++) {
      proposeWrite(commitScript.formatted(xids[index], index + 1).split(";"));
    }
  }

  private Path getBinlogFile() throws SQLException {
    String fileName = primary.query("SHOW BINARY LOG STATUS").get(0).get("File");
    return primary.mysql.getDataDirectory().resolve(fileName);
  }

  private void commitWithoutAcknowledgment(int transactionCount) {
    primary.getCapture().close();
    long endPosition = getLastPosition() + transactionCount;
    while (getLastPosition() < endPosition) {
      log.commitNextProposal();
    }
  }

  /** Asserts that crash recovery alone reaches the end of the log. */
  private void restartPrimary() throws Exception {
    primary.kill();
    log.discardProposals();
    primary.rewindAndRestart();
    var recoveredGtids = primary.mysql.getAdmin().readExecutedGtids();
    var loggedGtids = log.getCommitted().getEnd().gtidSet();
    var binlogFiles = primary.query("SHOW BINARY LOGS");
    primary.startReplica();
    primary.promote();
    assertThat(recoveredGtids).isEqualTo(loggedGtids);
    assertThat(binlogFiles).hasSize(1);
  }

  private String sumIds(String table) throws SQLException {
    return primary.queryValue("SELECT SUM(id) FROM shop." + table);
  }
}
