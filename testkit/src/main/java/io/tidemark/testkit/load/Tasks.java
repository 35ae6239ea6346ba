package io.tidemark.testkit.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs blocking tasks on daemon threads of their own. Thread-safe. */
public final class Tasks {
  /** A blocking function. */
  @FunctionalInterface
  public interface Task<T, R> {
    /** Computes the result for {@code input}. */
    R apply(T input) throws Exception;
  }

  /** A blocking procedure. */
  @FunctionalInterface
  public interface Action<T> {
    /** Processes {@code input}. */
    void accept(T input) throws Exception;
  }

  private Tasks() {}

  /** Starts {@code task} and returns its result. */
  public static <R> Future<R> startTask(String threadName, Callable<R> task) {
    FutureTask<R> future = new FutureTask<>(task);
    Thread thread = new Thread(future, threadName);
    thread.setDaemon(true);
    thread.start();
    return future;
  }

  /** Waits for {@code future} and throws its failure as an {@link IOException}. */
  public static <R> R awaitResult(Future<R> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }

  /** Applies {@code task} to all {@code inputs} concurrently. A failure interrupts the others. */
  public static <T, R> List<R> mapInParallel(List<T> inputs, Task<T, R> task)
      throws IOException, InterruptedException {
    List<Future<R>> futures = new ArrayList<>();
    inputs.forEach(input -> futures.add(startTask("bench-task", () -> task.apply(input))));
    try {
      List<R> results = new ArrayList<>();
      for (Future<R> future : futures) {
        results.add(awaitResult(future));
      }
      return results;
    } finally {
      futures.forEach(future -> future.cancel(true));
    }
  }

  /** Runs {@code action} on all {@code inputs} concurrently. */
  public static <T> void runInParallel(List<T> inputs, Action<T> action)
      throws IOException, InterruptedException {
    mapInParallel(
        inputs,
        input -> {
          action.accept(input);
          return input;
        });
  }
}
