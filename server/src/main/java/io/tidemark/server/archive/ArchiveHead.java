package io.tidemark.server.archive;

import io.tidemark.server.log.store.EntryId;

/**
 * The only mutable object of an archived log. It can trail the units, and reveals the loss of the
 * newest ones. Immutable.
 *
 * @param lastId an archived entry
 * @param completeTimeMillis a time before which no entry after {@code lastId} was committed, or 0
 * @param checkpointId an archived checkpoint from which a writer can continue
 * @param gapPosition the position at which the archive starts, or continues after its last gap
 */
public record ArchiveHead(
    EntryId lastId, long completeTimeMillis, EntryId checkpointId, long gapPosition) {
  static final String NAME = "head";
  static final ArchiveHead EMPTY = new ArchiveHead(EntryId.NONE, 0, EntryId.NONE, 0);
}
