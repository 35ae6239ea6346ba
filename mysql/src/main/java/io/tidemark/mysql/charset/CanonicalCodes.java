package io.tidemark.mysql.charset;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The one-to-one part of a character set's mapping to Unicode. The resource {@code
 * aliases.properties} lists the codes whose character has another, canonical code. Immutable.
 */
final class CanonicalCodes {
  /** Stands for a missing code or code point. */
  static final int NONE = -1;

  private static final Map<CharacterSet, CanonicalCodes> INSTANCES = new ConcurrentHashMap<>();

  private final CharacterSet characterSet;
  private final @Nullable CharacterTable table;
  private final int[] codesByCharacter;

  private CanonicalCodes(CharacterSet characterSet) {
    this.characterSet = characterSet;
    table =
        characterSet.getEncoding().needsTable()
            ? CharacterTable.loadTable(characterSet.getSqlName())
            : null;
    codesByCharacter = table == null ? new int[0] : invertTable(table, loadAliases(characterSet));
  }

  static CanonicalCodes of(CharacterSet characterSet) {
    return INSTANCES.computeIfAbsent(characterSet, CanonicalCodes::new);
  }

  /** Returns the canonical code of {@code codePoint}, or {@link #NONE}. */
  int getCode(int codePoint) {
    if (table != null && Character.isBmpCodePoint(codePoint)) {
      return codesByCharacter[codePoint];
    }
    return switch (characterSet) {
      case GB18030 ->
          Encoding.FIRST_SUPPLEMENTARY_CODE + codePoint - Character.MIN_SUPPLEMENTARY_CODE_POINT;
      case ASCII -> codePoint < 0x80 ? codePoint : NONE;
      case UCS2, UTF8MB3 -> Character.isBmpCodePoint(codePoint) ? codePoint : NONE;
      default -> table == null ? codePoint : NONE;
    };
  }

  /** Returns the code point of {@code code}, or {@link #NONE} if it is unmapped or an alias. */
  int getCodePoint(int code) {
    if (code < 0) {
      return NONE;
    }
    int codePoint = table == null ? code : table.getCodePoint(code);
    return getCode(codePoint) == code ? codePoint : NONE;
  }

  private static int[] invertTable(CharacterTable table, BitSet aliases) {
    int[] codes = new int[Character.MAX_VALUE + 1];
    Arrays.fill(codes, NONE);
    for (int code = 0;
        code < Encoding.FIRST_SUPPLEMENTARY_CODE;
        code = aliases.nextClearBit(code + 1)) {
      codes[table.getCodePoint(code)] = code;
    }
    codes[CharacterTable.UNMAPPED] = CharacterTable.UNMAPPED;
    return codes;
  }

  private static BitSet loadAliases(CharacterSet characterSet) {
    Properties properties = new Properties();
    try (InputStream input = CanonicalCodes.class.getResourceAsStream("aliases.properties")) {
      properties.load(Objects.requireNonNull(input));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read aliases.properties", e);
    }
    BitSet aliases = new BitSet();
    for (String code : properties.getProperty(characterSet.getSqlName(), "").split(" ", -1)) {
      if (!code.isEmpty()) {
        aliases.set(Integer.parseInt(code, 16));
      }
    }
    return aliases;
  }
}
