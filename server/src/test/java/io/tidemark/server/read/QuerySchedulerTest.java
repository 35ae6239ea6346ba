package io.tidemark.server.read;

import static io.tidemark.server.read.TestShard.PRINCIPAL;
import static io.tidemark.server.read.TestShard.SCHEMA;
import static io.tidemark.server.read.TestShard.createKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class QuerySchedulerTest {
  private static final Principal OTHER = new Principal("other", List.of("*"), false);

  private static final QueryMode LIVE = new QueryMode(false, true, 0);
  private static final QueryMode REPLAY = new QueryMode(false, false, 0);

  private final TestShard shard =
      new TestShard(TestShard.createSettings(1 << 20, 1 << 20, 1_500), CachePolicy.NONE);
  private final List<RowSet> results = new ArrayList<>();
  private final List<ErrorCode> errors = new ArrayList<>();

  @Test
  void identicalMissesShareOneQuery() {
    for (int consumer = 0; consumer < 300; consumer++) {
      submitQuery(PRINCIPAL, 0, 7);
    }
    completeNextLoad();
    assertThat(shard.loads).isEmpty();
    assertThat(results).hasSize(300);
  }

  @Test
  void newerTokenDoesNotJoinARunningQuery() {
    submitQuery(PRINCIPAL, 0, 7);
    submitQuery(PRINCIPAL, shard.commitChange("new", 7), 7);
    shard.completeLoad(shard.loads.remove(), 0);
    assertThat(results).hasSize(1);
    completeNextLoad();
    assertThat(results.get(1).rows()).containsExactly(Row.of(SCHEMA, 7, "new"));
  }

  @Test
  void missesThatArriveDuringAQueryShareTheNextOne() {
    shard.commitChange("a", 3);
    submitQuery(PRINCIPAL, 1, 1);
    submitQuery(PRINCIPAL, 1, 2, 3);
    submitQuery(OTHER, 1, 3, 4, 3);
    completeNextLoad();
    assertThat(completeNextLoad()).isEqualTo(createKeys(2, 3, 4));
    Row row = Row.of(SCHEMA, 3, "a");
    assertThat(results.get(2).rows()).containsExactly(row, null, row);
  }

  @Test
  void usesFurtherConnectionsOnlyWhileQueriesAreSlow() {
    AtomicLong clockNs = new AtomicLong();
    var scheduler =
        new QueryScheduler(
            shard.reader.cache, shard.reader.planner, shard, () -> 4, 1_000, clockNs::get);
    for (long id = 0; id < 40; id++) {
      scheduler.submitQuery(
          PRINCIPAL, TestShard.createRequests(createKeys(id)), 0, LIVE, (rows, error) -> {});
      clockNs.addAndGet(200_000);
    }

    assertThat(shard.loads).map(load -> load.keys().size()).containsExactly(1, 1, 5, 5);
  }

  @Test
  void replayOfTheSameApiKeyLeavesQueueSpaceAndConnectionsToLiveReads() {
    AtomicLong clockNs = new AtomicLong();
    var scheduler =
        new QueryScheduler(
            shard.reader.cache,
            shard.reader.planner,
            shard,
            () -> 8,
            200,
            () -> clockNs.addAndGet(2_000_000));
    for (long id = 0; id < 100; id++) {
      submitKey(scheduler, REPLAY, id);
    }
    assertThatThrownBy(() -> submitKey(scheduler, REPLAY, 100))
        .hasMessageContaining("max_queued_keys");
    assertThat(shard.loads).hasSize(4);

    shard.loads.clear();
    submitKey(scheduler, LIVE, 99);

    assertThat(completeNextLoad()).isEqualTo(createKeys(99));
  }

  @Test
  void liveReadsGoFirstButDoNotStarveAReplay() {
    submitKey(shard.reader.scheduler, LIVE, 0);
    submitKey(shard.reader.scheduler, REPLAY, -1);
    List<Key> loadedKeys = new ArrayList<>();
    for (long id = 1; id <= 10; id++) {
      submitKey(shard.reader.scheduler, LIVE, id);
      loadedKeys.addAll(completeNextLoad());
    }
    assertThat(loadedKeys).isEqualTo(createKeys(0, 1, 2, 3, 4, 5, 6, 7, 8, -1));
  }

  @Test
  void invalidKeyFailsOnlyItsOwnRequest() {
    submitQuery(PRINCIPAL, 0, 1);
    submitQuery(PRINCIPAL, 0, 2);
    submitQuery(OTHER, 0, 3);
    while (!shard.loads.isEmpty()) {
      if (shard.loads.element().keys().contains(Key.of(2))) {
        TidemarkException error = TidemarkException.of(ErrorCode.INVALID_REQUEST, "invalid key");
        shard.loads.remove().result().completeExceptionally(error);
      } else {
        completeNextLoad();
      }
    }
    assertThat(results).hasSize(2);
    assertThat(errors).containsExactly(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void greedyApiKeyIsRefusedAndDoesNotDelayAnother() {
    for (long id = 0; id < 1_500; id++) {
      submitQuery(PRINCIPAL, 0, id);
    }
    assertThatThrownBy(() -> submitQuery(PRINCIPAL, 0, -2)).hasMessageContaining("max_queued_keys");
    submitQuery(OTHER, 0, -1);
    completeNextLoad();
    completeNextLoad();
    assertThat(completeNextLoad()).contains(Key.of(-1));
    while (!shard.loads.isEmpty()) {
      completeNextLoad();
    }
    assertThat(results).hasSize(1_501);
    assertThat(shard.reader.scheduler.getQueuedKeyCount()).isZero();
  }

  @Test
  void failingCallbackAffectsNoOtherRequest() {
    shard.reader.scheduler.submitQuery(
        PRINCIPAL,
        TestShard.createRequests(createKeys(1)),
        0,
        LIVE,
        (rows, error) -> {
          throw new IllegalStateException("injected");
        });
    submitQuery(PRINCIPAL, 0, 1);
    submitQuery(PRINCIPAL, 0, 2);

    completeNextLoad();
    completeNextLoad();

    assertThat(results).hasSize(2);
  }

  @Test
  void malformedResultFailsItsRequestAndReleasesTheConnection() {
    submitQuery(PRINCIPAL, 0, 1);
    submitQuery(PRINCIPAL, 0, 2);

    shard.loads.remove().result().complete(new RowSet(SCHEMA, CachePolicy.NONE, new Row[0], 0));
    completeNextLoad();

    assertThat(errors).containsExactly(ErrorCode.UNAVAILABLE);
    assertThat(results).hasSize(1);
  }

  @Test
  void cancelledQueryNeverRuns() {
    submitQuery(PRINCIPAL, 0, 1);
    submitQuery(PRINCIPAL, 0, 2).cancel();
    completeNextLoad();
    assertThat(shard.loads).isEmpty();
    assertThat(shard.reader.scheduler.getQueuedKeyCount()).isZero();
  }

  private QueryScheduler.Registration submitQuery(Principal principal, long position, long... ids) {
    return shard.reader.scheduler.submitQuery(
        principal,
        TestShard.createRequests(createKeys(ids)),
        position,
        LIVE,
        (rows, error) -> {
          if (rows != null) {
            results.addAll(rows);
          } else {
            errors.add(error.getCode());
          }
        });
  }

  private static void submitKey(QueryScheduler scheduler, QueryMode mode, long id) {
    scheduler.submitQuery(
        PRINCIPAL, TestShard.createRequests(createKeys(id)), 0, mode, (rows, error) -> {});
  }

  private List<Key> completeNextLoad() {
    TestShard.Load load = shard.loads.remove();
    shard.completeLoad(load, shard.watermarks().visible().get());
    return load.keys();
  }
}
