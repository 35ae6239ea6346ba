package io.tidemark.server.role;

import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.log.LogWriter;
import java.util.concurrent.CompletableFuture;

/**
 * The replication between the log and the running local MySQL server, in both directions. The rules
 * of {@link MysqlLifecycle} for threads and futures apply.
 */
public interface ReplicationControl {
  GtidSet readExecutedGtids() throws DatabaseException;

  /**
   * Returns whether the data, whose GTIDs are {@code executed}, has transactions that a fork has
   * discarded. Call it while the log is current, and before {@link #startTracking}.
   */
  boolean hasDiscardedTransactions(GtidSet executed) throws DatabaseException;

  /** Returns a checksum of the time zone tables, or 0 if they are empty. */
  long readTimeZoneChecksum() throws DatabaseException;

  /** Publishes {@code visible} from now until the server stops. */
  void startTracking() throws DatabaseException;

  /** Starts to apply the committed log. */
  void startApplier() throws DatabaseException;

  void stopApplier() throws DatabaseException;

  /** Makes every commit wait until {@code writer} has committed it to the log. */
  void attachAcknowledger(LogWriter writer) throws DatabaseException;

  /**
   * Recreates what only a primary has: prepared XA transactions and enabled scheduled events. Call
   * it between {@link #attachAcknowledger} and {@link WriteFence#allowWrites}.
   */
  CompletableFuture<Void> restorePrimaryState() throws DatabaseException;

  /**
   * Undoes {@link #attachAcknowledger} and makes all commits durable. Safe only after {@link
   * WriteFence#refuseWrites} has returned.
   */
  void detachAcknowledger() throws DatabaseException;
}
