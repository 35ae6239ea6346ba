package io.tidemark.client.internal.group;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.StartPosition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a group member needs from its client, for the group's tables. Thread-safe. */
public interface GroupClient {
  /** One shard's events, with the semantics of the same methods of {@code Subscription}. */
  interface ShardSubscription {
    @Nullable EventBatch pollBatch();

    void setReadableListener(Runnable listener);

    void close();
  }

  ShardSubscription subscribe(int shard, StartPosition start);

  CompletableFuture<List<GroupStatus>> sendGroupRequest(GroupRequest request, Duration timeout);
}
