package io.tidemark.client.internal.group;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Runs a group member's handler calls. It limits each shard's tasks in the executor, so that other
 * shards wait neither for its backlog nor for its blocked handlers. Thread-safe.
 */
public final class HandlerPool {
  /** In a cluster of several shards, one shard cannot use this fraction of the threads. */
  private static final int RESERVED_THREAD_DIVISOR = 4;

  private static final class ShardTasks {
    /** Bounded by the shard's {@link EventScheduler}. */
    final Queue<Runnable> waitingTasks = new ArrayDeque<>();

    int admittedCount;
    int delayedCount;
  }

  private final ScheduledThreadPoolExecutor workers;
  private final List<ShardTasks> shards = new ArrayList<>();
  private int maxAdmittedCount;

  public HandlerPool(ScheduledThreadPoolExecutor workers, int shardCount) {
    this.workers = workers;
    setShardCount(shardCount);
  }

  /** Raises the number of shards. */
  public synchronized void setShardCount(int shardCount) {
    Stream.generate(ShardTasks::new).limit(shardCount - shards.size()).forEach(shards::add);
    // A member that owns one shard can gain another while all of its handlers are blocked.
    int threadCount = workers.getCorePoolSize();
    int reservedCount = shardCount == 1 ? 0 : Math.max(1, threadCount / RESERVED_THREAD_DIVISOR);
    maxAdmittedCount = Math.max(1, threadCount - reservedCount);
  }

  /** Returns true from before the running handlers are interrupted. */
  boolean isStopped() {
    return workers.isShutdown();
  }

  /** Returns the number of tasks of {@code shard} that wait for a thread or a retry. */
  synchronized int getWaitingTaskCount(int shard) {
    return shards.get(shard).waitingTasks.size() + shards.get(shard).delayedCount;
  }

  synchronized void submitTask(int shard, Runnable task) {
    shards.get(shard).waitingTasks.add(task);
    admitTasks(shards.get(shard));
  }

  synchronized void scheduleTask(int shard, Runnable task, long delayNs) {
    shards.get(shard).delayedCount++;
    workers.schedule(() -> submitDelayedTask(shard, task), delayNs, TimeUnit.NANOSECONDS);
  }

  private synchronized void submitDelayedTask(int shard, Runnable task) {
    shards.get(shard).delayedCount--;
    submitTask(shard, task);
  }

  private synchronized void admitTasks(ShardTasks shard) {
    while (shard.admittedCount < maxAdmittedCount && !shard.waitingTasks.isEmpty()) {
      Runnable task = shard.waitingTasks.remove();
      shard.admittedCount++;
      workers.execute(() -> runTask(shard, task));
    }
  }

  private void runTask(ShardTasks shard, Runnable task) {
    try {
      task.run();
    } finally {
      finishTask(shard);
    }
  }

  private synchronized void finishTask(ShardTasks shard) {
    shard.admittedCount--;
    admitTasks(shard);
  }
}
