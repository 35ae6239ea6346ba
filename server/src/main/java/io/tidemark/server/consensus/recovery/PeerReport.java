package io.tidemark.server.consensus.recovery;

import io.tidemark.server.log.store.EntryId;

/**
 * A peer's current term and its last entry, synced or not. Immutable.
 *
 * @param isRecovering whether the peer may have forgotten entries itself
 * @param lossTerm the last term in which a recovery may have lost committed entries, or 0
 */
public record PeerReport(long term, EntryId lastId, boolean isRecovering, long lossTerm) {
  /** Creates the report of a peer that knows of no lost entry. */
  public PeerReport(long term, EntryId lastId) {
    this(term, lastId, false, 0);
  }
}
