package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.catalog.TableDefinition;
import io.tidemark.mysql.sql.SqlTokenizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Reads what a rewrite needs from the text that MySQL generates for {@code CREATE TABLE ...
 * SELECT}. The rows of that statement precede the first catalog that has their table. Each instance
 * parses once.
 */
final class CreatedTableParser {
  private final SqlTokenizer tokens;
  private final List<String> storedColumns = new ArrayList<>();
  private final Set<String> indexedColumns = new HashSet<>();
  private final Set<String> uniqueColumns = new TreeSet<>();
  private boolean hasPrimaryKey;
  private boolean hasUniqueIndex;
  private boolean hasUniqueExpression;

  private CreatedTableParser(SqlTokenizer tokens) {
    this.tokens = tokens;
  }

  /** Returns a definition of which only the unique and the unindexed stored columns are set. */
  static TableDefinition parseDefinition(SqlTokenizer tokens) {
    return new CreatedTableParser(tokens).parseElements();
  }

  private TableDefinition parseElements() {
    tokens.skipPastKeyword("(");
    do {
      switch (tokens.peekKeyword()) {
        case "PRIMARY", "UNIQUE", "KEY", "FULLTEXT", "SPATIAL" -> parseIndex();
        default -> {
          String name = tokens.readIdentifier();
          if (skipElement().contains("STORED")) {
            storedColumns.add(name);
          }
        }
      }
    } while (tokens.acceptKeyword(","));
    storedColumns.removeAll(indexedColumns);
    boolean isKeyless = hasUniqueIndex && !hasPrimaryKey;
    return new TableDefinition(
        isKeyless,
        isKeyless && !hasUniqueExpression ? List.copyOf(uniqueColumns) : List.of(),
        storedColumns,
        List.of(),
        /* needsTimeZone= */ false,
        /* hasExpressions= */ false,
        List.of());
  }

  private void parseIndex() {
    hasPrimaryKey |= tokens.peekKeyword().equals("PRIMARY");
    boolean isUnique = tokens.peekKeyword().equals("UNIQUE");
    hasUniqueIndex |= isUnique;
    tokens.skipPastKeyword("(");
    do {
      if (tokens.peekKeyword().equals("(")) {
        hasUniqueExpression |= isUnique;
      } else {
        indexedColumns.add(tokens.peekIdentifier());
        if (isUnique) {
          uniqueColumns.add(tokens.peekIdentifier());
        }
      }
      skipElement();
    } while (tokens.acceptKeyword(","));
    tokens.acceptKeyword(")");
    skipElement();
  }

  /** Skips to the end of a list's element, and returns its keywords outside parentheses. */
  private Set<String> skipElement() {
    Set<String> keywords = new HashSet<>();
    int depth = 0;
    while (!tokens.isAtEnd() && (depth > 0 || !Set.of(",", ")").contains(tokens.peekKeyword()))) {
      String keyword = tokens.readKeyword();
      if (keyword.equals("(")) {
        depth++;
      } else if (keyword.equals(")")) {
        depth--;
      } else if (depth == 0) {
        keywords.add(keyword);
      }
    }
    return keywords;
  }
}
