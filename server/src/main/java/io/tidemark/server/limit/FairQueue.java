package io.tidemark.server.limit;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Divides a server's time equally among the owners that have items, normally API keys, by
 * start-time fair queuing. It is to time what {@link FairLimit} is to capacity. Callers bound its
 * size. Not thread-safe.
 */
public final class FairQueue<T> {
  private final class OwnerQueue {
    final @Nullable Object owner;
    final long sequenceNumber = nextSequenceNumber++;
    final Deque<T> items = new ArrayDeque<>();
    long startTime = virtualTime;

    OwnerQueue(@Nullable Object owner) {
      this.owner = owner;
    }
  }

  private final Map<@Nullable Object, OwnerQueue> queuesByOwner = new HashMap<>();
  private final NavigableSet<OwnerQueue> readyQueues =
      new TreeSet<>(
          Comparator.<OwnerQueue>comparingLong(queue -> queue.startTime)
              .thenComparingLong(queue -> queue.sequenceNumber));
  private @Nullable OwnerQueue unchargedQueue;
  private long virtualTime;
  private long nextSequenceNumber;

  /** Adds {@code item} after the other items of {@code owner}. */
  public void addLast(@Nullable Object owner, T item) {
    getQueue(owner).items.addLast(item);
  }

  /** Adds {@code item} before the other items of {@code owner}. */
  public void addFirst(@Nullable Object owner, T item) {
    getQueue(owner).items.addFirst(item);
  }

  public boolean isEmpty() {
    return readyQueues.isEmpty();
  }

  /** Removes the next item. Its owner gets no further turn until {@link #chargeCost}. */
  public T removeNext() {
    if (unchargedQueue != null) {
      throw new IllegalStateException("the previous item has not been charged");
    }
    OwnerQueue queue = readyQueues.first();
    readyQueues.remove(queue);
    unchargedQueue = queue;
    virtualTime = queue.startTime;
    return queue.items.remove();
  }

  /** Charges {@code cost}, in any one unit, to the owner of the item that was removed last. */
  public void chargeCost(long cost) {
    OwnerQueue queue = unchargedQueue;
    if (queue == null) {
      throw new IllegalStateException("no item has been removed since the last charge");
    }
    unchargedQueue = null;
    queue.startTime += cost;
    if (queue.items.isEmpty()) {
      queuesByOwner.remove(queue.owner);
    } else {
      readyQueues.add(queue);
    }
  }

  private OwnerQueue getQueue(@Nullable Object owner) {
    OwnerQueue queue = queuesByOwner.get(owner);
    if (queue == null) {
      queue = new OwnerQueue(owner);
      queuesByOwner.put(owner, queue);
      readyQueues.add(queue);
    }
    return queue;
  }
}
