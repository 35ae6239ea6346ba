package io.tidemark.mysql.catalog;

import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The signatures of one table's columns, and the inputs of the generated ones. Immutable. */
public final class TableSignature {
  private final Map<String, ColumnSignature> columns = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, Set<String>> inputsByColumn =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private TableSignature(List<ColumnDefinition> definitions, Map<String, String> expressions) {
    definitions.forEach(
        definition -> columns.put(definition.column().name(), ColumnSignature.of(definition, "")));
    // An expression can name any base column, but only the generated columns that precede it.
    for (ColumnDefinition definition : definitions) {
      String name = definition.column().name();
      String expression = expressions.get(name);
      if (expression != null) {
        Set<String> inputs = findInputs(expression);
        inputsByColumn.put(name, inputs);
        columns.put(
            name,
            ColumnSignature.of(
                definition, expression + inputs.stream().map(columns::get).toList()));
      }
    }
  }

  /** Reads the committed definitions of {@code tables}. One that does not exist has no columns. */
  public static Map<TableName, TableSignature> readTables(
      Connection connection, Set<TableName> tables) throws SQLException {
    Map<TableName, TableSignature> signatures = new TreeMap<>();
    var definitions = TableDefinitionReader.readColumns(connection, tables);
    for (TableName table : tables) {
      signatures.put(
          table, readTable(connection, table, definitions.getOrDefault(table, List.of())));
    }
    return signatures;
  }

  private static TableSignature readTable(
      Connection connection, TableName table, List<ColumnDefinition> definitions)
      throws SQLException {
    boolean hasExpressions =
        definitions.stream().anyMatch(column -> column.isVirtual() || column.isStoredGenerated());
    return new TableSignature(
        definitions,
        hasExpressions ? new TableDefinitionReader(connection).readExpressions(table) : Map.of());
  }

  /** Returns the signatures by column name, in which case is ignored. */
  public Map<String, ColumnSignature> getColumns() {
    return Collections.unmodifiableMap(columns);
  }

  /** Returns the columns from which {@code column} is generated, directly or through others. */
  public Set<String> getInputs(String column) {
    return Collections.unmodifiableSet(inputsByColumn.getOrDefault(column, Set.of()));
  }

  private Set<String> findInputs(String expression) {
    Set<String> inputs = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (SqlTokenizer tokens = new SqlTokenizer(expression, 0);
        !tokens.isAtEnd();
        tokens.skipToken()) {
      if (tokens.isBacktickQuoted()) {
        inputs.add(tokens.peekIdentifier());
        inputs.addAll(getInputs(tokens.peekIdentifier()));
      }
    }
    return inputs;
  }
}
