package io.tidemark.server.capture;

import static io.tidemark.server.capture.ReplicatedServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.watermark.Watermark;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BinlogRewinderIT extends ReplicationFixture {
  @Test
  void keepsCommittedAndRollsBackUncommittedTransactions() throws Exception {
    for (String table : List.of("changed", "altered", "dropped", "truncated")) {
      write(
          "CREATE TABLE shop." + table + " (id INT PRIMARY KEY, amount INT)",
          "INSERT INTO shop." + table + " VALUES (1, 1)");
    }
    log.pauseCommits();
    List<Future<?>> writes =
        List.of(
            proposeWrite("INSERT INTO shop.changed VALUES (2, 10)"),
            proposeWrite("INSERT INTO shop.changed VALUES (3, 100)"),
            proposeWrite("UPDATE shop.changed SET amount = 1000 WHERE id = 1"),
            proposeWrite("ALTER TABLE shop.altered ADD extra INT, ALGORITHM = COPY"),
            proposeWrite("DROP TABLE shop.dropped"),
            proposeWrite("TRUNCATE shop.truncated"));
    primary.getCapture().close();
    log.commitNextProposal();
    Thread.sleep(200);
    assertThat(writes).noneMatch(Future::isDone);

    failOver();

    writes.forEach(write -> assertThatThrownBy(write::get).hasCauseInstanceOf(SQLException.class));
    assertCopiesEqual();
    assertThat(replica.queryValue("SELECT SUM(amount) FROM shop.changed")).isEqualTo("11");
  }

  @Test
  void rewindsATransactionWhoseGtidWasCommittedWithOtherContent() throws Exception {
    write("CREATE TABLE shop.reused (id INT PRIMARY KEY)");
    String setGtid = "SET gtid_next = '" + new UUID(1, 1) + ":1'";
    log.pauseCommits();
    proposeWrite(setGtid, "INSERT INTO shop.reused VALUES (1)");
    proposeWrite("CREATE USER rewound_user");
    primary.kill();
    log.discardProposals();
    promoteReplica();
    write(setGtid, "INSERT INTO shop.reused VALUES (2)");

    replica.rewindAndRestart();
    replica.startReplica();

    assertCopiesEqual();
    assertThat(replica.queryValue("SELECT SUM(id) FROM shop.reused")).isEqualTo("2");
  }

  @Test
  void rewindsAStatementFormatChangeInsteadOfProposingIt() throws Exception {
    write("CREATE TABLE shop.refused (id INT PRIMARY KEY)");
    long position = getLastPosition();
    startWrite("SET binlog_format = STATEMENT", "INSERT INTO shop.refused VALUES (1)");
    waitUntil(() -> primary.getCapture().getFailure() != null);
    assertThat(primary.getCapture().getFailure())
        .isInstanceOf(UnsupportedTransactionException.class)
        .hasMessageContaining("binlog_format");

    primary.mysql.kill();
    waitUntil(() -> primary.getTracker().getFailure() != null);
    assertThat(primary.watermarks.visible().get()).isEqualTo(Watermark.UNKNOWN);
    failOver();

    assertThat(getLastPosition()).isEqualTo(position);
    assertCopiesEqual();
    assertThat(replica.query("SELECT * FROM shop.refused")).isEmpty();
  }

  @Test
  void doesNotRepeatAStatementWhoseGtidWasOnlyInTheBinlog() throws Exception {
    write(
        "DROP TABLE IF EXISTS shop.recreated",
        "CREATE TABLE shop.recreated (id INT)",
        "CREATE TABLE IF NOT EXISTS shop.recreated (id INT)",
        "ANALYZE TABLE shop.recreated",
        "OPTIMIZE TABLE shop.recreated",
        "FLUSH PRIVILEGES",
        "ALTER TABLE shop.recreated DISABLE KEYS",
        "DROP USER IF EXISTS missing_user",
        "INSERT INTO shop.recreated VALUES (1)",
        "SET gtid_next = 'AUTOMATIC:tagged'",
        "INSERT INTO shop.recreated VALUES (2)",
        "FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS");
    failOver();
    assertCopiesEqual();
    assertThat(replica.queryValue("SELECT SUM(id) FROM shop.recreated")).isEqualTo("3");
  }

  @Test
  void doesNotRepeatAStatementThatOnlyDdlFollows() throws Exception {
    write(
        "DROP VIEW IF EXISTS shop.recreated_view",
        "CREATE VIEW shop.recreated_view AS SELECT 7",
        "FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS");
    failOver();
    assertCopiesEqual();
    assertThat(replica.queryValue("TABLE shop.recreated_view")).isEqualTo("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TRIGGER IF EXISTS shop.missing", "FLUSH PRIVILEGES"})
  void appliesAnAlterThatAParallelWorkerOvertook(String laterSql) throws Exception {
    write("DROP TABLE IF EXISTS shop.overtaken", "CREATE TABLE shop.overtaken (id INT)");
    replica.awaitCaughtUp();
    replica.mysql.getAdmin().stopReplica();
    write("ALTER TABLE shop.overtaken ADD extra INT", laterSql);
    // The state after a crash in which only the worker of laterSql had finished.
    Gtid laterGtid = readLogAfter(getLastPosition() - 1).get(0).getGtid();
    replica.mysql.getAdmin().addExecutedGtids(GtidSet.EMPTY.with(laterGtid));
    replica.query("FLUSH LOCAL ENGINE LOGS");

    replica.rewindAndRestart();
    replica.startReplica();

    assertCopiesEqual();
  }

  /** The table has no key, so a commit that is lost or applied twice changes its checksum. */
  @Test
  void appliesExactlyTheCommitsThatInnodbLost() throws Exception {
    write("CREATE TABLE shop.keyless (amount INT)");
    String[] inserts =
        Collections.nCopies(100_000, "INSERT INTO shop.keyless VALUES (1)").toArray(String[]::new);
    for (int round = 1; round <= 3; round++) {
      long crashPosition = getLastPosition() + 700L * round;
      for (int writer = 0; writer < 4; writer++) {
        startWrite(inserts);
      }
      waitUntil(() -> getLastPosition() >= crashPosition);
      primary.mysql.kill();
      failOver();
      assertCopiesEqual();
    }
  }
}
