package io.tidemark.client.internal.group;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs non-blocking tasks one at a time and in order. Where it can, it runs them on the submitting
 * thread, which saves two thread wake-ups per handler call. Thread-safe.
 */
public final class SerialExecutor implements Executor {
  /** Bounds the time for which other threads' tasks occupy a submitting thread. */
  private static final int MAX_INLINE_TASK_COUNT = 64;

  private final ExecutorService ownThread;
  private final BooleanSupplier canRunInline;
  private final Consumer<Throwable> onFailure;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  /** Creates an executor that discards its tasks once {@code ownThread} has been shut down. */
  public SerialExecutor(
      ExecutorService ownThread, BooleanSupplier canRunInline, Consumer<Throwable> onFailure) {
    this.ownThread = ownThread;
    this.canRunInline = canRunInline;
    this.onFailure = onFailure;
  }

  @Override
  public void execute(Runnable task) {
    if (canRunInline.getAsBoolean()) {
      executeInline(task);
    } else if (addTask(task)) {
      ownThread.execute(this::runTasks);
    }
  }

  /** Like {@link #execute}, for a caller that holds no lock. */
  public void executeInline(Runnable task) {
    if (addTask(task)) {
      runTasks();
    }
  }

  /** Returns whether the caller must start {@link #runTasks}. */
  private boolean addTask(Runnable task) {
    return !ownThread.isShutdown() && tasks.add(task) && taskCount.getAndIncrement() == 0;
  }

  private void runTasks() {
    for (int count = 0; count < MAX_INLINE_TASK_COUNT; count++) {
      if (ownThread.isShutdown()) {
        return;
      }
      try {
        tasks.remove().run();
      } catch (RuntimeException | Error e) {
        onFailure.accept(e);
      }
      if (taskCount.decrementAndGet() == 0) {
        return;
      }
    }
    ownThread.execute(this::runTasks);
  }
}
