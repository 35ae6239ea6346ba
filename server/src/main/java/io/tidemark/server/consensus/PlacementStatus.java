package io.tidemark.server.consensus;

import org.jspecify.annotations.Nullable;

/**
 * A node's part in placing its shard's primary. Immutable.
 *
 * @param isPreferred whether its configuration makes it the preferred primary
 * @param hold null unless it keeps the primary where an operator has put it
 */
public record PlacementStatus(boolean isPreferred, @Nullable Hold hold) {
  /**
   * An operator requested a switchover in {@code term}.
   *
   * @param targetId the node that the operator named, if any
   */
  public record Hold(long term, @Nullable String targetId) {}
}
