package io.tidemark.server.limit;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of a {@link MemoryBudget} for one use. It counts plain bytes, and shared objects by
 * reference, so a row that 300 connections are sending counts once. Thread-safe.
 */
public final class MemoryAccount {
  private static final class Reference {
    final long byteCount;
    int count;

    Reference(long byteCount) {
      this.byteCount = byteCount;
    }
  }

  private final MemoryBudget budget;
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final IdentityHashMap<Object, Reference> references = new IdentityHashMap<>();

  MemoryAccount(MemoryBudget budget, long capacityBytes) {
    this.budget = budget;
    this.capacityBytes = capacityBytes;
  }

  /** Adds to the usage, or subtracts from it if {@code byteCount} is negative. */
  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    budget.addBytes(byteCount);
  }

  /** Adds {@code byteCount} to the usage, or returns false if it does not fit. */
  public synchronized boolean tryAddBytes(long byteCount) {
    if (isExhausted() || usedBytes.get() + byteCount > capacityBytes) {
      return false;
    }
    addBytes(byteCount);
    return true;
  }

  /** Adds a reference to {@code array}, even if the account is exhausted. */
  public void retainArray(byte[] array) {
    retainObject(array, array.length);
  }

  /** Adds a reference to each of {@code arrays}, until the result is released. */
  public MemoryLease leaseArrays(List<byte[]> arrays) {
    arrays.forEach(this::retainArray);
    return new MemoryLease(arrays, this::releaseObject);
  }

  /** Adds a reference, or returns false if other objects have exhausted the account. */
  public synchronized boolean tryRetainObject(Object object, long byteCount) {
    if (isExhausted() && !references.containsKey(object)) {
      return false;
    }
    retainObject(object, byteCount);
    return true;
  }

  /** Removes one reference to a retained array or object. */
  public synchronized void releaseObject(Object object) {
    Reference reference = references.get(object);
    if (reference == null) {
      throw new IllegalStateException("the released object has no reference in this account");
    }
    if (--reference.count == 0) {
      references.remove(object);
      usedBytes.addAndGet(-reference.byteCount);
      budget.changeAccountCount(object, reference.byteCount, -1);
    }
  }

  public boolean isExhausted() {
    return usedBytes.get() >= getAvailableCapacityBytes();
  }

  /** Returns the capacity, or a quarter of it while the whole budget is exhausted. */
  public long getAvailableCapacityBytes() {
    return budget.isExhausted() ? capacityBytes / 4 : capacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  private synchronized void retainObject(Object object, long byteCount) {
    if (references.computeIfAbsent(object, unused -> new Reference(byteCount)).count++ == 0) {
      usedBytes.addAndGet(byteCount);
      budget.changeAccountCount(object, byteCount, 1);
    }
  }
}
