package io.tidemark.protocol.task;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The policy for unexpected failures of background work: a task's failure is reported and its loop
 * or timer continues, and a dedicated thread's failure ends the process. {@code ArchitectureTest}
 * checks that all threads and timers use it. Not part of the client's API. Thread-safe.
 */
public final class TaskGuard {
  /** The exit status after the failure of a dedicated thread: {@code EX_SOFTWARE}. */
  public static final int FAILURE_EXIT_STATUS = 70;

  private static final Logger LOGGER = LoggerFactory.getLogger(TaskGuard.class);
  private static final long MIN_LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final AtomicLong FAILURE_COUNT = new AtomicLong();
  private static final AtomicLong NEXT_LOG_TIME_NS = new AtomicLong(System.nanoTime());

  private TaskGuard() {}

  /** Runs {@code task}, and reports its failure instead of throwing it. */
  public static void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      reportFailure(e);
    }
  }

  /** Returns a task that calls {@link #runGuarded}. */
  public static Runnable guardTask(Runnable task) {
    return () -> runGuarded(task);
  }

  /** Applies {@code action} to every item, even if it fails for some. */
  public static <T> void forEachGuarded(Iterable<T> items, Consumer<? super T> action) {
    forEachGuarded(items, action, item -> {});
  }

  /**
   * Like {@link #forEachGuarded(Iterable, Consumer)}, and passes each failed item to {@code
   * onFailure}.
   */
  public static <T> void forEachGuarded(
      Iterable<T> items, Consumer<? super T> action, Consumer<? super T> onFailure) {
    for (T item : items) {
      applyGuarded(item, action, onFailure);
    }
  }

  /**
   * Applies {@code action} to {@code item}. If that fails, reports it and applies {@code
   * onFailure}.
   */
  public static <T> void applyGuarded(
      T item, Consumer<? super T> action, Consumer<? super T> onFailure) {
    try {
      action.accept(item);
    } catch (RuntimeException | Error e) {
      reportFailure(e);
      runGuarded(() -> onFailure.accept(item));
    }
  }

  /**
   * Creates an unstarted daemon thread. If {@code task} throws, the process ends without its
   * shutdown hooks, which might wait for that thread.
   */
  public static Thread createThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler(TaskGuard::haltProcess);
    return thread;
  }

  /** Counts {@code failure}, and logs at most one failure per second. */
  public static void reportFailure(Throwable failure) {
    if (failure instanceof RejectedExecutionException) {
      LOGGER.debug("A task used an executor that has stopped", failure);
      return;
    }
    long failureCount = FAILURE_COUNT.incrementAndGet();
    long nowNs = System.nanoTime();
    long logTimeNs = NEXT_LOG_TIME_NS.get();
    if (nowNs - logTimeNs >= 0
        && NEXT_LOG_TIME_NS.compareAndSet(logTimeNs, nowNs + MIN_LOG_INTERVAL_NS)) {
      LOGGER.error(
          "A task failed unexpectedly ({} failures in this process)", failureCount, failure);
    }
  }

  /** Returns the number of failures reported in this process. */
  public static long getFailureCount() {
    return FAILURE_COUNT.get();
  }

  private static void haltProcess(Thread thread, Throwable failure) {
    try {
      LOGGER.error("Ending the process, because thread {} failed", thread.getName(), failure);
    } finally {
      Runtime.getRuntime().halt(FAILURE_EXIT_STATUS);
    }
  }
}
