package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.CacheEffects;
import io.tidemark.server.change.ChangeIndex;
import io.tidemark.server.change.ChangeWindow;
import io.tidemark.server.change.ChangeWindowLoader;
import io.tidemark.server.change.CommittedChanges;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.IndexDefinition;
import io.tidemark.server.change.UnresolvedException;
import io.tidemark.server.delivery.SyntheticTransactions;
import io.tidemark.server.delivery.SyntheticTransactions.Insert;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.TestLog;
import io.tidemark.server.log.TestTransactions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads rows that no memory holds from a real log: one large transaction, then small ones. */
class LoggedRowsTest {
  private static final TableName TABLE = new TableName("shop", "orders");
  private static final TableName OTHER_TABLE = new TableName("shop", "notes");
  private static final int ROW_COUNT = 6_000;
  private static final int SMALL_TRANSACTION_COUNT = 300;

  private final Map<Long, String> expectedNotes = new HashMap<>();
  private final Map<Long, DecodedTransaction> tail = new HashMap<>();
  private final ChangeIndex changes = new ChangeIndex(tail::get, 1 << 20);
  private TestLog log;
  private IndexDefinition definition;

  @BeforeEach
  void writeLog(@TempDir Path directory) throws IOException {
    log = new TestLog(directory, new LogSettings(1 << 20, 1 << 30, Duration.ofDays(1), 1 << 30));
    log.appendPayload(EntryCodec.encodeGenesis(TestTransactions.GENESIS));
    changes.advanceTo(0);
    Random random = new Random(1);
    List<Insert> inserts = new ArrayList<>();
    for (long id = 0; id < ROW_COUNT; id++) {
      inserts.add(createInsert(id, "x".repeat(id == 3_000 ? 1_500_000 : random.nextInt(300))));
      inserts.add(
          id % 10 == 9
              ? createInsert(random.nextLong(id / 4), "again " + id)
              : new Insert(OTHER_TABLE, id, "other"));
    }
    log.appendInChunks(
        SyntheticTransactions.createTransaction(1, TransactionKind.ROWS, "", inserts), 50_000);
    tail.put(
        1L,
        new DecodedTransaction(
            1, List.of(new InvalidateTable(TABLE, InvalidateTable.Cause.LARGE_TRANSACTION))));
    for (long position = 2; position < 2 + SMALL_TRANSACTION_COUNT; position++) {
      Insert insert = createInsert(random.nextLong(2_000), "later " + position);
      log.appendTransaction(
          SyntheticTransactions.createTransaction(
              position, TransactionKind.ROWS, "", List.of(insert)));
      LoggedTransaction logged = requireNonNull(log.getLog().openCursor(position - 1).poll());
      try (ChangeReader reader = CommittedChanges.openChanges(logged, new TransactionDecoder())) {
        PutRow put = (PutRow) CacheEffects.fromChange(reader.readAll().get(0));
        definition = new IndexDefinition(put.schema(), put.policy(), List.of());
        tail.put(position, new DecodedTransaction(position, List.of(put)));
      }
    }
    log.storeEntries();
    changes.advanceTo(tail.size());
    tail.clear();
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void findsTheLastVersionOfEveryRow() throws UnresolvedException {
    ChangeWindow window =
        createLoader(2 << 20, Long.MAX_VALUE).openWindow(definition, 0, changes.getPosition());
    for (long id = ROW_COUNT; id >= 0; id--) {
      Row row = window.resolveKey(Key.of(id), null);
      assertThat(row == null ? null : row.getString("note")).isEqualTo(expectedNotes.get(id));
    }
  }

  @Test
  void findsTheRowsThatEnterAWhere() throws UnresolvedException {
    List<String> columns = List.of("id");
    ChangeWindow window =
        createLoader(2 << 20, Long.MAX_VALUE)
            .openWindow(
                new IndexDefinition(definition.schema(), definition.policy(), columns), 0, 1);
    assertThat(window.resolveWhere(Key.of(5_000L).withColumnNames(columns), List.of(), 1 << 20))
        .containsExactly(Row.of(definition.schema(), 5_000L, expectedNotes.get(5_000L)));
  }

  @ParameterizedTest
  @CsvSource({"100000, 100000000", "2000000, 1000000"})
  void transactionBeyondALimitIsDecodedAtMostOnce(long maxBytes, long maxTransactionBytes) {
    assertThatThrownBy(
            () -> createLoader(maxBytes, maxTransactionBytes).openWindow(definition, 0, 5))
        .isInstanceOf(UnresolvedException.class);
    assertThat(changes.hasUnknownChanges(TABLE, 0, 5)).isTrue();
    assertThat(changes.hasUnknownChanges(TABLE, 1, 5)).isFalse();
  }

  @Test
  void missPrefetchesTheCurrentRowsOnce() {
    RowCache cache = new RowCache(64 << 20, tail::get);
    cache.prepareVisible(changes.getPosition());
    RowPrefetcher prefetcher =
        new ChangeOverlay(
                changes,
                createLoader(16 << 20, Long.MAX_VALUE),
                Runnable::run,
                0,
                new MemoryBudget(new SimpleMeterRegistry()).getAccount("overlays", 1 << 20))
            .createPrefetcher(cache, 16 << 20, () -> 0);
    var miss =
        new QueryResult(
            ReadRequest.of(TABLE, List.of(Key.of(0L))),
            new RowSet(definition.schema(), definition.policy(), new Row[1], 0),
            0);
    for (int count = 0; count < 3; count++) {
      prefetcher.recordMiss(miss, 1);
    }
    assertThat(prefetcher.getRowCount()).isEqualTo(ROW_COUNT + ROW_COUNT / 10);
    expectedNotes.forEach(
        (id, note) ->
            assertThat(requireNonNull(cache.findRows(TABLE, List.of(Key.of(id)), 1)).rows())
                .containsExactly(Row.of(definition.schema(), id, note)));
  }

  private ChangeWindowLoader createLoader(long maxBytes, long maxTransactionBytes) {
    return new ChangeWindowLoader(
        changes, tail::get, log.getLog()::openCursor, maxBytes, maxTransactionBytes);
  }

  private Insert createInsert(long id, String note) {
    expectedNotes.put(id, note);
    return new Insert(TABLE, id, note);
  }
}
