package io.tidemark.mysql.binlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Corrects the literals in the column and index expressions of a generated {@code CREATE TABLE}. A
 * session with {@code NO_BACKSLASH_ESCAPES} that opens a table takes the dictionary's escape
 * sequences for data, so the text that it logs has them escaped twice. The same holds for {@code
 * SHOW CREATE TABLE} in any session that gets that open table from MySQL's cache. Stateless.
 */
final class ExpressionLiterals {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)`[^`]*+`|\"[^\"]*+\"|(?<literal>'(?:[^'\\\\]++|\\\\.)*+')"
              + "|(?<open>(?<labels> (?:enum|set))?\\()|(?<close>\\))|(?<end>\\n  CONSTRAINT |\\n\\))");
  private static final Pattern DOUBLE_ESCAPE = Pattern.compile("\\\\(\\\\)(?:\\\\(\\\\)|([0nrZ]))");

  private ExpressionLiterals() {}

  /**
   * Returns {@code statement} with one level of escapes removed if its expressions have the
   * literals of {@code loggedStatement}, which is from a session with {@code NO_BACKSLASH_ESCAPES}.
   */
  static byte[] removeDoubleEscapes(byte[] statement, byte[] loggedStatement) {
    List<MatchResult> literals = findLiterals(statement);
    if (!listTexts(literals).equals(listTexts(findLiterals(loggedStatement)))) {
      return statement;
    }
    StringBuilder text = new StringBuilder(new String(statement, ISO_8859_1));
    for (int index = literals.size() - 1; index >= 0; index--) {
      MatchResult literal = literals.get(index);
      text.replace(
          literal.start(),
          literal.end(),
          DOUBLE_ESCAPE.matcher(literal.group()).replaceAll("$1$2$3"));
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  /** Omits the constraints, which come last, and which MySQL prints from the dictionary's text. */
  private static List<MatchResult> findLiterals(byte[] statement) {
    List<MatchResult> literals = new ArrayList<>();
    Matcher token = TOKEN.matcher(new String(statement, ISO_8859_1));
    int depth = 0;
    boolean isInLabels = false;
    while (token.find() && token.group("end") == null) {
      if (token.group("open") != null) {
        depth++;
        isInLabels = depth == 2 && token.group("labels") != null;
      } else if (token.group("close") != null) {
        depth--;
      } else if (token.group("literal") != null && depth >= 2 && !isInLabels) {
        literals.add(token.toMatchResult());
      }
    }
    return literals;
  }

  private static List<String> listTexts(List<MatchResult> literals) {
    return literals.stream().map(MatchResult::group).toList();
  }
}
