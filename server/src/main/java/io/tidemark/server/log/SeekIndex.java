package io.tidemark.server.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The states from which a replay can start: all checkpoints, and a bounded number of hints that
 * earlier searches left between them. The first state is the base of the retained log. Thread-safe.
 */
final class SeekIndex {
  private static final int MAX_HINT_COUNT = 2048;

  private record SeekPoint(LogState state, boolean isHint) {}

  private final List<SeekPoint> points = new ArrayList<>();
  private int hintCount;
  private volatile LogState base = LogState.INITIAL;

  /** Replaces all seek points by the states of {@code checkpoints}, in ascending order. */
  synchronized void setCheckpoints(List<LogState> checkpoints) {
    points.clear();
    checkpoints.forEach(state -> points.add(new SeekPoint(state, false)));
    hintCount = 0;
    base = checkpoints.get(0);
  }

  LogState getBase() {
    return base;
  }

  synchronized void addHint(LogState hint) {
    if (hintCount == MAX_HINT_COUNT) {
      points.removeIf(SeekPoint::isHint);
      hintCount = 0;
    }
    int slot = findLastSlot(state -> state.getIndex() <= hint.getIndex());
    if (slot >= 0 && points.get(slot).state().getIndex() < hint.getIndex()) {
      points.add(slot + 1, new SeekPoint(hint, true));
      hintCount++;
    }
  }

  /** Returns the last state whose prefix matches, or null if not even the base does. */
  synchronized @Nullable LogState findLastState(Predicate<PrefixSummary> predicate) {
    int slot = findLastSlot(state -> predicate.test(state.prefix()));
    return slot < 0 ? null : points.get(slot).state();
  }

  private int findLastSlot(Predicate<LogState> predicate) {
    return (int)
        BinarySearch.findLastMatch(
            0, points.size() - 1L, slot -> predicate.test(points.get((int) slot).state()));
  }
}
