package io.tidemark.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches a real log whose commit times, in seconds, come from wrong clocks. */
class CommitTimesTest {
  private static final LogSettings SETTINGS =
      new LogSettings(1 << 16, 1 << 20, Duration.ofDays(365), 1 << 16);
  private static final long MONTH_SECONDS = Duration.ofDays(30).toSeconds();
  private static final long NOW_SECONDS = MONTH_SECONDS + 1000;
  private static final long FUTURE_SECONDS = NOW_SECONDS + MONTH_SECONDS;

  @TempDir private Path directory;

  @Test
  void ignoresAClockThatWasAheadAlsoAfterRetentionAndARestart() throws IOException {
    try (TestLog log = createLog()) {
      appendTransactions(log, 100, FUTURE_SECONDS, FUTURE_SECONDS + 1, 110, 120);
      assertThat(findPosition(log, 90)).isZero();
      assertThat(findPosition(log, 105)).as("the mistimed commits may follow it").isEqualTo(1);
      assertThat(findPosition(log, 115)).isEqualTo(4);
      appendTransactions(log, LongStream.range(200, 240).toArray());
      assertThat(log.getLog().getFirstPosition()).isGreaterThan(5);
    }
    try (TestLog log = new TestLog(directory, SETTINGS)) {
      log.setTime(Instant.ofEpochSecond(NOW_SECONDS));
      assertThat(findPosition(log, 236)).isEqualTo(41);
      assertThat(findPosition(log, 115)).isEqualTo(CommittedLog.NO_POSITION);
    }
  }

  @Test
  void skipsNothingBeforeAClockThatWasBehind() throws IOException {
    try (TestLog log = createLog()) {
      appendTransactions(log, MONTH_SECONDS, MONTH_SECONDS + 10, 20, MONTH_SECONDS + 30);
      assertThat(findPosition(log, MONTH_SECONDS + 5)).isEqualTo(1);
    }
  }

  @Test
  void boundsTheStepsOfAClockThatFlaps() throws IOException {
    try (TestLog log = createLog()) {
      for (int seconds = 100; seconds < 140; seconds++) {
        appendTransactions(log, FUTURE_SECONDS - seconds, seconds);
      }
      assertThat(findPosition(log, 139)).isEqualTo(78);
    }
    CommitTimes times = CommitTimes.EMPTY;
    for (int position = 1; position <= 100; position++) {
      times = times.extendBy(position, (1000 - 2L * position) * 1_000_000);
    }
    assertThat(times.steps()).hasSize(16);
    assertThat(times.getMaxMicrosFrom(0)).isEqualTo(998_000_000);
  }

  @Test
  void recoversFromAStoredMaximumOfAnEarlierRelease() {
    CommitTimes stored = CommitTimes.readSteps(Unpooled.EMPTY_BUFFER, 900_000_000);
    assertThat(stored.extendBy(7, 10_000_000).findLastCorrection(11_000_000, 20_000_000))
        .isEqualTo(7);
  }

  private TestLog createLog() throws IOException {
    var log = new TestLog(directory, SETTINGS);
    log.setTime(Instant.ofEpochSecond(NOW_SECONDS));
    log.appendPayload(EntryCodec.encodeGenesis(TestTransactions.GENESIS));
    return log;
  }

  private static void appendTransactions(TestLog log, long... timesSeconds) throws IOException {
    for (long seconds : timesSeconds) {
      long position = log.getLog().getLastPosition() + 1;
      BinlogTransaction template = TestTransactions.createTransaction(position, 1 << 15);
      var metadata =
          new TransactionMetadata(
              template.info().gtid(), TransactionKind.ROWS, null, seconds * 1_000_000, 1 << 15);
      log.appendTransaction(new BinlogTransaction(metadata, template.bytes()));
      log.runMaintenance(position);
    }
  }

  private static long findPosition(TestLog log, long timeSeconds) {
    return log.getLog().findPositionBeforeTime(timeSeconds * 1_000_000);
  }
}
