package io.tidemark.mysql.ddl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.sql.ServerDefaults;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the statement that recreates a table exactly. Its strings have one character for each byte,
 * because a literal in an expression need not be UTF-8. Stateless.
 */
public final class CreateTableReader {
  private static final String SESSION_SQL =
      "SET sql_mode = "
          + ServerDefaults.VALUE_MODES_SQL
          + ", sql_quote_show_create = 1, character_set_results = NULL,"
          + " time_zone = '+00:00'";
  private static final String UTC_OFFSET = "+00:00";
  private static final String OPTIONS_SQL =
      "SELECT TABLE_COLLATION, CREATE_OPTIONS, QUOTE(TABLE_COMMENT) FROM information_schema.TABLES"
          + " WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND TABLE_TYPE = 'BASE TABLE'";
  private static final String COLUMNS_START = " (\n  ";
  private static final String ROWS_FOLLOW = " START TRANSACTION";
  private static final String LITERAL = "(?:'[^']*+')++";
  private static final Pattern LABEL = Pattern.compile(LITERAL);

  /** The text up to the end of the column list, which a name or a comment can also contain. */
  private static final Pattern THROUGH_COLUMNS =
      Pattern.compile("(?s)^(?:[^`'\\n]++|`[^`]*+`|'(?:[^'\\\\]++|\\\\.)*+'|\\n(?!\\)))*+\\n\\)");

  /** Only the labels can have a question mark that stands for a character above U+FFFF. */
  private static final Pattern LABELED_COLUMN =
      Pattern.compile(
          ("(?<=\\n  )(?<name>(?:`[^`]*+`)++) (?<type>enum|set)\\((?<labels>(?:%1$s,?)++)\\)"
                  + "(?:(?<options>[\\w ]*?) DEFAULT (?:%1$s|0x\\w+))?")
              .formatted(LITERAL));

  /** A TIMESTAMP column up to the closing quote of its constant default, unless that is zero. */
  private static final Pattern TIMESTAMP_DEFAULT =
      Pattern.compile("\\n  (?:`[^`]*+`)++ timestamp[\\w ()/*!]*? DEFAULT '[12][-\\d :.]++(?=')");

  private CreateTableReader() {}

  /**
   * Returns the replacement of the generated {@code CREATE TABLE} in {@code ddl}. It waits until
   * that statement commits, and then precedes any later DDL of the table.
   */
  public static byte[] readStatement(Connection connection, DdlStatement ddl) throws SQLException {
    TableName table = ddl.getTables().get(0);
    String loggedSql = ddl.getQuery().getStatement(ISO_8859_1);
    String prefix =
        loggedSql.startsWith("CREATE TABLE IF NOT EXISTS ")
            ? "CREATE TABLE IF NOT EXISTS "
            : "CREATE TABLE ";
    StringBuilder sql =
        new StringBuilder(new String((prefix + table.toSql()).getBytes(UTF_8), ISO_8859_1));
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(SESSION_SQL);
      String definition = readDefinition(statement, table);
      if (!UTC_OFFSET.equals(ddl.getQuery().getTimeZone())) {
        // An applier parses the text in the writer's zone, whose local times can be ambiguous.
        definition = TIMESTAMP_DEFAULT.matcher(definition).replaceAll("$0" + UTC_OFFSET);
      }
      Matcher column = LABELED_COLUMN.matcher(definition);
      while (column.find()) {
        if (column.group("labels").contains("?")) {
          column.appendReplacement(
              sql, Matcher.quoteReplacement(readExactColumn(statement, table, column)));
        }
      }
      column.appendTail(sql);
    }
    // It is a table option, so it must precede a partition clause.
    String option = startsTransaction(ddl.getQuery().createTokenizer()) ? ROWS_FOLLOW : "";
    return THROUGH_COLUMNS.matcher(sql).replaceFirst("$0" + option).getBytes(ISO_8859_1);
  }

  /**
   * Returns the options of {@code table} as ordinary text, or none if it does not exist. Unlike
   * {@link #readStatement}, it sees a table whose creation has not committed yet.
   */
  public static String readUncommittedOptions(Connection connection, TableName table)
      throws SQLException {
    int isolationLevel = connection.getTransactionIsolation();
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
    try (PreparedStatement statement = connection.prepareStatement(OPTIONS_SQL)) {
      statement.setString(1, table.database());
      statement.setString(2, table.table());
      ResultSet result = statement.executeQuery();
      if (!result.next()) {
        return "";
      }
      String options = result.getString(2).replace("partitioned", "").replace('"', '\'');
      return "COLLATE=%s COMMENT=%s %s"
          .formatted(result.getString(1), result.getString(3), options)
          .strip();
    } finally {
      connection.setTransactionIsolation(isolationLevel);
    }
  }

  private static boolean startsTransaction(SqlTokenizer tokens) {
    while (!tokens.isAtEnd()) {
      if (tokens.readKeyword().equals("START") && tokens.acceptKeyword("TRANSACTION")) {
        return true;
      }
    }
    return false;
  }

  /** Returns the part of SHOW CREATE TABLE after the name, which lacks the database. */
  private static String readDefinition(Statement statement, TableName table) throws SQLException {
    try (ResultSet result = statement.executeQuery("SHOW CREATE TABLE " + table.toSql())) {
      result.next();
      String sql = new String(result.getBytes(2), ISO_8859_1);
      return sql.substring(sql.indexOf('`' + COLUMNS_START) + 1);
    }
  }

  /** Returns {@code column} with hexadecimal labels, read by storing each in a copy of it. */
  private static String readExactColumn(Statement statement, TableName table, Matcher column)
      throws SQLException {
    long labelCount = LABEL.matcher(column.group("labels")).results().count();
    String operation = column.group("type").equals("set") ? "1 << " : "1 + ";
    StringJoiner rows = new StringJoiner("), (", "(", ")");
    for (int index = 0; index < labelCount; index++) {
      rows.add(operation + index);
    }
    String options = column.group("options");
    if (options != null) {
      rows.add("DEFAULT");
    }
    String name = new String(column.group("name").getBytes(ISO_8859_1), UTF_8);
    String copy = new TableName(table.database(), "tidemark_labels").toSql();
    List<String> values = new ArrayList<>();
    statement.execute(
        "CREATE TEMPORARY TABLE %s (id INT AUTO_INCREMENT PRIMARY KEY) SELECT %s label FROM %s LIMIT 0"
            .formatted(copy, name, table.toSql()));
    try {
      statement.execute("INSERT INTO " + copy + " (label) VALUES " + rows);
      try (ResultSet result =
          statement.executeQuery("SELECT HEX(label) FROM " + copy + " ORDER BY id")) {
        while (result.next()) {
          values.add("x'" + result.getString(1) + "'");
        }
      }
    } finally {
      statement.execute("DROP TEMPORARY TABLE " + copy);
    }
    String suffix = options == null ? "" : options + " DEFAULT " + values.remove(values.size() - 1);
    return "%s %s(%s)%s"
        .formatted(column.group("name"), column.group("type"), String.join(",", values), suffix);
  }
}
