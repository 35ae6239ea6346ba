package io.tidemark.server.quarantine;

import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.protocol.row.TableName;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Extends the marks to the tables in which one transaction's cascades can spread a difference. A
 * cascade has no row events, so its result depends on the rows of the copy that runs it. Nothing
 * else that the feed sends reads one table and writes another. Not thread-safe.
 */
public record CascadeSpread(
    QuarantineSet quarantine, Catalog catalog, TransactionAnalysis analysis, long position) {

  /** Marks the tables that a cascade reaches from or through a marked table. */
  public void markDescendants() {
    for (TableName table : analysis.cascadeTables()) {
      spreadFinding(table);
    }
    for (TableName table : findChangedTables()) {
      if (quarantine.findMark(table) != null) {
        quarantine.spreadMark(table, findReachedTables(table), position);
      }
    }
  }

  /**
   * Marks all tables that the cascades start in or reach, if a connected table is marked. Call it
   * if the applier is IDEMPOTENT: it then reports no error for a change that a differing row
   * restricts, and skips it with all of its cascades.
   */
  public void markSkippableTables() {
    Set<TableName> changedTables = findChangedTables();
    for (TableName table : catalog.findConnectedTables(changedTables)) {
      quarantine.spreadMark(table, changedTables, position);
    }
  }

  /**
   * If the primary may be the wrong copy of {@code table}, that also holds for the targets. A
   * cascade can also move a differing row to another key. Marks without a known cause are compared
   * one table at a time, so each cascade is a new cause for their targets.
   */
  private void spreadFinding(TableName table) {
    QuarantineMark mark = findUnsettledMark(table);
    if (mark == null) {
      return;
    }
    quarantine.widenMark(table, position);
    for (QuarantineReason reason : mark.reasons()) {
      if (reason.isKnownCause()) {
        continue;
      }
      Set<TableName> targets = findReachedTables(table);
      // The tables of a cycle would renew each other's marks for as long as cascades occur.
      targets.removeIf(
          target ->
              hasUnsettledReason(target, reason)
                  && catalog.findCascadeTargets(Set.of(target)).contains(table));
      if (!targets.isEmpty()) {
        quarantine.markTables(targets, reason, position);
      }
    }
  }

  private boolean hasUnsettledReason(TableName table, QuarantineReason reason) {
    QuarantineMark mark = findUnsettledMark(table);
    return mark != null && mark.reasons().contains(reason);
  }

  /** Returns null if {@code table} has no mark, or was equal in its last comparison. */
  private @Nullable QuarantineMark findUnsettledMark(TableName table) {
    QuarantineMark mark = quarantine.findMark(table);
    return mark == null || mark.isStrict() ? null : mark;
  }

  private Set<TableName> findReachedTables(TableName source) {
    Set<TableName> tables = new HashSet<>(catalog.findCascadeTargets(Set.of(source)));
    tables.retainAll(analysis.cascadeTables());
    return tables;
  }

  /** Returns the tables that the cascades reach, and the written parents of those. */
  private Set<TableName> findChangedTables() {
    Set<TableName> tables = new HashSet<>(analysis.cascadeTables());
    analysis.cascadeTables().stream()
        .flatMap(table -> catalog.getKeysOfChild(table).stream())
        .map(ForeignKey::parentTable)
        .filter(analysis.tables()::contains)
        .forEach(tables::add);
    return tables;
  }
}
