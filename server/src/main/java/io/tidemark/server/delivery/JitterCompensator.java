package io.tidemark.server.delivery;

import java.util.Arrays;

/**
 * Shortens the interval after a round whose newest event was older than usual, and lengthens it
 * after one whose newest event was younger. The transactions that a slow commit has delayed then
 * wait less for their round, at about the same mean interval. See
 * journal/decisions/flush-pacing.md. Not thread-safe.
 */
final class JitterCompensator {
  /** The usual age is the median of this many rounds, so it follows a step of either clock. */
  private static final int WINDOW_SIZE = 31;

  private final long[] agesUs = new long[WINDOW_SIZE];
  private final long[] sortedAgesUs = new long[WINDOW_SIZE];
  private int nextIndex;

  /**
   * Records a round and returns {@code intervalNs}, changed by at most half.
   *
   * @param ageUs the age of the round's newest event, plus any constant
   */
  long adjustInterval(long intervalNs, long ageUs) {
    agesUs[nextIndex] = ageUs;
    nextIndex = (nextIndex + 1) % WINDOW_SIZE;
    System.arraycopy(agesUs, 0, sortedAgesUs, 0, WINDOW_SIZE);
    Arrays.sort(sortedAgesUs);
    long excessUs = ageUs - sortedAgesUs[WINDOW_SIZE / 2];
    long limitUs = intervalNs / 2_000;
    return intervalNs - 1_000 * Math.max(-limitUs, Math.min(limitUs, excessUs));
  }
}
