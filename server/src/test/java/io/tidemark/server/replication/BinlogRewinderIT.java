package io.tidemark.server.replication;

import static io.tidemark.server.replication.ReplicatedServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.server.watermark.Watermark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    assertThat(primary.watermarks.visible().get()).isEqualTo(Watermark.VOID);
    failOver();

    assertThat(getLastPosition()).isEqualTo(position);
    assertCopiesEqual();
    assertThat(replica.query("SELECT * FROM shop.refused")).isEmpty();
  }

  @Test
  void removesATornTailAtAnyOffsetAndIsRepeatable(@TempDir Path directory) throws Exception {
    byte[] binlog = readNewBinlog();
    long lastOffset = binlog.length - readLogAfter(getLastPosition() - 1).get(0).getSizeBytes();
    assertThat(rewindCopy(directory, binlog)).isZero();
    assertThat(rewindCopy(directory, Arrays.copyOf(binlog, binlog.length + 99))).isEqualTo(99);
    for (int length = (int) lastOffset; length < binlog.length; length++) {
      assertThat(rewindCopy(directory, Arrays.copyOf(binlog, length)))
          .isEqualTo(length - lastOffset);
      assertThat(BinlogRewinder.rewind(directory, log.getCommitted())).isZero();
    }
  }

  @Test
  void requiresARebuildIfTruncationCannotBeTrusted(@TempDir Path directory) throws Exception {
    byte[] binlog = readNewBinlog();
    int lastBytes = (int) readLogAfter(getLastPosition() - 1).get(0).getSizeBytes();
    byte[] corruptBeforeACommit = binlog.clone();
    corruptBeforeACommit[binlog.length - lastBytes - 1]++;
    byte[] closedCleanly = Arrays.copyOf(binlog, binlog.length - 1);
    closedCleanly[BinlogEvent.FIRST_EVENT_OFFSET + BinlogEvent.FLAGS_OFFSET] = 0;

    for (byte[] bytes : List.of(corruptBeforeACommit, closedCleanly, new byte[0])) {
      assertThatThrownBy(() -> rewindCopy(directory, bytes))
          .isInstanceOf(RebuildRequiredException.class);
    }
  }

  /** Returns an open binlog file that holds three committed transactions. */
  private byte[] readNewBinlog() throws Exception {
    write(("FLUSH BINARY LOGS" + ";DROP TABLE IF EXISTS shop.missing".repeat(3)).split(";"));
    String name = primary.query("SHOW BINARY LOG STATUS").get(0).get("File");
    return Files.readAllBytes(primary.mysql.getDataDirectory().resolve(name));
  }

  private long rewindCopy(Path directory, byte[] binlog) throws Exception {
    Files.writeString(directory.resolve("binlog.index"), "./binlog.000009\n");
    Files.write(directory.resolve("binlog.000009"), binlog);
    return BinlogRewinder.rewind(directory, log.getCommitted());
  }
}
