package io.tidemark.server.delivery;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.security.Principal;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects the events of a subscription. Implementations are immutable and thread-safe. */
@FunctionalInterface
public interface EventFilter {
  EventFilter ALL = (table, scope) -> true;

  /**
   * Returns whether an event is delivered.
   *
   * @param table its table part is empty for DDL that names only a database
   */
  boolean accepts(TableName table, EventScope scope);

  /** Returns whether any row or cascade event of {@code table} can be delivered. */
  default boolean acceptsRowsOf(TableName table) {
    return accepts(table, EventScope.TABLE) || accepts(table, EventScope.KEYLESS_ROW);
  }

  /**
   * Returns the filter of {@code tables}, or of every permitted table if the set is empty. DDL that
   * names no table passes if it drops one of the tables, or if the principal may read their whole
   * database.
   *
   * @param tables table names, or {@code database.*} for all tables of a database
   * @throws TidemarkException if {@code principal} may not read one of {@code tables}
   */
  static EventFilter of(Set<TableName> tables, Principal principal) {
    EventFilter permitted =
        (table, scope) ->
            scope == EventScope.DROPPED_DATABASE
                ? principal.canReadAnyTableOf(table.database())
                : principal.canRead(table);
    if (tables.isEmpty()) {
      return permitted;
    }
    Set<String> wholeDatabases = new HashSet<>();
    for (TableName table : tables) {
      if (!principal.canRead(table)) {
        throw TidemarkException.of(
            ErrorCode.PERMISSION_DENIED, "API key '" + principal + "' may not read " + table);
      }
      if (table.equals(table.toWildcard())) {
        wholeDatabases.add(table.database());
      }
    }
    Set<String> databases = tables.stream().map(TableName::database).collect(Collectors.toSet());
    return (table, scope) ->
        table.table().isEmpty()
            ? databases.contains(table.database()) && permitted.accepts(table, scope)
            : scope == EventScope.REVEALED_TABLE
                ? principal.canRead(table)
                : tables.contains(table) || wholeDatabases.contains(table.database());
  }
}
