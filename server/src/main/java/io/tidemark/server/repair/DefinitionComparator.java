package io.tidemark.server.repair;

import io.tidemark.mysql.compare.DefinitionQueries;
import io.tidemark.mysql.compare.RawRow;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the definitions of databases, tables, views and stored programs. Thread-safe. */
final class DefinitionComparator {
  /**
   * A definition that differs between a replica and the primary.
   *
   * @param name the object's name, whose table part is empty for a database
   * @param aspect what differs, such as {@code indexes}
   * @param canLoseData whether a clone of the primary would drop a table or column that each
   *     compared replica has
   */
  record Difference(TableName name, String nodeId, String aspect, boolean canLoseData) {}

  private DefinitionComparator() {}

  /** Returns the user tables in the primary's snapshot. */
  static List<TableName> listTables(CopyGroup copies, @Nullable TableName scope)
      throws IOException, InterruptedException {
    return copies
        .queryNode(copies.getPrimaryId(), DefinitionQueries.formatTableQuery(scope))
        .stream()
        .map(DefinitionComparator::readName)
        .sorted()
        .toList();
  }

  /** Returns whether any copy has {@code table}, under exactly that name. */
  static boolean hasTable(CopyGroup copies, TableName table)
      throws IOException, InterruptedException {
    return copies.queryAll(DefinitionQueries.formatTableQuery(null)).values().stream()
        .flatMap(List::stream)
        .anyMatch(row -> readName(row).equals(table));
  }

  /** Compares the definitions of {@code scope}, or all if it is null, in the current snapshots. */
  static List<Difference> compareDefinitions(CopyGroup copies, @Nullable TableName scope)
      throws IOException, InterruptedException {
    List<Difference> differences = new ArrayList<>();
    for (DefinitionQueries.Aspect aspect : listAspects(copies)) {
      differences.addAll(compareAspect(copies, aspect, scope));
    }
    return differences;
  }

  /**
   * Returns the aspects that are comparable. MySQL versions may print an expression differently.
   */
  static List<DefinitionQueries.Aspect> listAspects(CopyGroup copies)
      throws IOException, InterruptedException {
    boolean hasOneVersion =
        TableComparator.findDifferingRows(copies.queryAll("SELECT @@version")).isEmpty();
    return DefinitionQueries.ASPECTS.stream()
        .filter(aspect -> hasOneVersion || aspect.kind() != DefinitionQueries.Kind.PRINTED_TEXT)
        .toList();
  }

  static List<Difference> compareAspect(
      CopyGroup copies, DefinitionQueries.Aspect aspect, @Nullable TableName scope)
      throws IOException, InterruptedException {
    Map<String, List<RawRow>> rowsByNode = copies.queryAll(aspect.formatQuery(scope));
    Map<String, Set<RawRow>> differingRows = TableComparator.findDifferingRows(rowsByNode);
    if (differingRows.isEmpty()) {
      return List.of();
    }
    List<Map<TableName, Long>> itemCounts =
        rowsByNode.values().stream()
            .map(
                rows ->
                    rows.stream()
                        .collect(
                            Collectors.toMap(
                                DefinitionComparator::readName, row -> row.getLong(2))))
            .toList();
    List<Difference> differences = new ArrayList<>();
    differingRows.forEach(
        (nodeId, rows) -> {
          for (TableName name :
              rows.stream().map(DefinitionComparator::readName).distinct().toList()) {
            long primaryCount = itemCounts.get(0).getOrDefault(name, 0L);
            boolean canLoseData =
                aspect.kind() == DefinitionQueries.Kind.STORAGE
                    && itemCounts.stream()
                        .skip(1)
                        .allMatch(counts -> counts.getOrDefault(name, 0L) > primaryCount);
            differences.add(new Difference(name, nodeId, aspect.name(), canLoseData));
          }
        });
    return differences;
  }

  private static TableName readName(RawRow row) {
    return new TableName(row.getString(0), row.getString(1));
  }
}
