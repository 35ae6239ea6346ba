package io.tidemark.protocol.row;

/**
 * A column of a table. Immutable.
 *
 * @param name the column name
 * @param type the MySQL type
 * @param unsigned whether an integer column, TINYINT to BIGINT, is UNSIGNED; false for other types
 * @param nullable whether the column accepts NULL
 * @param precision the digit count of a DECIMAL, the bit count of a BIT or the maximum element
 *     count of a VECTOR; 0 for other types
 * @param scale the fractional digit count of a DECIMAL, TIME, DATETIME or TIMESTAMP; otherwise 0
 */
public record Column(
    String name, ColumnType type, boolean unsigned, boolean nullable, int precision, int scale) {

  /** Returns a signed, nullable column with precision and scale 0. */
  public static Column of(String name, ColumnType type) {
    return new Column(name, type, false, true, 0, 0);
  }

  /**
   * Returns whether this is a VECTOR. Its type is {@link ColumnType#BLOB}, and its bytes are
   * little-endian 32-bit floats, as {@code SELECT} returns them.
   */
  public boolean isVector() {
    return type == ColumnType.BLOB && precision > 0;
  }
}
