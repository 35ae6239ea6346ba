package io.tidemark.server.group;

import static io.tidemark.server.log.TestTransactions.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.log.TestLog;
import io.tidemark.server.log.TestTransactions;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class OffsetResolverTest {
  private static final LogSettings SETTINGS =
      new LogSettings(1 << 20, 1 << 30, Duration.ofDays(1), 1 << 20);
  private static final GroupRecord GROUP =
      new GroupRecord("g", null, "m", 1, null, null, 0, null, null, null, null);

  private final Watermarks watermarks = new Watermarks();

  @Test
  void latestPrecedesATransactionThatWasLoggedButNotVisible(@TempDir Path directory)
      throws IOException {
    try (TestLog log = new TestLog(directory, SETTINGS)) {
      log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
      log.appendTransaction(TestTransactions.createTransaction(1, 500));
      log.appendTransaction(TestTransactions.createTransaction(2, 500));
      OffsetResolver resolver = createResolver(log);
      String expected = Token.endOf(GENESIS.historyId(), 0, 1).toString();
      watermarks.primaryVisible().advance(1);
      resolver.positions().recordSample();
      long timeMs = System.currentTimeMillis() + 60_000;
      assertThat(
              resolver.resolveResetOffset(
                  GroupRequest.reset(0, "g", StartPosition.latest()), GROUP))
          .isEqualTo(expected);

      watermarks.primaryVisible().advance(2);
      assertThat(resolver.resolveFirstOffset(createGroup(timeMs, 1), "latest", timeMs))
          .isEqualTo(expected);
      assertThat(resolver.resolveFirstOffset(createGroup(timeMs + 5000, 2), "latest", timeMs))
          .as("on a shard that missed the creation")
          .isEqualTo(expected);
    }
  }

  @Test
  void restartedLeaderOfAShardThatMissedTheCreationAppliesAMargin(@TempDir Path directory)
      throws IOException {
    try (TestLog log = new TestLog(directory, SETTINGS)) {
      log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
      for (int number = 1; number <= 100; number++) {
        log.appendTransaction(TestTransactions.createTransaction(number, 500));
      }
      assertThat(
              createResolver(log).resolveFirstOffset(createGroup(101_000, 100), "latest", 90_500))
          .isEqualTo(Token.endOf(GENESIS.historyId(), 0, 30).toString());
    }
  }

  @Test
  @ExpectedToFail(
      value = "the log has commit times, but not the times at which commits became visible",
      withExceptions = AssertionError.class)
  void restartedLeaderOmitsEventsFromBeforeTheCreation(@TempDir Path directory) throws IOException {
    try (TestLog log = new TestLog(directory, SETTINGS)) {
      log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
      // Its commit time is 1 s.
      log.appendTransaction(TestTransactions.createTransaction(1, 500));

      assertThat(createResolver(log).resolveFirstOffset(createGroup(40_000, 1), "latest", 30_000))
          .isEqualTo(Token.endOf(GENESIS.historyId(), 0, 1).toString());
    }
  }

  @Test
  void latestOfANewGroupIsItsCreation(@TempDir Path directory) throws IOException {
    try (TestLog log = new TestLog(directory, SETTINGS)) {
      log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
      log.appendTransaction(TestTransactions.createTransaction(1, 500));
      BinlogTransaction next = TestTransactions.createTransaction(2, 500);
      long creationTimeMs = System.currentTimeMillis() + 60_000;
      var info =
          new TransactionMetadata(
              next.info().gtid(), next.info().kind(), null, creationTimeMs * 1000, 500);
      log.appendTransaction(new BinlogTransaction(info, next.bytes()));

      assertThat(createResolver(log).resolveFirstOffset(GROUP, "latest", creationTimeMs))
          .isEqualTo(Token.endOf(GENESIS.historyId(), 0, 1).toString());
    }
  }

  @Test
  void timeExpiresOnlyIfATransactionAfterItIsNotRetained(@TempDir Path directory)
      throws IOException {
    var settings = new LogSettings(1 << 16, 1 << 18, Duration.ofDays(1), 1 << 16);
    try (TestLog log = new TestLog(directory, settings)) {
      log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
      appendBeyondRetention(log);
      long basePosition = log.getLog().getFirstPosition() - 1;
      assertThat(basePosition).isPositive();
      OffsetResolver resolver = createResolver(log);

      long baseTimeMs = basePosition * 1000;
      assertThat(resolver.resolveFirstOffset(GROUP, "latest", baseTimeMs + 1))
          .isEqualTo(Token.endOf(GENESIS.historyId(), 0, basePosition).toString());
      assertThatThrownBy(() -> resolver.resolveFirstOffset(GROUP, "latest", baseTimeMs))
          .hasFieldOrPropertyWithValue("code", ErrorCode.POSITION_EXPIRED);
    }
  }

  @Test
  void trimmedLogStillReportsItsRestore(@TempDir Path directory) throws IOException {
    var settings = new LogSettings(1 << 16, 1 << 18, Duration.ofDays(1), 1 << 16);
    try (TestLog log = new TestLog(directory, settings)) {
      var genesis =
          new Genesis(HistoryIds.createRestored(), GtidSet.parse(""), true, Catalog.EMPTY);
      log.appendPayload(EntryCodec.encodeGenesis(genesis));
      appendBeyondRetention(log);
      assertThat(createResolver(log).describeHistory().fromBackup()).isTrue();
    }
  }

  @Test
  void onlyAnOffsetThatTheLogCanStillReachIsRetryable(@TempDir Path directory) throws IOException {
    try (TestLog log = new TestLog(directory, SETTINGS)) {
      log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
      OffsetResolver resolver = createResolver(log);
      long historyId = GENESIS.historyId();
      for (Token foreign :
          List.of(Token.endOf(historyId + 1, 0, 1), Token.endOf(historyId, 1, 1))) {
        assertThatThrownBy(() -> resolver.checkOffset(foreign.toString()))
            .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
      }

      String offset = Token.endOf(historyId, 0, 1).toString();
      assertThatThrownBy(() -> resolver.checkOffset(offset)).isInstanceOf(RetryableException.class);
      log.appendTransaction(TestTransactions.createTransaction(1, 500));
      assertThatCode(() -> resolver.checkOffset(offset)).doesNotThrowAnyException();
    }
  }

  private OffsetResolver createResolver(TestLog log) {
    return new OffsetResolver(0, log.getLog(), new VisiblePositions(log.getLog(), watermarks));
  }

  private static GroupRecord createGroup(long creationTimeMs, long creationPosition) {
    return new GroupRecord(
        "g", null, "m", 1, null, null, creationTimeMs, creationPosition, null, null, null);
  }

  private static void appendBeyondRetention(TestLog log) throws IOException {
    for (int number = 1; number <= 40; number++) {
      log.appendTransaction(TestTransactions.createTransaction(number, 1 << 15));
      log.runMaintenance(number);
    }
  }
}
