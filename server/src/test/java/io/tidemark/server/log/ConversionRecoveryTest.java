package io.tidemark.server.log;

import static io.tidemark.server.log.TestTransactions.createDdl;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionAttributes;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.conversion.ConversionSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Opens logs whose checkpoints lack the conversions, as those of earlier releases do. */
class ConversionRecoveryTest {
  private static final LogSettings SETTINGS =
      new LogSettings(64 << 10, 1 << 20, Duration.ofHours(1), 20_000);
  private static final TableName TABLE = new TableName("shop", "orders");
  private static final ColumnConversion REPLACEMENT =
      new ColumnConversion(TABLE, "id", Effect.REPLACED, null, null);
  private static final String DROP_KEY = "ALTER TABLE shop.orders DROP id";

  @TempDir Path directory;

  @Test
  void keepsLoggedConversionsThatTheCheckpointsLack() throws IOException {
    BinlogTransaction ddl = createDdl("ALTER TABLE shop.orders FORCE");
    var attributes =
        new TransactionAttributes(null, null, null, false, List.of(REPLACEMENT), null, List.of());
    writeLog(new BinlogTransaction(ddl.info().withAttributes(attributes), ddl.bytes()));
    removeSummaries();

    assertThat(expireLog().listConversions(TABLE, 0, 1)).containsExactly(REPLACEMENT);
  }

  @Test
  void derivesConversionsFromAStatementWithoutAttributes() throws IOException {
    writeLog(createDdl(DROP_KEY));
    removeSummaries();

    assertThat(expireLog().getEntries())
        .containsExactly(new ConversionSummary.LoggedConversion(1, REPLACEMENT));
  }

  @Test
  void storesNothingForDdlThatConvertsNoColumn() throws IOException {
    writeLog(createDdl("TRUNCATE TABLE shop.orders"));
    removeSummaries();

    ConversionSummary summary = expireLog();
    assertThat(summary.getEntries()).isEmpty();
    assertThat(summary.hasEvictionAfter(TABLE, 0)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "An earlier release keeps no record of the DDL that its retention deletes",
      withExceptions = AssertionError.class)
  void knowsConversionsThatExpiredBeforeTheUpgrade() throws IOException {
    writeLog(createDdl(DROP_KEY));
    expireLog();
    removeSummaries();

    ConversionSummary summary = expireLog();
    assertThat(summary.hasEvictionAfter(TABLE, 0) || !summary.getEntries().isEmpty()).isTrue();
  }

  private void writeLog(BinlogTransaction ddl) throws IOException {
    try (var log = new TestLog(directory, SETTINGS)) {
      log.appendPayload(EntryCodec.encodeGenesis(TestTransactions.GENESIS));
      log.appendTransaction(ddl);
      for (int number = 2; number < 12; number++) {
        log.appendTransaction(TestTransactions.createTransaction(number, 30_000));
      }
      log.runMaintenance(0);
    }
  }

  /** Expires three checkpoints, with a restart after each, and returns the base's summary. */
  private ConversionSummary expireLog() throws IOException {
    for (int count = 0; count < 3; count++) {
      try (var log = new TestLog(directory, SETTINGS)) {
        log.setTime(Instant.EPOCH.plus(Duration.ofDays(1)));
        log.runMaintenance(Long.MAX_VALUE);
      }
    }
    try (var log = new TestLog(directory, SETTINGS)) {
      assertThat(log.getLog().getFirstPosition()).isGreaterThan(10);
      return log.getLog().getExpiredConversions();
    }
  }

  /** Stores each checkpoint as it is decoded if an earlier release has written it. */
  private void removeSummaries() throws IOException {
    var files = new CheckpointFiles(directory);
    for (Checkpoint checkpoint : files.loadCheckpoints()) {
      LogState state = checkpoint.state();
      files.replaceState(
          state.withConversions(ConversionSummary.createUnknown(state.getPosition())));
    }
  }
}
