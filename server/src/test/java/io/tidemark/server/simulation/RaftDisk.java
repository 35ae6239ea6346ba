package io.tidemark.server.simulation;

import io.tidemark.server.consensus.recovery.Vote;
import io.tidemark.server.log.store.EntryId;
import java.util.ArrayList;
import java.util.List;

/** A node's synced Raft state. Entries up to {@code baseIndex} stand for the snapshot. */
final class RaftDisk {
  final List<Entry> entries = new ArrayList<>();
  Vote vote = Vote.NONE;
  int baseIndex;

  static EntryId getId(List<Entry> entries, int index) {
    return index == 0 ? EntryId.NONE : new EntryId(entries.get(index - 1).term(), index);
  }

  static boolean hasEntry(List<Entry> entries, EntryId id) {
    return id.index() <= entries.size() && getId(entries, (int) id.index()).equals(id);
  }

  EntryId getLastId() {
    return getId(entries, entries.size());
  }

  RaftDisk createCopy() {
    RaftDisk copy = new RaftDisk();
    copy.entries.addAll(entries);
    copy.vote = vote;
    copy.baseIndex = baseIndex;
    return copy;
  }
}
