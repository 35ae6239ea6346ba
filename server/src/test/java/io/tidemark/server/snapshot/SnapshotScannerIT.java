package io.tidemark.server.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.SafetySettingsCheck;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.server.delivery.SyntheticTransactions;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.log.TestLog;
import io.tidemark.server.log.TestTransactions;
import io.tidemark.server.watermark.Watermarks;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SnapshotScannerIT {
  private static final LogSettings LOG_SETTINGS =
      new LogSettings(1 << 20, 1 << 30, Duration.ofDays(1), 1 << 20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsOnlyAfterADroppedRowOrTheEventThatReplacesIt(
      boolean isEventLost, @TempDir Path directory, @TempDir Path forkDirectory) throws Exception {
    var insert = new SyntheticTransactions.Insert(new TableName("shop", "other"), 1, "");
    resumeAfterDroppedRow(
        directory,
        forkDirectory,
        isEventLost
            ? SyntheticTransactions.createTransaction(
                1, TransactionKind.ROWS, null, List.of(insert))
            : null);
  }

  @Test
  @ExpectedToFail(
      value = "A cursor that depends on a lost transaction gives INVALID_TOKEN after any DDL",
      withExceptions = TidemarkException.class)
  void resumesAfterAForkAndDdlThatKeepsTheKey(@TempDir Path directory, @TempDir Path forkDirectory)
      throws Exception {
    resumeAfterDroppedRow(
        directory, forkDirectory, TestTransactions.createDdl("ALTER TABLE shop.orders COMMENT ''"));
  }

  /** Resumes in a fork that has {@code forkTransaction}, or if that is null in the same log. */
  private static void resumeAfterDroppedRow(
      Path directory, Path forkDirectory, BinlogTransaction forkTransaction) throws Exception {
    try (TestMysqlServer mysql = TestMysqlServer.start();
        Connection connection = mysql.openConnection();
        var log = new TestLog(directory, LOG_SETTINGS)) {
      mysql.execute(
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, note LONGTEXT)",
          "INSERT INTO shop.orders VALUES (1, 'old'), (2, 'new')",
          "SET GLOBAL super_read_only = ON");
      connection.createStatement().execute(TableReader.SESSION_SQL);
      var insert = new SyntheticTransactions.Insert(new TableName("shop", "orders"), 2, "new");
      GtidSet executed = SafetySettingsCheck.checkCommitGate(connection);
      log.appendPayload(EntryCodec.encodeGenesis(new Genesis(1, executed, true, Catalog.EMPTY)));
      log.appendTransaction(
          SyntheticTransactions.createTransaction(1, TransactionKind.ROWS, null, List.of(insert)));
      var watermarks = new Watermarks();
      watermarks.durable().advance(1);
      watermarks.submitted().advance(1);
      watermarks.publishVisible(0);
      var windows = new LogWindows(log.getLog(), watermarks);

      RowChunk chunk = createScanner(windows, ScanState.createInitial(0)).scanChunk(connection);
      assertThat(chunk.rows()).extracting(row -> row.getLong("id")).containsExactly(1L);

      var cursor = chunk.getEndState().toProgress(Token.endOf(1, 0, chunk.position())).cursor();
      if (forkTransaction != null) {
        assertThat(
                scanAfterFork(
                    connection, forkDirectory, ScanState.resumeFrom(cursor), forkTransaction))
            .containsExactly(1L, 2L);
        return;
      }
      SnapshotScanner resumed = createScanner(windows, ScanState.resumeFrom(cursor));
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
          .execute(() -> watermarks.publishVisible(1));
      while (chunk == null || chunk.nextState() != null) {
        chunk = resumed.scanChunk(connection);
      }
      assertThat(chunk.position()).isEqualTo(1);
    }
  }

  @Test
  void scansATableWithoutAKeyThatIsNeverIdle(@TempDir Path directory) throws Exception {
    try (TestMysqlServer mysql = TestMysqlServer.start();
        Connection connection = mysql.openConnection();
        var log = new TestLog(directory, LOG_SETTINGS)) {
      mysql.execute(
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id BIGINT, note LONGTEXT)",
          "INSERT INTO shop.orders VALUES (1, 'old')",
          "SET GLOBAL super_read_only = ON");
      connection.createStatement().execute(TableReader.SESSION_SQL);
      GtidSet executed = SafetySettingsCheck.checkCommitGate(connection);
      log.appendPayload(EntryCodec.encodeGenesis(new Genesis(1, executed, true, Catalog.EMPTY)));
      var watermarks = new Watermarks();
      var isStopped = new AtomicBoolean();
      var feed = new FutureTask<>(() -> feedInserts(log, watermarks, isStopped));
      new Thread(feed).start();
      try {
        SnapshotScanner scanner =
            createScanner(new LogWindows(log.getLog(), watermarks), ScanState.createInitial(0));
        assertThat(scanner.scanChunk(connection)).isNotNull();
      } finally {
        isStopped.set(true);
        feed.get();
      }
    }
  }

  /** Returns the ids that follow {@code state} in a log that has forked at position 0. */
  private static List<Long> scanAfterFork(
      Connection connection, Path directory, ScanState state, BinlogTransaction transaction)
      throws Exception {
    try (var log = new TestLog(directory, LOG_SETTINGS)) {
      GtidSet executed = SafetySettingsCheck.checkCommitGate(connection);
      log.appendPayload(EntryCodec.encodeGenesis(new Genesis(1, executed, true, Catalog.EMPTY)));
      log.appendFork();
      log.appendTransaction(transaction);
      var watermarks = new Watermarks();
      watermarks.durable().advance(1);
      watermarks.submitted().advance(1);
      watermarks.publishVisible(1);
      SnapshotScanner scanner = createScanner(new LogWindows(log.getLog(), watermarks), state);
      RowChunk chunk = scanner.scanChunk(connection);
      RowChunk firstChunk = chunk;
      List<Long> ids = new ArrayList<>();
      for (; chunk.nextState() != null; chunk = scanner.scanChunk(connection)) {
        chunk.rows().forEach(row -> ids.add(row.getLong("id")));
      }
      assertThat(ids).isNotEmpty();
      assertThat(firstChunk.startState().minEndPosition()).as("cursors up to the fork").isZero();
      return ids;
    }
  }

  /** Keeps {@code visible} one insert behind {@code submitted}, unless the feed is held. */
  private static long feedInserts(TestLog log, Watermarks watermarks, AtomicBoolean isStopped)
      throws Exception {
    var insert = new SyntheticTransactions.Insert(new TableName("shop", "orders"), 2, "new");
    while (!isStopped.get()) {
      long position = watermarks.submitted().get();
      if (watermarks.durable().get() == position) {
        log.appendTransaction(
            SyntheticTransactions.createTransaction(
                position + 1, TransactionKind.ROWS, null, List.of(insert)));
        watermarks.durable().advance(position + 1);
      }
      watermarks.getFeedGate().tryAdvance(position + 1);
      watermarks.publishVisible(position);
      Thread.sleep(1);
    }
    return watermarks.submitted().get();
  }

  private static SnapshotScanner createScanner(LogWindows windows, ScanState state) {
    return new SnapshotScanner(
        windows, table -> true, schema -> {}, 0, state, Token.endOf(1, 0, 0), 1 << 20);
  }
}
