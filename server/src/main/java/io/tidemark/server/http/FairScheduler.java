package io.tidemark.server.http;

import io.netty.util.concurrent.EventExecutor;
import io.tidemark.server.limit.FairQueue;
import io.tidemark.server.security.Principal;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one I/O thread equally among the API keys that have tasks. A null principal
 * stands for all requests without a valid key. Callers bound the queues: an exchange has one task
 * at a time. Thread-safe.
 */
final class FairScheduler {
  /** The task time after which the thread polls its sockets. Netty's own limit is one second. */
  private static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventExecutor executor;
  private final LongSupplier clockNs;
  private final FairQueue<Runnable> tasks = new FairQueue<>();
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
    if (isFirst) {
      tasks.addFirst(principal, task);
    } else {
      tasks.addLast(principal, task);
    }
    scheduleRun();
  }

  private void scheduleRun() {
    if (isRunScheduled || tasks.isEmpty()) {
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
      while (remainingSliceNs > 0 && !tasks.isEmpty()) {
        runNextTask();
      }
    } finally {
      isRunScheduled = false;
      scheduleRun();
    }
  }

  private void runNextTask() {
    long startTimeNs = clockNs.getAsLong();
    try {
      tasks.removeNext().run();
    } finally {
      long durationNs = clockNs.getAsLong() - startTimeNs;
      remainingSliceNs -= durationNs;
      tasks.chargeCost(durationNs);
    }
  }
}
