package io.tidemark.server.stream;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.security.Principal;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects the events of a subscription. Implementations are immutable and thread-safe. */
@FunctionalInterface
public interface EventFilter {
  /**
   * Returns whether an event is delivered.
   *
   * @param table its table part is empty for DDL that names only a database
   * @param isKeylessRow whether the event changes one row of a table without a primary key
   */
  boolean accepts(TableName table, boolean isKeylessRow);

  /**
   * Returns the filter of {@code tables}, or of every permitted table if the set is empty. DDL that
   * names no table passes if it may concern one of the tables and the principal may read the whole
   * database.
   *
   * @throws TidemarkException if {@code principal} may not read one of {@code tables}
   */
  static EventFilter of(Set<TableName> tables, Principal principal) {
    if (tables.isEmpty()) {
      return (table, isKeylessRow) -> principal.canRead(table);
    }
    for (TableName table : tables) {
      if (!principal.canRead(table)) {
        throw TidemarkException.of(
            ErrorCode.PERMISSION_DENIED, "API key '" + principal + "' may not read " + table);
      }
    }
    Set<String> databases = tables.stream().map(TableName::database).collect(Collectors.toSet());
    return (table, isKeylessRow) ->
        table.table().isEmpty()
            ? databases.contains(table.database()) && principal.canRead(table)
            : tables.contains(table);
  }
}
