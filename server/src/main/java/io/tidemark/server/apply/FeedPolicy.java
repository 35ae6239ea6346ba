package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.rewrite.QuarantineCause;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.quarantine.QuarantineCauseFinder;
import java.util.Map;

/**
 * Decides in which form a replica receives each transaction. The feed calls it on its thread, in
 * log order from the replica's position at each new connection, before {@code submitted} advances.
 * It may block, and an exception fails the feed.
 */
public interface FeedPolicy {
  /** The policy of a copy that equals the primary. */
  FeedPolicy STRICT = (transaction, causes) -> FeedMode.STRICT;

  /** Returns whether the replica must apply all earlier transactions before this one is planned. */
  default boolean isIsolated(LoggedTransaction transaction) {
    return false;
  }

  /** Returns whether the replica gets only the GTID. The other events are then not parsed. */
  default boolean isSkipped(LoggedTransaction transaction) {
    return false;
  }

  /**
   * Returns the mode of a transaction that is not skipped.
   *
   * @param causes the tables whose copies it can make differ; see {@link QuarantineCauseFinder}
   */
  FeedMode chooseMode(LoggedTransaction transaction, Map<TableName, QuarantineCause> causes);

  /**
   * Quarantines the tables to which the cascades of a transaction can spread a difference. Returns
   * {@code mode}, the result of {@link #chooseMode}, with those tables.
   */
  default FeedMode followCascades(
      LoggedTransaction transaction, TransactionAnalysis analysis, FeedMode mode) {
    return mode;
  }
}
