package io.tidemark.mysql.binlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.mysql.charset.KeyText;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes statement text that MySQL generated. It writes such text in UTF-8, but logs the
 * client's character set. The patterns match one character for each byte. Stateless.
 */
final class GeneratedStatements {
  private static final String IDENTIFIER =
      "(?:(?:`[^`]*+`)++|(?:\"[^\"]*+\")++|[\\w$\\x80-\\xff]*+)";

  /** The start of a view, routine, trigger or scheduled event, up to the client's own text. */
  private static final Pattern OBJECT_HEADER =
      Pattern.compile(
          ("\\A(?:(?:CREATE|CREATE OR REPLACE|ALTER) ALGORITHM=\\w+|CREATE) DEFINER=%1$s@%1$s "
                  + "(?:SQL SECURITY \\w+ VIEW %2$s ?(?:\\(%1$s(?:, %1$s)*+\\))?"
                  + "|(?<routine>PROCEDURE|FUNCTION) %2$s)?")
              .formatted(IDENTIFIER, "(?:IF NOT EXISTS )?%1$s(?:\\.%1$s)?".formatted(IDENTIFIER)));

  private static final Pattern ROUTINE_CLAUSE =
      Pattern.compile("\\) RETURNS (?:enum|set)\\([^\\n]*+|\\n {4}COMMENT '[^\\n]*+");
  private static final Pattern ACCOUNT_STATEMENT =
      Pattern.compile("(?s)(?:(?:CREATE|ALTER) USER |GRANT .*? ON ).*+");
  private static final Pattern NON_ASCII_BYTES = Pattern.compile("[\\x80-\\xff]++");

  /** The text through the column list, if it ends as generated text does. */
  private static final Pattern THROUGH_COLUMNS =
      Pattern.compile(
          "(?s)(?:[^`\"'\\n]++|`[^`]*+`|\"[^\"]*+\"|'(?:[^'\\\\]++|\\\\.)*+'|\\n(?!\\)))*+\\n\\)"
              + "(?=\\z| START TRANSACTION| ENGINE=|\\s/\\*!)");

  private GeneratedStatements() {}

  /** Returns {@code createTable} with {@code options} before those that it has. */
  static byte[] addTableOptions(byte[] createTable, String options) {
    String text = new String(createTable, ISO_8859_1);
    Matcher columns = THROUGH_COLUMNS.matcher(text);
    if (!columns.lookingAt()) {
      return createTable;
    }
    return new StringBuilder(text)
        .insert(columns.end(), " " + new String(options.getBytes(UTF_8), ISO_8859_1))
        .toString()
        .getBytes(ISO_8859_1);
  }

  /**
   * Returns whether {@code createTable} looks like the text for {@code CREATE TABLE ... SELECT},
   * for {@code LIKE} a temporary table, or for a generated primary key. A client's text can also
   * match.
   */
  static boolean resemblesGeneratedTable(String createTable, boolean usesTemporaryTable) {
    return createTable.contains(" (\n  ")
        && (usesTemporaryTable
            || createTable.contains(" START TRANSACTION")
            || createTable.contains("my_row_id"));
  }

  static boolean isUtf8(byte[] bytes) {
    return Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes);
  }

  /** Returns {@code statement} with its generated parts converted to {@code clientCharacterSet}. */
  static byte[] convertGeneratedParts(byte[] statement, CharacterSet clientCharacterSet) {
    String text = new String(statement, ISO_8859_1);
    Matcher header = OBJECT_HEADER.matcher(text);
    if (header.lookingAt()) {
      if (header.group("routine") != null) {
        text = convertMatches(ROUTINE_CLAUSE, text, clientCharacterSet);
      }
      text = convertMatches(OBJECT_HEADER, text, clientCharacterSet);
    } else if (ACCOUNT_STATEMENT.matcher(text).matches()) {
      text = convertMatches(ACCOUNT_STATEMENT, text, clientCharacterSet);
    }
    return text.getBytes(ISO_8859_1);
  }

  private static String convertMatches(Pattern pattern, String text, CharacterSet target) {
    return replaceMatches(
        pattern,
        text,
        part -> replaceMatches(NON_ASCII_BYTES, part, bytes -> convertFromUtf8(bytes, target)));
  }

  private static String replaceMatches(
      Pattern pattern, String text, UnaryOperator<String> replacer) {
    return pattern
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(replacer.apply(match.group())));
  }

  private static String convertFromUtf8(String text, CharacterSet target) {
    byte[] bytes = text.getBytes(ISO_8859_1);
    byte[] converted = isUtf8(bytes) ? KeyText.encodeText(target, new String(bytes, UTF_8)) : null;
    return converted == null ? text : new String(converted, ISO_8859_1);
  }
}
