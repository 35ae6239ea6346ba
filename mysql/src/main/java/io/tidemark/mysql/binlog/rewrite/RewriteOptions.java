package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.row.TableName;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of a rewrite that are neither events nor schema. In its sets, {@link
 * TransactionAnalysis#UNKNOWN_TABLE} stands for every table. Immutable if they are.
 *
 * @param timeZone the zone of a transaction that logs none, or null. The applier recomputes
 *     generated columns and checks, and would otherwise use an earlier transaction's zone.
 * @param quarantinedTables the tables whose rows can differ from the primary's. Their events need
 *     {@code replica_exec_mode=IDEMPOTENT}.
 * @param omittedTables the tables whose rows are removed
 * @param smallTables the keyless tables that the applier can afford to scan for each written row,
 *     in order to force its stored columns
 * @param hasHashScanBug whether an update can reach another keyless row with an equal hash
 */
public record RewriteOptions(
    @Nullable String timeZone,
    Set<TableName> quarantinedTables,
    Set<TableName> omittedTables,
    Set<TableName> smallTables,
    boolean hasHashScanBug) {
  /** Returns the options for a copy that equals the primary. */
  public static RewriteOptions of(@Nullable String timeZone) {
    return new RewriteOptions(timeZone, Set.of(), Set.of(), Set.of(), true);
  }

  /** Returns whether the events rewritten with these options need the IDEMPOTENT mode. */
  public boolean needsIdempotent(TransactionAnalysis analysis) {
    return analysis.needsIdempotent() || analysis.tables().stream().anyMatch(this::isQuarantined);
  }

  boolean affectsAny(Set<TableName> tables, Catalog catalog) {
    if (!smallTables.isEmpty() || isAffectedByQuarantine(tables, catalog)) {
      return true;
    }
    return !omittedTables.isEmpty() && tables.stream().anyMatch(this::isOmitted);
  }

  /**
   * Returns whether one of {@code tables} is quarantined, or has a foreign key while any table is.
   * The IDEMPOTENT mode silently skips a row that fails its check.
   */
  boolean isAffectedByQuarantine(Set<TableName> tables, Catalog catalog) {
    return !quarantinedTables.isEmpty()
        && tables.stream().anyMatch(table -> isQuarantined(table) || catalog.hasForeignKey(table));
  }

  boolean isQuarantined(TableName table) {
    return includes(quarantinedTables, table);
  }

  boolean isOmitted(TableName table) {
    return includes(omittedTables, table);
  }

  private static boolean includes(Set<TableName> tables, TableName table) {
    return tables.contains(table) || tables.contains(TransactionAnalysis.UNKNOWN_TABLE);
  }
}
