package io.tidemark.server.consensus.raft;

import java.time.Duration;

/**
 * Decides whether the leader waits before an fsync, so that one covers several entries. The two
 * followers are a quorum without it, so that costs nothing while both are fast. It affects only
 * timing, because Raft counts no copy before its fsync. See journal/decisions/raft-hand-offs.md.
 * Not thread-safe.
 */
final class FsyncDeferral {
  static final Duration DELAY = Duration.ofMillis(2);

  private static final int MIN_BACKOFF_FSYNCS = 8;
  private static final int MAX_BACKOFF_FSYNCS = 2048;

  private int backoffCount = MIN_BACKOFF_FSYNCS;
  private int remainingImmediateCount;

  /** Returns whether to wait for {@link #DELAY} and then call {@link #recordOutcome}. */
  boolean isNextFsyncDeferred() {
    if (remainingImmediateCount == 0) {
      return true;
    }
    remainingImmediateCount--;
    return false;
  }

  /** Records whether the followers have committed all entries that preceded the delay. */
  void recordOutcome(boolean isCommitted) {
    if (isCommitted) {
      // Shrinking more slowly than growing ends deferral when more than a sixth of the delays fail.
      backoffCount = Math.max(MIN_BACKOFF_FSYNCS, backoffCount * 7 / 8);
    } else {
      remainingImmediateCount = backoffCount;
      backoffCount = Math.min(MAX_BACKOFF_FSYNCS, 2 * backoffCount);
    }
  }
}
