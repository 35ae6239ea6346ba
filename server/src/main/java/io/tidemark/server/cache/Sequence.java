package io.tidemark.server.cache;

/** Numbers the effects of the log in their order. Stateless. */
final class Sequence {
  private static final int INDEX_BITS = 16;
  private static final int END_INDEX = (1 << INDEX_BITS) - 1;

  private Sequence() {}

  /** Returns the number of an effect. The last effects of a very large transaction share one. */
  static long ofEffect(long position, int effectIndex) {
    return (position << INDEX_BITS) | Math.min(effectIndex, END_INDEX - 1);
  }

  /**
   * Returns whether {@code sequence} is that of exactly this effect, which is the one of the event
   * with the same index. It never is for a loaded row, or for effects that share a number.
   */
  static boolean isEffect(long sequence, long position, int effectIndex) {
    return sequence >>> INDEX_BITS == position
        && (sequence & END_INDEX) == effectIndex
        && effectIndex < END_INDEX - 1;
  }

  static long getPosition(long sequence) {
    return sequence >> INDEX_BITS;
  }

  static int getEffectIndex(long sequence) {
    return (int) sequence & END_INDEX;
  }

  /** Returns a number above those of all effects through {@code position}. */
  static long endOf(long position) {
    return (position << INDEX_BITS) | END_INDEX;
  }
}
