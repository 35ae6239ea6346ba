package io.tidemark.mysql.sql;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The server's {@code sql_mode} and {@code time_zone}, under which the node must evaluate a table's
 * expressions. MySQL also keeps some modes of the session that opens a table, and applies them to
 * the later reads and writes of other sessions. Stateless.
 */
public final class ServerDefaults {
  /** The modes that concern dates and arithmetic, as an SQL expression. No strict mode is set. */
  public static final String VALUE_MODES_SQL =
      formatModes(
          "NO_ZERO_DATE",
          "NO_ZERO_IN_DATE",
          "ALLOW_INVALID_DATES",
          "TIME_TRUNCATE_FRACTIONAL",
          "NO_UNSIGNED_SUBTRACTION");

  /** All modes that an open table keeps, as an SQL expression. */
  public static final String TABLE_MODES_SQL =
      "CONCAT_WS(',', " + VALUE_MODES_SQL + ", " + formatModes("NO_BACKSLASH_ESCAPES") + ")";

  private ServerDefaults() {}

  /**
   * Returns the optimizer hint that gives a statement of a UTC session the server's zone, or an
   * empty string if that is UTC.
   */
  public static String readZoneHint(Statement statement) throws SQLException {
    try (ResultSet result = statement.executeQuery("SELECT QUOTE(@@global.time_zone)")) {
      result.next();
      String zone = result.getString(1);
      return zone.equals("'+00:00'") ? "" : "SET_VAR(time_zone = " + zone + ")";
    }
  }

  /** Returns the start of a query with {@code hints}, which can be blank. */
  public static String formatSelect(String hints) {
    return hints.isBlank() ? "SELECT " : "SELECT /*+ " + hints + " */ ";
  }

  private static String formatModes(String... names) {
    return Stream.of(names)
        .map("IF(FIND_IN_SET('%1$s', @@global.sql_mode), '%1$s', NULL)"::formatted)
        .collect(Collectors.joining(", ", "CONCAT_WS(',', ", ")"));
  }
}
