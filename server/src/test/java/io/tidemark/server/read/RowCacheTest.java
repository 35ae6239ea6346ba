package io.tidemark.server.read;

import static io.tidemark.server.read.TestShard.PRINCIPAL;
import static io.tidemark.server.read.TestShard.SCHEMA;
import static io.tidemark.server.read.TestShard.TABLE;
import static io.tidemark.server.read.TestShard.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.cache.CacheLookup;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class RowCacheTest {
  private static final int KEY_COUNT = 5;
  private static final QueryMode NO_OVERLAY = new QueryMode(false, true, 0);
  private static final CachePolicy COLLATED_POLICY =
      new CachePolicy(List.of(Collation.UNKNOWN, Collation.UNKNOWN), true, Set.of());

  @Provide
  Arbitrary<CachePolicy> providePolicies() {
    return Arbitraries.of(
        CachePolicy.NONE,
        COLLATED_POLICY,
        TestShard.POLICY,
        new CachePolicy(TestShard.POLICY.collations(), false, Set.of()));
  }

  @Property(tries = 2000, seed = "20270108")
  void everyAnswerIsOneStateBetweenTheRequestTokenAndTheResultToken(
      @ForAll long seed,
      @ForAll("providePolicies") CachePolicy policy,
      @ForAll boolean isCacheSmall) {
    Random random = new Random(seed);
    TestShard shard =
        new TestShard(TestShard.createSettings(isCacheSmall ? 200 : 1 << 20, 1 << 20, 999), policy);
    Watermarks watermarks = shard.watermarks();
    long appliedPosition = 0; // What MySQL shows: between visible and submitted.
    long snapshotPosition = -1;
    for (int step = 0; step < 400; step++) {
      switch (random.nextInt(10)) {
        case 0 -> {
          if (random.nextInt(20) == 0) {
            shard.logTruncate();
          } else {
            shard.logChange(random.nextInt(4) == 0 ? null : "v" + step, drawIds(random));
          }
        }
        case 1 ->
            appliedPosition = random.nextLong(appliedPosition, watermarks.submitted().get() + 1);
        case 2 -> watermarks.publishVisible(appliedPosition);
        case 3 -> {
          if (snapshotPosition < 0 && !shard.loads.isEmpty()) {
            snapshotPosition = appliedPosition;
          }
        }
        case 4 -> {
          if (snapshotPosition >= 0) {
            shard.completeLoad(shard.loads.remove(), snapshotPosition);
            snapshotPosition = -1;
          }
        }
        case 5 -> {
          if (random.nextInt(15) == 0) { // MySQL restarts and loses unsynced transactions.
            watermarks.invalidateVisible();
            appliedPosition = random.nextLong(appliedPosition + 1);
          }
        }
        case 6 -> watermarks.submitted().advance(drawRecentPosition(watermarks, random));
        case 7 -> watermarks.primaryVisible().advance(drawRecentPosition(watermarks, random) + 1);
        default -> startRandomRead(shard, random);
      }
    }
    assertThat(answerChecks).isNotEmpty().allSatisfy(Runnable::run);
    answerChecks.clear();
  }

  // Deferred, because a future would swallow an assertion error in its callback.
  private final List<Runnable> answerChecks = new ArrayList<>();

  private final CacheLookup reusedLookup = new CacheLookup();

  private void startRandomRead(TestShard shard, Random random) {
    long visible = shard.watermarks().visible().get();
    List<Key> keys = createKeys(drawIds(random));
    long readable = Math.max(visible, shard.watermarks().released().get());
    assertThat(shard.reader.tryRead(readable + 1, TABLE, keys)).isNull();
    for (long position : new long[] {0, Math.max(0, readable), readable + 1}) {
      assertBatchAgrees(shard.reader, position, keys);
    }
    if (visible == Watermark.UNKNOWN) {
      assertThat(shard.reader.tryRead(0, TABLE, keys)).isNull();
      return;
    }
    long position = Math.max(0, (random.nextBoolean() ? visible : readable) - random.nextInt(2));
    QueryScheduler.Callback callback =
        (rows, error) ->
            answerChecks.add(
                () -> {
                  if (rows == null) {
                    assertThat(error.isRetryable()).isTrue();
                  } else {
                    assertThat(LongStream.rangeClosed(position, rows.get(0).position()))
                        .anyMatch(
                            state -> Arrays.equals(shard.getRows(state, keys), rows.get(0).rows()));
                  }
                });
    RowSet cached = shard.reader.tryRead(position, TABLE, keys);
    if (cached != null) {
      callback.onLoaded(List.of(cached), null);
      assertThat(cached.rows()).isEqualTo(shard.getRows(readable, keys));
    } else {
      var mode = new QueryMode(position > visible || random.nextBoolean(), true, 0);
      shard.reader.scheduler.submitQuery(
          PRINCIPAL, TestShard.createRequests(keys), position, mode, callback);
    }
  }

  private void assertBatchAgrees(ShardReader reader, long position, List<Key> keys) {
    reusedLookup.clear();
    keys.forEach(key -> reusedLookup.addKey(key.getArray(), key.getOffset(), key.getLength()));
    try (ReadBatch batch = new ReadBatch(reader, TABLE, reusedLookup)) {
      for (int index = 0; index < keys.size(); index++) {
        RowSet expected = reader.tryRead(position, TABLE, List.of(keys.get(index)));
        assertThat(batch.tryRead(position, index, 1) != null).isEqualTo(expected != null);
        if (expected != null) {
          assertThat(reusedLookup.toRowSet().rows()).isEqualTo(expected.rows());
          assertThat(reusedLookup.position()).isEqualTo(expected.position());
          assertThat(reusedLookup.isCacheable()).isEqualTo(expected.isCacheable());
        }
      }
    }
  }

  private static long drawRecentPosition(Watermarks watermarks, Random random) {
    return watermarks.durable().get() - random.nextInt(4);
  }

  private static long[] drawIds(Random random) {
    return random.longs(1 + random.nextInt(2), 0, KEY_COUNT).toArray();
  }

  @Test
  void concurrentReaderNeverSeesPartOfATransaction() {
    TestShard shard = new TestShard();
    shard.commitChange("v", 1, 2, 3);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 5_000).forEach(i -> shard.commitChange("v" + i, 1, 2, 3)));
    do {
      Row[] rows = shard.reader.tryRead(1, TABLE, createKeys(3, 1)).rows();
      assertThat(rows[0].getString("value")).isEqualTo(rows[1].getString("value"));
      RowSet result = shard.reader.tryRead(2, TABLE, createKeys(1));
      if (result != null) {
        assertThat(result.rows()[0].getString("value")).isEqualTo("v" + (result.position() - 2));
      }
    } while (!writer.isDone());
    writer.join();
  }

  @Test
  void admitsOnlyUnchangedKeysAndOnlyOnceTheUpperBoundIsVisible() {
    TestShard shard = new TestShard();
    shard.reader.scheduler.submitQuery(
        PRINCIPAL, TestShard.createRequests(createKeys(1, 2)), 0, NO_OVERLAY, (rows, error) -> {});
    long position = shard.feedChange("new", 2);
    shard.completeLoad(shard.loads.remove(), 0);
    assertThat(shard.reader.tryRead(0, TABLE, createKeys(1))).isNull();

    shard.watermarks().publishVisible(position);
    assertThat(shard.reader.tryRead(0, TABLE, createKeys(1, 2)).rows())
        .containsExactly(null, Row.of(SCHEMA, 2, "new"));
  }

  @Test
  void cachesATransactionBeforeItsEventsAreReleased() {
    TestShard shard = new TestShard();
    long position = shard.logChange("new", 1);
    assertThat(shard.reader.tryRead(0, TABLE, createKeys(1))).isNull();
    List<RowSet> results = new ArrayList<>();
    shard
        .watermarks()
        .released()
        .addListener(() -> results.add(shard.reader.tryRead(position, TABLE, createKeys(1))));

    shard.watermarks().primaryVisible().advance(position);

    assertThat(results.get(0).rows()).containsExactly(Row.of(SCHEMA, 1, "new"));
    assertThat(shard.watermarks().visible().get()).isZero();
  }

  @Test
  void onlyTheOwnerChangesTheContentsButAClearTakesEffectAtOnce() {
    TestShard shard = new TestShard();
    Queue<Runnable> ownerTasks = new ArrayDeque<>();
    shard.reader.cache.setOwner(ownerTasks::add);
    List<Long> notifiedPositions = new ArrayList<>();
    shard.reader.cache.addListener(() -> notifiedPositions.add(shard.reader.cache.getPosition()));
    shard.commitChange("a", 1);
    shard.commitChange("b", 1);
    assertThat(shard.reader.cache.getQueryStartPosition()).isZero();

    ownerTasks.remove().run();
    assertThat(ownerTasks).isEmpty();
    assertThat(notifiedPositions).containsExactly(2L);
    assertThat(shard.reader.tryRead(2, TABLE, createKeys(1))).isNotNull();

    shard.watermarks().quarantine().invalidateCachedRows();
    assertThat(shard.reader.tryRead(2, TABLE, createKeys(1))).isNull();
  }

  @Test
  void readOfZeroKeysIsNoHit() {
    TestShard shard = new TestShard();
    shard.commitChange("a", 1);
    assertThat(shard.reader.tryRead(1, TABLE, List.of())).isNotNull();
    assertThat(shard.reader.tryRead(1, TABLE, createKeys(1))).isNotNull();
    assertThat(shard.registry.counter("tidemark.reads", "result", "hit").count()).isEqualTo(1);
  }

  @Test
  void cachesRowsOfSeveralSegmentsWithinItsCapacity() {
    TestShard shard = new TestShard(TestShard.createSettings(32 << 20, 1, 1), TestShard.POLICY);
    String value = "x".repeat(3 << 20);
    for (long id = 0; id < 24; id += 2) {
      shard.commitChange(value, id);
      shard.commitChange("small", id + 1);
      assertThat(shard.reader.cache.findRows(TABLE, createKeys(id, id + 1), 0).rows())
          .containsExactly(Row.of(SCHEMA, id, value), Row.of(SCHEMA, id + 1, "small"));
    }
    assertThat(shard.reader.cache.getSizeBytes()).isLessThanOrEqualTo(32 << 20);
    assertThat(shard.reader.tryRead(0, TABLE, createKeys(0))).isNull();
  }

  @Test
  void queryBehindTheCacheAdmitsOnlyUnchangedKeys() {
    TestShard shard = new TestShard();
    shard.watermarks().primaryVisible().advance(shard.logChange("new", 2));

    shard.reader.scheduler.submitQuery(
        PRINCIPAL, TestShard.createRequests(createKeys(1, 2)), 0, NO_OVERLAY, (rows, error) -> {});
    shard.completeLoad(shard.loads.remove(), 0);

    assertThat(shard.reader.tryRead(1, TABLE, createKeys(1, 2)).rows())
        .containsExactly(null, Row.of(SCHEMA, 2, "new"));
  }

  @Test
  void queryFarBehindTheCacheAdmitsNothing() {
    TestShard shard = new TestShard();
    shard.watermarks().primaryVisible().advance(Long.MAX_VALUE);
    shard.logChange("new", 2);
    IntStream.range(0, 3_000).forEach(index -> shard.logChange("other", 3));

    shard.reader.scheduler.submitQuery(
        PRINCIPAL, TestShard.createRequests(createKeys(1, 2)), 0, NO_OVERLAY, (rows, error) -> {});
    shard.completeLoad(shard.loads.remove(), 0);

    assertThat(shard.reader.tryRead(0, TABLE, createKeys(1))).isNull();
    assertThat(shard.reader.tryRead(0, TABLE, createKeys(2)).rows())
        .containsExactly(Row.of(SCHEMA, 2, "new"));
  }

  @Test
  void schemaEpochChangesWhenMysqlExecutesADdlThatTheCacheHasPassed() {
    TestShard shard = new TestShard();
    long ddlPosition = shard.logTruncate();
    shard.watermarks().primaryVisible().advance(ddlPosition);
    shard.reader.scheduler.submitQuery(
        PRINCIPAL, TestShard.createRequests(createKeys(1)), 0, NO_OVERLAY, (rows, error) -> {});
    TestShard.Load loadBeforeDdl = shard.loads.remove();
    shard.completeLoad(loadBeforeDdl, 0);
    assertThat(shard.reader.tryRead(ddlPosition, TABLE, List.of())).as("the old schema").isNull();

    shard.watermarks().submitted().advance(ddlPosition);
    shard.watermarks().publishVisible(ddlPosition);
    shard.reader.scheduler.submitQuery(
        PRINCIPAL, TestShard.createRequests(createKeys(1)), 1, NO_OVERLAY, (rows, error) -> {});

    assertThat(shard.loads.remove().schemaEpoch()).isNotEqualTo(loadBeforeDdl.schemaEpoch());
  }

  @Test
  void cachesAbsenceOfACollatedKeyUntilAKeyThatMayEqualItIsWritten() {
    TestShard shard = new TestShard(ReadSettings.DEFAULTS, COLLATED_POLICY);
    shard.commitChange("a", 1);
    assertThat(shard.reader.tryRead(1, TABLE, createKeys(1))).isNotNull();
    shard.commitChange(null, 1);
    assertThat(shard.reader.tryRead(1, TABLE, createKeys(1)).rows()).containsOnlyNulls();
    shard.commitChange("b", 2);
    assertThat(shard.reader.tryRead(1, TABLE, createKeys(1))).isNull();
  }

  @Test
  void doesNotAdmitAKeyThatIsNotInItsStoredForm() {
    TestShard shard = new TestShard();
    List<Key> textKey = List.of(Key.of("1"));
    shard.reader.scheduler.submitQuery(
        PRINCIPAL, TestShard.createRequests(textKey), 0, NO_OVERLAY, (rows, error) -> {});
    shard.completeLoad(shard.loads.remove(), 0);
    shard.commitChange("a", 1);
    assertThat(shard.reader.tryRead(1, TABLE, textKey)).isNull();
  }

  @Test
  void rowTooLargeToCacheRemovesItsOlderVersion() {
    TestShard shard = new TestShard(TestShard.createSettings(64_000, 1, 1), TestShard.POLICY);
    shard.commitChange("small", 1);
    shard.commitChange("x".repeat(9_000), 1);
    assertThat(shard.reader.tryRead(0, TABLE, createKeys(1))).isNull();
  }

  @Test
  void staysWithinItsCapacityAndKeepsTheNewestRows() {
    TestShard shard = new TestShard(TestShard.createSettings(64_000, 1, 1), TestShard.POLICY);
    for (long id = 0; id < 2_500; id++) {
      shard.commitChange("value", id);
      if (id >= 100) {
        assertThat(shard.reader.tryRead(0, TABLE, createKeys(id - 100)))
            .as("id %d", id)
            .isNotNull();
      }
    }
    assertThat(shard.reader.cache.getSizeBytes()).isBetween(32_000L, 64_000L);
    assertThat(shard.reader.tryRead(0, TABLE, createKeys(0))).isNull();
  }
}
