package io.tidemark.server.delivery;

import io.tidemark.mysql.decode.NamedTables;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.security.ColumnGuard;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The other tables that an event reveals, and its form for subscribers that may not read them all.
 * Immutable.
 *
 * @param tables a determined cascade's parent, or the tables in the text of a DDL event
 */
record Restriction(List<TableName> tables, ChangeEvent redactedEvent, EventFormat format) {

  /** Only an API key for all tables may read it. A gateway's upstream can omit the parent. */
  private static final TableName UNKNOWN_PARENT = new TableName("", "");

  /** Returns null if every subscriber of the table of {@code event} may receive it unchanged. */
  static @Nullable Restriction of(ChangeEvent event, EventFormat format) {
    if (event.isDeterminedCascade()) {
      TableName parent = Objects.requireNonNullElse(event.parentTable(), UNKNOWN_PARENT);
      return new Restriction(List.of(parent), event.toUndeterminedCascade(), format);
    }
    if (event.ddl() == null) {
      return null;
    }
    List<TableName> tables = NamedTables.findOtherTables(event.ddl(), event.table());
    return tables.isEmpty()
        ? null
        : new Restriction(tables, ColumnGuard.withholdStatement(event, "a table"), format);
  }

  /** Returns the parent table of a determined cascade, and null for any other event. */
  @Nullable TableName getParentTable() {
    return redactedEvent.operation() == Operation.CASCADE ? tables.get(0) : null;
  }

  boolean isAllowedBy(EventFilter filter) {
    for (TableName table : tables) {
      if (!filter.accepts(table, EventScope.REVEALED_TABLE)) {
        return false;
      }
    }
    return true;
  }

  EncodedBatch encodeRedacted() {
    return BatchEncoder.encode(List.of(redactedEvent), redactedEvent.token(), format);
  }
}
