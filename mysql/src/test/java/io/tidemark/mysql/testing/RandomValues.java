package io.tidemark.mysql.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;

/** Generates SQL expressions for values, with a bias towards boundary cases. Not thread-safe. */
public final class RandomValues {
  private static final int[] CODE_POINTS =
      "aAbBzZ019  _'\"\\/?,%\0\t\n\r\b\f\u001f\u007f\u0081éÉßñ€ŁжЖαאก中文日本ｱ한😀𠀋"
          .codePoints()
          .toArray();
  private static final List<String> JSON_KEYS =
      List.of("a", "b", "zz", "", "é", "a b", "a.b", "q\"\\", "0", "[1]", "😀", "\n");

  private final Random random;

  public RandomValues(long seed) {
    random = new Random(new Random(seed).nextLong());
  }

  public int nextInt(int bound) {
    return random.nextInt(bound);
  }

  /** Returns true with a probability of 1 in {@code denominator}. */
  public boolean nextChance(int denominator) {
    return random.nextInt(denominator) == 0;
  }

  public <T> T chooseFrom(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  public String chooseFrom(String... options) {
    return options[random.nextInt(options.length)];
  }

  String nextInteger(int bitCount, boolean isUnsigned) {
    BigInteger range = BigInteger.ONE.shiftLeft(bitCount);
    BigInteger half = range.shiftRight(1);
    BigInteger bits =
        nextChance(2)
            ? new BigInteger(bitCount, random)
            : chooseFrom(List.of(BigInteger.ZERO, half)).add(BigInteger.valueOf(nextInt(3) - 1));
    return (isUnsigned ? bits.mod(range) : bits.mod(range).subtract(half)).toString();
  }

  String nextDecimal(int precision, int scale) {
    return chooseFrom("", "-") + "0" + nextDigits(precision - scale) + "." + nextDigits(scale);
  }

  private String nextDigits(int maxCount) {
    String alphabet = chooseFrom("0123456789", "0123456789", "9", "0000000001");
    StringBuilder digits = new StringBuilder();
    for (int count = nextLength(maxCount); count > 0; count--) {
      digits.append(alphabet.charAt(nextInt(alphabet.length())));
    }
    return digits.toString();
  }

  String nextDouble() {
    double value =
        switch (nextInt(5)) {
          case 0 -> Double.longBitsToDouble(random.nextLong());
          case 1 -> Float.intBitsToFloat(random.nextInt());
          case 2 -> random.nextGaussian() * Math.pow(10, nextInt(40) - 20);
          case 3 -> Double.parseDouble(nextInt(100) + "e" + (nextInt(60) - 30));
          default ->
              chooseFrom(List.of(0.0, -0.0, Double.MAX_VALUE, Double.MIN_VALUE * nextInt(30)));
        };
    String text = Double.toString(Double.isFinite(value) ? value : 1);
    return text.contains("E") ? text : text + "E0";
  }

  String nextText(int maxLength) {
    StringBuilder text = new StringBuilder();
    for (int count = nextLength(maxLength); count > 0; count--) {
      text.appendCodePoint(CODE_POINTS[nextInt(CODE_POINTS.length)]);
    }
    return formatText(text.toString());
  }

  String nextBytes(int maxLength) {
    byte[] bytes = new byte[nextLength(maxLength)];
    random.nextBytes(bytes);
    for (int index = bytes.length - 1; index >= 0 && nextChance(2); index--) {
      bytes[index] = (byte) (nextChance(4) ? ' ' : 0);
    }
    return "_binary x'" + HexFormat.of().formatHex(bytes) + "'";
  }

  private int nextLength(int maxLength) {
    return nextChance(3)
        ? maxLength
        : nextInt(1 + (nextChance(2) ? maxLength : Math.min(maxLength, 2)));
  }

  /** Includes zero dates, zero parts and days that the month does not have. */
  String nextDate() {
    return nextChance(4)
        ? chooseFrom("0000-00-00", "9999-12-31", "1000-01-01")
        : "%04d-%02d-%02d".formatted(nextInt(10_000), nextInt(13), nextInt(32));
  }

  String nextTimeOfDay() {
    return nextClock(24);
  }

  String nextTime() {
    return chooseFrom("", "-")
        + (nextChance(3)
            ? chooseFrom("838:59:59", "00:00:00" + nextFraction())
            : nextClock(nextChance(2) ? 838 : 24));
  }

  String nextTimestamp() {
    return nextChance(4)
        ? chooseFrom(
            "0000-00-00 00:00:00", "1970-01-01 00:00:01+00:00", "2038-01-19 03:14:07+00:00")
        : "%d-%02d-%02d %s"
            .formatted(1971 + nextInt(66), 1 + nextInt(12), 1 + nextInt(28), nextTimeOfDay());
  }

  private String nextClock(int hourCount) {
    return "%02d:%02d:%02d".formatted(nextInt(hourCount), nextInt(60), nextInt(60))
        + nextFraction();
  }

  private String nextFraction() {
    String digits = nextDigits(6);
    return digits.isEmpty() ? "" : "." + digits;
  }

  public String nextJson(int maxDepth) {
    if (maxDepth == 0 || nextChance(5)) {
      return "JSON_EXTRACT(JSON_ARRAY(" + nextJsonScalar() + "), '$[0]')";
    }
    boolean isObject = nextChance(2);
    StringJoiner members = new StringJoiner(", ", isObject ? "JSON_OBJECT(" : "JSON_ARRAY(", ")");
    for (int count = nextInt(7); count > 0; count--) {
      if (isObject) {
        members.add(formatText(chooseFrom(JSON_KEYS)));
      }
      members.add(nextChance(3) ? nextJson(maxDepth - 1) : nextJsonScalar());
    }
    return members.toString();
  }

  String nextJsonScalar() {
    return switch (nextInt(10)) {
      case 0 -> chooseFrom("NULL", "TRUE", "FALSE");
      case 1, 2 -> nextInteger(chooseFrom(List.of(8, 16, 17, 32, 33, 64)), nextChance(2));
      case 3 -> "CAST(" + nextInteger(chooseFrom(List.of(16, 32, 64)), true) + " AS UNSIGNED)";
      case 4, 5 -> nextDouble();
      case 6 -> nextDecimal(40, 20);
      case 7 ->
          chooseFrom(
              "CAST('" + nextDate() + "' AS DATE)",
              "CAST('" + nextTime() + "' AS TIME(6))",
              "CAST('" + nextDate() + " " + nextTimeOfDay() + "' AS DATETIME(6))",
              nextBytes(114));
      // A value above 64 KiB switches its containers to four-byte offsets.
      default -> nextChance(30) ? "REPEAT('x', 70000)" : nextText(nextChance(5) ? 150 : 8);
    };
  }

  String nextJsonPath() {
    StringBuilder path = new StringBuilder("$");
    do {
      String key =
          chooseFrom(JSON_KEYS).replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
      path.append(
          nextChance(2)
              ? ".\"" + key + '"'
              : chooseFrom("[0]", "[1]", "[9]", "[last]", "[last-1]", "[last-9]"));
    } while (nextChance(3));
    return formatText(path.toString());
  }

  private static String formatText(String text) {
    return "CONVERT(x'" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "' USING utf8mb4)";
  }
}
