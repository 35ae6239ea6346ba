package io.tidemark.mysql.charset;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of primary key columns to valid Unicode without loss, so that different rows
 * always have different keys. Each byte of a character that does not survive the conversion becomes
 * the private use character U+10FE00 plus that byte. Stateless and thread-safe.
 */
public final class KeyText {
  /** Precedes the number of an ENUM or SET value whose labels equal those of another value. */
  private static final int NUMBER_MARK = 0x10FDFF;

  private static final int FIRST_BYTE_ESCAPE = 0x10FE00;

  private KeyText() {}

  /** Returns whether a range of {@code stored} is its own key text in UTF-8. */
  public static boolean isUnchanged(
      CharacterSet characterSet, byte[] stored, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      if (stored[index] < 0) {
        return false;
      }
    }
    return characterSet.isUnchangedInUtf8(stored, offset, length);
  }

  /** Returns the key text of {@code stored}. */
  public static String decodeBytes(CharacterSet characterSet, byte[] stored) {
    if (isUnchanged(characterSet, stored, 0, stored.length)) {
      return new String(stored, UTF_8);
    }
    StringBuilder text = new StringBuilder(stored.length);
    for (int position = 0; position < stored.length; ) {
      int byteCount =
          Math.min(measureCharacter(characterSet, stored, position), stored.length - position);
      int codePoint = decodeCharacter(characterSet, stored, position, byteCount);
      if (needsEscape(codePoint)) {
        for (int index = position; index < position + byteCount; index++) {
          text.appendCodePoint(FIRST_BYTE_ESCAPE + (stored[index] & 0xFF));
        }
      } else {
        text.appendCodePoint(codePoint);
      }
      position += byteCount;
    }
    return text.toString();
  }

  /** Returns the stored bytes whose key text is {@code text}, or null if there are none. */
  public static byte @Nullable [] encodeText(CharacterSet characterSet, String text) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int codePoint : text.codePoints().toArray()) {
      int code = CanonicalCodes.of(characterSet).getCode(codePoint);
      if (isByteEscape(codePoint)) {
        output.write(codePoint - FIRST_BYTE_ESCAPE);
      } else if (code == CanonicalCodes.NONE) {
        return null;
      } else {
        characterSet.getEncoding().writeCode(code, output);
      }
    }
    byte[] stored = output.toByteArray();
    return decodeBytes(characterSet, stored).equals(text) ? stored : null;
  }

  /** Returns what follows the label of an ENUM value. The invalid value 0 also has the label ''. */
  public static String formatEnumSuffix(long memberNumber, boolean hasEmptyLabel) {
    return memberNumber == 0 && hasEmptyLabel ? formatSuffix(0) : "";
  }

  /** Returns what follows the {@code labels} of a SET value, which omit a leading label ''. */
  public static String formatSetSuffix(long memberBits, String labels) {
    long labelCount = labels.isEmpty() ? 0 : 1 + labels.chars().filter(unit -> unit == ',').count();
    return labelCount < Long.bitCount(memberBits) ? formatSuffix(memberBits) : "";
  }

  /**
   * Returns false if {@code text} can stand for bytes that key and other columns print differently.
   */
  public static boolean isAlikeOutsideKeys(String text) {
    return text.codePoints()
        .noneMatch(code -> code == '?' || code == 0xFFFD || code >= NUMBER_MARK);
  }

  /** Returns the key text of an ENUM or SET without its suffix. */
  public static String getLabels(String text) {
    int markIndex = text.indexOf(NUMBER_MARK);
    return markIndex < 0 ? text : text.substring(0, markIndex);
  }

  /** Returns the unsigned number in the suffix of an ENUM or SET, or null if it has no suffix. */
  public static @Nullable Long findNumber(String text) {
    int markIndex = text.indexOf(NUMBER_MARK);
    return markIndex < 0
        ? null
        : Long.valueOf(
            Long.parseUnsignedLong(text.substring(markIndex + Character.charCount(NUMBER_MARK))));
  }

  private static String formatSuffix(long number) {
    return Character.toString(NUMBER_MARK) + Long.toUnsignedString(number);
  }

  private static int measureCharacter(CharacterSet characterSet, byte[] stored, int position) {
    if (!characterSet.isUtf8Compatible()) {
      return characterSet.getEncoding().getCharacterLength(stored, position, stored.length);
    }
    int first = stored[position] & 0xFF;
    return first < 0xC0 || characterSet == CharacterSet.ASCII
        ? 1
        : first < 0xE0 ? 2 : first < 0xF0 ? 3 : 4;
  }

  /** Returns the code point of a character, or -1 if that would convert back to other bytes. */
  private static int decodeCharacter(
      CharacterSet characterSet, byte[] stored, int position, int byteCount) {
    if (characterSet.isUtf8Compatible()) {
      String character = new String(stored, position, byteCount, UTF_8);
      byte[] encoded = character.getBytes(UTF_8);
      return Arrays.equals(encoded, 0, encoded.length, stored, position, position + byteCount)
          ? character.codePointAt(0)
          : -1;
    }
    int code = characterSet.getEncoding().readCode(stored, position, byteCount);
    return CanonicalCodes.of(characterSet).getCodePoint(code);
  }

  private static boolean needsEscape(int codePoint) {
    return !Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE
        || codePoint == NUMBER_MARK
        || isByteEscape(codePoint);
  }

  private static boolean isByteEscape(int codePoint) {
    return (codePoint & ~0xFF) == FIRST_BYTE_ESCAPE;
  }
}
