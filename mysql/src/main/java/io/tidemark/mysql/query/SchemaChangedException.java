package io.tidemark.mysql.query;

import io.tidemark.protocol.row.TableName;
import java.sql.SQLTransientException;
import org.jspecify.annotations.Nullable;

/**
 * Reports that a table was altered or dropped after it was described. Describe it again and retry.
 * Not thread-safe.
 */
public final class SchemaChangedException extends SQLTransientException {
  private static final long serialVersionUID = 1L;

  /** Creates an exception for {@code table}. */
  public SchemaChangedException(TableName table, @Nullable Throwable cause) {
    super("table " + table + " was changed by DDL after it was described", cause);
  }
}
