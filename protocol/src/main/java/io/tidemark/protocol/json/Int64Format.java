package io.tidemark.protocol.json;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;

/** The JSON form of BIGINT values, and of BIT values above 53 bits. Immutable. */
public enum Int64Format {
  /** A number if a JavaScript number holds it exactly, and otherwise a string. */
  AUTO,
  /** Always a string. */
  STRING,
  /** Always a number. */
  NUMBER;

  private static final int MAX_SAFE_BITS = 53;
  private static final long MAX_SAFE_INTEGER = (1L << MAX_SAFE_BITS) - 1;

  /** Returns whether the current value of {@code reader} is an integer to write as a string. */
  boolean isQuoted(Column column, ValueReader reader) {
    if (reader.getKind() != ValueKind.INTEGER) {
      return reader.getKind() == ValueKind.LARGE_UNSIGNED && this != NUMBER;
    }
    return switch (this) {
      case AUTO -> reader.getLong() > MAX_SAFE_INTEGER || reader.getLong() < -MAX_SAFE_INTEGER;
      case STRING ->
          column.type() == ColumnType.BIGINT
              || (column.type() == ColumnType.BIT && column.precision() > MAX_SAFE_BITS);
      case NUMBER -> false;
    };
  }
}
