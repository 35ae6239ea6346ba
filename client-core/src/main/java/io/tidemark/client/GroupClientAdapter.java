package io.tidemark.client;

import io.tidemark.client.internal.group.GroupClient;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves a group member from {@code client}, with the tables of {@code events}. Thread-safe. */
record GroupClientAdapter(TidemarkClient client, SubscriptionRequest events)
    implements GroupClient {
  @Override
  public ShardSubscription subscribe(int shard, StartPosition start) {
    Subscription subscription = client.subscribe(events.restrictToShard(shard, start));
    return new ShardSubscription() {
      @Override
      public @Nullable EventBatch pollBatch() {
        return subscription.pollBatch();
      }

      @Override
      public void setReadableListener(Runnable listener) {
        subscription.setReadableListener(listener);
      }

      @Override
      public void close() {
        subscription.close();
      }
    };
  }

  @Override
  public CompletableFuture<List<GroupStatus>> sendGroupRequest(
      GroupRequest request, Duration timeout) {
    Selection selection = events.getSelection();
    return client.sendGroupRequest(
        selection == null
            ? request.withTables(events.getTables())
            : request.withSelection(selection),
        timeout);
  }
}
