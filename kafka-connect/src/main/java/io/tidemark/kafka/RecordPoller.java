package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.Subscription;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.ShardFailedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;

/**
 * Polls and converts a task's batches. A shard that fails permanently keeps its offset, and the
 * other shards continue. Not thread-safe.
 */
record RecordPoller(
    Subscription subscription,
    Map<Integer, ShardConverter> convertersByShard,
    ShardFailures failures) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  List<SourceRecord> pollRecords() throws InterruptedException {
    failures.logFailuresIfDue();
    try {
      EventBatch batch = subscription.pollBatch(POLL_TIMEOUT);
      return batch == null || failures.hasFailed(batch.getShard())
          ? List.of()
          : convertBatch(batch);
    } catch (ShardFailedException e) {
      failures.recordFailure(e.getShard(), requireNonNull(e.getCause()));
      return List.of();
    }
  }

  private List<SourceRecord> convertBatch(EventBatch batch) {
    try {
      return requireNonNull(convertersByShard.get(batch.getShard())).convertBatch(batch);
    } catch (ConnectException e) {
      failures.recordFailure(batch.getShard(), e);
      return List.of();
    }
  }
}
