package io.tidemark.mysql.decode;

import java.util.Set;

/**
 * How a DDL statement relates to the physical order of a table's rows. Without a primary key that
 * order is insert order on the primary but commit order on a replica. Immutable.
 */
public enum RowOrderEffect {
  /** The statement adds an AUTO_INCREMENT column, which each copy fills in its physical order. */
  NUMBERS_ROWS,
  /** Afterwards the order is equal on all copies: the table is new, empty or sorted by a key. */
  RESETS_ORDER,
  NONE;

  private static final Set<String> NON_COLUMN_KEYWORDS =
      Set.of(
          "INDEX",
          "KEY",
          "UNIQUE",
          "PRIMARY",
          "FOREIGN",
          "CONSTRAINT",
          "FULLTEXT",
          "SPATIAL",
          "CHECK",
          "PARTITION");

  /** Classifies {@code sql}, which MySQL ran with the bit mask {@code sqlMode}. */
  public static RowOrderEffect fromStatement(String sql, long sqlMode) {
    SqlTokenizer tokens = new SqlTokenizer(sql, sqlMode);
    return switch (tokens.readKeyword() + " " + tokens.readKeyword()) {
      case "ALTER TABLE" -> parseAlterTable(tokens);
      case "DROP TABLE", "DROP DATABASE", "DROP SCHEMA" -> RESETS_ORDER;
      // MySQL also logs CREATE ... IF NOT EXISTS when the object exists.
      case "CREATE TABLE", "CREATE DATABASE", "CREATE SCHEMA" ->
          tokens.acceptKeyword("IF") ? NONE : RESETS_ORDER;
      default -> NONE;
    };
  }

  private static RowOrderEffect parseAlterTable(SqlTokenizer tokens) {
    boolean numbersRows = false;
    while (!tokens.isAtEnd()) {
      String keyword = tokens.readKeyword();
      if (keyword.equals("DROP") && tokens.acceptKeyword("PRIMARY")) {
        return RESETS_ORDER;
      }
      if (keyword.equals("ADD")) {
        numbersRows |= parseAddClause(tokens);
      }
    }
    return numbersRows ? NUMBERS_ROWS : NONE;
  }

  /** Consumes the clause after ADD, and returns whether it adds an AUTO_INCREMENT column. */
  static boolean parseAddClause(SqlTokenizer tokens) {
    tokens.acceptKeyword("COLUMN");
    boolean isList = tokens.acceptKeyword("(");
    boolean hasAutoIncrement = false;
    do {
      hasAutoIncrement |= parseDefinition(tokens);
    } while (isList && tokens.acceptKeyword(","));
    tokens.acceptKeyword(")");
    return hasAutoIncrement;
  }

  /** Consumes one definition, and returns whether it defines an AUTO_INCREMENT column. */
  static boolean parseDefinition(SqlTokenizer tokens) {
    boolean isColumn = !NON_COLUMN_KEYWORDS.contains(tokens.readKeyword());
    boolean hasAutoIncrement = false;
    int depth = 0;
    while (!tokens.isAtEnd() && (depth > 0 || !Set.of(",", ")").contains(tokens.peekKeyword()))) {
      switch (tokens.readKeyword()) {
        case "(" -> depth++;
        case ")" -> depth--;
        case "AFTER", "CONSTRAINT", "REFERENCES" ->
            tokens.skipToken(); // A name, possibly "serial".
        case "AUTO_INCREMENT", "SERIAL" -> hasAutoIncrement |= depth == 0;
        default -> {}
      }
    }
    return isColumn && hasAutoIncrement;
  }
}
