package io.tidemark.server.simulation;

/** The properties that every schedule must keep. */
enum Invariant {
  /** No term has two leaders. */
  ONE_LEADER_PER_TERM,
  /** All nodes commit the same entry at an index, so nothing committed is ever replaced. */
  COMMITTED_LOGS_AGREE,
  /** A writer's confirmation is preceded by the commit of its transaction to the log. */
  CONFIRMED_WRITE_IS_COMMITTED,
  /** A MySQL server that the retained log can continue holds exactly a prefix of that log. */
  MYSQL_HOLDS_LOG_PREFIX,
  /** A consumer receives the committed transactions in order, whichever nodes it uses. */
  EVENTS_FOLLOW_LOG,
  /** An event is emitted only after its transaction was visible on a primary. */
  EVENT_WAS_VISIBLE_ON_PRIMARY,
  /** A read returns one committed state between the request's token and the response's token. */
  READ_IS_WITHIN_TOKENS,
  /** A wait ends only once that node's MySQL server shows the token's position. */
  WAIT_ENDS_AFTER_VISIBILITY,
  /** A refused read or wait can be retried. */
  ERRORS_ARE_RETRYABLE,
  /** A replica skips only a transaction that it cannot apply in any form. */
  ONLY_FAILING_ENTRIES_ARE_SKIPPED,
  /** A copy that may lack changes becomes primary only at an operator's request. */
  ONLY_OPERATOR_ACCEPTS_LOSS,
  /** A shard needs an operator only after the disk of its exact copy was lost. */
  ONLY_DISK_LOSS_NEEDS_OPERATOR,
  /** After the last fault, the shard returns to three equal serving copies. */
  SHARD_RECOVERS
}
