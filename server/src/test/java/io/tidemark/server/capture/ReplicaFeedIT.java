package io.tidemark.server.capture;

import static io.tidemark.server.capture.ReplicatedServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.control.MysqlEndpoint;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaFeedIT extends ReplicationFixture {
  private static final int MAX_FRAME_BYTES = 0xFF_FFFF;

  @Test
  void appliesConflictingTransactionsInOrderAcrossRotationsAndSwitchovers() throws Exception {
    write("CREATE TABLE shop.counters (id INT PRIMARY KEY, total BIGINT)");
    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      // A backlog makes the applier's workers run in parallel.
      replica.query("STOP REPLICA SQL_THREAD");
      List<Future<?>> writers = new ArrayList<>();
      for (int writer = 0; writer < 6; writer++) {
        List<String> statements = new ArrayList<>();
        statements.add(writer == 0 ? "SET gtid_next = 'AUTOMATIC:tag'" : "FLUSH BINARY LOGS");
        for (int index = 0; index < 100; index++) {
          statements.add(
              "INSERT INTO shop.counters VALUES (%d, 1) ON DUPLICATE KEY UPDATE total = total + 1"
                  .formatted(random.nextInt(10)));
        }
        writers.add(startWrite(statements.toArray(String[]::new)));
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
      for (int workerCount : new int[] {16, 0, 16}) {
        long position = Math.min(getLastPosition(), replica.watermarks.visible().get() + 100);
        replica.mysql.getAdmin().setApplierWorkerCount(workerCount);
        assertThat(replica.watermarks.visible().await(position, ReplicatedServer.TIMEOUT)).isTrue();
      }
      switchOver();
    }
    assertCopiesEqual();
    assertThat(replica.queryValue("SELECT SUM(total) FROM shop.counters")).isEqualTo("1800");
  }

  @Test
  void boundsTheRelayLogWhileTheApplierIsStopped() throws Exception {
    write("CREATE TABLE shop.backlog (id SERIAL, data LONGBLOB)");
    replica.awaitCaughtUp();
    replica.query("STOP REPLICA SQL_THREAD");
    long start = getLastPosition();
    write("INSERT INTO shop.backlog (data) VALUES (REPEAT('x', 1 << 20));".repeat(60).split(";"));
    assertThat(replica.watermarks.submitted().await(start + 16, ReplicatedServer.TIMEOUT)).isTrue();
    assertThat(replica.watermarks.submitted().await(start + 34, Duration.ofSeconds(1))).isFalse();
    replica.query("START REPLICA SQL_THREAD");
    assertCopiesEqual();
    write("DROP TABLE shop.backlog");
  }

  @Test
  void visibleNeverRunsAheadOfQueriesAndSubmittedNeverBehind() throws Exception {
    write("CREATE TABLE shop.sequence (id SERIAL)");
    replica.awaitCaughtUp();
    long start = getLastPosition();
    Future<?> writer = startWrite("INSERT INTO shop.sequence VALUES ();".repeat(500).split(";"));
    while (!writer.isDone()) {
      for (ReplicatedServer server : List.of(primary, replica)) {
        long visible = server.watermarks.visible().get();
        long rowCount = Long.parseLong(server.queryValue("SELECT COUNT(*) FROM shop.sequence"));
        assertThat(start + rowCount).isBetween(visible, server.watermarks.submitted().get());
      }
    }
    writer.get();
  }

  @Test
  void keepsAnIdleConnectionAndContinuesAfterAReconnect() throws Exception {
    write("CREATE TABLE shop.idle (id INT PRIMARY KEY)");
    // Long enough for the replica to validate a heartbeat.
    Thread.sleep(1500);
    assertThat(readReplicaStatus("Replica_IO_Running")).isEqualTo("Yes");
    replica.query("STOP REPLICA IO_THREAD");
    write("INSERT INTO shop.idle VALUES (1)");
    replica.query("START REPLICA IO_THREAD USER = 'feed' PASSWORD = 'feed-password'");
    assertCopiesEqual();
  }

  @Test
  void copiedTableKeepsItsLabelsWithALatin1Client() throws Exception {
    write(
        "USE shop",
        "CREATE TEMPORARY TABLE template (label ENUM('é'))",
        "CREATE TABLE labels (label ENUM('é', '?')) SELECT 'é' label",
        "SET NAMES latin1, binlog_transaction_compression = ON",
        "CREATE TABLE selected SELECT * FROM labels",
        "CREATE TABLE similar LIKE template",
        "CREATE TABLE typed (\n  label ENUM('é'))");
    assertCopiesEqual();
    assertThat(replica.queryValue("SELECT label FROM shop.selected")).isEqualTo("é");
  }

  @Test
  void copiedTableKeepsItsBackslashesWithoutBackslashEscapes() throws Exception {
    write(
        "SET sql_mode = 'NO_BACKSLASH_ESCAPES'",
        "CREATE TABLE shop.paths (label ENUM('a\\b')) SELECT 'a\\b' label");
    assertCopiesEqual();
    assertThat(replica.queryValue("SELECT label FROM shop.paths")).isEqualTo("a\\b");
  }

  @Test
  void killedReplicaAppliesEachTransactionExactlyOnce() throws Exception {
    write("CREATE TABLE shop.keyless (amount INT)");
    String cycle =
        "INSERT INTO shop.keyless (amount) VALUES (1);".repeat(50)
            + "ALTER TABLE shop.keyless ADD KEY k (amount); DROP INDEX k ON shop.keyless;";

    for (int round = 0; round < 2; round++) {
      long killPosition = getLastPosition() + 300 + 25 * round;
      Future<?> writer = startWrite(cycle.repeat(10).split(";"));
      assertThat(replica.watermarks.visible().await(killPosition, ReplicatedServer.TIMEOUT))
          .isTrue();
      replica.rewindAndRestart();
      replica.startReplica();
      writer.get();
    }
    assertCopiesEqual();
    assertThat(replica.queryValue("SELECT COUNT(*) FROM shop.keyless")).isEqualTo("1000");
  }

  @Test
  void transfersEventsAroundTheProtocolFrameLimit() throws Exception {
    write("CREATE TABLE shop.blobs (id INT PRIMARY KEY, data LONGBLOB)");
    write("INSERT INTO shop.blobs VALUES (9, REPEAT('x', 1000))");
    int overheadBytes = getLargestPacketBytes() - 1000;
    for (int difference = -1; difference <= 1; difference++) {
      write(
          "INSERT INTO shop.blobs VALUES (%d, REPEAT('x', %d))"
              .formatted(difference, MAX_FRAME_BYTES + difference - overheadBytes));
      assertThat(getLargestPacketBytes()).isEqualTo(MAX_FRAME_BYTES + difference);
    }
    assertCopiesEqual();
    write("DROP TABLE shop.blobs");
  }

  @Test
  void refusesAWrongPasswordAndIsNotBlockedBySilentClients() throws Exception {
    MysqlEndpoint feed = replica.feedEndpoint;
    replica.awaitCaughtUp();
    replica.mysql.getAdmin().stopReplica();
    replica
        .mysql
        .getAdmin()
        .startReplica(new MysqlEndpoint(feed.host(), feed.port(), feed.user(), "wrong"));
    write("CREATE TABLE shop.secret (id INT PRIMARY KEY)");
    waitUntil(() -> readReplicaStatus("Last_IO_Errno").equals("1045"));
    assertThat(replica.query("SHOW TABLES FROM shop LIKE 'secret'")).isEmpty();

    List<Socket> silentClients = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      silentClients.add(new Socket(InetAddress.getLoopbackAddress(), feed.port()));
    }
    replica.mysql.getAdmin().stopReplica();
    replica.mysql.getAdmin().startReplica(feed);
    assertCopiesEqual();
    for (Socket client : silentClients) {
      client.close();
    }
  }

  private String readReplicaStatus(String column) throws Exception {
    return replica.query("SHOW REPLICA STATUS").get(0).get(column);
  }

  /** Returns the size of the last transaction's largest event in a feed packet. */
  private int getLargestPacketBytes() {
    try (BinlogEventReader events = readLogAfter(getLastPosition() - 1).get(0).openEvents()) {
      int bodyBytes =
          Stream.generate(events::next)
              .takeWhile(Objects::nonNull)
              .mapToInt(BinlogEvent::getBodyLength)
              .max()
              .orElseThrow();
      return 1 + BinlogEvent.HEADER_BYTES + bodyBytes + BinlogEvent.CHECKSUM_BYTES;
    }
  }
}
