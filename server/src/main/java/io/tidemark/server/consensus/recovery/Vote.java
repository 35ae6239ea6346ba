package io.tidemark.server.consensus.recovery;

/**
 * A node's current term and its vote in that term. Immutable.
 *
 * @param candidateId the node voted for, or the empty string
 */
public record Vote(long term, String candidateId) {
  /** The vote of a new node. */
  public static final Vote NONE = new Vote(0, "");

  /** Returns whether this vote is {@code earlier}, or one that can have replaced it. */
  public boolean supersedes(Vote earlier) {
    return term != earlier.term
        ? term > earlier.term
        : earlier.candidateId.isEmpty() || earlier.candidateId.equals(candidateId);
  }
}
