package io.tidemark.testkit.observe;

import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.workload.BenchSchema;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Records what a consumer group handles while its members keep being replaced. Not thread-safe. */
final class GroupObserver {
  private static final GroupOptions OPTIONS = GroupOptions.of("observer").withParallelism(4);
  private static final long REPLACEMENT_INTERVAL_MS = 7000;

  private final TidemarkClient client;
  private final SubscriptionRequest request;
  private final HistoryWriter history;
  private final Set<Integer> unfinishedShards = ConcurrentHashMap.newKeySet();
  private final CountDownLatch finished = new CountDownLatch(1);

  GroupObserver(
      TidemarkClient client, BenchSchema schema, List<Token> startTokens, HistoryWriter history) {
    this.client = client;
    this.history = history;
    SubscriptionRequest.Builder builder = SubscriptionRequest.builder();
    for (Token token : startTokens) {
      builder.shard(token.shard()).from(token);
      unfinishedShards.add(token.shard());
    }
    BenchSchema.WRITTEN_TABLES.forEach(table -> builder.table(schema.getTable(table)));
    request = builder.table(schema.getTable(BenchSchema.MARKERS)).build();
  }

  /** Returns once the group has handled every shard's end marker. */
  void recordGroup() throws InterruptedException {
    Queue<GroupConsumer> members = new ArrayDeque<>();
    try {
      do {
        members.add(client.joinGroup(OPTIONS, request, this::recordEvent));
        if (members.size() > 2) {
          members.remove().close();
        }
      } while (!finished.await(REPLACEMENT_INTERVAL_MS, TimeUnit.MILLISECONDS));
    } finally {
      members.forEach(GroupConsumer::close);
    }
  }

  private void recordEvent(ChangeEvent event) {
    if (event.key() == null) {
      return;
    }
    Token token = event.token();
    RowId row = new RowId(event.table().table(), event.key().getLong(0));
    if (!row.table().equals(BenchSchema.MARKERS)) {
      history.append(new HistoryRecord.GroupEvent(token.shard(), token.position(), row));
    } else if (row.id() == BenchSchema.END_MARKER_ID) {
      // A retried start marker can also follow the start token.
      unfinishedShards.remove(token.shard());
      if (unfinishedShards.isEmpty()) {
        finished.countDown();
      }
    }
  }
}
