package io.tidemark.mysql.charset;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;

/** How a character set divides bytes into characters. Immutable. */
enum Encoding {
  UTF8,
  UCS2,
  UTF16,
  UTF16LE,
  UTF32,
  SINGLE_BYTE,
  DOUBLE_BYTE,
  SHIFT_JIS,
  EUC_JP,
  GB18030;

  /** The code of the first character that is longer than two bytes. */
  static final int FIRST_LONG_CODE = 0x10000;

  /** The code of GB18030's 0x90308130, from which codes map linearly to U+10000 and above. */
  static final int FIRST_SUPPLEMENTARY_CODE = FIRST_LONG_CODE + 189_000;

  /** Returns whether codes index a {@link CharacterTable}; otherwise they are code points. */
  boolean needsTable() {
    return compareTo(SINGLE_BYTE) >= 0;
  }

  /** Returns the byte count of the character at {@code position}. */
  int getCharacterLength(byte[] source, int position, int limit) {
    int first = source[position] & 0xFF;
    int second = position + 1 < limit ? source[position + 1] & 0xFF : 0;
    return switch (this) {
      case UTF8, SINGLE_BYTE -> 1;
      case UCS2 -> 2;
      case UTF16 -> (first & 0xFC) == 0xD8 ? 4 : 2;
      case UTF16LE -> (second & 0xFC) == 0xD8 ? 4 : 2;
      case UTF32 -> 4;
      case DOUBLE_BYTE -> first <= 0x80 ? 1 : 2;
      case SHIFT_JIS -> first <= 0x80 || (first >= 0xA0 && first <= 0xDF) ? 1 : 2;
      case EUC_JP -> first <= 0x80 ? 1 : first == 0x8F ? 3 : 2;
      case GB18030 -> first <= 0x80 ? 1 : second >= '0' && second <= '9' ? 4 : 2;
    };
  }

  /** Returns the code of the character of {@code byteCount} bytes at {@code position}. */
  int readCode(byte[] source, int position, int byteCount) {
    int bits = 0;
    for (int index = 0; index < byteCount; index++) {
      bits = (bits << 8) | (source[position + (this == UTF16LE ? index ^ 1 : index)] & 0xFF);
    }
    if (byteCount <= 2 || this == UTF32) {
      return bits;
    } else if (this == EUC_JP) {
      return FIRST_LONG_CODE + (bits & 0xFFFF);
    } else if (this == GB18030) {
      return FIRST_LONG_CODE + getPairIndex(bits >>> 16) * 1260 + getPairIndex(bits & 0xFFFF);
    }
    return Character.toCodePoint((char) (bits >>> 16), (char) bits);
  }

  /** Appends the bytes from which {@link #readCode} reads {@code code}. */
  void writeCode(int code, ByteArrayOutputStream output) {
    if (this == UTF8 || this == UTF16 || this == UTF16LE) {
      output.writeBytes(
          Character.toString(code)
              .getBytes(
                  this == UTF8
                      ? StandardCharsets.UTF_8
                      : this == UTF16 ? StandardCharsets.UTF_16BE : StandardCharsets.UTF_16LE));
      return;
    }
    int bits = code;
    int byteCount = this == UTF32 ? 4 : this == UCS2 || code > 0xFF ? 2 : 1;
    int longCode = code - FIRST_LONG_CODE;
    if (longCode >= 0 && this == EUC_JP) {
      bits = 0x8F0000 | longCode;
      byteCount = 3;
    } else if (longCode >= 0 && this == GB18030) {
      bits = (getPair(longCode / 1260) << 16) | getPair(longCode % 1260);
      byteCount = 4;
    }
    while (byteCount-- > 0) {
      output.write(bits >>> (8 * byteCount));
    }
  }

  private static int getPair(int pairIndex) {
    return ((pairIndex / 10 + 0x81) << 8) | (pairIndex % 10 + '0');
  }

  /** Numbers half of a four-byte GB18030 character: a byte from 0x81 and a decimal digit. */
  private static int getPairIndex(int pair) {
    return ((pair >>> 8) - 0x81) * 10 + (pair & 0xFF) - '0';
  }
}
