package io.tidemark.client;

import io.tidemark.client.internal.routing.StreamSink;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.TidemarkException;
import java.util.concurrent.CompletableFuture;

/**
 * Receives a discovered shard's stream from {@code earliest}, and fails that shard if retention has
 * deleted its first event. Confined to the client's event loop.
 */
final class FirstEventCheck implements StreamSink {
  private final StreamSink sink;
  private final CompletableFuture<Void> terminated = new CompletableFuture<>();
  private boolean isChecked;

  FirstEventCheck(StreamSink sink) {
    this.sink = sink;
    sink.whenTerminated().thenRun(() -> terminated.complete(null));
  }

  @Override
  public void addBatch(EventBatch batch, Runnable onConsumed) {
    // A stream's first batch has no events, and states its start.
    if (!isChecked && batch.events().isEmpty() && batch.resumeToken().position() > 0) {
      sink.failShard(
          batch.getShard(),
          TidemarkException.of(
              ErrorCode.POSITION_EXPIRED,
              "the shard was added after this consumer's start, and its first events have expired"));
      terminated.complete(null);
    }
    isChecked = true;
    if (!terminated.isDone()) {
      sink.addBatch(batch, onConsumed);
    }
  }

  @Override
  public int getShardCount() {
    return sink.getShardCount();
  }

  @Override
  public void failShard(int shard, TidemarkException error) {
    sink.failShard(shard, error);
  }

  @Override
  public void fail(TidemarkException error) {
    sink.fail(error);
  }

  @Override
  public CompletableFuture<Void> whenTerminated() {
    return terminated;
  }
}
