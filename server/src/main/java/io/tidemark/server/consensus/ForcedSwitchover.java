package io.tidemark.server.consensus;

import java.util.Set;

/**
 * An operator's permission for {@code targetId} to become primary with quarantined tables.
 * Immutable.
 *
 * @param tableNames those tables, as quoted SQL names
 */
public record ForcedSwitchover(String targetId, Set<String> tableNames) {
  public ForcedSwitchover {
    tableNames = Set.copyOf(tableNames);
  }
}
