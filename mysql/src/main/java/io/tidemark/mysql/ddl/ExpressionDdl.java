package io.tidemark.mysql.ddl;

import io.tidemark.mysql.expression.ExpressionAnalyzer;
import io.tidemark.mysql.sql.SqlTokenizer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Set;

/** What the text of a DDL statement shows about its table's expressions. Immutable. */
public final class ExpressionDdl {
  /** Tokens before the parenthesis of a generated column, a constraint or an index expression. */
  private static final Set<String> EXPRESSION_PREFIXES = Set.of("AS", "CHECK", "(", ",");

  private boolean hasExpression;
  private boolean canAddDependency;
  private boolean hasWeekWithoutMode;
  private boolean hasFulltextIndex;
  private final boolean canCopyTable;

  public ExpressionDdl(DdlStatement statement) {
    SqlTokenizer tokens = statement.createTokenizer();
    String verb = tokens.readKeyword();
    tokens.acceptKeyword("UNIQUE");
    tokens.acceptKeyword("SPATIAL");
    hasFulltextIndex = tokens.acceptKeyword("FULLTEXT");
    String command = verb + " " + tokens.readKeyword();
    canCopyTable = Set.of("ALTER TABLE", "CREATE INDEX", "DROP INDEX").contains(command);
    if (Set.of("CREATE TABLE", "ALTER TABLE", "CREATE INDEX").contains(command)) {
      scanTokens(tokens);
      canAddDependency = !command.equals("CREATE TABLE") || (canAddDependency && hasExpression);
    }
  }

  /** Returns false if the statement neither defines nor copies an expression. */
  public boolean hasExpression() {
    return hasExpression;
  }

  /** Returns false if the statement cannot make any expression depend on the session. */
  public boolean canAddDependency() {
    return canAddDependency;
  }

  /** MySQL stores such a call with the session's mode, so the dictionary does not show it. */
  public boolean hasWeekWithoutMode() {
    return hasWeekWithoutMode;
  }

  public boolean hasFulltextIndex() {
    return hasFulltextIndex;
  }

  /** Returns whether MySQL can run the statement with the COPY algorithm. */
  public boolean canCopyTable() {
    return canCopyTable;
  }

  private void scanTokens(SqlTokenizer tokens) {
    // One element for each open parenthesis: whether it is a WEEK call with one argument so far.
    Deque<Boolean> lacksMode = new ArrayDeque<>();
    int expressionDepth = 0;
    for (String previous = ""; !tokens.isAtEnd(); previous = tokens.readKeyword()) {
      canAddDependency |=
          ExpressionAnalyzer.isRelevantKeyword(tokens.peekIdentifier().toUpperCase(Locale.ROOT));
      canAddDependency |= expressionDepth > 0 && tokens.needsEscapes();
      switch (tokens.peekKeyword()) {
        case "(" -> {
          // Outside an expression, "week" is the name of a table or an index.
          lacksMode.push(expressionDepth > 0 && previous.equals("WEEK"));
          if (expressionDepth > 0 || EXPRESSION_PREFIXES.contains(previous)) {
            expressionDepth++;
            hasExpression = true;
          }
        }
        case "," -> {
          if (lacksMode.poll() != null) {
            lacksMode.push(false);
          }
        }
        case ")" -> {
          hasWeekWithoutMode |= !lacksMode.isEmpty() && lacksMode.pop();
          expressionDepth = Math.max(0, expressionDepth - 1);
        }
        case "LIKE" -> {
          hasExpression = true;
          canAddDependency = true;
        }
        case "FULLTEXT" -> hasFulltextIndex = true;
        default -> {}
      }
    }
  }
}
