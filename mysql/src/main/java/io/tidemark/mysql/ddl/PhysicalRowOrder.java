package io.tidemark.mysql.ddl;

import io.tidemark.mysql.sql.SqlTokenizer;

/**
 * The physical order of a table's rows. Without a primary key it is insert order on the primary but
 * commit order on a replica. Stateless.
 */
public final class PhysicalRowOrder {
  private PhysicalRowOrder() {}

  /**
   * Returns whether {@code sql}, which MySQL ran with the bit mask {@code sqlMode}, makes the order
   * equal on all copies: the table is new, empty or sorted by a key.
   */
  public static boolean isResetBy(String sql, long sqlMode) {
    SqlTokenizer tokens = new SqlTokenizer(sql, sqlMode);
    return switch (tokens.readKeyword() + " " + tokens.readKeyword()) {
      case "ALTER TABLE" ->
          containsKeywords(tokens, "DROP", "PRIMARY") && !isSortedBy(sql, sqlMode);
      case "DROP TABLE", "DROP DATABASE", "DROP SCHEMA" -> true;
      // MySQL also logs CREATE ... IF NOT EXISTS when the object exists.
      case "CREATE TABLE", "CREATE DATABASE", "CREATE SCHEMA" -> !tokens.acceptKeyword("IF");
      default -> false;
    };
  }

  /** Returns whether {@code sql} sorts a table, which depends on unlogged session variables. */
  public static boolean isSortedBy(String sql, long sqlMode) {
    SqlTokenizer tokens = new SqlTokenizer(sql, sqlMode);
    return tokens.acceptKeyword("ALTER")
        && tokens.acceptKeyword("TABLE")
        && containsKeywords(tokens, "ORDER", "BY");
  }

  private static boolean containsKeywords(SqlTokenizer tokens, String first, String second) {
    while (!tokens.isAtEnd()) {
      if (tokens.readKeyword().equals(first) && tokens.acceptKeyword(second)) {
        return true;
      }
    }
    return false;
  }
}
