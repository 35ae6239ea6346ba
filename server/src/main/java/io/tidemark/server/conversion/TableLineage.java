package io.tidemark.server.conversion;

import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.conversion.ConversionSummary.LoggedConversion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * The renames and conversions of one table under all of its names, without those that it inherited
 * at a rename. A position of 0 means that the summary has no such entry. Immutable.
 */
final class TableLineage {

  private final Deque<LoggedConversion> entries = new ArrayDeque<>();

  private TableLineage(ConversionSummary summary, TableName table, boolean skipsRelease) {
    List<LoggedConversion> allEntries = summary.getEntries();
    TableName name = table;
    long movePosition = Long.MAX_VALUE;
    for (int index = allEntries.size() - 1; index >= 0; index--) {
      LoggedConversion entry = allEntries.get(index);
      ColumnConversion conversion = entry.conversion();
      if (entry.position() >= movePosition || !conversion.table().equals(name)) {
        continue;
      }
      if (!conversion.releasesName()) {
        entries.addFirst(entry);
      } else if (!skipsRelease || !entries.isEmpty()) {
        break;
      }
      if (conversion.effect() == Effect.NAME_REASSIGNED) {
        name = conversion.source() == null ? name : conversion.source();
        movePosition = entry.position();
      }
    }
  }

  /** Returns the lineage of the table that has {@code name} now. */
  static TableLineage traceOwner(ConversionSummary summary, TableName name) {
    return new TableLineage(summary, name, false);
  }

  /** Like {@link #traceOwner}, but for a released {@code name} that of its last table. */
  static TableLineage traceLastOwner(ConversionSummary summary, TableName name) {
    return new TableLineage(summary, name, true);
  }

  /** Returns whether the column's values can be unrelated to earlier ones under its name. */
  static boolean isReplacement(ColumnConversion conversion) {
    return conversion.effect() == Effect.REPLACED || conversion.isAddition();
  }

  long findLastArrival(TableName name) {
    return findLastPosition(move -> move.isRename() && move.table().equals(name));
  }

  long findLastDeparture(TableName name) {
    return findLastPosition(move -> move.isRename() && name.equals(move.source()));
  }

  /** Returns whether the table was renamed, and no TRUNCATE TABLE has followed. */
  boolean hasRowsFromBeforeLastRename() {
    return findLastPosition(ColumnConversion::isRename) > findLastTruncation();
  }

  boolean hasReceivedPartitionOf(TableName name) {
    return findLastPosition(
            move -> move.effect() == Effect.TABLE_EXCHANGED && name.equals(move.source()))
        > 0;
  }

  boolean hasReceivedPartition() {
    return findLastPosition(conversion -> conversion.effect() == Effect.TABLE_EXCHANGED) > 0;
  }

  /**
   * Returns the replacements that preceded the table's only EXCHANGE PARTITION, unless TRUNCATE
   * TABLE has deleted the rows that it received.
   */
  List<ColumnConversion> listRevertibleReplacements() {
    List<LoggedConversion> exchanges =
        entries.stream()
            .filter(entry -> entry.conversion().effect() == Effect.TABLE_EXCHANGED)
            .toList();
    if (exchanges.size() != 1 || exchanges.get(0).position() < findLastTruncation()) {
      return List.of();
    }
    return entries.stream()
        .filter(entry -> entry.position() < exchanges.get(0).position())
        .map(LoggedConversion::conversion)
        .filter(TableLineage::isReplacement)
        .toList();
  }

  /** Returns the conversions of columns in log order. */
  List<ColumnConversion> listConversionsAfter(long position) {
    return entries.stream()
        .filter(entry -> entry.position() > position)
        .map(LoggedConversion::conversion)
        .filter(conversion -> conversion.affectsColumn(conversion.column()))
        .toList();
  }

  /** Returns whether a replacement has followed {@code position}, under any table name. */
  boolean hasReplacementAfter(long position) {
    return listConversionsAfter(position).stream().anyMatch(TableLineage::isReplacement);
  }

  private long findLastTruncation() {
    return findLastPosition(conversion -> conversion.effect() == Effect.EMPTIED);
  }

  private long findLastPosition(Predicate<ColumnConversion> predicate) {
    return entries.stream()
        .filter(entry -> predicate.test(entry.conversion()))
        .mapToLong(LoggedConversion::position)
        .max()
        .orElse(0);
  }
}
