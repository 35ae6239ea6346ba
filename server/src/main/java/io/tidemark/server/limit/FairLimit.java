package io.tidemark.server.limit;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares a bounded resource between owners. An owner may acquire more only while it holds no more
 * than remains free, so one greedy owner gets half, two get a third each, and some capacity is left
 * for a new owner. Thread-safe.
 */
public final class FairLimit {
  private static final class Usage {
    long amount;
  }

  private final long capacity;
  private final Map<Object, Usage> usageByOwner = new HashMap<>();
  private long usedAmount;

  public FairLimit(long capacity) {
    this.capacity = capacity;
  }

  /** Acquires the positive {@code amount} for {@code owner}, or returns false. */
  public synchronized boolean tryAcquire(Object owner, long amount) {
    if (getUsedAmount(owner) + amount > capacity - usedAmount) {
      return false;
    }
    forceAcquire(owner, amount);
    return true;
  }

  /** Acquires the positive {@code amount} for {@code owner}, even beyond its share. */
  public synchronized void forceAcquire(Object owner, long amount) {
    usageByOwner.computeIfAbsent(owner, unused -> new Usage()).amount += amount;
    usedAmount += amount;
  }

  public synchronized long getUsedAmount(Object owner) {
    Usage usage = usageByOwner.get(owner);
    return usage == null ? 0 : usage.amount;
  }

  /** Returns an {@code amount} that {@code owner} acquired. */
  public synchronized void release(Object owner, long amount) {
    Usage usage = usageByOwner.get(owner);
    if (usage == null || usage.amount < amount) {
      throw new IllegalStateException(owner + " releases " + amount + ", more than it acquired");
    }
    usage.amount -= amount;
    usedAmount -= amount;
    if (usage.amount == 0) {
      usageByOwner.remove(owner);
    }
  }

  public synchronized long getUsedAmount() {
    return usedAmount;
  }
}
