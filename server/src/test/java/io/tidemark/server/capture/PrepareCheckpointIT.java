package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.TransactionInfo;
import io.tidemark.mysql.protocol.BinlogOffset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary is killed while it has the only copy of a row that MySQL did not log. */
class PrepareCheckpointIT extends ReplicationFixture {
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
    PrepareCheckpoint checkpoint = new PrepareCheckpoint(primary.mysql.getDataDirectory());
    checkpoint.rewindBinlog(log.getCommitted());
    checkpoint.rewindBinlog(log.getCommitted());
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
    // A transaction of several chunks always has a checkpoint.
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
  void ignoresCorruptBinlogAfterTheCheckpoint() throws Exception {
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
  void statementThatAwaitsACommitDoesNotBlockItsCheckpoint(String sql) throws Exception {
    var end = new BinlogOffset(primary.query("SHOW BINARY LOG STATUS").get(0).get("File"), 0);
    TransactionInfo last = readLogAfter(getLastPosition() - 1).get(0).getInfo();
    try (Connection connection = primary.mysql.openConnection()) {
      log.pauseCommits();
      proposeWrite("INSERT INTO shop.notes VALUES (1)");
      Future<?> statement = startWrite(sql);
      ReplicatedServer.waitUntil(() -> primary.query("SHOW PROCESSLIST").toString().contains(sql));

      new CheckpointWriter(new PrepareCheckpoint(primary.mysql.getDataDirectory()), connection)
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
    var binlogFiles = primary.query("SHOW BINARY LOGS");
    primary.startReplica();
    primary.promote();
    assertThat(recoveredGtids).isEqualTo(log.getCommitted().getEnd().gtidSet());
    assertThat(binlogFiles).hasSize(1);
  }

  private String sumIds(String table) throws SQLException {
    return primary.queryValue("SELECT SUM(id) FROM shop." + table);
  }
}
