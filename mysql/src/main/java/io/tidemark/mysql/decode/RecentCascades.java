package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Corrects the images of a row that a cascade updated after MySQL had read it, as from a BEFORE
 * trigger or a function. MySQL logs the values that it read, but InnoDB writes only the changed
 * columns. MySQL reads a row after it has written the previous one of that table, so only the
 * cascades since then count. For one transaction; not thread-safe.
 */
final class RecentCascades {
  /** Further updates of one table count as one with unknown values. */
  private static final int MAX_UPDATE_COUNT = 10_000;

  /**
   * A cascade that changes {@code columns} from {@code before} to {@code after}, or from and to
   * unknown values if those are null.
   *
   * @param isCertain whether it reaches every row that matches {@code before}
   */
  record Update(
      TableSchema columns, @Nullable Row before, @Nullable Row after, boolean isCertain) {}

  record Images(@Nullable Row before, @Nullable Row after) {}

  private enum Match {
    EQUAL,
    DIFFERENT,
    UNKNOWN
  }

  private final Catalog catalog;
  private final Map<TableName, List<Update>> updatesByTable = new HashMap<>();
  private List<TableName> undeterminedTables = List.of();
  private long statementIndex;

  RecentCascades(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Discards the cascades of other statements than that of {@code index}. */
  void setStatementIndex(long index) {
    if (index != statementIndex) {
      statementIndex = index;
      updatesByTable.clear();
    }
  }

  /** Leaves the images of {@code tables} as logged, because their cascades may not have run. */
  void setUndeterminedTables(List<TableName> tables) {
    undeterminedTables = tables;
  }

  void addUpdate(Update update) {
    List<Update> updates =
        updatesByTable.computeIfAbsent(update.columns.getTable(), table -> new ArrayList<>());
    if (updates.size() < MAX_UPDATE_COUNT) {
      updates.add(update);
      return;
    }
    Update unknownUpdate = new Update(update.columns, null, null, false);
    if (!updates.subList(MAX_UPDATE_COUNT, updates.size()).contains(unknownUpdate)) {
      updates.add(unknownUpdate);
    }
  }

  /** Returns and discards the updates of {@code table}. Call it for each logged row. */
  List<Update> takeUpdates(TableName table) {
    List<Update> updates = updatesByTable.isEmpty() ? null : updatesByTable.remove(table);
    return updates == null ? List.of() : updates;
  }

  /** Returns the logged images {@code before} and {@code after} with {@code updates} applied. */
  Images correctImages(TableMap tableMap, Row before, @Nullable Row after, List<Update> updates) {
    Row correctedBefore = before;
    Row correctedAfter = after;
    for (Update update : updates) {
      List<String> names = listNames(update.columns);
      Match match = matchRow(tableMap, before, names, update.before);
      if (match == Match.DIFFERENT) {
        continue;
      }
      if (match == Match.UNKNOWN
          || update.after == null
          || !update.isCertain
          || undeterminedTables.contains(update.columns.getTable())
          || hasDependentValues(tableMap.schema(), names)
          || isChained(tableMap, before, update.after, updates)) {
        // The result is unknown. Omitting the event would lose its change of the other columns.
        return new Images(before, after);
      }
      correctedBefore = replaceValues(correctedBefore, update.after, names);
      if (correctedAfter != null && after != null) {
        correctedAfter =
            replaceValues(correctedAfter, update.after, listUnchangedNames(before, after, names));
      }
    }
    return new Images(correctedBefore, correctedAfter);
  }

  /** Returns whether the row's key, a virtual column or a further cascade can use {@code names}. */
  private boolean hasDependentValues(TableSchema schema, List<String> names) {
    return !Collections.disjoint(names, schema.getPrimaryKeyNames())
        || catalog.getVirtualColumnTables().contains(schema.getTable())
        || catalog.getReferencingKeys(schema.getTable()).stream()
            .anyMatch(key -> !Collections.disjoint(names, key.parentColumnNames()));
  }

  /**
   * Returns whether another cascade can have given {@code row} its logged values, or have changed
   * {@code newValues} again. The log does not show between which of them MySQL read the row.
   */
  private static boolean isChained(
      TableMap tableMap, Row row, Row newValues, List<Update> updates) {
    List<String> names = listNames(newValues.getSchema());
    return updates.stream()
        .filter(update -> update.columns.equals(newValues.getSchema()))
        .anyMatch(
            update ->
                matchRow(tableMap, row, names, update.after) != Match.DIFFERENT
                    || matchRow(tableMap, newValues, names, update.before) != Match.DIFFERENT);
  }

  /**
   * Compares the columns {@code names} of {@code row} with {@code values}, as a foreign key does.
   */
  private static Match matchRow(
      TableMap tableMap, Row row, List<String> names, @Nullable Row values) {
    if (names.stream()
        .anyMatch(name -> row.isNull(name) || (values != null && values.isNull(name)))) {
      return Match.DIFFERENT;
    }
    if (values == null) {
      return Match.UNKNOWN;
    }
    Key rowKey = row.selectColumns(names);
    Key valueKey = values.selectColumns(names);
    if (!rowKey.equals(valueKey)
        && values.getSchema().getColumns().stream()
            .anyMatch(column -> column.type().isCollated() || column.type().isFloatingPoint())) {
      rowKey = tableMap.cachePolicy().toCollationKey(tableMap.schema(), rowKey);
      valueKey = tableMap.cachePolicy().toCollationKey(tableMap.schema(), valueKey);
    }
    if (rowKey == null || valueKey == null) {
      return Match.UNKNOWN;
    }
    return rowKey.equals(valueKey) ? Match.EQUAL : Match.DIFFERENT;
  }

  private static List<String> listUnchangedNames(Row before, Row after, List<String> names) {
    return names.stream()
        .filter(
            name -> after.selectColumns(List.of(name)).equals(before.selectColumns(List.of(name))))
        .toList();
  }

  /** Returns {@code row} with the columns {@code names} taken from {@code values}. */
  private static Row replaceValues(Row row, Row values, List<String> names) {
    RowWriter writer = new RowWriter();
    for (int index = 0; index < row.getSchema().getColumnCount(); index++) {
      int valueIndex = values.getSchema().findColumnIndex(row.getSchema().getColumn(index).name());
      boolean isReplaced =
          valueIndex >= 0 && names.contains(values.getSchema().getColumn(valueIndex).name());
      (isReplaced ? values.seekColumn(valueIndex) : row.seekColumn(index)).copyValue(writer);
    }
    return writer.toRow(row.getSchema());
  }

  private static List<String> listNames(TableSchema columns) {
    return columns.getColumns().stream().map(Column::name).toList();
  }
}
