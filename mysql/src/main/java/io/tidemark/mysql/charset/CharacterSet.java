package io.tidemark.mysql.charset;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The character sets of MySQL 8.4, with the conversion to UTF-8 that SELECT applies. Thread-safe.
 *
 * <p>The JDK's charsets are not used: it lacks some of these, maps others differently from MySQL,
 * and changes mappings between releases, while all nodes must produce equal events.
 */
@SuppressWarnings("ImmutableEnumChecker") // The table is loaded lazily and never changes.
public enum CharacterSet {
  ARMSCII8(Encoding.SINGLE_BYTE, "32,64"),
  ASCII(Encoding.UTF8, "11,65"),
  BIG5(Encoding.DOUBLE_BYTE, "1,84"),
  BINARY(Encoding.UTF8, "63"),
  CP1250(Encoding.SINGLE_BYTE, "26,34,44,66,99"),
  CP1251(Encoding.SINGLE_BYTE, "14,23,50-52"),
  CP1256(Encoding.SINGLE_BYTE, "57,67"),
  CP1257(Encoding.SINGLE_BYTE, "29,58-59"),
  CP850(Encoding.SINGLE_BYTE, "4,80"),
  CP852(Encoding.SINGLE_BYTE, "40,81"),
  CP866(Encoding.SINGLE_BYTE, "36,68"),
  CP932(Encoding.SHIFT_JIS, "95-96"),
  DEC8(Encoding.SINGLE_BYTE, "3,69"),
  EUCJPMS(Encoding.EUC_JP, "97-98"),
  EUCKR(Encoding.DOUBLE_BYTE, "19,85"),
  GB18030(Encoding.GB18030, "248-250"),
  GB2312(Encoding.DOUBLE_BYTE, "24,86"),
  GBK(Encoding.DOUBLE_BYTE, "28,87"),
  GEOSTD8(Encoding.SINGLE_BYTE, "92-93"),
  GREEK(Encoding.SINGLE_BYTE, "25,70"),
  HEBREW(Encoding.SINGLE_BYTE, "16,71"),
  HP8(Encoding.SINGLE_BYTE, "6,72"),
  KEYBCS2(Encoding.SINGLE_BYTE, "37,73"),
  KOI8R(Encoding.SINGLE_BYTE, "7,74"),
  KOI8U(Encoding.SINGLE_BYTE, "22,75"),
  LATIN1(Encoding.SINGLE_BYTE, "5,8,15,31,47-49,94"),
  LATIN2(Encoding.SINGLE_BYTE, "2,9,21,27,77"),
  LATIN5(Encoding.SINGLE_BYTE, "30,78"),
  LATIN7(Encoding.SINGLE_BYTE, "20,41-42,79"),
  MACCE(Encoding.SINGLE_BYTE, "38,43"),
  MACROMAN(Encoding.SINGLE_BYTE, "39,53"),
  SJIS(Encoding.SHIFT_JIS, "13,88"),
  SWE7(Encoding.SINGLE_BYTE, "10,82"),
  TIS620(Encoding.SINGLE_BYTE, "18,89"),
  UCS2(Encoding.UCS2, "35,90,128-151,159"),
  UJIS(Encoding.EUC_JP, "12,91"),
  UTF16(Encoding.UTF16, "54-55,101-124"),
  UTF16LE(Encoding.UTF16LE, "56,62"),
  UTF32(Encoding.UTF32, "60-61,160-183"),
  UTF8MB3(Encoding.UTF8, "33,76,83,192-215,223"),
  UTF8MB4(Encoding.UTF8, "45-46,224-247,255-271,273-275,277-294,296-298,300,303-323");

  private static final Map<Integer, CharacterSet> SETS_BY_COLLATION_ID = indexCollations();

  private final Encoding encoding;
  private final String collationIdRanges;
  private volatile @Nullable CharacterTable table;

  CharacterSet(Encoding encoding, String collationIdRanges) {
    this.encoding = encoding;
    this.collationIdRanges = collationIdRanges;
  }

  /** Returns the character set of a collation, or throws {@link IllegalArgumentException}. */
  public static CharacterSet fromCollationId(int collationId) {
    CharacterSet characterSet = SETS_BY_COLLATION_ID.get(collationId);
    if (characterSet == null) {
      throw new IllegalArgumentException("unknown collation id " + collationId);
    }
    return characterSet;
  }

