package io.tidemark.mysql.charset;

import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How MySQL compares the values of a column, as far as Java reproduces it: all text under a binary
 * collation, and printable ASCII under the common others. Immutable.
 */
public enum Collation {
  /** Any two values may be equal. */
  UNKNOWN(false, false, false),
  /** The column holds no text, and equal values have equal bytes. */
  BYTES(false, false, false),
  BINARY_NO_PAD(false, false, false),
  BINARY_PAD_SPACE(true, false, false),
  /** Orders ASCII by the codes of its upper case. */
  GENERAL_CI(true, true, false),
  UNICODE_CI_PAD_SPACE(true, true, true),
  UNICODE_CI_NO_PAD(false, true, true),
  UNICODE_CS_NO_PAD(false, false, true);

  private record Definition(int id, String sqlName, Collation collation) {}

  private static final List<Definition> DEFINITIONS =
      List.of(
          new Definition(8, "latin1_swedish_ci", GENERAL_CI),
          new Definition(11, "ascii_general_ci", GENERAL_CI),
          new Definition(33, "utf8mb3_general_ci", GENERAL_CI),
          new Definition(45, "utf8mb4_general_ci", GENERAL_CI),
          new Definition(46, "utf8mb4_bin", BINARY_PAD_SPACE),
          new Definition(47, "latin1_bin", BINARY_PAD_SPACE),
          new Definition(65, "ascii_bin", BINARY_PAD_SPACE),
          new Definition(83, "utf8mb3_bin", BINARY_PAD_SPACE),
          new Definition(192, "utf8mb3_unicode_ci", UNICODE_CI_PAD_SPACE),
          new Definition(224, "utf8mb4_unicode_ci", UNICODE_CI_PAD_SPACE),
          new Definition(246, "utf8mb4_unicode_520_ci", UNICODE_CI_PAD_SPACE),
          new Definition(255, "utf8mb4_0900_ai_ci", UNICODE_CI_NO_PAD),
          new Definition(278, "utf8mb4_0900_as_cs", UNICODE_CS_NO_PAD),
          new Definition(305, "utf8mb4_0900_as_ci", UNICODE_CI_NO_PAD),
          new Definition(309, "utf8mb4_0900_bin", BINARY_NO_PAD));

  private final boolean ignoresTrailingSpaces;
  private final boolean ignoresCase;
  private final boolean usesUnicodeWeights;

  Collation(boolean ignoresTrailingSpaces, boolean ignoresCase, boolean usesUnicodeWeights) {
    this.ignoresTrailingSpaces = ignoresTrailingSpaces;
    this.ignoresCase = ignoresCase;
    this.usesUnicodeWeights = usesUnicodeWeights;
  }

  /** Returns the comparison of text under MySQL's collation {@code id}. */
  public static Collation fromId(int id) {
    return findCollation(definition -> definition.id() == id);
  }

  /** Returns the comparison of text under the collation called {@code sqlName}. */
  public static Collation fromSqlName(String sqlName) {
    return findCollation(definition -> definition.sqlName().equals(sqlName));
  }

  /**
   * Computes {@code TableSchema.hasCommonKeyCollations} from the results of {@link #applyToType}.
   */
  public static boolean areCommon(List<Collation> keyCollations) {
    return !keyCollations.contains(UNKNOWN) && !keyCollations.stream().allMatch(BYTES::equals);
  }

  /** Returns the comparison of a column of {@code type} that declares this collation. */
  public Collation applyToType(ColumnType type) {
    return switch (type) {
      case CHAR, VARCHAR, TEXT -> this;
      // Zero equals negative zero, and members compare by label or by number.
      case FLOAT, DOUBLE, ENUM, SET, JSON, GEOMETRY -> UNKNOWN;
      default -> BYTES;
    };
  }

  /**
   * Writes a form of the current {@code value} whose bytes are equal exactly for equal values.
   * Returns false if it has no known form, so that it may equal any value.
   */
  public boolean tryWriteKey(ValueReader value, RowWriter writer) {
    if (this == BYTES || value.getKind() == ValueKind.NULL) {
      value.copyValue(writer);
      return true;
    }
    byte[] text = foldText(value);
    if (text != null) {
      writer.writeUtf8(text, 0, text.length);
    }
    return text != null;
  }

  /** Compares two non-null current values of a column of {@code type}; null if that is unknown. */
  public @Nullable Integer compareValues(ColumnType type, ValueReader first, ValueReader second) {
    if (this != BYTES) {
      byte[] firstText = foldText(first);
      byte[] secondText = foldText(second);
      if (firstText != null && secondText != null) {
        return compareFoldedText(firstText, secondText);
      }
      return Objects.deepEquals(first.getObject(), second.getObject()) ? 0 : null;
    }
    return switch (type.getValueKind()) {
      case BYTES -> Arrays.compareUnsigned(first.getBytes(), second.getBytes());
      case TEXT -> compareTemporalText(first.getString(), second.getString());
      default -> first.getBigDecimal().compareTo(second.getBigDecimal());
    };
  }

  /** Only a TIME can have a sign or a third digit of hours. */
  private static int compareTemporalText(String first, String second) {
    int sign = first.startsWith("-") ? -1 : 1;
    if (first.startsWith("-") != second.startsWith("-")) {
      return sign;
    }
    int lengthOrder = Integer.compare(first.length(), second.length());
    return sign * (lengthOrder != 0 ? lengthOrder : first.compareTo(second));
  }

  private @Nullable Integer compareFoldedText(byte[] first, byte[] second) {
    int index = Arrays.mismatch(first, second);
    if (index < 0) {
      return 0;
    }
    if (this == UNICODE_CS_NO_PAD || !isPrintableAscii(first) || !isPrintableAscii(second)) {
      return null;
    }
    if (usesUnicodeWeights && index < Math.min(first.length, second.length)) {
      // Punctuation precedes digits and letters, in an order that depends on the Unicode version.
      boolean isFirstAlphanumeric = Character.isLetterOrDigit(first[index]);
      if (isFirstAlphanumeric != Character.isLetterOrDigit(second[index])) {
        return isFirstAlphanumeric ? 1 : -1;
      }
      if (!isFirstAlphanumeric) {
        return null;
      }
    }
    return Arrays.compare(first, second);
  }

  private byte @Nullable [] foldText(ValueReader value) {
    if (this == UNKNOWN || value.getKind() != ValueKind.TEXT) {
      return null;
    }
    int start = value.getPayloadOffset();
    int end = start + value.getPayloadLength();
    while (end > start && value.getArray()[end - 1] == ' ') {
      if (!ignoresTrailingSpaces) {
        return null; // The index of a CHAR column pads even under a NO PAD collation.
      }
      end--;
    }
    byte[] text = Arrays.copyOfRange(value.getArray(), start, end);
    for (int index = 0; ignoresCase && index < text.length; index++) {
      if (text[index] >= 'a' && text[index] <= 'z') {
        text[index] = (byte) Character.toUpperCase(text[index]);
      }
    }
    return (ignoresCase || usesUnicodeWeights) && !isPrintableAscii(text) ? null : text;
  }

  private static boolean isPrintableAscii(byte[] text) {
    for (byte code : text) {
      if (code < ' ' || code > '~') {
        return false;
      }
    }
    return true;
  }

  private static Collation findCollation(Predicate<Definition> condition) {
    return DEFINITIONS.stream()
        .filter(condition)
        .map(Definition::collation)
        .findAny()
        .orElse(UNKNOWN);
  }
}
