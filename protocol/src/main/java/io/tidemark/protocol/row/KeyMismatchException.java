package io.tidemark.protocol.row;

import java.util.List;

/** A key whose named columns do not identify one row of the table as it is now. Thread-safe. */
public final class KeyMismatchException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  /** Creates the exception for a key of {@code columnNames} that does not fit {@code schema}. */
  public KeyMismatchException(TableSchema schema, List<String> columnNames, String reason) {
    super(
        "cannot read %s, whose primary key is %s, by the columns %s: %s"
            .formatted(schema.getTable(), schema.getPrimaryKeyNames(), columnNames, reason));
  }
}
