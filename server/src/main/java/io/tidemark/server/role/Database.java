package io.tidemark.server.role;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.control.WriterActivity;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.log.LogWriter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The local MySQL server and its replication, as the role state machine controls them. All calls
 * come from one thread. A call either blocks for a bounded time or returns a future, and at most
 * one future is outstanding.
 */
public interface Database {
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
   * @param obstacleListener receives what the clone waits for, and then the empty string
   */
  CompletableFuture<Void> cloneFrom(
      String donorId,
      MysqlVersion donorVersion,
      DatabaseState newState,
      Consumer<String> obstacleListener);

  /** Ends the outstanding operation, kills the server and voids {@code visible}. */
  void kill();

  /** After {@link #kill}, returns the cause if the server had crashed. Reports each crash once. */
  @Nullable DatabaseException takeCrash();

  /** Like {@link #kill}, but a server that is not a primary first gets a clean shutdown. */
  void shutDown();

  GtidSet readExecutedGtids() throws DatabaseException;

  /**
   * Returns whether the data, whose GTIDs are {@code executed}, has transactions that a fork has
   * discarded. Call it while the log is current, and before {@link #startTracking}.
   */
  boolean hasDiscardedTransactions(GtidSet executed) throws DatabaseException;

  Catalog readCatalog() throws DatabaseException;

  /** Publishes {@code visible} from now until the server stops. */
  void startTracking() throws DatabaseException;

  /** Starts to apply the committed log. */
  void startApplier() throws DatabaseException;

  void stopApplier() throws DatabaseException;

  /** Disconnects and refuses all users, or admits them again. */
  void setOffline(boolean isOffline) throws DatabaseException;

  /** Makes every commit wait until {@code writer} has committed it to the log. */
  void attachAcknowledger(LogWriter writer) throws DatabaseException;

  /**
   * Recreates what only a primary has: prepared XA transactions and enabled scheduled events. Call
   * it between {@link #attachAcknowledger} and {@link #allowWrites}.
   */
  CompletableFuture<Void> restorePrimaryState() throws DatabaseException;

  /**
   * Undoes {@link #attachAcknowledger} and makes all commits durable. Safe only after {@link
   * #refuseWrites} has returned.
   */
  void detachAcknowledger() throws DatabaseException;

  /** Admits users and their writes. */
  void allowWrites() throws DatabaseException;

  /** Returns once no commit is in progress and none can start. Times out while a commit waits. */
  void refuseWrites() throws DatabaseException;

  /** Returns what the sessions that {@link #setOffline} has killed still do. */
  WriterActivity readWriterActivity() throws DatabaseException;

  /** Throws if the server, its disk, its replication or a safety setting is not in order. */
  void checkHealth() throws DatabaseException;
}
