package io.tidemark.server.role;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Waits for a long operation of {@link MysqlLifecycle}, and then continues with {@code next}. */
record AwaitingOperation(String name, CompletableFuture<Void> operation, Supplier<RoleState> next)
    implements RoleState {
  @Override
  public RoleState runStep() throws DatabaseException {
    if (!operation.isDone()) {
      return this;
    }
    checkSucceeded(name, operation);
    return next.get();
  }

  /** Throws the failure of the completed {@code operation}, if it has one. */
  static void checkSucceeded(String name, CompletableFuture<Void> operation)
      throws DatabaseException {
    try {
      operation.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof DatabaseException cause
          ? cause
          : new DatabaseException(
              DatabaseException.Kind.FAILED, name + " failed: " + e.getMessage(), e);
    }
  }

  @Override
  public String describe() {
    return name;
  }
}
