package io.tidemark.server.group;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.security.Principal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/**
 * Runs the group requests that read the log, with a share of its queue per API key. Thread-safe.
 */
final class DiskTaskQueue implements AutoCloseable {
  static final int MAX_TASK_COUNT = 32;

  private final FairLimit taskLimit = new FairLimit(MAX_TASK_COUNT);
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("group-disk", true));
  private CompletableFuture<?> periodicRun = CompletableFuture.completedFuture(null);

  /** Queues {@code task}, or throws a retryable error. */
  <T> CompletableFuture<T> submitTask(Principal principal, Supplier<T> task) {
    if (!taskLimit.tryAcquire(principal, 1)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "API key '" + principal + "' has too many concurrent group requests");
    }
    try {
      return CompletableFuture.supplyAsync(task, executor)
          .whenComplete((result, failure) -> taskLimit.release(principal, 1));
    } catch (RejectedExecutionException e) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "the node is stopping", e);
    }
  }

  /** Queues {@code task}, unless its previous run has not ended. Called by one thread. */
  void submitPeriodicTask(Runnable task) {
    if (periodicRun.isDone() && !executor.isShutdown()) {
      periodicRun = CompletableFuture.runAsync(task, executor);
    }
  }

  @Override
  public void close() {
    // No interrupt: it would close the log's file channel.
    executor.shutdown();
  }
}
