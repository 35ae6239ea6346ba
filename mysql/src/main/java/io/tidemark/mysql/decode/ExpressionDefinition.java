package io.tidemark.mysql.decode;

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
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A generated column, an index expression or an enforced CHECK constraint, as the data dictionary
 * has it. Immutable.
 *
 * @param encodedSql the bytes of the expression, each as one character
 */
record ExpressionDefinition(TableName table, Kind kind, String name, String encodedSql) {
  enum Kind {
    COLUMN,
    CONSTRAINT,
    INDEX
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
      SELECT TABLE_SCHEMA, TABLE_NAME, 'CONSTRAINT', CONVERT(CONSTRAINT_NAME USING utf8mb4),
             CHECK_CLAUSE, 0
      FROM information_schema.TABLE_CONSTRAINTS
        JOIN information_schema.CHECK_CONSTRAINTS USING (CONSTRAINT_SCHEMA, CONSTRAINT_NAME)
      WHERE CONSTRAINT_TYPE = 'CHECK' AND ENFORCED = 'YES' AND %1$s
      ORDER BY kind, ordinal
      """;

  private static final String TABLE_CONDITION = "TABLE_SCHEMA = ? AND TABLE_NAME = ?";
  private static final String INDEX_SQL =
      "SELECT 1 FROM information_schema.STATISTICS WHERE COLUMN_NAME = ? AND " + TABLE_CONDITION;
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
          && !hasResultRow(connection, KEYWORD_SQL, word.toUpperCase(Locale.ROOT))) {
        token.appendReplacement(quotedSql, "`$1`");
      }
    }
    return new ExpressionDefinition(table, kind, name, token.appendTail(quotedSql).toString());
  }

  /** Returns the expression for analysis. A string literal that is not UTF-8 is inexact in it. */
  String getSql() {
    return decodeUtf8(encodedSql);
  }

  /** Returns the exact expression, in which each string literal that is not ASCII is in hex. */
  String getExecutableSql() {
    return decodeUtf8(
        QUOTED_TOKEN
            .matcher(encodedSql)
            .replaceAll(token -> Matcher.quoteReplacement(encodeLiteral(token.group()))));
  }

  String describeSubject() {
    return "%s %s of %s"
        .formatted(kind.name().toLowerCase(Locale.ROOT), quoteIdentifier(name), table);
  }

  /** Returns whether this generated column is part of an index. */
  boolean isIndexed(Connection connection) throws SQLException {
    return hasResultRow(connection, INDEX_SQL, name, table.database(), table.table());
  }

  private static boolean hasResultRow(Connection connection, String sql, String... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(index + 1, parameters[index]);
      }
      try (ResultSet result = statement.executeQuery()) {
        return result.next();
      }
    }
  }

  private static List<ExpressionDefinition> readDefinitions(
      Connection connection, String condition, String... parameters) throws SQLException {
    List<ExpressionDefinition> definitions = new ArrayList<>();
    try (PreparedStatement statement =
        connection.prepareStatement(EXPRESSIONS_SQL.formatted(condition))) {
      // The condition occurs in each of the three query blocks.
      for (int index = 0; index < 3 * parameters.length; index++) {
        statement.setString(index + 1, parameters[index % parameters.length]);
      }
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          definitions.add(
              new ExpressionDefinition(
                  new TableName(result.getString(1), result.getString(2)),
                  Kind.valueOf(result.getString("kind")),
                  result.getString("name"),
                  // The dictionary escapes an expression once more.
                  unescapeText(result.getString("expression"))));
        }
      }
    }
    return definitions;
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
