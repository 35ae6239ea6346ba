package io.tidemark.mysql.gtid;

import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** Parses and validates the components of a GTID. Stateless. */
final class GtidSyntax {
  private static final Pattern UUID_PATTERN =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern TAG_PATTERN = Pattern.compile("[a-z_][a-z0-9_]{0,31}");
  private static final Pattern NUMBER_PATTERN = Pattern.compile("[0-9]{1,19}");
  private static final String NUMBER_RANGE = "an integer from 1 to " + Gtid.MAX_NUMBER;
  private static final int MAX_QUOTED_LENGTH = 100;

  private GtidSyntax() {}

  static UUID parseUuid(String text) {
    String stripped = text.strip();
    if (!UUID_PATTERN.matcher(stripped).matches()) {
      throw createError("GTID server UUID", text, "32 hexadecimal digits as 8-4-4-4-12");
    }
    return UUID.fromString(stripped);
  }

  static String parseTag(String text) {
    String tag = text.strip().toLowerCase(Locale.ROOT);
    checkNonEmptyTag(tag);
    return tag;
  }

  static long parseNumber(String text) {
    String stripped = text.strip();
    if (!NUMBER_PATTERN.matcher(stripped).matches()) {
      throw createError("GTID number", text, NUMBER_RANGE);
    }
    long number = Long.parseUnsignedLong(stripped);
    checkNumber(number);
    return number;
  }

  static void checkTag(String tag) {
    if (!tag.isEmpty()) {
      checkNonEmptyTag(tag);
    }
  }

  static void checkNumber(long number) {
    if (number < 1 || number > Gtid.MAX_NUMBER) {
      throw createError("GTID number", Long.toUnsignedString(number), NUMBER_RANGE);
    }
  }

  static IllegalArgumentException createError(String name, String text, String expected) {
    String quoted =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return new IllegalArgumentException(
        "Invalid " + name + " '" + quoted + "': expected " + expected);
  }

  private static void checkNonEmptyTag(String tag) {
    if (!TAG_PATTERN.matcher(tag).matches()) {
      throw createError("GTID tag", tag, TAG_PATTERN.pattern());
    }
  }
}
