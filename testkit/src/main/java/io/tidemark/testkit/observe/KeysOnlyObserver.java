package io.tidemark.testkit.observe;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.workload.BenchSchema;
import java.time.Duration;

/** Records one shard's events from a keys-only subscription. Not thread-safe. */
record KeysOnlyObserver(ObservedShard shard, String name) {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** Returns after the run's end marker. */
  void recordEvents(TidemarkClient client) throws InterruptedException {
    SubscriptionRequest request =
        SubscriptionRequest.builder()
            .shard(shard.getShard())
            .from(shard.startToken())
            .table(shard.schema().database() + ".*")
            .keysOnly(true)
            .build();
    try (Subscription subscription = client.subscribe(request)) {
      shard.history().append(new HistoryRecord.Subscribe(name, shard.getShard()));
      boolean hasEnded = false;
      while (!hasEnded) {
        for (ChangeEvent event : subscription.poll(POLL_TIMEOUT)) {
          hasEnded |= event.key() != null && recordEvent(event, event.key().getLong(0));
        }
      }
      shard.history().append(new HistoryRecord.StreamEnd(name, shard.getShard()));
    }
  }

  /** Returns whether {@code event} is the end marker. */
  private boolean recordEvent(ChangeEvent event, long id) {
    if (event.before() != null || event.after() != null) {
      throw new IllegalStateException(name + " received an event with rows: " + event);
    }
    if (event.table().table().equals(BenchSchema.MARKERS)) {
      return id == BenchSchema.END_MARKER_ID;
    }
    shard
        .history()
        .append(
            new HistoryRecord.KeyEvent(
                name,
                shard.getShard(),
                event.token().position(),
                event.token().index(),
                new RowId(event.table().table(), id),
                event.operation(),
                shard.clock().getTimeUs()));
    return false;
  }
}
