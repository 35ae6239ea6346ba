package io.tidemark.server.log;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads committed transactions in order, from memory at the tail and from disk behind it. A cursor
 * holds no resource and never holds back retention. Not thread-safe.
 */
public interface LogCursor {
  /**
   * Returns the next transaction, or null at the committed end. Every position up to the {@code
   * durable} watermark is readable.
   *
   * @throws PositionExpiredException if retention has deleted the next position
   * @throws java.io.UncheckedIOException if the log cannot be read; a later call may succeed
   */
  @Nullable LoggedTransaction poll();

  /** Returns the position of the last transaction returned, initially {@code afterPosition}. */
  long getPosition();

  /**
   * Passes {@code executor} a task that loads the next file from disk, once per file. Without it,
   * {@link #poll} waits for each whole file.
   */
  default void readAhead(Executor executor) {}
}
