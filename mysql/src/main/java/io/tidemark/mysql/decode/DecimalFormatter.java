package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.ColumnLayout;

/**
 * Formats MySQL's binary DECIMAL. It stores big-endian groups of nine digits on both sides of the
 * point, with a shorter group at each outer end. The first bit is set for a non-negative number,
 * and a negative number has all bits inverted.
 */
final class DecimalFormatter {
  private DecimalFormatter() {}

  static void formatDecimal(ByteCursor value, int precision, int scale, TextBuffer text) {
    if (precision == 0
        || scale > precision
        || value.getRemaining() != ColumnLayout.getDecimalBytes(precision, scale)) {
      throw new IllegalArgumentException(
          "DECIMAL(%d,%d) cannot have %d bytes".formatted(precision, scale, value.getRemaining()));
    }
    int signOffset = value.getPosition();
    if (isNegative(value, signOffset)) {
      text.appendByte('-');
    }
    boolean hasDigits = false;
    for (int remainingDigits = precision - scale; remainingDigits > 0; ) {
      int digitCount = (remainingDigits - 1) % ColumnLayout.DECIMAL_GROUP_DIGITS + 1;
      int group = readGroup(value, digitCount, signOffset);
      if (hasDigits) {
        text.appendDigits(group, digitCount);
      } else if (group != 0) {
        text.appendInteger(group);
        hasDigits = true;
      }
      remainingDigits -= digitCount;
    }
    if (!hasDigits) {
      text.appendByte('0');
    }
    if (scale > 0) {
      text.appendByte('.');
    }
    for (int remainingDigits = scale;
        remainingDigits > 0;
        remainingDigits -= ColumnLayout.DECIMAL_GROUP_DIGITS) {
      int digitCount = Math.min(remainingDigits, ColumnLayout.DECIMAL_GROUP_DIGITS);
      text.appendDigits(readGroup(value, digitCount, signOffset), digitCount);
    }
  }

  private static boolean isNegative(ByteCursor value, int signOffset) {
    return (value.getArray()[signOffset] & 0x80) == 0;
  }

  private static int readGroup(ByteCursor value, int digitCount, int signOffset) {
    int byteCount = ColumnLayout.getDigitBytes(digitCount);
    long highestBit = 1L << (byteCount * Byte.SIZE - 1);
    long signBit = value.getPosition() == signOffset ? highestBit : 0;
    long invertedBits = isNegative(value, signOffset) ? 2 * highestBit - 1 : 0;
    return (int) (value.readBigEndian(byteCount) ^ signBit ^ invertedBits);
  }
}
