package io.tidemark.mysql.sql;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * A token or a parenthesized group of an SQL text. Not modified after parsing.
 *
 * @param keyword a token's keyword, or for a group the preceding keyword, such as a function name
 * @param text a token's text without quotes
 */
public record SqlNode(Kind kind, String keyword, String text, List<SqlNode> children) {
  /** Only a token in backticks counts as an identifier. */
  public enum Kind {
    GROUP,
    IDENTIFIER,
    OTHER
  }

  /** Returns all groups, each after its children. The last one is the whole text. */
  public static List<SqlNode> parseGroups(SqlTokenizer tokens) {
    List<SqlNode> groups = new ArrayList<>();
    Deque<SqlNode> openGroups = new ArrayDeque<>();
    openGroups.push(new SqlNode(Kind.GROUP, "", "", new ArrayList<>()));
    for (String previous = ""; !tokens.isAtEnd(); previous = tokens.readKeyword()) {
      List<SqlNode> siblings = openGroups.element().children;
      if (tokens.peekKeyword().equals("(")) {
        openGroups.push(new SqlNode(Kind.GROUP, previous, "", new ArrayList<>()));
        siblings.add(openGroups.element());
      } else if (tokens.peekKeyword().equals(")") && openGroups.size() > 1) {
        groups.add(openGroups.pop());
      } else {
        Kind kind = tokens.isBacktickQuoted() ? Kind.IDENTIFIER : Kind.OTHER;
        siblings.add(new SqlNode(kind, tokens.peekKeyword(), tokens.peekIdentifier(), List.of()));
      }
    }
    groups.addAll(openGroups);
    return groups;
  }

  public boolean isWeekWithoutMode() {
    return (keyword.equals("WEEK") && kind == Kind.GROUP && findChild(Set.of(",")) < 0)
        || (keyword.equals("EXTRACT") && findChild(Set.of("WEEK")) == 0);
  }

  /** Returns the index of the first child with one of {@code keywords}, or -1. */
  public int findChild(Set<String> keywords) {
    for (int index = 0; index < children.size(); index++) {
      if (keywords.contains(children.get(index).keyword)) {
        return index;
      }
    }
    return -1;
  }
}
