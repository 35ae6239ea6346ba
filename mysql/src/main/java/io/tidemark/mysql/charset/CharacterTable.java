package io.tidemark.mysql.charset;

import static java.nio.charset.StandardCharsets.UTF_16BE;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Objects;
import java.util.zip.GZIPInputStream;

/**
 * Maps the codes of an {@link Encoding} to Unicode. The resource {@code NAME.gz} holds one UTF-16BE
 * unit per code; the test class {@code CharacterTableGenerator} records it from MySQL. Immutable.
 */
final class CharacterTable {
  static final char UNMAPPED = '?';

  private final String characters;
  private final BitSet ambiguousCharacters = new BitSet();

  private CharacterTable(String characters) {
    this.characters = characters;
    BitSet mappedCharacters = new BitSet();
    for (int code = 0; code < characters.length(); code++) {
      char character = characters.charAt(code);
      ambiguousCharacters.set(character, mappedCharacters.get(character));
      mappedCharacters.set(character);
    }
  }

  static CharacterTable loadTable(String characterSetName) {
    String resourceName = characterSetName + ".gz";
    InputStream resource = CharacterTable.class.getResourceAsStream(resourceName);
    try (InputStream input = new GZIPInputStream(Objects.requireNonNull(resource, resourceName))) {
      return new CharacterTable(new String(input.readAllBytes(), UTF_16BE));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the character table " + resourceName, e);
    }
  }

  int getCodePoint(int code) {
    if (code >= Encoding.FIRST_SUPPLEMENTARY_CODE) {
      int codePoint =
          code - Encoding.FIRST_SUPPLEMENTARY_CODE + Character.MIN_SUPPLEMENTARY_CODE_POINT;
      return Character.isValidCodePoint(codePoint) ? codePoint : UNMAPPED;
    }
    return code < characters.length() ? characters.charAt(code) : UNMAPPED;
  }

  /** Returns whether more than one code maps to {@code codePoint}. */
  boolean isAmbiguous(int codePoint) {
    return ambiguousCharacters.get(codePoint);
  }

  boolean hasAmbiguousCharacters() {
    return !ambiguousCharacters.isEmpty();
  }
}
