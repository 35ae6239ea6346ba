package io.tidemark.server.supervisor;

import io.tidemark.server.apply.RebuildRequiredException;
import io.tidemark.server.apply.SourceVersions;
import io.tidemark.server.role.DatabaseException;
import java.net.SocketTimeoutException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** Translates exceptions into the kinds that the role state machine distinguishes. Stateless. */
final class DatabaseFailures {
  /** A {@link Callable} without a result. */
  interface Action {
    void run() throws Exception;
  }

  private DatabaseFailures() {}

  static <T extends @Nullable Object> T call(String operation, Callable<T> callable)
      throws DatabaseException {
    try {
      return callable.call();
    } catch (Exception e) {
      throw translate(operation, e);
    }
  }

  static void run(String operation, Action action) throws DatabaseException {
    try {
      action.run();
    } catch (Exception e) {
      throw translate(operation, e);
    }
  }

  static DatabaseException translate(String operation, Throwable failure) {
    if (failure instanceof DatabaseException translated) {
      return translated;
    }
    DatabaseException.Kind kind = DatabaseException.Kind.FAILED;
    String reason = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof RebuildRequiredException) {
        kind = DatabaseException.Kind.DIVERGED;
      } else if (cause instanceof SourceVersions.NewerSourceException) {
        kind = DatabaseException.Kind.UPGRADE_REQUIRED;
      } else if (cause instanceof SocketTimeoutException) {
        kind = DatabaseException.Kind.UNRESPONSIVE;
        reason = "MySQL did not answer within the timeout";
      }
    }
    return new DatabaseException(kind, operation + " failed: " + reason, failure);
  }
}
