package io.tidemark.protocol.row;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.Temporal;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between {@code java.time} values and the text that MySQL prints for temporal types. */
final class TemporalText {
  private static final String DATE = "\\d{4}-(?:0\\d|1[0-2])-(?:[0-2]\\d|3[01])";
  private static final String FRACTION = "(?:\\.(?<fraction>\\d{1,6}))?";
  private static final Pattern DATE_PATTERN = Pattern.compile(DATE);
  private static final Pattern DATETIME_PATTERN =
      Pattern.compile("(?<whole>" + DATE + "[ T](?:[01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d)" + FRACTION);
  private static final Pattern TIME_PATTERN =
      Pattern.compile(
          "(?<whole>(?<sign>-?)(?<hours>[1-7]?\\d\\d|8[0-2]\\d|83[0-8])"
              + ":(?<minutes>[0-5]\\d):(?<seconds>[0-5]\\d))"
              + FRACTION);

  private TemporalText() {}

  static String formatTemporal(Temporal value) {
    if (value instanceof LocalDate date) {
      return date.toString();
    } else if (value instanceof LocalTime) {
      return DateTimeFormatter.ISO_LOCAL_TIME.format(value);
    } else if (value instanceof LocalDateTime) {
      return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(value).replace('T', ' ');
    } else if (value instanceof Instant instant) {
      return formatTemporal(LocalDateTime.ofInstant(instant, ZoneOffset.UTC));
    }
    throw RowWriter.createUnsupportedTypeException(value);
  }

  static LocalDateTime parseDateTime(String text) {
    return LocalDateTime.parse(text.replace(' ', 'T'));
  }

  static Duration parseTime(String text) {
    return Duration.parse(
        matchTime(text).replaceFirst("${sign}PT${hours}H${minutes}M${seconds}.${fraction}S"));
  }

  /**
   * Returns {@code text} with the fractional digits of {@code column}. Significant digits beyond
   * the column's scale are kept, so that such a key matches no row instead of a rounded one.
   */
  static String normalizeText(Column column, String text) {
    if (column.type() == ColumnType.DATE) {
      return matchText(DATE_PATTERN, text, "YYYY-MM-DD").group();
    }
    Matcher matcher =
        column.type() == ColumnType.TIME
            ? matchTime(text)
            : matchText(DATETIME_PATTERN, text, "YYYY-MM-DD hh:mm:ss[.ffffff]");
    String fraction =
        Objects.requireNonNullElse(matcher.group("fraction"), "").replaceFirst("0+$", "");
    String whole = matcher.group("whole").replace('T', ' ');
    if (fraction.isEmpty() && whole.equals("-00:00:00")) {
      whole = "00:00:00";
    }
    fraction += "0".repeat(Math.max(0, column.scale() - fraction.length()));
    return fraction.isEmpty() ? whole : whole + '.' + fraction;
  }

  private static Matcher matchTime(String text) {
    return matchText(TIME_PATTERN, text, "[-]hh:mm:ss[.ffffff]");
  }

  private static Matcher matchText(Pattern pattern, String text, String expectedFormat) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected the format " + expectedFormat);
    }
    return matcher;
  }
}
