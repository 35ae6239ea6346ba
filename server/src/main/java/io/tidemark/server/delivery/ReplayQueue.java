package io.tidemark.server.delivery;

import io.tidemark.server.limit.FairQueue;
import io.tidemark.server.security.Principal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tasks that wait for a replay thread, for which the API keys take turns. Thread-safe. */
public final class ReplayQueue {
  private final ReplayExecutor executor;
  private final FairQueue<Runnable> tasks = new FairQueue<>();

  public ReplayQueue(ReplayExecutor executor) {
    this.executor = executor;
  }

  synchronized void submitTask(Principal principal, Runnable task) {
    tasks.addLast(principal, task);
    executor.scheduleTask(() -> removeTask().run(), 0);
  }

  private synchronized Runnable removeTask() {
    Runnable task = tasks.removeNext();
    tasks.chargeCost(1);
    return task;
  }

  <T extends @Nullable Object> CompletableFuture<T> supplyAsync(
      Principal principal, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, command -> submitTask(principal, command));
  }
}
