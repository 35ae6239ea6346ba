package io.tidemark.server.role;

import io.tidemark.mysql.control.MysqlVersion;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The process and the data directory of the local MySQL server, as the role state machine controls
 * them. All calls come from one thread. A call either blocks for a bounded time or returns a
 * future, and at most one future is outstanding.
 */
public interface MysqlLifecycle {
  /** Returns the durable state, or null if there is no data. */
  @Nullable DatabaseState readState() throws DatabaseException;

  void writeState(DatabaseState state) throws DatabaseException;

  /** Returns the version that runs the data. It may be unknown until there is data. */
  Optional<MysqlVersion> getVersion();

  /** Returns whether the operator has chosen the version, so that the shard's does not apply. */
  boolean isVersionConfigured();

  /** Returns the version that wrote the last transaction of the committed log, if it has any. */
  Optional<MysqlVersion> readSourceVersion();

  /**
   * Creates empty data. The server stays stopped.
   *
   * @param shardVersion the version whose series to use, or null for a new shard
   */
  CompletableFuture<Void> initialize(@Nullable MysqlVersion shardVersion);

  /** Returns whether {@link #rewind} needs all that will be committed of the server's term. */
  boolean needsLogForRewind();

  /**
   * Makes the stopped server's next start roll back every transaction that it had not committed,
   * except for those that the committed log has and may be unable to reproduce.
   */
  CompletableFuture<Void> rewind();

  /** Starts the server offline, read-only and without replication. */
  CompletableFuture<Void> start();

  /**
   * Atomically replaces the stopped server's data and state with a copy of the donor's data. Data
   * that may hold the only version of a saved write is preserved.
   *
   * @param waitReasonListener receives what the clone waits for, and then the empty string
   */
  CompletableFuture<Void> cloneFrom(
      String donorId,
      MysqlVersion donorVersion,
      DatabaseState newState,
      Consumer<String> waitReasonListener);

  /** Ends the outstanding operation, kills the server and voids {@code visible}. */
  void kill();

  /** After {@link #kill}, returns the cause if the server had crashed. Reports each crash once. */
  @Nullable DatabaseException takeCrash();

  /** Like {@link #kill}, but a server that is not a primary first gets a clean shutdown. */
  void shutDown();

  /** Throws if the server, its disk, its replication or a safety setting is not in order. */
  void checkHealth() throws DatabaseException;
}
