package io.tidemark.mysql.ddl;

import io.tidemark.mysql.catalog.SessionDependencies;
import io.tidemark.mysql.sql.SqlTokenizer;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the text of a statement shows about how MySQL computes a table's rows. Immutable. */
public final class TableAlteration {
  /**
   * Tokens before the parenthesis of a generated column, default, constraint or index expression.
   */
  private static final Set<String> EXPRESSION_PREFIXES = Set.of("AS", "DEFAULT", "CHECK", "(", ",");

  /** A name follows these, which may be "serial". */
  private static final Set<String> NAME_PREFIXES = Set.of("AFTER", "CONSTRAINT", "REFERENCES");

  private static final Set<String> NON_COLUMN_KEYWORDS =
      Set.of(
          "INDEX KEY UNIQUE PRIMARY FOREIGN CONSTRAINT FULLTEXT SPATIAL CHECK PARTITION"
              .split(" "));

  private final SqlTokenizer tokens;
  private boolean canComputeRows = true;
  private boolean canRebuild;
  private boolean hasExpression;
  private boolean convertsColumns;
  private boolean mentionsPrimaryKey;
  private boolean importsTablespace;
  private boolean hasUnknownDefault;
  private String algorithm = "DEFAULT";
  private @Nullable String autoIncrementColumn;

  /** Consumes {@code tokens}, which may be any statement. */
  public TableAlteration(SqlTokenizer tokens) {
    this.tokens = tokens;
    switch (tokens.readKeyword() + " " + tokens.readKeyword()) {
      case "ALTER TABLE" -> {
        tokens.readQualifiedName("");
        do {
          parseClause();
        } while (tokens.acceptKeyword(","));
      }
      case "CREATE TABLE", "CREATE INDEX", "DROP INDEX" -> parseRemainder();
      case "CREATE UNIQUE", "CREATE FULLTEXT", "OPTIMIZE TABLE", "OPTIMIZE TABLES" -> {
        canRebuild = true;
        parseRemainder();
      }
      default -> canComputeRows = false;
    }
  }

  /** Returns whether the statement creates, alters or rebuilds a table. */
  public boolean canComputeRows() {
    return canComputeRows;
  }

  /** Returns false if the statement defines no expression. */
  public boolean hasExpression() {
    return hasExpression;
  }

  /** Returns whether existing rows can get a DEFAULT that is not known to be reproducible. */
  public boolean hasUnknownDefault() {
    return canRebuild && hasUnknownDefault;
  }

  /** Returns whether the statement can change the type or character set of a column. */
  public boolean convertsColumns() {
    return convertsColumns;
  }

  /** Returns false if the statement adds no primary key to an existing table. */
  public boolean canAddPrimaryKey() {
    return canRebuild && mentionsPrimaryKey;
  }

  /** Returns whether {@code old_alter_table} selects the statement's algorithm. */
  public boolean usesDefaultAlgorithm() {
    return algorithm.equals("DEFAULT");
  }

  public boolean importsTablespace() {
    return importsTablespace;
  }

  /** Returns whether a session with this {@code old_alter_table} may rebuild the table in place. */
  public boolean canRebuildInPlace(boolean usesOldAlterTable) {
    return canRebuild
        && (algorithm.equals("INPLACE") || (algorithm.equals("DEFAULT") && !usesOldAlterTable));
  }

  /**
   * Returns the former name of the AUTO_INCREMENT column that an ALTER TABLE defines: the empty
   * string for a new column, or null if it defines none.
   */
  public @Nullable String getAutoIncrementColumn() {
    return autoIncrementColumn;
  }

  private void parseClause() {
    if (tokens.peekKeyword().equals("ALGORITHM") || tokens.peekKeyword().equals("LOCK")) {
      parseRemainder();
      return;
    }
    String action = tokens.readKeyword();
    canRebuild |=
        !Set.of("RENAME", "ALTER").contains(action)
            && !Set.of("INDEX", "KEY", "FOREIGN").contains(tokens.peekKeyword());
    convertsColumns |= Set.of("MODIFY", "CHANGE", "CONVERT").contains(action);
    importsTablespace |=
        action.equals("IMPORT") && Set.of("TABLESPACE", "PARTITION").contains(tokens.peekKeyword());
    tokens.acceptKeyword("COLUMN");
    boolean hadUnknownDefault = hasUnknownDefault;
    switch (action) {
      case "ADD" -> {
        boolean isList = tokens.acceptKeyword("(");
        do {
          parseDefinition("");
        } while (isList && tokens.acceptKeyword(","));
        tokens.acceptKeyword(")");
      }
      case "MODIFY" -> parseDefinition(tokens.peekIdentifier());
      case "CHANGE" -> parseDefinition(tokens.readIdentifier());
      default -> parseRemainder();
    }
    // MySQL evaluates a DEFAULT for existing rows only in a new column.
    hasUnknownDefault = action.equals("ADD") ? hasUnknownDefault : hadUnknownDefault;
  }

  private void parseDefinition(String formerName) {
    String firstKeyword = tokens.readKeyword();
    hasExpression |= firstKeyword.equals("CHECK");
    mentionsPrimaryKey |= firstKeyword.equals("PRIMARY");
    if (parseRemainder() && !NON_COLUMN_KEYWORDS.contains(firstKeyword)) {
      autoIncrementColumn = formerName;
    }
  }

  /** Consumes the rest of a clause, and returns whether it has the attribute AUTO_INCREMENT. */
  private boolean parseRemainder() {
    boolean hasAutoIncrement = false;
    boolean isInDefault = false;
    int depth = 0;
    for (String previous = ""; !tokens.isAtEnd(); previous = tokens.readKeyword()) {
      String keyword = tokens.peekKeyword();
      mentionsPrimaryKey |= keyword.equals("PRIMARY");
      if (keyword.equals("(")) {
        hasExpression |= EXPRESSION_PREFIXES.contains(previous);
        isInDefault = depth == 0 ? previous.equals("DEFAULT") : isInDefault;
        // A quoted function name has the empty keyword.
        boolean isKnown = !previous.isEmpty() && SessionDependencies.isReproducible(previous);
        hasUnknownDefault |= isInDefault && depth > 0 && !isKnown;
        depth++;
      } else if (depth > 0) {
        depth -= keyword.equals(")") ? 1 : 0;
      } else if (keyword.equals(",") || keyword.equals(")")) {
        break;
      } else if (!NAME_PREFIXES.contains(previous)) {
        hasAutoIncrement |= keyword.equals("AUTO_INCREMENT") || keyword.equals("SERIAL");
        String name = tokens.peekIdentifier().toUpperCase(Locale.ROOT);
        if (Set.of("ALGORITHM", "=").contains(previous)
            && Set.of("INSTANT", "INPLACE", "COPY").contains(name)) {
          algorithm = name;
        }
      }
    }
    return hasAutoIncrement;
  }
}
