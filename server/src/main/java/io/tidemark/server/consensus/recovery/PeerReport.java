package io.tidemark.server.consensus.recovery;

import io.tidemark.server.log.store.EntryId;

/** A peer's current term and its last entry, synced or not. Immutable. */
public record PeerReport(long term, EntryId lastId) {}
