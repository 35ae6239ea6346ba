package io.tidemark.client.internal.routing;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.TidemarkException;
import java.util.concurrent.CompletableFuture;

/** The subscription that receives the batches of one or more shard streams. Thread-safe. */
public interface StreamSink {
  /** The number of one shard's events after which the next shard is served. */
  int QUANTUM_EVENT_COUNT = 128;

  int getShardCount();

  /** Queues {@code batch}; {@code onConsumed} runs when it is polled. */
  void addBatch(EventBatch batch, Runnable onConsumed);

  /** Ends the events of {@code shard}, or of all shards if {@code error} concerns them all. */
  void failShard(int shard, TidemarkException error);

  void fail(TidemarkException error);

  /** Returns a future that completes when the subscription is closed or fails. */
  CompletableFuture<Void> whenTerminated();
}
