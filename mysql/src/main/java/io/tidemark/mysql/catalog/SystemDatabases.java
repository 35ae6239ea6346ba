package io.tidemark.mysql.catalog;

import java.util.List;

/**
 * MySQL's own databases. They hold password hashes, so events and reads exclude them. Thread-safe.
 */
public final class SystemDatabases {
  private static final List<String> NAMES =
      List.of("mysql", "sys", "information_schema", "performance_schema");

  /** The names as the operand of an SQL {@code IN}. */
  public static final String SQL_LIST = "('" + String.join("', '", NAMES) + "')";

  private SystemDatabases() {}

  /** Returns whether {@code database}, as the server stores the name, is a system database. */
  public static boolean contains(String database) {
    return NAMES.contains(database);
  }
}
