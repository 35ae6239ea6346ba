package io.tidemark.testkit.observe;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.RecordedRow;
import io.tidemark.testkit.history.RowDigest;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.workload.BenchSchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Takes one snapshot of a shard after another, slowly enough that faults interrupt them, and
 * records the rows that each one leaves in a consumer's copy. Not thread-safe.
 */
final class SnapshotObserver {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ROWS_PER_MS = 4;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final ObservedShard shard;
  private final TidemarkClient client;
  private final Map<RowId, RecordedRow> images = new HashMap<>();
  private final Map<RowId, Long> orderVersions = new HashMap<>();
  private long regressionCount;

  SnapshotObserver(ObservedShard shard, TidemarkClient client) {
    this.shard = shard;
    this.client = client;
  }

  /** Returns after one snapshot, or as soon as {@code isStopped}. */
  void recordSnapshot(BooleanSupplier isStopped) throws InterruptedException {
    var request =
        SubscriptionRequest.builder()
            .shard(shard.getShard())
            .from(StartPosition.snapshot())
            .bufferBytes(BUFFER_BYTES);
    BenchSchema.WRITTEN_TABLES.forEach(table -> request.table(shard.schema().getTable(table)));
    try (Subscription subscription = client.subscribe(request.build())) {
      while (!isStopped.getAsBoolean()) {
        EventBatch batch = subscription.pollBatch(POLL_TIMEOUT);
        if (batch == null) {
          continue;
        }
        batch.events().forEach(this::applyEvent);
        if (batch.snapshot() == null && batch.resumeToken().isEndOfPosition()) {
          shard
              .history()
              .append(
                  new HistoryRecord.Snapshot(
                      shard.getShard(),
                      batch.resumeToken().position(),
                      RowDigest.of(images.values().stream()),
                      regressionCount));
          return;
        }
        Thread.sleep(
            batch.events().stream().filter(event -> event.operation() == Operation.READ).count()
                / ROWS_PER_MS);
      }
    }
  }

  private void applyEvent(ChangeEvent event) {
    if (event.key() == null) {
      return;
    }
    RowId rowId = new RowId(event.table().table(), event.key().getLong(0));
    images.compute(rowId, (key, previous) -> BenchSchema.toImage(event.after()));
    // Only orders are never deleted, so only their versions never start again.
    if (event.after() != null && rowId.table().equals(BenchSchema.ORDERS)) {
      long version = event.after().getLong("version");
      if (orderVersions.merge(rowId, version, Math::max) > version) {
        regressionCount++;
      }
    }
  }
}
