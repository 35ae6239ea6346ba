package io.tidemark.client.internal.transport;

import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One FIFO queue per shard, served round-robin, so that a shard's backlog delays another shard's
 * next item by at most one quantum and one item. Callers bound its size. Not thread-safe.
 */
public final class RoundRobinQueue<T> {
  private final int quantum;
  private final ToIntFunction<T> costFunction;
  private final IntObjectHashMap<Queue<T>> queuesByShard = new IntObjectHashMap<>();

  /** The queues that are not empty, starting with the one that is being served. */
  private final Queue<Queue<T>> activeQueues = new ArrayDeque<>();

  private int servedCost;

  /** Creates a queue that moves to the next shard after items whose costs reach {@code quantum}. */
  public RoundRobinQueue(int quantum, ToIntFunction<T> costFunction) {
    this.quantum = quantum;
    this.costFunction = costFunction;
  }

  public void add(int shard, T item) {
    Queue<T> queue = queuesByShard.get(shard);
    if (queue == null) {
      queue = new ArrayDeque<>();
      queuesByShard.put(shard, queue);
    }
    if (queue.isEmpty()) {
      activeQueues.add(queue);
    }
    queue.add(item);
  }

  public @Nullable T poll() {
    Queue<T> queue = activeQueues.peek();
    if (queue == null) {
      return null;
    }
    T item = queue.remove();
    servedCost += costFunction.applyAsInt(item);
    if (queue.isEmpty() || servedCost >= quantum) {
      servedCost = 0;
      activeQueues.remove();
      if (!queue.isEmpty()) {
        activeQueues.add(queue);
      }
    }
    return item;
  }

  public boolean hasItems(int shard) {
    Queue<T> queue = queuesByShard.get(shard);
    return queue != null && !queue.isEmpty();
  }

  public boolean isEmpty() {
    return activeQueues.isEmpty();
  }

  public void clear() {
    queuesByShard.clear();
    activeQueues.clear();
    servedCost = 0;
  }
}
