package io.tidemark.server.change;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.log.LoggedTransaction;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the {@link CacheEffect}s of changes. Stateless and thread-safe. */
public final class CacheEffects {
  private CacheEffects() {}

  /** Returns the effect of {@code change}. */
  public static CacheEffect fromChange(Change change) {
    if (change.table().table().isEmpty() && affectsNoTable(change.ddl())) {
      return new InvalidateTable(change.table(), InvalidateTable.Cause.DDL);
    }
    if (change.operation() == Operation.DDL || change.operation() == Operation.TRUNCATE) {
      return createInvalidation(change.table(), InvalidateTable.Cause.DDL);
    }
    if (change.operation() == Operation.CASCADE) {
      return fromCascade(change);
    }
    return change.key() != null && change.cachePolicy().isCacheable()
        ? new PutRow(
            change.schema(), change.cachePolicy(), change.key(), change.before(), change.after())
        : createInvalidation(change.table(), InvalidateTable.Cause.UNLOGGED_CHANGE);
  }

  /** Returns the effects of {@code transaction}, which has {@code changes}. */
  public static List<CacheEffect> fromChanges(LoggedTransaction transaction, List<Change> changes) {
    return hasInexactRows(transaction)
        ? fromTables(transaction)
        : changes.stream().map(CacheEffects::fromChange).toList();
  }

  /** Returns the effects of {@code transaction} without decoding it. */
  public static List<CacheEffect> fromTables(LoggedTransaction transaction) {
    List<TableName> tables = transaction.getTables();
    InvalidateTable.Cause rowCause =
        hasInexactRows(transaction)
            ? InvalidateTable.Cause.UNLOGGED_CHANGE
            : InvalidateTable.Cause.LARGE_TRANSACTION;
    InvalidateTable.Cause cause =
        transaction.getKind() == TransactionKind.DDL ? InvalidateTable.Cause.DDL : rowCause;
    return tables == null
        ? List.of(new InvalidateAll())
        : tables.stream().map(table -> createInvalidation(table, cause)).toList();
  }

  /** Returns whether the primary can have committed other rows than the logged ones. */
  private static boolean hasInexactRows(LoggedTransaction transaction) {
    LoggedTransaction source =
        Objects.requireNonNullElse(transaction.getPreparedTransaction(), transaction);
    return source.getKind() != TransactionKind.DDL
        && source.getInfo().attributes().divergenceRisk() != null;
  }

  /**
   * Classifies DDL that names only a database. DROP TRIGGER does not name its table, whose cache
   * policy it can change.
   */
  private static boolean affectsNoTable(@Nullable String ddl) {
    var tokens = new SqlTokenizer(Objects.requireNonNullElse(ddl, ""), 0);
    return switch (tokens.readKeyword()) {
      case "CREATE", "ALTER" -> true;
      case "DROP" -> Set.of("PROCEDURE", "FUNCTION", "EVENT").contains(tokens.readKeyword());
      default -> false;
    };
  }

  private static CacheEffect fromCascade(Change change) {
    Row before = change.before();
    Row after = change.after();
    if (before == null
        || !change.hasParentTypes()
        || (after != null && !after.getValues().stream().allMatch(Objects::isNull))) {
      return createInvalidation(change.table(), InvalidateTable.Cause.UNLOGGED_CHANGE);
    }
    Cascade.Action exactAction = after == null ? Cascade.Action.DELETE : Cascade.Action.SET_NULL;
    // The cache compares the bytes, and text of other bytes can be equal.
    boolean isExact =
        change.exactParent() != null
            && change.schema().getColumns().stream()
                .noneMatch(column -> column.type().isCollated());
    return new Cascade(
        change.table(),
        Key.wrap(
            before.toByteArray(), change.schema().getColumns().stream().map(Column::name).toList()),
        isExact ? exactAction : Cascade.Action.UNCERTAIN);
  }

  /** Returns the effect of unknown changes to {@code table}, whose table part can be empty. */
  public static CacheEffect createInvalidation(TableName table, InvalidateTable.Cause cause) {
    // MySQL can store a non-ASCII name differently from its text in a statement.
    boolean isStoredName =
        cause != InvalidateTable.Cause.DDL
            || StandardCharsets.US_ASCII.newEncoder().canEncode(table.toString());
    return isStoredName && !table.table().isEmpty()
        ? new InvalidateTable(table, cause)
        : new InvalidateAll();
  }
}
