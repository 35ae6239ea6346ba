package io.tidemark.server.fetch;

import io.tidemark.server.log.store.EntryId;

/**
 * Asks a node for the committed entries after {@code previousId}. Immutable.
 *
 * @param genesisId the first history id of the reader's log, or 0 if it has no entry
 * @param previousId the reader's last entry, or {@link EntryId#NONE}
 * @param maxBytes limits the entries after the first; 0 only checks {@code previousId}
 * @param waitMs how long the source waits for a later entry or a higher {@code primary_visible}
 * @param primaryVisible the reader's value of that watermark
 * @param requiresLeader whether the response must cover all that was committed before the request
 */
public record FetchRequest(
    int shard,
    long genesisId,
    EntryId previousId,
    int maxBytes,
    int waitMs,
    long primaryVisible,
    boolean requiresLeader) {
  /** The source's limit on {@code maxBytes}. */
  public static final int MAX_BYTES = 2 << 20;

  /** The limit on {@code waitMs}, which bounds how long a lost reader occupies the source. */
  public static final int MAX_WAIT_MS = 10_000;

  /** Rejects invalid values with {@link IllegalArgumentException}. */
  public FetchRequest {
    if (previousId == null
        || previousId.term() < 0
        || previousId.index() < 0
        || (previousId.term() == 0) != (previousId.index() == 0)) {
      throw new IllegalArgumentException("previous_id=" + previousId + " is not an entry id");
    }
    if (maxBytes < 0 || waitMs < 0 || waitMs > MAX_WAIT_MS) {
      throw new IllegalArgumentException(
          "max_bytes=%d must not be negative, and wait_ms=%d must be from 0 to %d"
              .formatted(maxBytes, waitMs, MAX_WAIT_MS));
    }
  }

  /** Returns a request that does not wait. */
  public static FetchRequest of(int shard, long genesisId, EntryId previousId, int maxBytes) {
    return new FetchRequest(shard, genesisId, previousId, maxBytes, 0, 0, false);
  }

  /** Returns this request as a long poll by a reader that knows {@code knownPrimaryVisible}. */
  public FetchRequest withWait(int newWaitMs, long knownPrimaryVisible) {
    return new FetchRequest(
        shard, genesisId, previousId, maxBytes, newWaitMs, knownPrimaryVisible, requiresLeader);
  }

  /** Returns this request as one that only a leader answers, after a quorum has confirmed it. */
  public FetchRequest toLeaderRequest() {
    return new FetchRequest(shard, genesisId, previousId, maxBytes, waitMs, primaryVisible, true);
  }
}
