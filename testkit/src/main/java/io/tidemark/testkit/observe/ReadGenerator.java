package io.tidemark.testkit.observe;

import io.tidemark.protocol.Token;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.workload.BenchSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/**
 * Chooses the tokens and rows of one observer's reads. A wait or a cache miss with the newest token
 * suspends a replica's batching, so observers that always used it would never see the row cache
 * ahead of a running MySQL. Odd shards therefore get slightly older tokens a third of the time. A
 * copy with a fault is behind those too. Not thread-safe.
 */
final class ReadGenerator {
  private static final long PHASE_US = 3 * RunClock.SECOND_US;
  private static final long MIN_TOKEN_AGE_US = RunClock.SECOND_US / 10;
  private static final int MAX_RANDOM_ID = 5000;

  private final ObservedShard shard;
  private Token agedToken;
  private Token sampledToken;
  private long sampleTimeUs;

  ReadGenerator(ObservedShard shard) {
    this.shard = shard;
    agedToken = shard.startToken();
    sampledToken = agedToken;
  }

  boolean isBatchingPhase() {
    return shard.getShard() % 2 == 1 && shard.clock().getTimeUs() / PHASE_US % 3 == 0;
  }

  /** Returns the most recently changed row, and the token for a request that may need MySQL. */
  ObservedShard.ObservedChange selectChange() {
    ObservedShard.ObservedChange newest = shard.getNewestChange();
    long nowUs = shard.clock().getTimeUs();
    if (nowUs - sampleTimeUs >= MIN_TOKEN_AGE_US) {
      agedToken = sampledToken;
      sampledToken = newest.token();
      sampleTimeUs = nowUs;
    }
    return isBatchingPhase() ? new ObservedShard.ObservedChange(agedToken, newest.row()) : newest;
  }

  /** Ids 2 and 3 change often. A random id is often not cached, which selects the SQL path. */
  static List<RowId> drawRows(RowId changedRow) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long lastId = random.nextBoolean() ? 4 : random.nextLong(MAX_RANDOM_ID);
    return LongStream.of(changedRow.id(), 2, 3, lastId)
        .mapToObj(id -> new RowId(changedRow.table(), id))
        .toList();
  }

  /** Returns the order of {@code row}, and every payment and shipment that it can have. */
  static List<RowId> listRelatedRows(RowId row) {
    long orderId = row.id() / Math.max(1, BenchSchema.countIdsPerOrder(row.table()));
    List<RowId> rows = new ArrayList<>(List.of(new RowId(BenchSchema.ORDERS, orderId)));
    rows.addAll(BenchSchema.listChildren(BenchSchema.PAYMENTS, orderId));
    rows.addAll(BenchSchema.listChildren(BenchSchema.SHIPMENTS, orderId));
    return rows;
  }

  /** Returns an absent row that no earlier read has cached. */
  static RowId drawUncachedRow(String table) {
    return new RowId(table, ThreadLocalRandom.current().nextInt(Integer.MIN_VALUE, 0));
  }
}
