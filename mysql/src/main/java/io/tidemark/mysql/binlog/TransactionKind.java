package io.tidemark.mysql.binlog;

/** What a binlog transaction does. Immutable. */
public enum TransactionKind {
  /** Commits zero or more row changes. Includes {@code XA COMMIT ... ONE PHASE}. */
  ROWS,
  /** Holds a statement. In {@code CREATE TABLE ... SELECT}, row changes follow the statement. */
  DDL,
  /** Holds row changes that stay invisible until the {@link #XA_COMMIT} with the same xid. */
  XA_PREPARE,
  /** Commits the row changes of an earlier {@link #XA_PREPARE}. */
  XA_COMMIT,
  /** Discards the row changes of an earlier {@link #XA_PREPARE}. */
  XA_ROLLBACK
}
