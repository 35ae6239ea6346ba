package io.tidemark.server.delivery;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import java.util.regex.Pattern;

/** What an event affects, as far as an {@link EventFilter} distinguishes it. Immutable. */
public enum EventScope {
  /** One row of a table without a primary key. */
  KEYLESS_ROW,
  /** Any other change to one table. */
  TABLE,
  /** A table that need not be subscribed, and whose values or name another table's event holds. */
  REVEALED_TABLE,
  /** Every table of a database, which is dropped. */
  DROPPED_DATABASE,
  /** A database's options or one of its objects other than a table, such as a stored procedure. */
  DATABASE;

  // White space, the start of an executable comment, or a whole comment.
  private static final String SEPARATORS = "(?:\\s|/\\*!\\d*|/\\*.*?\\*/|(?:#|--)[^\\n]*)*+";
  private static final Pattern DROP_DATABASE =
      Pattern.compile("(?is)" + SEPARATORS + "DROP" + SEPARATORS + "(?:DATABASE|SCHEMA)");

  static EventScope of(ChangeEvent event) {
    if (event.ddl() != null && event.table().table().isEmpty()) {
      return DROP_DATABASE.matcher(event.ddl()).lookingAt() ? DROPPED_DATABASE : DATABASE;
    }
    return event.schema() != null && event.key() == null && event.operation() != Operation.CASCADE
        ? KEYLESS_ROW
        : TABLE;
  }
}
