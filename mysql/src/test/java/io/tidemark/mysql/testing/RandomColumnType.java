package io.tidemark.mysql.testing;

import io.tidemark.mysql.charset.CharacterSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;

/**
 * A randomly chosen MySQL column type.
 *
 * @param sql the type as CREATE TABLE takes it
 * @param valueGenerator returns SQL expressions for values of the type
 */
record RandomColumnType(String sql, Supplier<String> valueGenerator) {
  private static final List<String> INTEGER_TYPES =
      List.of("TINYINT", "SMALLINT", "MEDIUMINT", "INT", "BIGINT");
  private static final List<Integer> INTEGER_BIT_COUNTS = List.of(8, 16, 24, 32, 64);
  private static final List<String> GEOMETRIES =
      List.of(
          "POINT(%d 2.5)",
          "LINESTRING(0 0,%d 1)",
          "POLYGON((0 0,%d 1,0 9,0 0))",
          "MULTIPOINT(1 1,%d 2)",
          "MULTILINESTRING((0 0,%d 1))",
          "MULTIPOLYGON(((0 0,%d 1,0 9,0 0)))",
          "GEOMETRYCOLLECTION(POINT(%d 1))");

  /** Chooses any type, or if {@code isKey} one that a primary key can hold. */
  static RandomColumnType chooseType(RandomValues random, boolean isKey) {
    return switch (random.nextInt(isKey ? 11 : 15)) {
      case 0, 1 -> chooseInteger(random);
      case 2 -> chooseYearOrBit(random);
      case 3 -> chooseDecimal(random);
      case 4 ->
          new RandomColumnType(
              random.chooseFrom(
                  "FLOAT", "DOUBLE", "FLOAT(12,3)", "DOUBLE(20,7)", "DOUBLE ZEROFILL"),
              random::nextDouble);
      case 5, 6 -> chooseTemporal(random);
      case 7, 8 -> {
        int length = chooseLength(random, isKey);
        yield new RandomColumnType(
            random.chooseFrom("CHAR(", "VARCHAR(")
                + length
                + ")"
                + chooseCharacterSet(random, isKey),
            () -> random.nextText(length));
      }
      case 9 -> {
        int length = chooseLength(random, isKey);
        yield new RandomColumnType(
            random.chooseFrom("BINARY(", "VARBINARY(") + length + ")",
            () -> random.nextBytes(length));
      }
      case 10 -> chooseEnumOrSet(random, isKey);
      case 11 -> chooseLargeString(random);
      case 12 -> chooseGeometry(random);
      default -> new RandomColumnType("JSON", () -> random.nextJson(3));
    };
  }

  private static int chooseLength(RandomValues random, boolean isKey) {
    return isKey
        ? 1 + random.nextInt(16)
        : random.chooseFrom(List.of(0, 1, 16, 63, 64, 86, 128, 255));
  }

  private static RandomColumnType chooseInteger(RandomValues random) {
    int index = random.nextInt(INTEGER_TYPES.size());
    String attributes = random.chooseFrom("", "(1)", " UNSIGNED", " ZEROFILL");
    return new RandomColumnType(
        INTEGER_TYPES.get(index) + attributes,
        () -> random.nextInteger(INTEGER_BIT_COUNTS.get(index), attributes.startsWith(" ")));
  }

  private static RandomColumnType chooseYearOrBit(RandomValues random) {
    if (random.nextChance(2)) {
      return new RandomColumnType(
          "YEAR", () -> random.chooseFrom("0", "1901", "2000", "2027", "2155"));
    }
    int bitCount = random.nextChance(3) ? 64 : 1 + random.nextInt(64);
    return new RandomColumnType("BIT(" + bitCount + ")", () -> random.nextInteger(bitCount, true));
  }

  private static RandomColumnType chooseDecimal(RandomValues random) {
    int precision = 1 + random.nextInt(65);
    int scale = random.nextChance(4) ? 0 : random.nextInt(1 + Math.min(precision, 30));
    return new RandomColumnType(
        "DECIMAL(" + precision + "," + scale + ")" + (random.nextChance(5) ? " ZEROFILL" : ""),
        () -> random.nextDecimal(precision, scale));
  }

  private static RandomColumnType chooseTemporal(RandomValues random) {
    String scale = "(" + random.nextInt(7) + ")";
    return switch (random.nextInt(4)) {
      case 0 -> new RandomColumnType("DATE", () -> "'" + random.nextDate() + "'");
      case 1 -> new RandomColumnType("TIME" + scale, () -> "'" + random.nextTime() + "'");
      case 2 -> new RandomColumnType("TIMESTAMP" + scale, () -> "'" + random.nextTimestamp() + "'");
      default ->
          new RandomColumnType(
              "DATETIME" + scale,
              () -> "'" + random.nextDate() + " " + random.nextTimeOfDay() + "'");
    };
  }

  private static RandomColumnType chooseEnumOrSet(RandomValues random, boolean isKey) {
    boolean isEnum = random.nextChance(2);
    int memberCount = random.chooseFrom(isEnum ? List.of(4, 300) : List.of(4, 9, 17, 25, 33, 64));
    StringJoiner labels = new StringJoiner("','", isEnum ? "ENUM('" : "SET('", "')");
    labels.add(isKey ? "z" : random.chooseFrom("z", "")).add("it''s").add("né中").add("2");
    for (int index = 4; index < memberCount; index++) {
      labels.add("m" + index);
    }
    return new RandomColumnType(
        labels + chooseCharacterSet(random, isKey),
        () ->
            isEnum
                ? Integer.toString(random.nextInt(memberCount + 1))
                : random.nextInteger(memberCount, true));
  }

  private static RandomColumnType chooseLargeString(RandomValues random) {
    String size = random.chooseFrom("TINY", "", "MEDIUM", "LONG");
    return random.nextChance(2)
        ? new RandomColumnType(size + "BLOB", () -> random.nextBytes(300))
        : new RandomColumnType(
            size + "TEXT" + chooseCharacterSet(random, false), () -> random.nextText(300));
  }

  private static RandomColumnType chooseGeometry(RandomValues random) {
    String template = random.chooseFrom(GEOMETRIES);
    return new RandomColumnType(
        random.chooseFrom("GEOMETRY", template.substring(0, template.indexOf('('))),
        () ->
            "ST_GeomFromText('%s', %s)"
                .formatted(template.formatted(random.nextInt(90)), random.chooseFrom("0", "4326")));
  }

  private static String chooseCharacterSet(RandomValues random, boolean isKey) {
    CharacterSet characterSet = random.chooseFrom(List.of(CharacterSet.values()));
    return random.nextChance(3) || (isKey && !characterSet.isReversible())
        ? " COLLATE "
            + random.chooseFrom(
                "utf8mb4_0900_ai_ci", "utf8mb4_general_ci", "utf8mb4_bin", "utf8mb4_0900_bin")
        : " CHARACTER SET " + characterSet.getSqlName();
  }
}
