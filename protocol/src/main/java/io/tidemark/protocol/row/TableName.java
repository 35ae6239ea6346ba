package io.tidemark.protocol.row;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The case-sensitive name of a table and of its database. Immutable. */
public record TableName(String database, String table) implements Comparable<TableName> {
  private static final int MAX_TEXT_LENGTH = 300;
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("(`(?:[^`]|``)+`|[^.`][^.]*)\\.(`(?:[^`]|``)+`|[^`].*)", Pattern.DOTALL);

  /**
   * Parses {@code database.table}. Either part may be quoted with backticks, which a database name
   * that contains a dot requires.
   *
   * @throws IllegalArgumentException if {@code text} is not a qualified table name
   */
  public static TableName parse(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          "table name has " + text.length() + " characters; the limit is " + MAX_TEXT_LENGTH);
    }
    // Consumers name tables in every read, and the pattern costs more than the rest of a request.
    int dotIndex = text.indexOf('.');
    if (dotIndex > 0 && dotIndex < text.length() - 1 && text.indexOf('`') < 0) {
      return new TableName(text.substring(0, dotIndex), text.substring(dotIndex + 1));
    }
    Matcher matcher = QUALIFIED_NAME.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "table name '" + text + "' does not have the form database.table");
    }
    return new TableName(unquoteIdentifier(matcher.group(1)), unquoteIdentifier(matcher.group(2)));
  }

  /** Returns {@code identifier} as a quoted MySQL identifier. */
  public static String quoteIdentifier(String identifier) {
    return '`' + identifier.replace("`", "``") + '`';
  }

  private static String unquoteIdentifier(String text) {
    return text.startsWith("`") ? text.substring(1, text.length() - 1).replace("``", "`") : text;
  }

  /** Returns {@code database.*}, which selects all tables of the database in a subscription. */
  public TableName toWildcard() {
    return new TableName(database, "*");
  }

  /** Returns the name with both parts quoted, for use in SQL. */
  public String toSql() {
    return quoteIdentifier(database) + '.' + quoteIdentifier(table);
  }

  @Override
  public int compareTo(TableName other) {
    int order = database.compareTo(other.database);
    return order != 0 ? order : table.compareTo(other.table);
  }

  /** Returns the form that {@link #parse} accepts, with quotes only where they are required. */
  @Override
  public String toString() {
    boolean needsQuotes =
        database.contains(".") || database.startsWith("`") || table.startsWith("`");
    return needsQuotes ? toSql() : database + '.' + table;
  }
}
