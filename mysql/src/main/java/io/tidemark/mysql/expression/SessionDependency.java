package io.tidemark.mysql.expression;

import java.util.Set;

/** A way in which an expression depends on a session variable that the binlog can omit. */
public enum SessionDependency {
  TIMESTAMP_CONVERSION(
      "converts a TIMESTAMP or a Unix time in the writer's time_zone", "use DATETIME columns"),
  TEXT_CONVERSION(
      "converts text, which can have a zone offset, to the writer's time_zone",
      "parse the text with STR_TO_DATE"),
  DIVISION(
      "divides with the writer's div_precision_increment",
      "multiply, use DIV, or cast an operand to DOUBLE"),
  WEEK_FORMAT("uses the session's default_week_format", "use WEEK(date, mode)"),
  LOCALE("names a day or month in the writer's lc_time_names", "use a numeric format"),
  ESCAPE_SEQUENCE(
      "has a string with a quote, a backslash or a control character, which a session with NO_BACKSLASH_ESCAPES misreads when it opens the table",
      "write that string as CONVERT(0x... USING utf8mb4)"),
  ENCRYPTION_MODE("uses the writer's block_encryption_mode", "encrypt in the INSERT statement");

  /** MySQL takes these from the session that opens a table, and reuses it for other sessions. */
  static final Set<SessionDependency> BOUND_AT_TABLE_OPEN =
      Set.of(DIVISION, LOCALE, ESCAPE_SEQUENCE);

  private final String cause;
  private final String fix;

  SessionDependency(String cause, String fix) {
    this.cause = cause;
    this.fix = fix;
  }

  public String getCause() {
    return cause + ", so replicas could compute another value";
  }

  public String getFix() {
    return fix + ", or move the expression into a trigger";
  }
}
