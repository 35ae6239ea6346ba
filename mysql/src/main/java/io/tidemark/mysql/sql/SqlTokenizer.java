package io.tidemark.mysql.sql;

import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.protocol.row.TableName;
import java.util.Locale;

/** Splits a statement that MySQL has accepted into tokens, skipping comments. Not thread-safe. */
public final class SqlTokenizer {
  /** The {@code sql_mode} bit that makes a backslash an ordinary character in strings. */
  public static final long NO_BACKSLASH_ESCAPES_MODE = 1L << 20;

  private static final long ANSI_QUOTES_MODE = 1L << 2;
  private static final int VERSION_DIGITS = 5;
  private static final char NO_BREAK_SPACE = 0xA0;
  private static final char DELETE = 0x7F;

  private final String sql;
  private final long sqlMode;
  private final boolean isSingleByte;
  private int position;
  private boolean isInExecutableComment;
  private boolean isAtEnd;
  private String text = "";
  private String keyword = "";

  /** Creates a tokenizer whose current token is the first one of {@code sql}. */
  public SqlTokenizer(String sql, long sqlMode) {
    this(sql, sqlMode, CharacterSet.UTF8MB4);
  }

  /** Creates a tokenizer of {@code sql}, which a client sent in {@code characterSet}. */
  public SqlTokenizer(String sql, long sqlMode, CharacterSet characterSet) {
    this.isSingleByte = characterSet.isSingleByte();
    this.sql = sql;
    this.sqlMode = sqlMode;
    skipToken();
  }

  public boolean isAtEnd() {
    return isAtEnd;
  }

  public boolean isBacktickQuoted() {
    return !isAtEnd && peekCharacter(-1) == '`';
  }

  /** Returns the whole statement. */
  public String getSql() {
    return sql;
  }

  /** Returns the current word or symbol in upper case, or the empty string if it is quoted. */
  public String peekKeyword() {
    return keyword;
  }

  /** Consumes the current token and returns what {@link #peekKeyword} returned for it. */
  public String readKeyword() {
    String consumedKeyword = keyword;
    skipToken();
    return consumedKeyword;
  }

  /** Returns the current token's text without quotes. */
  public String peekIdentifier() {
    return text;
  }

  /** Consumes the current token and returns its text without quotes. */
  public String readIdentifier() {
    String identifier = text;
    skipToken();
    return identifier;
  }

  /** Consumes the current token if it is {@code expectedKeyword}. */
  public boolean acceptKeyword(String expectedKeyword) {
    if (!keyword.equals(expectedKeyword)) {
      return false;
    }
    skipToken();
    return true;
  }

  /** Consumes {@code name} or {@code database.name}. */
  public TableName readQualifiedName(String defaultDatabase) {
    String first = readIdentifier();
    return acceptKeyword(".")
        ? new TableName(first, readIdentifier())
        : new TableName(defaultDatabase, first);
  }

  /** Consumes {@code IF EXISTS} or {@code IF NOT EXISTS}, if present. */
  public void skipExistenceClause() {
    if (acceptKeyword("IF")) {
      skipPastKeyword("EXISTS");
    }
  }

  public void skipPastKeyword(String expectedKeyword) {
    while (!isAtEnd && !acceptKeyword(expectedKeyword)) {
      skipToken();
    }
  }

  public void skipToken() {
    // After these symbols a word is part of a name, even if it is a reserved word.
    boolean isNamePart = keyword.equals(".") || keyword.equals("@");
    skipSpaceAndComments();
    keyword = "";
    text = "";
    isAtEnd = position >= sql.length();
    if (isAtEnd) {
      return;
    }
    int start = position;
    char first = sql.charAt(position++);
    if (first == '`' || first == '"' || first == '\'') {
      text = readQuoted(first);
      return;
    }
    while (isWordCharacter(first) && isWordCharacter(peekCharacter(0))) {
      position++;
    }
    text = sql.substring(start, position);
    keyword = isNamePart && isWordCharacter(first) ? "" : toKeyword(text);
  }

  private String readQuoted(char quote) {
    boolean isIdentifier = quote == '`' || (quote == '"' && (sqlMode & ANSI_QUOTES_MODE) != 0);
    boolean hasEscapes = !isIdentifier && (sqlMode & NO_BACKSLASH_ESCAPES_MODE) == 0;
    StringBuilder content = new StringBuilder();
    while (position < sql.length()) {
      char character = sql.charAt(position++);
      if (character == quote && peekCharacter(0) != quote) {
        break;
      }
      if (character == quote || (character == '\\' && hasEscapes)) {
        character = peekCharacter(0);
        position++;
      }
      content.append(character);
    }
    return content.toString();
  }

  private void skipSpaceAndComments() {
    while (position < sql.length()) {
      if (isSpace(peekCharacter(0))) {
        position++;
      } else if (sql.startsWith("/*!", position)) {
        enterExecutableComment();
      } else if (sql.startsWith("/*", position)) {
        position += 2;
        skipPast("*/");
      } else if (isInExecutableComment && sql.startsWith("*/", position)) {
        isInExecutableComment = false;
        position += 2;
      } else if (peekCharacter(0) == '#'
          || (sql.startsWith("--", position) && isSpace(peekCharacter(2)))) {
        skipPast("\n");
      } else {
        return;
      }
    }
  }

  /** MySQL logs a versioned comment that it did not execute without the exclamation mark. */
  private void enterExecutableComment() {
    isInExecutableComment = true;
    position += 3;
    int digitCount = 0;
    while (peekCharacter(digitCount) >= '0' && peekCharacter(digitCount) <= '9') {
      digitCount++;
    }
    if (digitCount == VERSION_DIGITS + 1 && isSpace(peekCharacter(digitCount))) {
      position += digitCount;
    } else if (digitCount >= VERSION_DIGITS) {
      position += VERSION_DIGITS;
    }
  }

  private void skipPast(String terminator) {
    int index = sql.indexOf(terminator, position);
    position = index < 0 ? sql.length() : index + terminator.length();
  }

  private char peekCharacter(int offset) {
    return position + offset < sql.length() ? sql.charAt(position + offset) : '\0';
  }

  /** Control characters count, because MySQL accepts them only as space or after two dashes. */
  private boolean isSpace(char character) {
    return character <= ' '
        || character == DELETE
        || (isSingleByte && character > DELETE && character <= NO_BREAK_SPACE);
  }

  /** Java maps some other letters to ASCII, which would turn a name into a keyword. */
  private static String toKeyword(String word) {
    return word.chars().allMatch(character -> character < 0x80)
        ? word.toUpperCase(Locale.ROOT)
        : word;
  }

  private boolean isWordCharacter(char character) {
    return (character > DELETE && !isSpace(character))
        || character == '_'
        || character == '$'
        || Character.isLetterOrDigit(character);
  }
}
