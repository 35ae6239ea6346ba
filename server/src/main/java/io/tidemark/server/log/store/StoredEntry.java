package io.tidemark.server.log.store;

/**
 * A Raft entry. Thread-safe, because nobody modifies {@code payload}.
 *
 * @param payload the encoded content; empty for the entry with which a leader opens its term
 */
public record StoredEntry(long term, long index, byte[] payload) {
  /** Returns the entry's term and index. */
  public EntryId getId() {
    return new EntryId(term, index);
  }
}
