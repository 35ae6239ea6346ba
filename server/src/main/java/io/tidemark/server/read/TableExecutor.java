package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.task.TaskGuard;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of each table one at a time, so that indexing a table happens once and occupies
 * one thread. Its callers bound the number of tasks. Thread-safe.
 */
final class TableExecutor {
  private final Executor executor;
  private final Map<TableName, Queue<Runnable>> queues = new HashMap<>();

  TableExecutor(Executor executor) {
    this.executor = executor;
  }

  void submitTask(TableName table, Runnable task) {
    synchronized (this) {
      Queue<Runnable> queue = queues.putIfAbsent(table, new ArrayDeque<>());
      if (queue != null) {
        queue.add(task);
        return;
      }
    }
    startTask(table, task);
  }

  private void startTask(TableName table, Runnable task) {
    try {
      executor.execute(
          () -> {
            TaskGuard.runGuarded(task);
            Runnable nextTask = pollTask(table);
            if (nextTask != null) {
              startTask(table, nextTask);
            }
          });
    } catch (RejectedExecutionException e) {
      // The node is shutting down, and its dispatchers have failed every request.
    }
  }

  private synchronized @Nullable Runnable pollTask(TableName table) {
    Runnable task = requireNonNull(queues.get(table)).poll();
    if (task == null) {
      queues.remove(table);
    }
    return task;
  }
}
