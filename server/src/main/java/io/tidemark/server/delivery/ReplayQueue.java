package io.tidemark.server.delivery;

import io.tidemark.server.limit.CatchUpQueue;
import io.tidemark.server.security.Principal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tasks that wait for a replay thread, in the order of a {@link CatchUpQueue}. Thread-safe. */
public final class ReplayQueue {
  private final ReplayExecutor executor;
  private final CatchUpQueue<Runnable> tasks = new CatchUpQueue<>();

  public ReplayQueue(ReplayExecutor executor) {
    this.executor = executor;
  }

  synchronized void submitTask(Principal principal, long position, Runnable task) {
    tasks.addItem(principal, position, task);
    executor.scheduleTask(() -> removeTask().run(), 0);
  }

  private synchronized Runnable removeTask() {
    return tasks.removeNext();
  }

  <T extends @Nullable Object> CompletableFuture<T> supplyAsync(
      Principal principal, Supplier<T> task) {
    return CompletableFuture.supplyAsync(
        task, command -> submitTask(principal, Long.MAX_VALUE, command));
  }
}
