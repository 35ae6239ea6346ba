package io.tidemark.server.supervisor;

import static io.tidemark.server.supervisor.DatabaseFailures.run;

import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.role.DatabaseException;
import java.util.concurrent.CompletableFuture;

/** Runs the one outstanding long operation on the MySQL server. For the role thread. */
final class MysqlOperations {
  private Runnable changeListener = () -> {};
  private CompletableFuture<Void> operation = CompletableFuture.completedFuture(null);

  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns the callback for the end of an operation and the failure of a replication task. */
  Runnable getChangeListener() {
    return changeListener;
  }

  boolean isIdle() {
    return operation.isDone();
  }

  CompletableFuture<Void> runAsync(String name, DatabaseFailures.Action action) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            run(name, action);
            result.complete(null);
          } catch (DatabaseException e) {
            result.completeExceptionally(e);
          }
          changeListener.run();
        };
    operation = result;
    TaskGuard.createThread("mysql-operation", task).start();
    return result;
  }
}