  /** Returns the character set called {@code name}, or throws {@link IllegalArgumentException}. */
  public static CharacterSet fromSqlName(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT));
  }

  /** Returns the name of this character set in SQL. */
  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether SELECT returns the stored bytes unchanged to a utf8mb4 client. */
  public boolean isUtf8Compatible() {
    return encoding == Encoding.UTF8;
  }

  /** Returns whether different stored strings always convert to different UTF-8. */
  public boolean isReversible() {
    return !encoding.needsTable() || !getTable().hasAmbiguousCharacters();
  }

  /** Returns whether several different stored strings convert to {@code text}. */
  public boolean isAmbiguous(String text) {
    return encoding.needsTable() && text.codePoints().anyMatch(getTable()::isAmbiguous);
  }

  /** Decodes {@code bytes}. */
  public String decodeString(byte[] bytes) {
    return new String(convertToUtf8(bytes, 0, bytes.length), UTF_8);
  }

  /** Returns whether each character has one byte, which need not be ASCII. */
  public boolean isSingleByte() {
    return encoding == Encoding.SINGLE_BYTE;
  }

  /** Converts a range of {@code source}. Like MySQL, writes '?' for an unmapped character. */
  public byte[] convertToUtf8(byte[] source, int offset, int length) {
    byte[] utf8 = new byte[Math.toIntExact(measureUtf8(source, offset, length))];
    convertToUtf8(source, offset, length, ByteBuffer.wrap(utf8));
    return utf8;
  }

  /** Converts a range of {@code source} into {@link #measureUtf8} bytes of {@code target}. */
  public void convertToUtf8(byte[] source, int offset, int length, ByteBuffer target) {
    if (isUnchangedInUtf8(source, offset, length)) {
      target.put(source, offset, length);
    } else {
      forEachCodePoint(source, offset, offset + length, codePoint -> writeUtf8(target, codePoint));
    }
  }

  /** Returns the size in UTF-8 of a range of {@code source}, which can be three times as large. */
  public long measureUtf8(byte[] source, int offset, int length) {
    if (isUnchangedInUtf8(source, offset, length)) {
      return length;
    }
    IntSummaryStatistics byteCounts = new IntSummaryStatistics();
    forEachCodePoint(
        source, offset, offset + length, codePoint -> byteCounts.accept(countUtf8Bytes(codePoint)));
    return byteCounts.getSum();
  }

  /** Returns whether a range of {@code source} needs no conversion. */
  public boolean isUnchangedInUtf8(byte[] source, int offset, int length) {
    return isUtf8Compatible() || (hasAsciiSubset() && isAscii(source, offset, offset + length));
  }

  private void forEachCodePoint(byte[] source, int offset, int limit, IntConsumer action) {
    int position = offset;
    while (position < limit) {
      int byteCount = encoding.getCharacterLength(source, position, limit);
      if (byteCount > limit - position) {
        break; // MySQL also drops an incomplete last character.
      }
      int code = encoding.readCode(source, position, byteCount);
      action.accept(encoding.needsTable() ? getTable().getCodePoint(code) : code);
      position += byteCount;
    }
  }

  Encoding getEncoding() {
    return encoding;
  }

  private boolean hasAsciiSubset() {
    return encoding.needsTable() && this != SWE7;
  }

  private static boolean isAscii(byte[] source, int offset, int limit) {
    for (int index = offset; index < limit; index++) {
      if (source[index] < 0) {
        return false;
      }
    }
    return true;
  }

  /** Unlike the JDK's encoder, and like MySQL's, also encodes the surrogates that ucs2 can hold. */
  private static int countUtf8Bytes(int codePoint) {
    return codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
  }

  private static void writeUtf8(ByteBuffer output, int codePoint) {
    if (codePoint < 0x80) {
      output.put((byte) codePoint);
      return;
    }
    int continuationCount = countUtf8Bytes(codePoint) - 1;
    output.put((byte) ((0xFF80 >> continuationCount) | (codePoint >> (6 * continuationCount))));
    for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
      output.put((byte) (0x80 | ((codePoint >> shift) & 0x3F)));
    }
  }

  private CharacterTable getTable() {
    CharacterTable loadedTable = table;
    if (loadedTable == null) {
      loadedTable = CharacterTable.loadTable(getSqlName());
      table = loadedTable;
    }
    return loadedTable;
  }

  private static Map<Integer, CharacterSet> indexCollations() {
    Map<Integer, CharacterSet> setsByCollationId = new HashMap<>();
    for (CharacterSet characterSet : values()) {
      for (String range : characterSet.collationIdRanges.split(",", -1)) {
        String[] bounds = range.split("-", -1);
        int lastId = Integer.parseInt(bounds[bounds.length - 1]);
        for (int id = Integer.parseInt(bounds[0]); id <= lastId; id++) {
          setsByCollationId.put(id, characterSet);
        }
      }
    }
    return setsByCollationId;
  }
}
