package io.tidemark.mysql.expression;

import static io.tidemark.protocol.row.TableName.quoteIdentifier;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A generated column, an index expression or an enforced CHECK constraint, as the data dictionary
 * has it. Immutable.
 *
 * @param encodedSql the bytes of the expression, each as one character
 * @param isIndexed whether it is a generated column that is part of an index
 */
public record ExpressionDefinition(
    TableName table, Kind kind, String name, String encodedSql, boolean isIndexed) {
  /** The schema object that has the expression. */
  public enum Kind {
    COLUMN,
    CONSTRAINT,
    INDEX
  }

  private interface RowHandler {
    void handleRow(ResultSet row) throws SQLException;
  }

  /** The placeholder is a condition on the table. Columns come first, in table order. */
  private static final String EXPRESSIONS_SQL =
      """
      SELECT TABLE_SCHEMA, TABLE_NAME, 'COLUMN' kind, CONVERT(COLUMN_NAME USING utf8mb4) name,
             GENERATION_EXPRESSION expression, ORDINAL_POSITION ordinal
      FROM information_schema.COLUMNS WHERE GENERATION_EXPRESSION <> '' AND %1$s
      UNION ALL
      SELECT TABLE_SCHEMA, TABLE_NAME, 'INDEX', CONVERT(INDEX_NAME USING utf8mb4), EXPRESSION, 0
      FROM information_schema.STATISTICS WHERE EXPRESSION IS NOT NULL AND %1$s
      UNION ALL
      SELECT TABLE_SCHEMA, TABLE_NAME, 'CONSTRAINT', CONVERT(CONSTRAINT_NAME USING utf8mb4), NULL, 0
      FROM information_schema.TABLE_CONSTRAINTS
      WHERE CONSTRAINT_TYPE = 'CHECK' AND ENFORCED = 'YES' AND %1$s
      ORDER BY kind, ordinal
      """;

  /** MySQL's join with TABLE_CONSTRAINTS is quadratic in the number of a database's tables. */
  private static final String CHECK_CLAUSES_SQL =
      """
      SELECT CONSTRAINT_NAME, CHECK_CLAUSE FROM information_schema.CHECK_CONSTRAINTS
      WHERE CONSTRAINT_SCHEMA = ?
      """;

  private static final String INDEXED_COLUMNS_SQL =
      """
      SELECT TABLE_SCHEMA, TABLE_NAME, COLUMN_NAME FROM information_schema.STATISTICS
      WHERE COLUMN_NAME IS NOT NULL AND %s
      """;

  private static final String TABLE_CONDITION = "TABLE_SCHEMA = ? AND TABLE_NAME = ?";
  private static final Pattern QUOTED_TOKEN = Pattern.compile("(?s)`[^`]*`|'(?:[^'\\\\]|\\\\.)*+'");

  /** Group 1 is a word that names no function, character set or collation. */
  private static final Pattern QUOTED_TOKEN_OR_WORD =
      Pattern.compile(
          QUOTED_TOKEN
              + "|(?:charset|character set|using|collate) \\w+|([\\w$\\x80-\\xff]++)(?![('])");

  private static final String KEYWORD_SQL =
      "SELECT 1 FROM information_schema.KEYWORDS WHERE CAST(WORD AS BINARY) = ?";
  private static final Pattern ESCAPE_SEQUENCE = Pattern.compile("(?s)\\\\(.)");
  private static final Map<String, String> CONTROL_CHARACTERS =
      Map.of("0", "\0", "n", "\n", "r", "\r", "Z", "\032");

  /** Returns the definitions of all user tables. */
  static List<ExpressionDefinition> readAll(Connection connection) throws SQLException {
    return readDefinitions(connection, "TABLE_SCHEMA NOT IN " + SystemDatabases.SQL_LIST);
  }

  /** Returns the definitions of {@code table}, which need not exist. */
  static List<ExpressionDefinition> readTable(Connection connection, TableName table)
      throws SQLException {
    return readDefinitions(connection, TABLE_CONDITION, table.database(), table.table());
  }

  /**
   * Returns this definition with every column name quoted. After DDL with {@code
   * sql_quote_show_create = 0}, the dictionary quotes only keywords and names with special
   * characters.
   */
  ExpressionDefinition quoteColumnNames(Connection connection, List<Column> columns)
      throws SQLException {
    StringBuilder quotedSql = new StringBuilder();
    Matcher token = QUOTED_TOKEN_OR_WORD.matcher(encodedSql);
    while (token.find()) {
      String word = decodeUtf8(token.group());
      if (token.group(1) != null
          && columns.stream().map(Column::name).anyMatch(word::equalsIgnoreCase)
          && !isKeyword(connection, word)) {
        token.appendReplacement(quotedSql, "`$1`");
      }
    }
    return new ExpressionDefinition(
        table, kind, name, token.appendTail(quotedSql).toString(), isIndexed);
  }

  /** Returns the expression for analysis. A string literal that is not UTF-8 is inexact in it. */
  String getSql() {
    return decodeUtf8(encodedSql);
  }

  /** Returns the exact expression, in which each string literal that is not ASCII is in hex. */
  public String getExecutableSql() {
    return decodeUtf8(
        QUOTED_TOKEN
            .matcher(encodedSql)
            .replaceAll(token -> Matcher.quoteReplacement(encodeLiteral(token.group()))));
  }

  public String describeSubject() {
    return "%s %s of %s"
        .formatted(kind.name().toLowerCase(Locale.ROOT), quoteIdentifier(name), table);
  }

  private static boolean isKeyword(Connection connection, String word) throws SQLException {
    List<Integer> matches = new ArrayList<>();
    executeQuery(
        connection,
        KEYWORD_SQL,
        List.of(word.toUpperCase(Locale.ROOT)),
        row -> matches.add(row.getInt(1)));
    return !matches.isEmpty();
  }

  private static List<ExpressionDefinition> readDefinitions(
      Connection connection, String condition, String... parameters) throws SQLException {
    record DictionaryRow(TableName table, Kind kind, String name, @Nullable String expression) {}
    List<DictionaryRow> rows = new ArrayList<>();
    // The condition occurs in each of the three query blocks.
    List<String> repeatedParameters =
        Stream.of(parameters, parameters, parameters).flatMap(Stream::of).toList();
    executeQuery(
        connection,
        EXPRESSIONS_SQL.formatted(condition),
        repeatedParameters,
        row ->
            rows.add(
                new DictionaryRow(
                    readTableName(row),
                    Kind.valueOf(row.getString("kind")),
                    row.getString("name"),
                    row.getString("expression"))));
    Set<Map.Entry<TableName, String>> indexedColumns = new HashSet<>();
    if (rows.stream().anyMatch(row -> row.kind() == Kind.COLUMN)) {
      executeQuery(
          connection,
          INDEXED_COLUMNS_SQL.formatted(condition),
          List.of(parameters),
          row -> indexedColumns.add(Map.entry(readTableName(row), row.getString(3))));
    }
    Map<String, Map<String, String>> clausesByDatabase = new HashMap<>();
    List<ExpressionDefinition> definitions = new ArrayList<>();
    for (DictionaryRow row : rows) {
      String expression = row.expression();
      if (row.kind() == Kind.CONSTRAINT) {
        expression =
            loadCheckClauses(connection, row.table().database(), clausesByDatabase).get(row.name());
      }
      if (expression == null) {
        throw new SQLTransientException(
            "constraint '" + row.name() + "' was changed by concurrent DDL");
      }
      boolean isIndexed =
          row.kind() == Kind.COLUMN && indexedColumns.contains(Map.entry(row.table(), row.name()));
      // The dictionary escapes an expression once more.
      definitions.add(
          new ExpressionDefinition(
              row.table(), row.kind(), row.name(), unescapeText(expression), isIndexed));
    }
    return definitions;
  }

  /** Returns the clauses of {@code database} by constraint name, from {@code cache} if present. */
  private static Map<String, String> loadCheckClauses(
      Connection connection, String database, Map<String, Map<String, String>> cache)
      throws SQLException {
    Map<String, String> cachedClauses = cache.get(database);
    if (cachedClauses != null) {
      return cachedClauses;
    }
    Map<String, String> clauses = new HashMap<>();
    executeQuery(
        connection,
        CHECK_CLAUSES_SQL,
        List.of(database),
        row -> clauses.put(row.getString(1), row.getString(2)));
    cache.put(database, clauses);
    return clauses;
  }

  private static TableName readTableName(ResultSet row) throws SQLException {
    return new TableName(row.getString(1), row.getString(2));
  }

  private static void executeQuery(
      Connection connection, String sql, List<String> parameters, RowHandler handler)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.size(); index++) {
        statement.setString(index + 1, parameters.get(index));
      }
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          handler.handleRow(result);
        }
      }
    }
  }

  private static String encodeLiteral(String token) {
    if (token.startsWith("`") || token.chars().allMatch(character -> character < 0x80)) {
      return token;
    }
    String value = unescapeText(token.substring(1, token.length() - 1));
    return " x'" + HexFormat.of().formatHex(value.getBytes(ISO_8859_1)) + "'";
  }

  private static String unescapeText(String text) {
    return ESCAPE_SEQUENCE
        .matcher(text)
        .replaceAll(escape -> CONTROL_CHARACTERS.getOrDefault(escape.group(1), "$1"));
  }

  private static String decodeUtf8(String encoded) {
    return new String(encoded.getBytes(ISO_8859_1), UTF_8);
  }
}
