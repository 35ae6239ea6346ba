package io.tidemark.server.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionAttributes;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.TestLog;
import io.tidemark.server.log.TestTransactions;
import io.tidemark.server.quarantine.QuarantineReason;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantinePolicyTest {
  private static final TableName FIRST = new TableName("shop", "a");
  private static final TableName SECOND = new TableName("shop", "b");

  private final Watermarks watermarks = new Watermarks();
  private final List<Set<TableName>> appliedTables = new ArrayList<>();
  private TestLog log;
  private QuarantinePolicy policy;

  @BeforeEach
  void openLog(@TempDir Path directory) throws IOException {
    log = new TestLog(directory, new LogSettings(1 << 20, 1 << 30, Duration.ofDays(1), 1 << 30));
    log.appendPayload(EntryCodec.encodeGenesis(TestTransactions.GENESIS));
    policy =
        new QuarantinePolicy(
            log.getLog(), watermarks, transaction -> Set.of(), new SimpleMeterRegistry());

    var attributes = new TransactionAttributes(List.of(FIRST, SECOND), null, null, false);
    for (int number = 1; number <= 100; number++) {
      BinlogTransaction transaction = TestTransactions.createTransaction(number, 100);
      log.appendTransaction(
          new BinlogTransaction(
              transaction.info().withAttributes(attributes), transaction.bytes()));
    }
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void quarantinesACreatedTableOnlyIfItsCorrectionIsMissing() throws IOException {
    for (TableName table : List.of(FIRST, SECOND)) {
      BinlogTransaction transaction =
          TestTransactions.createTransaction(log.getLog().getLastPosition() + 1, 100);
      var attributes = new TransactionAttributes(List.of(table), null, null, true);
      log.appendTransaction(
          new BinlogTransaction(
              transaction.info().withAttributes(attributes), transaction.bytes()));
      if (table.equals(FIRST)) {
        log.appendPayload(EntryCodec.encodeCorrection(transaction.info().gtid(), new byte[] {7}));
      }
    }
    log.startTerm();

    var cursor = log.getLog().openCursor(100);
    policy.chooseMode(cursor.poll(), Map.of());
    policy.chooseMode(cursor.poll(), Map.of());

    assertThat(watermarks.quarantine().getState().marks()).containsOnlyKeys(SECOND);
  }

  @Test
  void omitsOnlyTheFailingTableOfTheFailingTransaction() {
    applyLog((position, tables) -> position == 40 && tables.contains(SECOND));
    assertThat(appliedTables.remove(39)).containsExactly(FIRST);
    assertThat(appliedTables).containsOnly(Set.of(FIRST, SECOND));
    assertThat(watermarks.quarantine().getState().cloneReason()).contains("position 40");
  }

  @Test
  void boundsTheFailuresInBacklogWhoseTableAlwaysFails() {
    assertThat(applyLog((position, tables) -> tables.contains(SECOND))).isLessThan(50);
    assertThat(appliedTables).hasSize(100).containsOnly(Set.of(FIRST));
  }

  @Test
  void crashOfIdleApplierQuarantinesNothing() {
    applyLog((position, tables) -> false);
    watermarks.submitted().advance(100);
    watermarks.publishVisible(100);
    watermarks.invalidateVisible();
    assertThat(policy.recordCrash()).isFalse();
    appliedTables.clear();
    applyLog((position, tables) -> false);
    assertThat(watermarks.quarantine().isEmpty()).isTrue();
  }

  @Test
  void concurrentMarkDoesNotMakeACascadeIdempotentWithoutMarksOfItsTables() throws IOException {
    QuarantineSet quarantine = watermarks.quarantine();
    quarantine.markTables(Set.of(FIRST), QuarantineReason.INEXACT_DDL, 0);
    // A comparison marks the written table while the policy tests whether it is quarantined.
    Set<TableName> tables =
        new HashSet<>(Set.of(new TableName("shop", "c"))) {
          @Override
          public Stream<TableName> stream() {
            quarantine.markTables(this, QuarantineReason.COMPARISON, 0);
            return super.stream();
          }
        };
    Set<TableName> none = Set.of();
    var analysis =
        new TransactionAnalysis(
            tables,
            none,
            Set.of(FIRST, SECOND),
            none,
            none,
            Map.of(),
            Map.of(),
            false,
            false,
            false);

    FeedMode mode =
        policy.followCascades(log.getLog().openCursor(0).poll(), analysis, FeedMode.STRICT);

    assertThat(mode.needsIdempotent(analysis)).isEqualTo(quarantine.findMark(SECOND) != null);
  }

  /** Models a feed that runs as far ahead of its applier as it may. Returns the failure count. */
  private int applyLog(BiPredicate<Integer, Set<TableName>> isFailing) {
    for (int failureCount = 0; ; failureCount++) {
      LogCursor cursor = log.getLog().openCursor(appliedTables.size());
      boolean hasFailed = false;
      for (LoggedTransaction next = cursor.poll();
          next != null && !(hasFailed && policy.isIsolated(next));
          next = cursor.poll()) {
        Set<TableName> tables = new HashSet<>();
        if (!policy.isSkipped(next)) {
          tables.addAll(next.getTables());
          tables.removeAll(policy.chooseMode(next, Map.of()).omittedTables());
        }
        hasFailed |= isFailing.test(appliedTables.size() + 1, tables);
        if (!hasFailed) {
          appliedTables.add(tables);
        }
      }
      if (!hasFailed) {
        return failureCount;
      }
      assertThat(policy.recordApplierError(appliedTables.size())).isTrue();
    }
  }
}
