package io.tidemark.server.limit;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders the work of subscribers that are behind. Every second turn follows a {@link FairQueue}.
 * The others go to the lowest log position, whose subscriber thereby reaches those ahead of it and
 * shares their decoding. With equal turns alone, N subscribers would each advance at 1/N of the
 * decoding rate, and never catch up. See journal/decisions/overload-control.md. Callers bound its
 * size. Not thread-safe.
 */
public final class CatchUpQueue<T> {
  /**
   * After this many turns, the lowest preferred position becomes that of the next of {@link
   * #PIVOT_RANKS}, so that subscribers that are far behind do not keep the others from merging.
   */
  private static final int TURNS_PER_PIVOT = 128;

  private static final int[] PIVOT_RANKS = {0, 1, 2, 4, 8, 16};

  private record Entry<T>(long position, long sequenceNumber, @Nullable T item) {}

  private final FairQueue<Entry<T>> entriesByOwner = new FairQueue<>();
  private final NavigableSet<Entry<T>> entriesByPosition =
      new TreeSet<>(
          Comparator.<Entry<T>>comparingLong(Entry::position)
              .thenComparingLong(Entry::sequenceNumber));
  private long nextSequenceNumber;
  private long turnCount;
  private long pivotPosition;

  /** Adds {@code item}, which continues a subscription of {@code owner} at {@code position}. */
  public void addItem(Object owner, long position, T item) {
    Entry<T> entry = new Entry<>(position, nextSequenceNumber++, item);
    entriesByOwner.addLast(owner, entry);
    entriesByPosition.add(entry);
  }

  public boolean isEmpty() {
    return entriesByPosition.isEmpty();
  }

  /** Removes the next item of a queue that is not empty. */
  public T removeNext() {
    if (turnCount % TURNS_PER_PIVOT == 0) {
      pivotPosition =
          findPosition(PIVOT_RANKS[(int) (turnCount / TURNS_PER_PIVOT % PIVOT_RANKS.length)]);
    }
    Entry<T> entry =
        turnCount++ % 2 == 0
            ? null
            : entriesByPosition.ceiling(new Entry<>(pivotPosition, 0, null));
    // An entry that has had its turn by position leaves entriesByOwner lazily.
    while (entry == null || !entriesByPosition.remove(entry)) {
      entry = entriesByOwner.removeNext();
      entriesByOwner.chargeCost(1);
    }
    return Objects.requireNonNull(entry.item());
  }

  private long findPosition(int rank) {
    return entriesByPosition.stream()
        .skip(Math.min(rank, entriesByPosition.size() / 2))
        .findFirst()
        .orElseThrow()
        .position();
  }
}
