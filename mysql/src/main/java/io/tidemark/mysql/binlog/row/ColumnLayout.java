package io.tidemark.mysql.binlog.row;

import io.tidemark.protocol.row.ColumnType;

/**
 * How row images store the values of a column. Immutable.
 *
 * @param type the column type; CHAR, VARCHAR and TEXT include their binary variants
 * @param prefixBytes the size of the length that precedes each value, or 0 for a fixed size
 * @param valueBytes the size of a fixed-size value, or the declared size of a CHAR or VARCHAR
 * @param precision the digit count of a DECIMAL or the bit count of a BIT
 * @param scale the number of fractional digits
 */
public record ColumnLayout(
    ColumnType type, int prefixBytes, int valueBytes, int precision, int scale) {
  public static final int MAX_TEMPORAL_SCALE = 6;

  /** A DECIMAL is stored in groups of this many digits. */
  public static final int DECIMAL_GROUP_DIGITS = 9;

  private static final int[] BYTES_BY_DIGIT_COUNT = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};

  /** Returns the size of a temporal value's fraction of {@code scale} digits. */
  public static int getFractionBytes(int scale) {
    return (scale + 1) / 2;
  }

  /** Returns the size of a DECIMAL value. */
  public static int getDecimalBytes(int precision, int scale) {
    return getDigitBytes(precision - scale) + getDigitBytes(scale);
  }

  /** Returns the size of {@code digitCount} digits on one side of a DECIMAL's point. */
  public static int getDigitBytes(int digitCount) {
    return digitCount / DECIMAL_GROUP_DIGITS * Integer.BYTES
        + BYTES_BY_DIGIT_COUNT[digitCount % DECIMAL_GROUP_DIGITS];
  }

  /** Consumes the column's part of a table map's {@code metadata} block. */
  public static ColumnLayout readLayout(int fieldType, ByteCursor metadata) {
    return switch (fieldType) {
      case FieldType.TINY -> createFixed(ColumnType.TINYINT, 1);
      case FieldType.SHORT -> createFixed(ColumnType.SMALLINT, 2);
      case FieldType.INT24 -> createFixed(ColumnType.MEDIUMINT, 3);
      case FieldType.LONG -> createFixed(ColumnType.INT, 4);
      case FieldType.LONGLONG -> createFixed(ColumnType.BIGINT, 8);
      case FieldType.YEAR -> createFixed(ColumnType.YEAR, 1);
      case FieldType.DATE -> createFixed(ColumnType.DATE, 3);
      case FieldType.FLOAT -> createFixed(ColumnType.FLOAT, readBounded(metadata, 4, 4));
      case FieldType.DOUBLE -> createFixed(ColumnType.DOUBLE, readBounded(metadata, 8, 8));
      case FieldType.TIME2 -> readTemporal(ColumnType.TIME, 3, metadata);
      case FieldType.TIMESTAMP2 -> readTemporal(ColumnType.TIMESTAMP, 4, metadata);
      case FieldType.DATETIME2 -> readTemporal(ColumnType.DATETIME, 5, metadata);
      case FieldType.BLOB, FieldType.VECTOR -> readBlob(ColumnType.TEXT, metadata);
      case FieldType.JSON -> readBlob(ColumnType.JSON, metadata);
      case FieldType.GEOMETRY -> readBlob(ColumnType.GEOMETRY, metadata);
      case FieldType.VARCHAR ->
          createString(ColumnType.VARCHAR, (int) metadata.readLittleEndian(2));
      case FieldType.STRING -> readString(metadata);
      case FieldType.BIT -> {
        int bitCount = readBounded(metadata, 0, 7) + readBounded(metadata, 0, 8) * Byte.SIZE;
        yield new ColumnLayout(ColumnType.BIT, 0, (bitCount + 7) / Byte.SIZE, bitCount, 0);
      }
      case FieldType.NEWDECIMAL -> {
        int precision = readBounded(metadata, 1, 65);
        int scale = readBounded(metadata, 0, precision);
        int valueBytes = getDecimalBytes(precision, scale);
        yield new ColumnLayout(ColumnType.DECIMAL, 0, valueBytes, precision, scale);
      }
      default -> throw new IllegalArgumentException("unsupported column type code " + fieldType);
    };
  }

  /** Returns whether a value can exceed 65,535 bytes. */
  public boolean isLargeObject() {
    return type == ColumnType.TEXT || type == ColumnType.JSON || type == ColumnType.GEOMETRY;
  }

  /**
   * CHAR, ENUM and SET share a type code. The first metadata byte is the real code, whose bits 4
   * and 5 are XORed with bits 8 and 9 of the size.
   */
  private static ColumnLayout readString(ByteCursor metadata) {
    int first = metadata.readByte();
    return switch (first | 0x30) {
      case FieldType.ENUM -> createFixed(ColumnType.ENUM, readBounded(metadata, 1, 2));
      case FieldType.SET -> createFixed(ColumnType.SET, readBounded(metadata, 1, 8));
      case FieldType.STRING ->
          createString(ColumnType.CHAR, ((~first & 0x30) << 4) | metadata.readByte());
      default -> throw new IllegalArgumentException("unsupported string type code " + first);
    };
  }

  private static ColumnLayout readTemporal(ColumnType type, int wholeBytes, ByteCursor metadata) {
    int scale = readBounded(metadata, 0, MAX_TEMPORAL_SCALE);
    return new ColumnLayout(type, 0, wholeBytes + getFractionBytes(scale), 0, scale);
  }

  private static ColumnLayout readBlob(ColumnType type, ByteCursor metadata) {
    return new ColumnLayout(type, readBounded(metadata, 1, 4), 0, 0, 0);
  }

  private static ColumnLayout createFixed(ColumnType type, int valueBytes) {
    return new ColumnLayout(type, 0, valueBytes, 0, 0);
  }

  private static ColumnLayout createString(ColumnType type, int maxBytes) {
    return new ColumnLayout(type, maxBytes > 255 ? 2 : 1, maxBytes, 0, 0);
  }

  private static int readBounded(ByteCursor metadata, int minimum, int maximum) {
    int value = metadata.readByte();
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "column metadata value %d is outside %d to %d".formatted(value, minimum, maximum));
    }
    return value;
  }
}
