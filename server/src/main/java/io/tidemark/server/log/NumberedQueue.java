package io.tidemark.server.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A FIFO queue of consecutively numbered elements, with access by number. Not thread-safe. */
final class NumberedQueue<T> {
  private final List<@Nullable T> slots = new ArrayList<>();
  private long firstSlotNumber = 1;
  private int removedCount;

  /** Removes all elements. The next one gets {@code nextNumber}. */
  void reset(long nextNumber) {
    slots.clear();
    removedCount = 0;
    firstSlotNumber = nextNumber;
  }

  long getFirstNumber() {
    return firstSlotNumber + removedCount;
  }

  long getLastNumber() {
    return firstSlotNumber + slots.size() - 1;
  }

  boolean contains(long number) {
    return number >= getFirstNumber() && number <= getLastNumber();
  }

  T get(long number) {
    return Objects.requireNonNull(slots.get((int) (number - firstSlotNumber)));
  }

  void add(T element) {
    slots.add(element);
  }

  void removeFirst() {
    slots.set(removedCount++, null);
    if (removedCount * 2 >= slots.size()) {
      slots.subList(0, removedCount).clear();
      firstSlotNumber += removedCount;
      removedCount = 0;
    }
  }
}
