package io.tidemark.mysql.decode;

import static io.tidemark.protocol.row.TableName.quoteIdentifier;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.protocol.row.TableName;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * An expression that replicas evaluate again for each row, and that depends on the writer's
 * session. Immutable.
 *
 * @param subject names the stored or indexed generated column, index or CHECK constraint
 */
public record DependentExpression(String subject, String sql, SessionDependency dependency) {
  /** The placeholder is a condition on the table. Columns come first, in table order. */
  private static final String EXPRESSIONS_SQL =
      """
      SELECT TABLE_SCHEMA, TABLE_NAME, 'column' kind, CONVERT(COLUMN_NAME USING utf8mb4) name,
             GENERATION_EXPRESSION expression, ORDINAL_POSITION ordinal
      FROM information_schema.COLUMNS WHERE GENERATION_EXPRESSION <> '' AND %1$s
      UNION ALL
      SELECT TABLE_SCHEMA, TABLE_NAME, 'index', CONVERT(INDEX_NAME USING utf8mb4), EXPRESSION, 0
      FROM information_schema.STATISTICS WHERE EXPRESSION IS NOT NULL AND %1$s
      UNION ALL
      SELECT TABLE_SCHEMA, TABLE_NAME, 'constraint', CONVERT(CONSTRAINT_NAME USING utf8mb4),
             CHECK_CLAUSE, 0
      FROM information_schema.TABLE_CONSTRAINTS
        JOIN information_schema.CHECK_CONSTRAINTS USING (CONSTRAINT_SCHEMA, CONSTRAINT_NAME)
      WHERE CONSTRAINT_TYPE = 'CHECK' AND ENFORCED = 'YES' AND %1$s
      ORDER BY kind, ordinal
      """;

  private static final String TABLE_CONDITION = "TABLE_SCHEMA = ? AND TABLE_NAME = ?";
  private static final String INDEX_SQL =
      "SELECT 1 FROM information_schema.STATISTICS WHERE COLUMN_NAME = ? AND " + TABLE_CONDITION;

  private record Definition(TableName table, String kind, String name, String sql) {}

  public String describeProblem() {
    return subject + " " + dependency.getCause();
  }

  /** Returns the tables with any generated column, index expression or CHECK constraint. */
  public static List<TableName> listTablesWithExpressions(Connection connection)
      throws SQLException {
    return readDefinitions(connection, "TABLE_SCHEMA NOT IN " + SystemDatabases.SQL_LIST).stream()
        .map(Definition::table)
        .distinct()
        .toList();
  }

  /** Returns the session-dependent expressions of {@code tables}, which need not exist. */
  public static List<DependentExpression> findInTables(
      Connection connection, List<TableName> tables) throws SQLException {
    List<DependentExpression> expressions = new ArrayList<>();
    for (TableName table : tables) {
      expressions.addAll(findInTable(connection, table));
    }
    return expressions;
  }

  private static List<DependentExpression> findInTable(Connection connection, TableName table)
      throws SQLException {
    List<ColumnDefinition> columns = ColumnDefinition.readColumns(connection, table);
    ExpressionAnalyzer analyzer =
        new ExpressionAnalyzer(columns.stream().map(ColumnDefinition::column).toList());
    List<DependentExpression> expressions = new ArrayList<>();
    for (Definition definition :
        readDefinitions(connection, TABLE_CONDITION, table.database(), table.table())) {
      SessionDependency dependency;
      boolean isVirtual = false;
      if (definition.kind().equals("column")) {
        ColumnDefinition column =
            columns.get(ColumnDefinition.getColumnIndex(columns, definition.name()));
        isVirtual = column.isVirtual();
        dependency = analyzer.analyzeColumn(column.column(), definition.sql());
      } else if (definition.kind().equals("index")) {
        dependency = analyzer.analyzeIndex(definition.sql());
      } else {
        dependency = analyzer.analyzeConstraint(definition.sql());
      }
      if (dependency != null && (!isVirtual || isIndexed(connection, definition))) {
        String subject =
            "%s %s of %s".formatted(definition.kind(), quoteIdentifier(definition.name()), table);
        expressions.add(new DependentExpression(subject, definition.sql(), dependency));
      }
    }
    return expressions;
  }

  private static List<Definition> readDefinitions(
      Connection connection, String condition, String... parameters) throws SQLException {
    List<Definition> definitions = new ArrayList<>();
    try (PreparedStatement statement =
        connection.prepareStatement(EXPRESSIONS_SQL.formatted(condition))) {
      // The condition occurs in each of the three query blocks.
      for (int index = 0; index < 3 * parameters.length; index++) {
        statement.setString(index + 1, parameters[index % parameters.length]);
      }
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          definitions.add(
              new Definition(
                  new TableName(result.getString(1), result.getString(2)),
                  result.getString("kind"),
                  result.getString("name"),
                  unescapeExpression(result.getString("expression"))));
        }
      }
    }
    return definitions;
  }

  /** The dictionary escapes an expression once more, and shows each UTF-8 byte as a character. */
  private static String unescapeExpression(String text) {
    byte[] bytes = text.replaceAll("\\\\([\\\\'])", "$1").getBytes(StandardCharsets.ISO_8859_1);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static boolean isIndexed(Connection connection, Definition column) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(INDEX_SQL)) {
      statement.setString(1, column.name());
      statement.setString(2, column.table().database());
      statement.setString(3, column.table().table());
      try (ResultSet result = statement.executeQuery()) {
        return result.next();
      }
    }
  }
}
