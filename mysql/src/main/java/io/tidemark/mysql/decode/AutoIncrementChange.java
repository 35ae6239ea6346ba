package io.tidemark.mysql.decode;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ALTER TABLE that defines an AUTO_INCREMENT column and does not set the table's counter.
 * Immutable.
 *
 * @param columnName the column's name before the statement, or the empty string for a new column
 */
public record AutoIncrementChange(String columnName, List<String> droppedColumnNames) {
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
    do {
      if (tokens.peekKeyword().equals("AUTO_INCREMENT")) {
        return null;
      }
      parseClause(tokens, definedNames, droppedNames);
    } while (tokens.acceptKeyword(","));
    return definedNames.isEmpty()
        ? null
        : new AutoIncrementChange(definedNames.get(0), List.copyOf(droppedNames));
  }

  /** Returns whether MySQL numbers rows from the counter of the column {@code previousName}. */
  public boolean inheritsCounterOf(String previousName) {
    return !columnName.equalsIgnoreCase(previousName)
        && droppedColumnNames.stream().noneMatch(previousName::equalsIgnoreCase);
  }

  private static void parseClause(
      SqlTokenizer tokens, List<String> definedNames, List<String> droppedNames) {
    if (tokens.acceptKeyword("ADD")) {
      if (RowOrderEffect.parseAddClause(tokens)) {
        definedNames.add("");
      }
    } else if (List.of("MODIFY", "CHANGE").contains(tokens.peekKeyword())) {
      boolean hasNewName = tokens.readKeyword().equals("CHANGE");
      tokens.acceptKeyword("COLUMN");
      String name = hasNewName ? tokens.readIdentifier() : tokens.peekIdentifier();
      if (RowOrderEffect.parseDefinition(tokens)) {
        definedNames.add(name);
      }
    } else {
      if (tokens.acceptKeyword("DROP")) {
        tokens.acceptKeyword("COLUMN");
        droppedNames.add(tokens.peekIdentifier());
      }
      RowOrderEffect.parseDefinition(tokens);
    }
  }
}
