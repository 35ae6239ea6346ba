package io.tidemark.mysql.decode;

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
      case "ALTER TABLE" -> dropsPrimaryKey(tokens);
      case "DROP TABLE", "DROP DATABASE", "DROP SCHEMA" -> true;
      // MySQL also logs CREATE ... IF NOT EXISTS when the object exists.
      case "CREATE TABLE", "CREATE DATABASE", "CREATE SCHEMA" -> !tokens.acceptKeyword("IF");
      default -> false;
    };
  }

  private static boolean dropsPrimaryKey(SqlTokenizer tokens) {
    while (!tokens.isAtEnd()) {
      if (tokens.readKeyword().equals("DROP") && tokens.acceptKeyword("PRIMARY")) {
        return true;
      }
    }
    return false;
  }
}
