package io.tidemark.testkit.load;

import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A consumer that is the only member of a group of its own. Its batch handler returns once all its
 * reads are answered and checked. Reads are confined to the handler's thread.
 */
final class GroupMember implements RowReader {
  private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(10);

  private record PendingRead<T>(CompletableFuture<T> response, CompletableFuture<T> result) {
    void forwardResponse() {
      try {
        result.complete(response.join());
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    }
  }

  private final TidemarkClient client;
  private final String group;
  private final List<PendingRead<?>> pendingReads = new ArrayList<>();
  private @Nullable GroupConsumer consumer;

  GroupMember(TidemarkClient client, String group) {
    this.client = client;
    this.group = group;
  }

  void joinGroup(SubscriptionRequest request, Consumer<EventBatch> handler) {
    consumer =
        client.joinGroupWithBatches(
            GroupOptions.of(group),
            request,
            events -> {
              handler.accept(new EventBatch(events, events.get(events.size() - 1).token(), null));
              if (!pendingReads.isEmpty()) {
                // Waiting for the last response first wakes this thread only once.
                pendingReads.get(pendingReads.size() - 1).response().handle((r, e) -> true).join();
              }
              pendingReads.forEach(PendingRead::forwardResponse);
              pendingReads.clear();
            });
  }

  boolean ownsAllShards() {
    return consumer != null && consumer.getOwnedShards().size() == client.getShardCount();
  }

  /** Leaves the group, and deletes it from the shards that are reachable. */
  void deleteGroup() {
    if (consumer != null) {
      consumer.close();
      for (int shard = 0; shard < client.getShardCount(); shard++) {
        client
            .sendGroupRequest(GroupRequest.delete(shard, group), DELETE_TIMEOUT)
            .exceptionally(error -> List.of())
            .join();
      }
    }
  }

  @Override
  public CompletableFuture<ReadResult> readAsync(Token token, TableName table, List<Key> keys) {
    return deferResponse(client.readAsync(token, table, keys));
  }

  @Override
  public CompletableFuture<MultiReadResult> readAsync(Token token, List<ReadRequest> reads) {
    return deferResponse(client.readAsync(token, reads));
  }

  private <T> CompletableFuture<T> deferResponse(CompletableFuture<T> response) {
    var read = new PendingRead<>(response, new CompletableFuture<>());
    pendingReads.add(read);
    return read.result();
  }
}
