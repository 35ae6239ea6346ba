package io.tidemark.mysql.decode;

import io.tidemark.protocol.row.TableName;

/**
 * Reports one change whose row exceeds the size limit. Its reader stays usable. Not thread-safe.
 */
public final class RowTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient TableName table;

  RowTooLargeException(TableName table, String reason) {
    super("table " + table + ": " + reason);
    this.table = table;
  }

  /** Returns the table of the change. */
  public TableName getTable() {
    return table;
  }
}
