package io.tidemark.server.consensus.recovery;

import io.tidemark.server.log.store.EntryId;
import java.util.function.Predicate;

/** The vote and last entry that a node has promised its peers to keep on disk. Immutable. */
public record RecoveryMarker(Vote vote, EntryId lastId) {
  /** Returns whether a disk with {@code diskVote} and those entries keeps the promises. */
  public boolean isSatisfiedBy(Vote diskVote, Predicate<EntryId> diskHasEntry) {
    return diskVote.supersedes(vote) && diskHasEntry.test(lastId);
  }
}
