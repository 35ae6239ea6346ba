package io.tidemark.server.read;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds requests until a watermark reaches their position or their deadline passes. The caller
 * supplies the watermark and the clock. Only {@link #getLowestPosition} is thread-safe.
 *
 * @param <T> the type of a waiting request
 */
public final class ReadGate<T extends ReadGate.Waiter> {
  /** A request whose position and deadline do not change while it waits. */
  public interface Waiter {
    long getPosition();

    long getDeadlineNs();
  }

  // Hundreds of consumers wait for the same few positions, so waiters are grouped by position.
  private final TreeMap<Long, List<T>> waitersByPosition = new TreeMap<>();
  private volatile long lowestPosition = Long.MAX_VALUE;
  private long earliestDeadlineNs;

  /** Adds a request that waits for its position. */
  public void addWaiter(T waiter) {
    if (isEmpty() || waiter.getDeadlineNs() - earliestDeadlineNs < 0) {
      earliestDeadlineNs = waiter.getDeadlineNs();
    }
    waitersByPosition.computeIfAbsent(waiter.getPosition(), key -> new ArrayList<>()).add(waiter);
    if (waiter.getPosition() < lowestPosition) {
      lowestPosition = waiter.getPosition();
    }
  }

  /** Removes the waiters at or before {@code visiblePosition} and passes them in position order. */
  public void releaseWaiters(long visiblePosition, Consumer<T> action) {
    while (!isEmpty() && getLowestPosition() <= visiblePosition) {
      List<T> released = waitersByPosition.pollFirstEntry().getValue();
      lowestPosition = isEmpty() ? Long.MAX_VALUE : waitersByPosition.firstKey();
      released.forEach(action);
    }
  }

  /** Removes and returns the waiters whose deadline is at or before {@code nowNs}. */
  public List<T> removeExpired(long nowNs) {
    return isEmpty() || earliestDeadlineNs - nowNs > 0
        ? List.of()
        : removeMatching(waiter -> waiter.getDeadlineNs() - nowNs <= 0);
  }

  /** Removes and returns the waiters that match {@code condition}. */
  public List<T> removeMatching(Predicate<T> condition) {
    List<List<T>> groups = new ArrayList<>(waitersByPosition.values());
    List<T> removed = new ArrayList<>();
    waitersByPosition.clear();
    lowestPosition = Long.MAX_VALUE;
    for (List<T> group : groups) {
      for (T waiter : group) {
        if (condition.test(waiter)) {
          removed.add(waiter);
        } else {
          addWaiter(waiter);
        }
      }
    }
    return removed;
  }

  /** Returns the lowest awaited position, or {@link Long#MAX_VALUE} if nothing waits. */
  public long getLowestPosition() {
    return lowestPosition;
  }

  public boolean isEmpty() {
    return waitersByPosition.isEmpty();
  }
}
