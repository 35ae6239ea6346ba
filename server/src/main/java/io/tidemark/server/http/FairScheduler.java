package io.tidemark.server.http;

import io.netty.util.concurrent.EventExecutor;
import io.tidemark.server.security.Principal;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one I/O thread equally among the API keys that have tasks, by start-time fair
 * queuing. A null principal stands for all requests without a valid key. Callers bound the queues:
 * an exchange has one task at a time. Thread-safe.
 */
final class FairScheduler {
  /** The task time after which the thread polls its sockets. Netty's own limit is one second. */
  private static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final class TaskQueue {
    final @Nullable Principal principal;
    final Deque<Runnable> tasks = new ArrayDeque<>();
    long virtualTimeNs;

    TaskQueue(@Nullable Principal principal, long virtualTimeNs) {
      this.principal = principal;
      this.virtualTimeNs = virtualTimeNs;
    }
  }

  private final EventExecutor executor;
  private final LongSupplier clockNs;
  private final Map<@Nullable Principal, TaskQueue> queuesByPrincipal = new HashMap<>();
  private final Queue<TaskQueue> readyQueues =
      new PriorityQueue<>(Comparator.comparingLong(queue -> queue.virtualTimeNs));
  private long virtualTimeNs;
  private long remainingSliceNs = TIME_SLICE_NS;
  private boolean isRunScheduled;

  FairScheduler(EventExecutor executor, LongSupplier clockNs) {
    this.executor = executor;
    this.clockNs = clockNs;
  }

  /** Runs {@code task} after the queued tasks of {@code principal}. */
  void submitTask(@Nullable Principal principal, Runnable task) {
    enqueueTask(principal, task, false);
  }

  /**
   * Runs {@code task} before the queued tasks of {@code principal}, so that a started request
   * releases its memory before further ones start.
   */
  void submitContinuation(@Nullable Principal principal, Runnable task) {
    enqueueTask(principal, task, true);
  }

  private void enqueueTask(@Nullable Principal principal, Runnable task, boolean isFirst) {
    if (!executor.inEventLoop()) {
      executor.execute(() -> enqueueTask(principal, task, isFirst));
      return;
    }
    TaskQueue queue = queuesByPrincipal.get(principal);
    if (queue == null) {
      queue = new TaskQueue(principal, virtualTimeNs);
      queuesByPrincipal.put(principal, queue);
      readyQueues.add(queue);
    }
    if (isFirst) {
      queue.tasks.addFirst(task);
    } else {
      queue.tasks.addLast(task);
    }
    scheduleRun();
  }

  private void scheduleRun() {
    if (isRunScheduled || readyQueues.isEmpty()) {
      return;
    }
    isRunScheduled = true;
    if (remainingSliceNs > 0) {
      executor.execute(this::runTasks);
    } else {
      remainingSliceNs = TIME_SLICE_NS;
      // Netty polls the sockets before it runs a timer, but not before it runs a queued task.
      executor.schedule(this::runTasks, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runTasks() {
    try {
      while (remainingSliceNs > 0 && !readyQueues.isEmpty()) {
        runFirstTask(readyQueues.remove());
      }
    } finally {
      isRunScheduled = false;
      scheduleRun();
    }
  }

  private void runFirstTask(TaskQueue queue) {
    virtualTimeNs = queue.virtualTimeNs;
    long startTimeNs = clockNs.getAsLong();
    try {
      queue.tasks.remove().run();
    } finally {
      long durationNs = clockNs.getAsLong() - startTimeNs;
      remainingSliceNs -= durationNs;
      queue.virtualTimeNs += durationNs;
      if (queue.tasks.isEmpty()) {
        queuesByPrincipal.remove(queue.principal);
      } else {
        readyQueues.add(queue);
      }
    }
  }
}
