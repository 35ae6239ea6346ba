package io.tidemark.server.read;

import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.FairQueue;
import io.tidemark.server.security.Principal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cache misses that wait for a query. Identical misses share one {@link Query}, and batches
 * take turns between API keys, and within a key between its tables. Not thread-safe.
 */
final class QueryQueue {
  /** Beyond this size, MySQL's cost per row no longer falls, and other tables wait longer. */
  private static final int MAX_BATCH_KEYS = 512;

  private record QueueId(Principal principal, QueryMode mode, Set<QueryShape> shapes) {
    static QueueId of(Principal principal, QueryMode mode, List<ReadRequest> requests) {
      return new QueueId(
          principal, mode, requests.stream().map(QueryShape::of).collect(Collectors.toSet()));
    }
  }

  private record QueryId(List<ReadRequest> requests, QueryMode mode) {}

  /** The requests of one read, and the callbacks that wait for their results. */
  static final class Query {
    final List<ReadRequest> requests;
    private final QueueId queueId;
    final Queue<QueryScheduler.Callback> callbacks = new ArrayDeque<>(1);

    /** The highest token position of the callbacks. */
    volatile long minPosition;

    /** The highest token position that the running query can answer; only valid while it runs. */
    long maxJoinPosition;

    boolean isRunning;

    /** Whether MySQL has answered, so that only an overlay is left. */
    volatile boolean isLoaded;

    /** Whether the query must run alone, because a batch that included it was invalid. */
    boolean isIsolated;

    private Query(List<ReadRequest> requests, QueueId queueId) {
      this.requests = requests;
      this.queueId = queueId;
    }

    QueryMode getMode() {
      return queueId.mode();
    }
  }

  private final Map<QueryId, Query> joinableQueries = new HashMap<>();
  private final Map<QueueId, Queue<Query>> queues = new LinkedHashMap<>();

  /** A queue that another one's batch has emptied leaves this order lazily. */
  private final FairQueue<Map.Entry<QueueId, Queue<Query>>> turns = new FairQueue<>();

  private final FairLimit keyLimit;

  QueryQueue(int maxKeys) {
    keyLimit = new FairLimit(maxKeys);
  }

  /** Returns a query that reads {@code minPosition} or later, or null if the queue is full. */
  @Nullable Query findOrAddQuery(
      Principal principal, List<ReadRequest> requests, long minPosition, QueryMode mode) {
    QueryId queryId = new QueryId(requests, mode);
    Query query = joinableQueries.get(queryId);
    // A running query may have taken its snapshot before minPosition became visible.
    if (query == null || (query.isRunning && query.maxJoinPosition < minPosition)) {
      QueueId queueId = QueueId.of(principal, mode, requests);
      if (!keyLimit.tryAcquire(principal, getWeight(requests))) {
        return null;
      }
      query = new Query(requests, queueId);
      joinableQueries.put(queryId, query);
      enqueueQuery(query);
    }
    query.minPosition = Math.max(query.minPosition, minPosition);
    return query;
  }

  void enqueueQuery(Query query) {
    query.isRunning = false;
    queues.computeIfAbsent(query.queueId, this::createQueue).add(query);
  }

  private Queue<Query> createQueue(QueueId id) {
    Queue<Query> queue = new ArrayDeque<>();
    turns.addLast(id.principal(), Map.entry(id, queue));
    return queue;
  }

  /** Removes a query that has left its queue. */
  void removeQuery(Query query) {
    joinableQueries.remove(new QueryId(query.requests, query.getMode()), query);
    keyLimit.release(query.queueId.principal(), getWeight(query.requests));
  }

  boolean hasQueuedQuery() {
    return !queues.isEmpty();
  }

  long getKeyCount() {
    return keyLimit.getUsedAmount();
  }

  /**
   * Marks queries of equal shapes and modes as running, and returns them. It drops the queries that
   * no request waits for, so the result can be empty.
   */
  List<Query> takeBatch() {
    var turn = turns.removeNext();
    while (turn.getValue().isEmpty()) {
      turns.chargeCost(0);
      turn = turns.removeNext();
    }
    QueueId firstId = turn.getKey();
    List<Query> batch = new ArrayList<>();
    int keyCount = fillBatch(batch, 0, turn.getValue());
    if (!turn.getValue().isEmpty()) {
      turns.addLast(firstId.principal(), turn);
    }
    turns.chargeCost(1);
    for (var entry : queues.entrySet()) {
      QueueId id = entry.getKey();
      if (id.shapes().equals(firstId.shapes()) && id.mode().equals(firstId.mode())) {
        keyCount = fillBatch(batch, keyCount, entry.getValue());
      }
    }
    queues.values().removeIf(Queue::isEmpty);
    while (queues.isEmpty() && !turns.isEmpty()) {
      turns.removeNext();
      turns.chargeCost(0);
    }
    return batch;
  }

  /** Moves queries from {@code queue} into {@code batch}, and returns its new number of keys. */
  private int fillBatch(List<Query> batch, int initialKeyCount, Queue<Query> queue) {
    int keyCount = initialKeyCount;
    while (!queue.isEmpty() && canJoinBatch(queue.element(), batch, keyCount)) {
      Query query = queue.remove();
      if (query.callbacks.isEmpty()) {
        removeQuery(query);
        continue;
      }
      query.isRunning = true;
      keyCount += getWeight(query.requests);
      batch.add(query);
    }
    return keyCount;
  }

  private static boolean canJoinBatch(Query query, List<Query> batch, int keyCount) {
    return batch.isEmpty()
        || (!query.isIsolated
            && !batch.get(0).isIsolated
            && keyCount + getWeight(query.requests) <= MAX_BATCH_KEYS);
  }

  private static int getWeight(List<ReadRequest> requests) {
    int weight = 0;
    for (ReadRequest request : requests) {
      weight += Math.max(1, request.keys().size());
    }
    return weight;
  }
}
