package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.protocol.row.TableName;
import java.util.Map;
import java.util.Set;

/**
 * What one pass over a transaction's events finds. Immutable.
 *
 * @param tables the tables that have a table map, and the targets of a repair
 * @param suspectTables the tables with a {@linkplain SuspectTracker suspect} row
 * @param cascadeTables the tables that the transaction's cascades can change
 * @param uncheckedTables the tables written with {@code foreign_key_checks} off
 * @param repairedTables the targets of a {@linkplain RepairTables repair}
 * @param keylessInsertCounts the number of inserted rows, for each keyless table whose stored
 *     generated columns it writes
 * @param quarantineCauses the tables whose copies can differ, without their foreign key relatives;
 *     can include {@link #UNKNOWN_TABLE}
 * @param needsIdempotent whether the rewritten events need {@code replica_exec_mode=IDEMPOTENT}
 * @param hasVaryingChecks whether {@code foreign_key_checks} changes within a statement
 * @param needsRewrite whether an applier needs other rows events than the logged ones
 */
public record TransactionAnalysis(
    Set<TableName> tables,
    Set<TableName> suspectTables,
    Set<TableName> cascadeTables,
    Set<TableName> uncheckedTables,
    Set<TableName> repairedTables,
    Map<TableName, Long> keylessInsertCounts,
    Map<TableName, QuarantineCause> quarantineCauses,
    boolean needsIdempotent,
    boolean hasVaryingChecks,
    boolean needsRewrite) {
  /** The analysis of a transaction without rows. */
  public static final TransactionAnalysis EMPTY =
      new TransactionAnalysis(
          Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), Map.of(), Map.of(), false, false,
          false);

  /** Stands for the table of rows without any table map, which can be any table. */
  public static final TableName UNKNOWN_TABLE = new TableName("", "*");

  /** Returns whether only an applier error would show that a suspect was not applied. */
  public boolean needsStrict() {
    return !suspectTables.isEmpty() && !needsIdempotent;
  }
}
