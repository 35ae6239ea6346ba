package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.ColumnLayout;
import java.time.LocalDate;
import java.time.YearMonth;

/**
 * Formats MySQL's binary temporal values as SELECT prints them in UTC.
 *
 * <p>A packed value, as JSON stores it, has from the lowest bit up: 24 bits of microseconds, 6 of
 * seconds, 6 of minutes, and the hours. In a packed DATETIME the hours take 5 bits and are followed
 * by 5 bits for the day and by year * 13 + month. A negative TIME is the negated packed value.
 */
final class TemporalFormatter {
  private static final int FRACTION_BITS = 24;
  private static final int SECONDS_PER_DAY = 86_400;
  private static final int[] MICROS_PER_UNIT_BY_SCALE = {
    1_000_000, 100_000, 10_000, 1000, 100, 10, 1
  };

  private TemporalFormatter() {}

  /** Returns the size of a column's fraction: one byte for each two digits. */
  static void formatDate(ByteCursor value, TextBuffer text) {
    int bits = (int) value.readLittleEndian(3);
    appendDate(bits >> 9, (bits >> 5) & 15, bits & 31, text);
  }

  static void formatTime(ByteCursor value, int scale, TextBuffer text) {
    formatPackedTime(readPacked(value, scale), scale, text);
  }

  static void formatDateTime(ByteCursor value, int scale, TextBuffer text) {
    formatPackedDateTime(readPacked(value, scale), scale, text);
  }

  static void formatTimestamp(ByteCursor value, int scale, TextBuffer text) {
    long epochSeconds = value.readBigEndian(Integer.BYTES);
    int fractionBytes = ColumnLayout.getFractionBytes(scale);
    int micros = convertToMicros(value.readBigEndian(fractionBytes), fractionBytes);
    if (epochSeconds == 0) {
      formatPackedDateTime(0, scale, text);
      return;
    }
    LocalDate date = LocalDate.ofEpochDay(epochSeconds / SECONDS_PER_DAY);
    int secondOfDay = (int) (epochSeconds % SECONDS_PER_DAY);
    appendDate(date.getYear(), date.getMonthValue(), date.getDayOfMonth(), text);
    text.appendByte(' ');
    appendTime(secondOfDay / 3600, secondOfDay / 60 % 60, secondOfDay % 60, text);
    appendFraction(micros, scale, text);
  }

  static void formatPackedDate(long packed, TextBuffer text) {
    int yearMonth = (int) (packed >> 46);
    appendDate(yearMonth / 13, yearMonth % 13, (int) (packed >> 41) & 31, text);
  }

  static void formatPackedDateTime(long packed, int scale, TextBuffer text) {
    formatPackedDate(packed, text);
    text.appendByte(' ');
    formatPackedTime(packed & ((1L << 41) - 1), scale, text);
  }

  static void formatPackedTime(long packed, int scale, TextBuffer text) {
    if (packed < 0) {
      text.appendByte('-');
    }
    long magnitude = packed < 0 ? -packed : packed;
    int whole = (int) (magnitude >> FRACTION_BITS);
    appendTime(whole >> 12, (whole >> 6) & 63, whole & 63, text);
    appendFraction((int) (magnitude & ((1 << FRACTION_BITS) - 1)), scale, text);
  }

  /** Returns whether a DATE column's value is a calendar date in year 1 or later. */
  static boolean isValidDate(ByteCursor value) {
    int bits = (int) value.readLittleEndian(3);
    return isValidDate(bits >> 9, (bits >> 5) & 15, bits & 31);
  }

  private static boolean isValidDate(int year, int month, int day) {
    return year > 0 && month > 0 && month <= 12 && YearMonth.of(year, month).isValidDay(day);
  }

  /** Returns whether a DATETIME column's value has a valid date, and no fraction in second 59. */
  static boolean isValidDateTime(ByteCursor value, int scale) {
    long packed = readPacked(value, scale);
    int yearMonth = (int) (packed >> 46);
    boolean canCarry = (packed & ((1 << (FRACTION_BITS + 6)) - 1)) > (59 << FRACTION_BITS);
    return !canCarry && isValidDate(yearMonth / 13, yearMonth % 13, (int) (packed >> 41) & 31);
  }

  /** A TIME or DATETIME column is a big-endian packed value with a shorter fraction and a bias. */
  private static long readPacked(ByteCursor value, int scale) {
    int byteCount = value.getRemaining();
    long signed = value.readBigEndian(byteCount) - (1L << (byteCount * Byte.SIZE - 1));
    long magnitude = signed < 0 ? -signed : signed;
    int fractionBytes = ColumnLayout.getFractionBytes(scale);
    int fractionBits = fractionBytes * Byte.SIZE;
    int micros = convertToMicros(magnitude & ((1L << fractionBits) - 1), fractionBytes);
    long packed = ((magnitude >> fractionBits) << FRACTION_BITS) | micros;
    return signed < 0 ? -packed : packed;
  }

  private static int convertToMicros(long fraction, int fractionBytes) {
    return (int) fraction * MICROS_PER_UNIT_BY_SCALE[2 * fractionBytes];
  }

  private static void appendDate(int year, int month, int day, TextBuffer text) {
    text.appendDigits(year, 4);
    text.appendByte('-');
    text.appendDigits(month, 2);
    text.appendByte('-');
    text.appendDigits(day, 2);
  }

  private static void appendTime(int hours, int minutes, int seconds, TextBuffer text) {
    text.appendDigits(hours, hours < 100 ? 2 : 3);
    text.appendByte(':');
    text.appendDigits(minutes, 2);
    text.appendByte(':');
    text.appendDigits(seconds, 2);
  }

  private static void appendFraction(int micros, int scale, TextBuffer text) {
    if (scale > 0) {
      text.appendByte('.');
      text.appendDigits(micros / MICROS_PER_UNIT_BY_SCALE[scale], scale);
    }
  }
}
