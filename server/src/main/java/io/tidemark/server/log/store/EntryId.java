package io.tidemark.server.log.store;

/**
 * Identifies a Raft entry. The order is Raft's "at least as up-to-date": term, then index.
 * Immutable.
 */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  /** The last entry of an empty log. */
  public static final EntryId NONE = new EntryId(0, 0);

  /** Returns whether a log that ends here is at least as up-to-date as one ending at the other. */
  public boolean isAtLeast(EntryId other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
