package io.tidemark.mysql.sql;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Formats SQL for one DATE, DATETIME or TIMESTAMP column that is exact under every {@code sql_mode}
 * and {@code time_zone}. MySQL refuses a literal such as {@code '2027-02-30'} that another mode has
 * stored, and compares TIMESTAMP values as local times, which can be ambiguous. Such a value is
 * compared as a number, within bounds that select its index range. Each {@code value} is text as
 * MySQL prints it in UTC. Immutable.
 *
 * @param reference the SQL that names the column
 * @param isUtcSession whether the statement runs with {@code time_zone = '+00:00'}
 */
public record DateSql(String reference, Column column, boolean isUtcSession) {
  private static final Pattern VALUE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d[ :.\\d]*");
  private static final Pattern ZERO_VALUE = Pattern.compile("[-0:. ]+");
  private static final int DATE_LENGTH = "YYYY-MM-DD".length();
  private static final int DATETIME_LENGTH = "YYYY-MM-DD hh:mm:ss".length();
  private static final long DAY_SECONDS = 86_400;

  /** Returns whether {@code column} has one of the three types. */
  public static boolean supportsColumn(Column column) {
    return column.type().isTemporal() && column.type() != ColumnType.TIME;
  }

  /**
   * Returns whether {@code value} is neither zero nor in the calendar, so that some modes refuse
   * it.
   */
  public static boolean isInvalidDate(String value) {
    return !ZERO_VALUE.matcher(value).matches()
        && (parseYear(value) == 0
            || parseMonth(value) == 0
            || !YearMonth.of(parseYear(value), parseMonth(value)).isValidDay(parseDay(value)));
  }

  /** Returns the value of the string {@code literal}. */
  public static String unquoteValue(String literal) {
    return literal.substring(1, literal.length() - 1);
  }

  /** Returns whether the session prints the column's values in another zone than UTC. */
  public boolean isLocalTime() {
    return !isUtcSession && column.type() == ColumnType.TIMESTAMP;
  }

  /** Returns whether comparing the column with the string {@code value} can miss or fail. */
  public boolean needsNumber(String value) {
    return isInvalidDate(value) || (isLocalTime() && !ZERO_VALUE.matcher(value).matches());
  }

  /** Returns the expression that gives the column's value as it is printed in UTC. */
  public String formatUtcValue() {
    // CAST ... AT TIME ZONE drops the fractional digits.
    return isLocalTime()
        ? ("IF(%1$s = 0, CONCAT(%2$s), CONCAT(CAST(TIMESTAMP '1970-01-01 00:00:00'"
                + " + INTERVAL %1$s SECOND AS DATETIME(%3$s))))")
            .formatted(formatNumber(), reference, column.scale())
        : reference;
  }

  /** Returns the expression that an INSERT stores as the column's own value. */
  public String formatCopiedValue() {
    return isLocalTime()
        ? "CONCAT(%s, IF(%s = 0, '', '+00:00'))".formatted(formatUtcValue(), formatNumber())
        : reference;
  }

  /** Returns the expression that gives a number in the order of the column's values. */
  public String formatNumber() {
    return column.type() == ColumnType.TIMESTAMP
        ? "UNIX_TIMESTAMP(" + reference + ")"
        : "(" + reference + " + 0)";
  }

  /** Returns the {@link #formatNumber} of {@code value}, or NULL if no TIMESTAMP can hold it. */
  public String formatNumberLiteral(String value) {
    if (column.type() != ColumnType.TIMESTAMP || ZERO_VALUE.matcher(value).matches()) {
      return value.replaceAll("[-: ]", "");
    }
    Long seconds = parseEpochSeconds(value);
    return seconds == null ? "NULL" : seconds + value.substring(DATETIME_LENGTH);
  }

  /**
   * Returns the condition that the column has the relation {@code operator} to {@code value}.
   *
   * @param operator {@code =}, {@code <} or {@code >}
   */
  public String formatComparison(String operator, String value) {
    if (!VALUE.matcher(value).matches()) {
      throw new IllegalArgumentException(
          "column " + column.name() + " cannot hold '" + value + "'");
    }
    if (!needsNumber(value)) {
      String literal = ZERO_VALUE.matcher(value).matches() ? "0" : "'" + value + "'";
      return reference + " " + operator + " " + literal;
    }
    StringJoiner condition = new StringJoiner(" AND ", "(", ")");
    String lowerBound = operator.equals("<") ? null : formatBound(value, false);
    String upperBound = operator.equals(">") ? null : formatBound(value, true);
    if (lowerBound != null) {
      condition.add(reference + " >= " + lowerBound);
    }
    if (upperBound != null) {
      condition.add(reference + " <= " + upperBound);
    }
    String number = formatNumberLiteral(value);
    return number.equals("NULL")
        ? "FALSE"
        : condition.add(formatNumber() + " " + operator + " " + number).toString();
  }

  /** Returns an inclusive bound of {@code value} that every mode accepts, or null for none. */
  private @Nullable String formatBound(String value, boolean isUpper) {
    if (column.type() == ColumnType.TIMESTAMP) {
      Long seconds = parseEpochSeconds(value);
      return seconds == null ? null : formatLocalBound(seconds, isUpper);
    }
    if (parseYear(value) == 0) {
      return isUpper ? "'0001-01-01'" : null;
    }
    LocalDate month = LocalDate.of(parseYear(value), Math.max(1, parseMonth(value)), 1);
    LocalDate nextDate =
        parseMonth(value) == 0 || parseDay(value) == 0 ? month : month.plusMonths(1);
    return "'" + (isUpper ? nextDate : nextDate.minusDays(1)) + "'";
  }

  /**
   * Widens the bound by a change of the zone's offset within a day. A bound stays two days inside
   * the range of TIMESTAMP.
   */
  private static @Nullable String formatLocalBound(long seconds, boolean isUpper) {
    long minSeconds = 2 * DAY_SECONDS;
    long maxSeconds = Integer.MAX_VALUE - minSeconds;
    if (isUpper ? seconds >= maxSeconds : seconds < minSeconds) {
      return null;
    }
    long bound = isUpper ? Math.max(seconds + 1, minSeconds) : Math.min(seconds, maxSeconds);
    return isUpper
        ? "GREATEST(FROM_UNIXTIME(%s), FROM_UNIXTIME(%s) + INTERVAL 1 DAY)"
            .formatted(bound, bound - DAY_SECONDS)
        : "LEAST(FROM_UNIXTIME(%s), FROM_UNIXTIME(%s) - INTERVAL 1 DAY)"
            .formatted(bound, bound + DAY_SECONDS);
  }

  /** Returns null for a value that is not zero, and that no TIMESTAMP can hold. */
  private static @Nullable Long parseEpochSeconds(String value) {
    if (isInvalidDate(value)) {
      return null;
    }
    long seconds =
        LocalDate.parse(value.substring(0, DATE_LENGTH))
            .toEpochSecond(
                LocalTime.parse(value.substring(DATE_LENGTH + 1, DATETIME_LENGTH)), ZoneOffset.UTC);
    return seconds < 1 || seconds > Integer.MAX_VALUE ? null : seconds;
  }

  private static int parseYear(String value) {
    return Integer.parseInt(value, 0, 4, 10);
  }

  private static int parseMonth(String value) {
    return Integer.parseInt(value, 5, 7, 10);
  }

  private static int parseDay(String value) {
    return Integer.parseInt(value, 8, DATE_LENGTH, 10);
  }
}
