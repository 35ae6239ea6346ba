package io.tidemark.server.delivery;

/** Runs the tasks that read and decode the log behind the tail. Implementations are thread-safe. */
@FunctionalInterface
public interface ReplayExecutor {
  /** Runs {@code task} after {@code delayNs}, and never within this call. */
  void scheduleTask(Runnable task, long delayNs);
}
