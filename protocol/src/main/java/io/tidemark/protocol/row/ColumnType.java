package io.tidemark.protocol.row;

/**
 * A MySQL column type. {@link #TEXT} and {@link #BLOB} stand for all four sizes, and {@link
 * #GEOMETRY} for all spatial types. Immutable.
 */
public enum ColumnType {
  TINYINT(ValueKind.INTEGER),
  SMALLINT(ValueKind.INTEGER),
  MEDIUMINT(ValueKind.INTEGER),
  INT(ValueKind.INTEGER),
  BIGINT(ValueKind.INTEGER),
  YEAR(ValueKind.INTEGER),
  BIT(ValueKind.INTEGER),
  FLOAT(ValueKind.FLOAT),
  DOUBLE(ValueKind.DOUBLE),
  DECIMAL(ValueKind.DECIMAL),
  CHAR(ValueKind.TEXT),
  VARCHAR(ValueKind.TEXT),
  TEXT(ValueKind.TEXT),
  ENUM(ValueKind.TEXT),
  SET(ValueKind.TEXT),
  JSON(ValueKind.TEXT),
  DATE(ValueKind.TEXT),
  TIME(ValueKind.TEXT),
  DATETIME(ValueKind.TEXT),
  TIMESTAMP(ValueKind.TEXT),
  BINARY(ValueKind.BYTES),
  VARBINARY(ValueKind.BYTES),
  BLOB(ValueKind.BYTES),
  GEOMETRY(ValueKind.BYTES);

  private final ValueKind valueKind;

  ColumnType(ValueKind valueKind) {
    this.valueKind = valueKind;
  }

  /**
   * Returns the encoding of this type's non-null values. {@link ValueKind#INTEGER} includes {@link
   * ValueKind#LARGE_UNSIGNED}.
   */
  public ValueKind getValueKind() {
    return valueKind;
  }

  /** Returns whether this is FLOAT or DOUBLE. */
  public boolean isFloatingPoint() {
    return this == FLOAT || this == DOUBLE;
  }

  /** Returns whether this is DATE, TIME, DATETIME or TIMESTAMP. */
  public boolean isTemporal() {
    return this == DATE || this == TIME || this == DATETIME || this == TIMESTAMP;
  }

  /** Returns whether MySQL compares values by a collation, so that different bytes can be equal. */
  public boolean isCollated() {
    return this == CHAR || this == VARCHAR || this == TEXT || this == ENUM || this == SET;
  }
}
