package io.tidemark.server.cache;

import static io.tidemark.server.read.TestShard.POLICY;
import static io.tidemark.server.read.TestShard.SCHEMA;
import static io.tidemark.server.read.TestShard.TABLE;
import static io.tidemark.server.read.TestShard.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.EncodedValues;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EvictionTest {
  private static final int CAPACITY_BYTES = 1 << 18;
  private static final int LIVE_ROW_COUNT = 500;

  private final Map<Long, DecodedTransaction> transactions = new HashMap<>();
  private final RowCache cache = new RowCache(CAPACITY_BYTES, transactions::get);

  EvictionTest() {
    cache.prepareVisible(0);
    commitRows(Row.of(SCHEMA, 0, "defines the table"));
  }

  @Test
  void replayEvictsNoLiveRow() {
    long[] liveIds = LongStream.range(0, LIVE_ROW_COUNT).toArray();
    for (long id : liveIds) {
      commitRows(Row.of(SCHEMA, id, "live"));
    }

    for (long id = 0; id < 100_000; id++) {
      loadRow(id, /* isLive= */ false);
    }

    assertThat(cache.findRows(TABLE, createKeys(liveIds), 0)).isNotNull();
    assertThat(cache.findRows(TABLE, createKeys(99_999), 0)).isNotNull();
    assertThat(cache.getSizeBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
  }

  @Test
  void keyIsNotRestoredFromTheChangeOfAnotherKeyWithItsHash() {
    long[] ids = findCollidingIds();
    long position = commitRows(Row.of(SCHEMA, ids[0], "old"), Row.of(SCHEMA, ids[1], "old"));
    commitRows(Row.of(SCHEMA, ids[0], "new"));
    commitRows(Row.of(SCHEMA, ids[1], "new"));
    evictRows();

    assertThat(restoreRow(ids[0])).isNull();
    assertThat(isUnchanged(ids[0], position, 0)).isFalse();
    assertThat(restoreRow(ids[1]).rows()).containsExactly(Row.of(SCHEMA, ids[1], "new"));
  }

  @Test
  void lastChangeInATransactionWins() {
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      rows.add(Row.of(SCHEMA, index < 2 ? 1 : 2, "version " + index));
    }
    long position = commitRows(rows.toArray(Row[]::new));
    evictRows();

    assertThat(restoreRow(1).rows()).containsExactly(rows.get(1));
    assertThat(restoreRow(2).rows()).containsExactly(rows.get(299));
    for (int index = 0; index < 299; index++) {
      assertThat(isUnchanged(index < 2 ? 1 : 2, position, index)).isEqualTo(index == 1);
    }
  }

  @Test
  void clearEndsEveryRestoration() {
    long position = commitRows(Row.of(SCHEMA, 1, "old"));
    evictRows();
    assertThat(isUnchanged(1, position, 0)).isTrue();

    cache.handleInvalidation();
    cache.prepareVisible(transactions.size());
    commitRows(Row.of(SCHEMA, 0, "defines the table"));

    assertThat(restoreRow(1)).isNull();
    assertThat(isUnchanged(1, position, 0)).isFalse();
  }

  /** A gateway waits on a node for the position of a last change. */
  @Test
  void changeThatAForkHasLostIsNoKeysLastChange() {
    for (long id = 1; id < 10_000; id++) {
      commitRows(Row.of(SCHEMA, id, "lost"));
    }

    cache.handleInvalidation();
    transactions.clear();
    cache.prepareVisible(0);
    commitRows(Row.of(SCHEMA, 0, "defines the table"));

    assertThat(cache.getPosition()).isOne();
    assertThat(LongStream.range(1, 50_000).boxed())
        .filteredOn(id -> cache.findLastChanges(TABLE, createKeys(id)) != null)
        .isEmpty();
  }

  @Test
  void rowExpiresUnlessItIsWrittenOrLoadedAgain() {
    long position = commitRows(Row.of(SCHEMA, 1, "old"), Row.of(SCHEMA, 2, "old"));
    loadRow(3, /* isLive= */ true);
    loadRow(4, /* isLive= */ false);
    for (int step = 1; step < RowCache.AGE_STEP_COUNT; step++) {
      cache.advanceAge();
    }
    assertThat(cache.findRows(TABLE, createKeys(1, 2, 3, 4), 0)).isNotNull();
    commitRows(Row.of(SCHEMA, 2, "new"));

    cache.advanceAge();

    assertThat(LongStream.of(1, 3, 4).mapToObj(this::restoreRow)).containsOnlyNulls();
    assertThat(isUnchanged(1, position, 0)).isFalse();
    loadRow(3, /* isLive= */ true);
    assertThat(cache.findRows(TABLE, createKeys(2, 3), 0)).isNotNull();
  }

  /** MySQL can have a further matching row that no event has announced. */
  @Test
  void whereEntryExpiresAlthoughTheLogRewritesIt() {
    Column queue = new Column("queue", ColumnType.BIGINT, false, false, 0, 0);
    var schema = new TableSchema(TABLE, List.of(SCHEMA.getColumn(0), queue), List.of(0));
    CachePolicy policy = CachePolicy.of(schema, index -> Collation.UNKNOWN);
    Key values = Key.wrap(Key.of(7).toByteArray(), List.of("queue"));
    Runnable loadEntry =
        () ->
            cache.completeWhereFill(
                cache.beginFill(TABLE, List.of()),
                values,
                new RowSet(schema, policy, new Row[0], cache.getPosition()),
                cache.getPosition());
    Row row = Row.of(schema, 1, 7);
    List<PutRow> insertAndDelete =
        List.of(
            new PutRow(schema, policy, row.getKey(), null, row),
            new PutRow(schema, policy, row.getKey(), row, null));
    commitPuts(insertAndDelete);
    loadEntry.run();

    for (int step = 0; step < RowCache.AGE_STEP_COUNT; step++) {
      commitPuts(insertAndDelete);
      assertThat(cache.findWhere(TABLE, values, 0)).isNotNull();
      cache.advanceAge();
    }

    assertThat(cache.findWhere(TABLE, values, 0)).isNull();
    loadEntry.run();
    assertThat(cache.findWhere(TABLE, values, 0)).isNotNull();
  }

  private void loadRow(long id, boolean isLive) {
    Row[] rows = {Row.of(SCHEMA, id, id < LIVE_ROW_COUNT ? "live" : "replayed")};
    cache.completeFill(
        cache.beginFill(TABLE, createKeys(id), isLive),
        new RowSet(SCHEMA, POLICY, rows, cache.getPosition()));
  }

  private RowSet restoreRow(long id) {
    assertThat(cache.findRows(TABLE, createKeys(id), 0)).isNull();
    return cache.restoreRows(TABLE, createKeys(id), 0, transactions::get);
  }

  private boolean isUnchanged(long id, long position, int eventIndex) {
    CacheLookup lookup = CacheLookup.of(createKeys(id));
    cache.lookUpKeys(TABLE, lookup);
    return lookup.trySelect(
        0,
        1,
        position,
        (rows, rowIndex) ->
            rows.isWrittenBy(rowIndex, SCHEMA.getFingerprint(), position, eventIndex));
  }

  private void evictRows() {
    for (int count = 0; count < CAPACITY_BYTES / 1_000; count++) {
      commitRows(Row.of(SCHEMA, 0, "x".repeat(1_000)));
    }
  }

  private long commitRows(Row... rows) {
    List<PutRow> puts = new ArrayList<>();
    for (Row row : rows) {
      puts.add(new PutRow(SCHEMA, POLICY, row.getKey(), null, row));
    }
    return commitPuts(puts);
  }

  private long commitPuts(List<PutRow> puts) {
    long position = transactions.size() + 1L;
    transactions.put(position, new DecodedTransaction(position, puts));
    cache.prepareVisible(position);
    return position;
  }

  private static long[] findCollidingIds() {
    Map<Integer, Long> idsByHash = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    while (true) {
      long id = random.nextLong();
      Key key = Key.of(id);
      Long otherId =
          idsByHash.put(
              EncodedValues.hashBytes(key.getArray(), key.getOffset(), key.getLength()), id);
      if (otherId != null) {
        return new long[] {otherId, id};
      }
    }
  }
}
