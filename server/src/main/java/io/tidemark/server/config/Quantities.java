package io.tidemark.server.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations and sizes with units, for configuration files and options. Thread-safe. */
public final class Quantities {
  private static final Pattern QUANTITY =
      Pattern.compile("([0-9]{1,19}(?:\\.[0-9]{1,9})?) ?([a-z]*)");
  private static final Pattern MINUTES_OR_MONTHS = Pattern.compile("[0-9.]+ ?M");
  private static final Map<String, Long> NANOS_BY_UNIT =
      Map.of(
          "ns", 1L,
          "us", TimeUnit.MICROSECONDS.toNanos(1),
          "ms", TimeUnit.MILLISECONDS.toNanos(1),
          "s", TimeUnit.SECONDS.toNanos(1),
          "m", TimeUnit.MINUTES.toNanos(1),
          "min", TimeUnit.MINUTES.toNanos(1),
          "h", TimeUnit.HOURS.toNanos(1),
          "d", TimeUnit.DAYS.toNanos(1));
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "", 1L, "b", 1L, "k", 1L << 10, "kib", 1L << 10, "m", 1L << 20, "mib", 1L << 20, "g",
          1L << 30, "gib", 1L << 30, "t", 1L << 40, "tib", 1L << 40);

  private Quantities() {}

  /** Parses text such as {@code 250ms}, {@code 1.5s} or {@code 7d}. The unit is required. */
  public static Duration parseDuration(String text) {
    if (MINUTES_OR_MONTHS.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "the unit of '"
              + text
              + "' is ambiguous; write min for minutes, or give months in days, such as 90d");
    }
    return Duration.ofNanos(
        parseQuantity(text, NANOS_BY_UNIT, "a duration such as 250ms, 15s, 5m, 2h or 7d"));
  }

  /** Returns the shortest text that {@link #parseDuration} converts back to {@code duration}. */
  public static String formatDuration(Duration duration) {
    long nanos = duration.toNanos();
    return NANOS_BY_UNIT.entrySet().stream()
        .filter(unit -> nanos % unit.getValue() == 0)
        .map(unit -> nanos / unit.getValue() + unit.getKey())
        .min(Comparator.comparingInt(String::length).thenComparing(Comparator.reverseOrder()))
        .orElseThrow();
  }

  /** Parses text such as {@code 4096}, {@code 64MiB} or, as MySQL spells it, {@code 64M}. */
  public static long parseBytes(String text) {
    return parseQuantity(text, BYTES_BY_UNIT, "a size such as 4096, 512KiB, 64MiB or 8GiB");
  }

  private static long parseQuantity(String text, Map<String, Long> units, String expected) {
    String problem = "expected " + expected + ", found '" + text + "'";
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    Long factor = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException(problem);
    }
    try {
      BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
      return value.toBigInteger().longValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(problem + ", which is too large", e);
    }
  }
}
