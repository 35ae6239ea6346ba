package io.tidemark.client;

import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs a group member's handler calls, round-robin among its shards. Thread-safe. */
final class HandlerPool {
  private final ScheduledExecutorService workers;

  /** Bounded by each shard's {@link EventScheduler}. Guarded by itself. */
  private final RoundRobinQueue<Runnable> tasks = new RoundRobinQueue<>(1, task -> 1);

  HandlerPool(ScheduledExecutorService workers) {
    this.workers = workers;
  }

  void submitTask(int shard, Runnable task) {
    synchronized (tasks) {
      tasks.add(shard, task);
    }
    workers.execute(this::runNextTask);
  }

  void scheduleTask(int shard, Runnable task, long delayNs) {
    workers.schedule(() -> submitTask(shard, task), delayNs, TimeUnit.NANOSECONDS);
  }

  private void runNextTask() {
    Runnable task;
    synchronized (tasks) {
      task = Objects.requireNonNull(tasks.poll());
    }
    task.run();
  }
}
