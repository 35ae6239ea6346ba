package io.tidemark.testkit.load;

/** Writes are scheduled from {@code startUs}, and measured from {@code measureUs}. Immutable. */
public record RunWindow(long startUs, long measureUs, long endUs) {
  /** The value before a run has started, which contains no time. */
  static final RunWindow EMPTY = new RunWindow(0, 0, 0);

  /** Returns 1 if {@code measureUs <= timeUs < endUs} and 0 otherwise, without a branch. */
  int getPhase(long timeUs) {
    return (int) (((measureUs - 1 - timeUs) & (timeUs - endUs)) >>> (Long.SIZE - 1));
  }
}
