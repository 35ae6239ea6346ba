package io.tidemark.server.security;

import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.BoundSelection;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Projection;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.conversion.ConversionSummary;
import io.tidemark.server.conversion.ConversionSummary.LoggedConversion;
import io.tidemark.server.log.CommittedLog;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the column lists of one API key on a node. A name means what it meant at the key's
 * creation, so rows are refused if DDL between that position and theirs has reassigned it. See
 * journal/decisions/column-lists.md. Thread-safe.
 */
public record ColumnGuard(Principal principal, CommittedLog log, int shard) {

  /** Returns null if {@code principal} has no column lists. */
  public static @Nullable ColumnGuard create(Principal principal, CommittedLog log, int shard) {
    return principal.hasColumnLists() ? new ColumnGuard(principal, log, shard) : null;
  }

  /** Returns the projection on the allowed columns, or throws {@code PERMISSION_DENIED}. */
  public Projection bindTo(TableSchema schema) {
    ColumnList list = principal.findColumnList(schema.getTable());
    return list == null ? Projection.of(schema, List.of()) : list.bindTo(schema);
  }

  /** Binds {@code selection} as if the table had only the allowed columns. */
  public BoundSelection bindSelection(@Nullable Selection selection, TableSchema schema) {
    Selection effective =
        selection != null ? selection : Selection.of(TableSelection.of(schema.getTable()));
    TableSchema result = effective.bindTo(bindTo(schema).getSchema()).projection().getSchema();
    return new BoundSelection(
        effective.bindTo(schema).predicate(),
        Projection.of(schema, result.getColumns().stream().map(Column::name).toList()));
  }

  /** Returns a DDL, truncate or cascade event without anything that can reveal another column. */
  public ChangeEvent redactEvent(ChangeEvent event) {
    if (event.ddl() != null) {
      return withholdStatement(event, "a column");
    }
    TableSchema schema = event.schema();
    boolean isAllowed =
        schema == null
            || (allowsPosition(event.table(), event.token().position())
                && schema.getColumns().stream()
                    .allMatch(column -> principal.canReadColumn(event.table(), column.name())));
    return isAllowed ? event : event.toUndeterminedCascade();
  }

  /** Returns the DDL {@code event} with only the first word of its statement. */
  public static ChangeEvent withholdStatement(ChangeEvent event, String objectKind) {
    String verb = new SqlTokenizer(Objects.requireNonNull(event.ddl()), 0).peekKeyword();
    String text =
        "%s /* withheld: the statement can name %s that this API key does not allow */"
            .formatted(verb, objectKind);
    return new ChangeEvent(
        event.token(),
        event.operation(),
        event.table(),
        null,
        null,
        null,
        null,
        text,
        event.transaction());
  }

  /** Throws {@link #createPositionError} unless {@link #allowsPosition}. */
  public void checkPosition(TableName table, long position) {
    if (!allowsPosition(table, position)) {
      throw createPositionError(table);
    }
  }

  /**
   * Returns whether the rows of {@code table} at {@code position} are allowed. Those positions are
   * one range.
   */
  public boolean allowsPosition(TableName table, long position) {
    long grantPosition = getGrantPosition();
    long afterPosition = Math.min(position, grantPosition);
    long lastPosition = Math.max(position, grantPosition);
    ConversionSummary summary = log.getConversions();
    ColumnList list = principal.findColumnList(table);
    if (list == null) {
      return !summary.getNameChanges().mayHaveUnknownChange(grantPosition, position)
          && !mayHaveListedRows(summary, table, grantPosition, position, new HashSet<>());
    }
    return !summary.hasEvictionAfter(table, afterPosition)
        && !summary.getNameChanges().mayHaveChange(table, afterPosition, lastPosition)
        && summary.listEntries(table, afterPosition, lastPosition).stream()
            .noneMatch(entry -> reassignsColumn(entry.conversion(), list));
  }

  public TidemarkException createPositionError(TableName table) {
    return TidemarkException.of(
        ErrorCode.PERMISSION_DENIED,
        "DDL between the creation of API key '%s' and this position can have reassigned the name of table %s or of a listed column; create a new key, or start after that DDL"
            .formatted(principal, table));
  }

  /** A fork reuses the positions after it. An added or restored shard has no known position. */
  private long getGrantPosition() {
    Token token = principal.getGrantTokens().findToken(shard);
    return token == null
        ? 0
        : Math.max(
            0, Math.min(token.position(), log.getLineage().getEndPosition(token.historyId())));
  }

  private static boolean reassignsColumn(ColumnConversion conversion, ColumnList list) {
    boolean isListed =
        conversion.column().equals(ColumnConversion.ALL_COLUMNS)
            || list.hasColumn(conversion.column());
    return isListed && (conversion.isAddition() || conversion.effect() == Effect.REPLACED);
  }

  /**
   * Returns whether renames or partition exchanges lead from a table with a list to {@code table}.
   */
  private boolean mayHaveListedRows(
      ConversionSummary summary,
      TableName table,
      long afterPosition,
      long lastPosition,
      Set<TableName> visited) {
    long evictedPosition = Math.min(lastPosition, summary.getEvictedPosition());
    if (principal.findColumnList(table) != null
        || summary.getNameChanges().mayHaveChange(table, afterPosition, evictedPosition)) {
      return true;
    }
    for (LoggedConversion entry : summary.listEntries(table, afterPosition, lastPosition)) {
      TableName source = entry.conversion().source();
      if (source != null
          && visited.add(source)
          && mayHaveListedRows(summary, source, afterPosition, lastPosition, visited)) {
        return true;
      }
    }
    return false;
  }
}
