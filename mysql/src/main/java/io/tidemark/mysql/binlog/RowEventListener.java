package io.tidemark.mysql.binlog;

import org.jspecify.annotations.Nullable;

/**
 * Receives the table map and rows events of a transaction that has no DDL, while it is scanned.
 * Called only on the scanning thread.
 */
@FunctionalInterface
public interface RowEventListener {
  RowEventListener NONE = (begin, prefix) -> {};

  /**
   * Handles one event, whose checksum is not verified yet.
   *
   * @param begin the transaction's BEGIN or XA START, of which only the variables are still valid.
   *     MySQL omits it after a transaction that ended with a savepoint under LOCK TABLES
   * @param prefix the start of the event, valid during the call
   */
  void handleEvent(@Nullable QueryEvent begin, BinlogEvent prefix);

  /** Returns whether the scan may accept rows that end with COMMIT instead of an XID event. */
  default boolean acceptRowsWithoutXid() {
    return false;
  }
}
