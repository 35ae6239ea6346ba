package io.tidemark.mysql.ddl;

import io.tidemark.mysql.sql.SqlTokenizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An ALTER TABLE that defines an AUTO_INCREMENT column. Immutable.
 *
 * @param columnName the column's name before the statement, or the empty string for a new column
 * @param setsCounter whether the statement has the clause {@code AUTO_INCREMENT = n}
 */
public record AutoIncrementChange(
    String columnName, List<String> droppedColumnNames, boolean setsCounter) {
  private static final Set<String> NON_COLUMN_KEYWORDS =
      Set.of(
          "INDEX",
          "KEY",
          "UNIQUE",
          "PRIMARY",
          "FOREIGN",
          "CONSTRAINT",
          "FULLTEXT",
          "SPATIAL",
          "CHECK",
          "PARTITION");

  /**
   * Parses {@code sql}, which MySQL ran with {@code sqlMode}. Returns null for other statements.
   */
  public static @Nullable AutoIncrementChange fromStatement(String sql, long sqlMode) {
    SqlTokenizer tokens = new SqlTokenizer(sql, sqlMode);
    if (!tokens.acceptKeyword("ALTER") || !tokens.acceptKeyword("TABLE")) {
      return null;
    }
    do {
      tokens.skipToken();
    } while (tokens.acceptKeyword("."));
    List<String> definedNames = new ArrayList<>();
    List<String> droppedNames = new ArrayList<>();
    boolean setsCounter = false;
    do {
      setsCounter |= tokens.peekKeyword().equals("AUTO_INCREMENT");
      parseClause(tokens, definedNames, droppedNames);
    } while (tokens.acceptKeyword(","));
    return definedNames.isEmpty()
        ? null
        : new AutoIncrementChange(definedNames.get(0), List.copyOf(droppedNames), setsCounter);
  }

  /** Returns whether the AUTO_INCREMENT column is the existing column {@code previousName}. */
  public boolean redefinesColumn(String previousName) {
    return columnName.equalsIgnoreCase(previousName);
  }

  /** Returns whether MySQL numbers rows from the counter of the column {@code previousName}. */
  public boolean inheritsCounterOf(String previousName) {
    return !setsCounter
        && !redefinesColumn(previousName)
        && droppedColumnNames.stream().noneMatch(previousName::equalsIgnoreCase);
  }

  private static void parseClause(
      SqlTokenizer tokens, List<String> definedNames, List<String> droppedNames) {
    if (tokens.acceptKeyword("ADD")) {
      if (parseAddClause(tokens)) {
        definedNames.add("");
      }
    } else if (List.of("MODIFY", "CHANGE").contains(tokens.peekKeyword())) {
      boolean hasNewName = tokens.readKeyword().equals("CHANGE");
      tokens.acceptKeyword("COLUMN");
      String name = hasNewName ? tokens.readIdentifier() : tokens.peekIdentifier();
      if (parseDefinition(tokens)) {
        definedNames.add(name);
      }
    } else {
      if (tokens.acceptKeyword("DROP")) {
        tokens.acceptKeyword("COLUMN");
        droppedNames.add(tokens.peekIdentifier());
      }
      parseDefinition(tokens);
    }
  }

  /** Consumes the clause after ADD, and returns whether it adds an AUTO_INCREMENT column. */
  private static boolean parseAddClause(SqlTokenizer tokens) {
    tokens.acceptKeyword("COLUMN");
    boolean isList = tokens.acceptKeyword("(");
    boolean hasAutoIncrement = false;
    do {
      hasAutoIncrement |= parseDefinition(tokens);
    } while (isList && tokens.acceptKeyword(","));
    tokens.acceptKeyword(")");
    return hasAutoIncrement;
  }

  /** Consumes one definition, and returns whether it defines an AUTO_INCREMENT column. */
  private static boolean parseDefinition(SqlTokenizer tokens) {
    boolean isColumn = !NON_COLUMN_KEYWORDS.contains(tokens.readKeyword());
    boolean hasAutoIncrement = false;
    int depth = 0;
    while (!tokens.isAtEnd() && (depth > 0 || !isAtDelimiter(tokens))) {
      switch (tokens.readKeyword()) {
        case "(" -> depth++;
        case ")" -> depth--;
        case "AFTER", "CONSTRAINT", "REFERENCES" -> {
          // A name follows, possibly "serial", unless "after" was itself a name.
          if (!isAtDelimiter(tokens) && !tokens.peekKeyword().equals("(")) {
            tokens.skipToken();
          }
        }
        case "AUTO_INCREMENT", "SERIAL" -> hasAutoIncrement |= depth == 0;
        default -> {}
      }
    }
    return isColumn && hasAutoIncrement;
  }

  private static boolean isAtDelimiter(SqlTokenizer tokens) {
    return Set.of(",", ")").contains(tokens.peekKeyword());
  }
}
