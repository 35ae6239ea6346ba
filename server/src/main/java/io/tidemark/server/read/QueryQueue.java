package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cache misses that wait for a query. Identical misses share one {@link Query}, and batches
 * take turns between API keys and tables. Not thread-safe.
 */
final class QueryQueue {
  /** Beyond this size, MySQL's cost per row no longer falls, and other tables wait longer. */
  private static final int MAX_BATCH_KEYS = 512;

  /** What a query reads. */
  record Selection(TableName table, List<Key> keys) {
    int getWeight() {
      return Math.max(1, keys.size());
    }
  }

  private record QueueId(Principal principal, TableName table) {}

  /** One selection and the requests that wait for its result. */
  static final class Query {
    final Selection selection;
    final Principal principal;
    final Set<QueryScheduler.Callback> callbacks = new LinkedHashSet<>(2);

    /** The highest token position of the callbacks. */
    long minPosition;

    /** The lower bound of the state that the running query reads; only valid while it runs. */
    long startPosition;

    boolean isRunning;

    /** Whether the query must run alone, because a batch that included it was invalid. */
    boolean isIsolated;

    private Query(Selection selection, Principal principal) {
      this.selection = selection;
      this.principal = principal;
    }

    private QueueId getQueueId() {
      return new QueueId(principal, selection.table());
    }
  }

  private final Map<Selection, Query> joinableQueries = new HashMap<>();
  private final Map<QueueId, Set<Query>> queues = new LinkedHashMap<>();
  private final FairLimit keyLimit;

  QueryQueue(int maxKeys) {
    keyLimit = new FairLimit(maxKeys);
  }

  /** Returns a query that reads {@code minPosition} or later, or null if the queue is full. */
  @Nullable Query findOrAddQuery(Principal principal, Selection selection, long minPosition) {
    Query query = joinableQueries.get(selection);
    // A running query may have taken its snapshot before minPosition became visible.
    if (query == null || (query.isRunning && query.startPosition < minPosition)) {
      if (!keyLimit.tryAcquire(principal, selection.getWeight())) {
        return null;
      }
      query = new Query(selection, principal);
      joinableQueries.put(selection, query);
      enqueueQuery(query);
    }
    query.minPosition = Math.max(query.minPosition, minPosition);
    return query;
  }

  void enqueueQuery(Query query) {
    query.isRunning = false;
    queues.computeIfAbsent(query.getQueueId(), id -> new LinkedHashSet<>()).add(query);
  }

  /** Removes a finished query, or a queued one that no request waits for. */
  void removeQuery(Query query) {
    joinableQueries.remove(query.selection, query);
    keyLimit.release(query.principal, query.selection.getWeight());
    if (!query.isRunning) {
      Set<Query> queue = requireNonNull(queues.get(query.getQueueId()));
      queue.remove(query);
      if (queue.isEmpty()) {
        queues.remove(query.getQueueId());
      }
    }
  }

  boolean hasQueuedQuery() {
    return !queues.isEmpty();
  }

  long getKeyCount() {
    return keyLimit.getUsedAmount();
  }

  /** Marks queries of one table as running from {@code startPosition}, and returns them. */
  List<Query> takeBatch(long startPosition) {
    TableName table = queues.keySet().iterator().next().table();
    List<Query> batch = new ArrayList<>();
    int keyCount = 0;
    for (QueueId id : List.copyOf(queues.keySet())) {
      if (!id.table().equals(table)) {
        continue;
      }
      Set<Query> queue = requireNonNull(queues.get(id));
      int previousSize = batch.size();
      for (Iterator<Query> queries = queue.iterator(); queries.hasNext(); queries.remove()) {
        Query query = queries.next();
        if (!canJoinBatch(query, batch, keyCount)) {
          break;
        }
        query.isRunning = true;
        query.startPosition = startPosition;
        keyCount += query.selection.getWeight();
        batch.add(query);
      }
      if (batch.size() > previousSize) {
        moveQueueToEnd(id, queue);
      }
    }
    return batch;
  }

  private static boolean canJoinBatch(Query query, List<Query> batch, int keyCount) {
    return batch.isEmpty()
        || (!query.isIsolated
            && !batch.get(0).isIsolated
            && keyCount + query.selection.getWeight() <= MAX_BATCH_KEYS);
  }

  private void moveQueueToEnd(QueueId id, Set<Query> queue) {
    queues.remove(id);
    if (!queue.isEmpty()) {
      queues.put(id, queue);
    }
  }
}
