package io.tidemark.server.consensus;

import java.util.List;

/**
 * A node's part in replacing a slow primary. Immutable.
 *
 * @param requestedTerm the term whose primary this replica asks for its role, or 0
 * @param handovers the shard's recent handovers that the node knows of, oldest first
 */
public record HandoverStatus(long requestedTerm, List<Handover> handovers) {
  /**
   * The primary {@code nodeId} of {@code term} was replaced for being slow {@code ageMillis} ago.
   */
  public record Handover(String nodeId, long term, long ageMillis) {}

  public HandoverStatus {
    handovers = List.copyOf(handovers);
  }

  /**
   * Returns whether {@code nodeId} recently lost the primary role for being slow. Such a node must
   * not get it back only for balance.
   */
  public boolean wasSlowPrimary(String nodeId) {
    return handovers.stream().anyMatch(handover -> handover.nodeId().equals(nodeId));
  }
}
