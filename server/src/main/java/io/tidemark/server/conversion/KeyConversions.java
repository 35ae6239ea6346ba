package io.tidemark.server.conversion;

import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.mysql.catalog.ColumnSignature;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides whether DDL can have given a row's key another value. Stateless. */
public final class KeyConversions {
  private static final Set<ColumnType> INTEGER_TYPES =
      EnumSet.range(ColumnType.TINYINT, ColumnType.BIGINT);
  private static final Set<ColumnType> TEXT_TYPES = EnumSet.range(ColumnType.CHAR, ColumnType.TEXT);
  private static final Set<ColumnType> UNPADDED_BINARY_TYPES =
      EnumSet.of(ColumnType.VARBINARY, ColumnType.BLOB);

  /** A schema does not show the length, label order or digit count by which these change values. */
  private static final Set<ColumnType> PARTLY_DESCRIBED_TYPES =
      EnumSet.of(ColumnType.BINARY, ColumnType.SET, ColumnType.FLOAT, ColumnType.DOUBLE);

  /** MySQL removes trailing white space in any mode, and an escape depends on the character set. */
  private static final Pattern UNSTABLE_TEXT = Pattern.compile("\\s\\z|[\\x{10FDFF}-\\x{10FEFF}]");

  /** MySQL takes such text as an ENUM's index if no label equals it. */
  private static final Pattern INDEX_TEXT = Pattern.compile("\\s*\\+?\\d+");

  private KeyConversions() {}

  /**
   * Returns whether {@code conversions} add their column to a table whose name another table with
   * that column had before.
   *
   * @param isComplete false if the removal of a table can be missing from them
   */
  public static boolean addsRemovedColumn(List<ColumnConversion> conversions, boolean isComplete) {
    return conversions.stream()
        .dropWhile(conversion -> isComplete && conversion.effect() != Effect.TABLE_REMOVED)
        .anyMatch(ColumnConversion::isAddition);
  }

  /** Returns whether one row can have the value that another had before {@code conversions}. */
  public static boolean mayReassignValue(List<ColumnConversion> conversions, Column current) {
    // If several tables' conversions are interleaved, any later type can be a conversion's result.
    long tableCount =
        conversions.stream()
            .filter(conversion -> conversion.before() != null)
            .map(ColumnConversion::table)
            .distinct()
            .count();
    Set<ColumnType> resultTypes = EnumSet.of(current.type());
    for (int index = conversions.size() - 1; index >= 0; index--) {
      ColumnConversion conversion = conversions.get(index);
      if (resultTypes.stream().anyMatch(conversion::canReassignValues)) {
        return true;
      }
      if (conversion.before() != null) {
        if (tableCount == 1) {
          resultTypes.clear();
        }
        resultTypes.add(conversion.before().type());
      }
    }
    return false;
  }

  /**
   * Returns false only if a row that had one of {@code values} before {@code conversions} still has
   * it.
   *
   * @param conversions those of one column, in log order
   * @param isComplete false if the removal of a table can be missing before the first of them
   * @param values the values in the form of {@code current}; empty if they do not fit it
   */
  public static boolean mayChangeValue(
      List<ColumnConversion> conversions,
      boolean isComplete,
      Column current,
      List<@Nullable Object> values) {
    // Each conversion's result is the column that the next one starts from.
    ColumnType type = current.type();
    int scale = current.scale();
    ColumnSignature replacement = null;
    ColumnSignature result = null;
    for (int index = conversions.size() - 1; index >= 0; index--) {
      ColumnConversion conversion = conversions.get(index);
      if (conversion.after() != null) {
        replacement = conversion.after();
      }
      ColumnSignature before = conversion.before();
      if (conversion.effect() == Effect.REPLACED || conversion.effect() == Effect.TRUNCATED) {
        return true;
      }
      if (before == null && replacement != null && conversion.effect() == Effect.TABLE_REMOVED) {
        return true;
      }
      if (before != null) {
        boolean keepsValues =
            replacement == null
                ? keepsValues(conversion.effect(), before, type, scale, values)
                    && (result == null || keepsLabels(before, result, values))
                : keepsCopiedValues(before, replacement, values);
        if (!keepsValues) {
          return true;
        }
        type = before.type();
        scale = before.scale();
        replacement = null;
        result = before;
      }
    }
    return replacement != null && !isComplete;
  }

  private static boolean keepsValues(
      Effect effect,
      ColumnSignature before,
      ColumnType type,
      int scale,
      List<@Nullable Object> values) {
    if (effect == Effect.TABLE_REMOVED) {
      // CREATE TABLE has reused the name, so each row has an event of its own.
      return (before.type() == type && before.scale() == scale) || isLossless(before, type, scale);
    }
    if (values.isEmpty() || values.stream().anyMatch(KeyConversions::isUnstable)) {
      return false;
    }
    return effect == Effect.TRANSCODED
        || (isLossless(before, type, scale)
            && (type != ColumnType.ENUM
                || values.stream().map(String::valueOf).noneMatch(INDEX_TEXT.asMatchPredicate())));
  }

  /** The log does not show whether the statements that filled a table could truncate values. */
  private static boolean keepsCopiedValues(
      ColumnSignature before, ColumnSignature after, List<@Nullable Object> values) {
    boolean keepsRange =
        after.isUnsigned()
            ? after.capacity() >= before.capacity()
                && values.stream().noneMatch(value -> String.valueOf(value).startsWith("-"))
            : after.capacity() >= before.capacity() + (before.isUnsigned() ? 1 : 0);
    return before.equals(after)
        || ((keepsRange || after.type() == ColumnType.ENUM)
            && !after.isGenerated()
            && keepsLabels(before, after, values)
            && List.of(before.characterSet(), "utf8mb4").contains(after.characterSet())
            && keepsValues(Effect.CONVERTED, before, after.type(), after.scale(), values));
  }

  /** An ENUM that lacks a label stores an empty string, or a label that differs in case. */
  private static boolean keepsLabels(
      ColumnSignature before, ColumnSignature after, List<@Nullable Object> values) {
    return after.type() != ColumnType.ENUM
        || before.equals(after)
        || (!before.labels().isEmpty() && after.labels().containsAll(before.labels()))
        || values.stream()
            .allMatch(value -> value instanceof String label && after.labels().contains(label));
  }

  /** AUTO_INCREMENT replaces 0. */
  private static boolean isUnstable(@Nullable Object value) {
    return value instanceof String text
        ? UNSTABLE_TEXT.matcher(text).find()
        : value instanceof Long number && number == 0;
  }

  /** Returns whether a conversion that fails on overflow keeps each value and its JSON form. */
  private static boolean isLossless(ColumnSignature former, ColumnType type, int scale) {
    if (INTEGER_TYPES.contains(former.type())) {
      return INTEGER_TYPES.contains(type) || type == ColumnType.DECIMAL;
    }
    if (TEXT_TYPES.contains(former.type()) || former.type() == ColumnType.ENUM) {
      return TEXT_TYPES.contains(type)
          || (former.type() == ColumnType.ENUM && type == ColumnType.ENUM);
    }
    if (UNPADDED_BINARY_TYPES.contains(type)) {
      return UNPADDED_BINARY_TYPES.contains(former.type()) || former.type() == ColumnType.BINARY;
    }
    return former.type() == type
        && former.scale() <= scale
        && !PARTLY_DESCRIBED_TYPES.contains(type);
  }
}
