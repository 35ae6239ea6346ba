package io.tidemark.mysql.query;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueReader;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Formats column references and literals. Strings are hexadecimal, so they need no escaping. */
final class SqlText {
  private static final Pattern QUOTED_LABEL = Pattern.compile("'(?:[^']|'')*+'");

  private SqlText() {}

  /** Returns whether the column is an ENUM or SET with the label '', so two values print alike. */
  static boolean hasEmptyLabel(ColumnDefinition definition) {
    return QUOTED_LABEL
        .matcher(definition.sqlType())
        .results()
        .anyMatch(label -> label.group().equals("''"));
  }

  /** Returns whether the column is text in a collation with the NO PAD attribute. */
  static boolean isNoPad(ColumnDefinition definition) {
    return definition.collation().contains("_0900_");
  }

  /** Returns a reference to a column of the table with the alias {@code t}. */
  static String formatColumn(ColumnDefinition definition) {
    return "t." + TableName.quoteIdentifier(definition.column().name());
  }

  /**
   * Returns a key column as an operand of exact comparisons. For FLOAT(M,D) and DOUBLE(M,D) this
   * forgoes the index: MySQL compares them approximately, and its index ranges miss a value that
   * was rounded past the declared maximum.
   */
  static String formatOperand(ColumnDefinition definition) {
    boolean isRounded =
        definition.column().type().isFloatingPoint() && definition.sqlType().contains("(");
    return isRounded
        ? "CAST(" + formatColumn(definition) + " AS DOUBLE)"
        : formatColumn(definition);
  }

  /** Returns {@code expression} converted to the character set and collation of a column. */
  static String formatConversion(String expression, ColumnDefinition definition) {
    return "CONVERT(%s USING `%s`) COLLATE `%s`"
        .formatted(expression, definition.characterSet().getSqlName(), definition.collation());
  }

  /** Reads the next value of {@code reader} as a literal that MySQL parses to the same value. */
  static String readLiteral(ValueReader reader) {
    return switch (reader.next()) {
      case NULL -> "NULL";
      case INTEGER, LARGE_UNSIGNED -> reader.getString();
      case DECIMAL -> reader.getBigDecimal().toPlainString();
      case FLOAT, DOUBLE -> {
        String text = Double.toString(reader.getDouble());
        yield text.contains("E") ? text : text + "E0";
      }
      case TEXT -> "_utf8mb4 x'" + HexFormat.of().formatHex(reader.getBytes()) + "'";
      case BYTES -> "_binary x'" + HexFormat.of().formatHex(reader.getBytes()) + "'";
    };
  }
}
