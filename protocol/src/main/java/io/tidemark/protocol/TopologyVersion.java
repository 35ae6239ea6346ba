package io.tidemark.protocol;

import java.util.Comparator;

/**
 * Identifies one topology document. Not part of the client's API. Immutable and thread-safe.
 *
 * @param number the document's {@code version}, which each change increments
 * @param checksum orders the documents of one {@code number}, which a restored or forked home shard
 *     can issue twice
 */
public record TopologyVersion(long number, long checksum) {
  /** The version of a process that has no document. It precedes every other. */
  public static final TopologyVersion NONE = new TopologyVersion(0, 0);

  private static final Comparator<TopologyVersion> ORDER =
      Comparator.comparingLong(TopologyVersion::number)
          .thenComparingLong(TopologyVersion::checksum);

  /** Returns whether this version supersedes {@code other}. */
  public boolean isAfter(TopologyVersion other) {
    return ORDER.compare(this, other) > 0;
  }
}
