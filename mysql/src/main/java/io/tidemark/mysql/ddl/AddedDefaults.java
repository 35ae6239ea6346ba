package io.tidemark.mysql.ddl;

import io.tidemark.mysql.expression.SessionDependency;
import io.tidemark.mysql.sql.SqlNode;
import io.tidemark.mysql.sql.SqlTokenizer;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The DEFAULT expressions of the columns that an ALTER TABLE adds. Each copy evaluates them for its
 * existing rows, with only those session variables that MySQL logs. Immutable.
 */
public final class AddedDefaults {
  private final Set<String> identifiers = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private @Nullable SessionDependency dependency;

  public AddedDefaults(DdlStatement statement) {
    SqlTokenizer tokens = statement.createTokenizer();
    if (tokens.acceptKeyword("ALTER") && tokens.acceptKeyword("TABLE")) {
      List<SqlNode> groups = SqlNode.parseGroups(tokens);
      boolean isInAddClause = false;
      for (SqlNode node : groups.get(groups.size() - 1).children()) {
        isInAddClause =
            node.keyword().equals("ADD") || (isInAddClause && !node.keyword().equals(","));
        if (isInAddClause) {
          inspectNode(node, false);
        }
      }
    }
  }

  /** Returns a superset of the names of the columns that the expressions read. */
  public Set<String> getIdentifiers() {
    return Collections.unmodifiableSet(identifiers);
  }

  /** Returns the unlogged variable that the expressions themselves can depend on, if any. */
  public @Nullable SessionDependency getDependency() {
    return dependency;
  }

  private void inspectNode(SqlNode node, boolean isInDefault) {
    if (isInDefault) {
      identifiers.add(node.text());
      if (node.keyword().equals("/")) {
        dependency = SessionDependency.DIVISION;
      } else if (node.isWeekWithoutMode()) {
        dependency = SessionDependency.WEEK_FORMAT;
      }
    }
    for (SqlNode child : node.children()) {
      inspectNode(child, isInDefault || node.keyword().equals("DEFAULT"));
    }
  }
}
