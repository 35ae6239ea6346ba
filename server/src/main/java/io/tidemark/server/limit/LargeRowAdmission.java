package io.tidemark.server.limit;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Admits large rows to a {@link MemoryBudget}. Loading or decoding one takes several times its
 * size, so one thread at a time does that, and only while the retained large arrays are below an
 * eighth of the heap. Thread-safe.
 */
public final class LargeRowAdmission {
  /** How long {@link #handOffArray} retains an array. */
  public static final long HANDOFF_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The stored form of a row, a copy of one value, and the encoded row. */
  private static final int ROW_COPY_COUNT = 3;

  private static final class Handoff {
    final byte[] array;
    final long expiryTimeNs;

    Handoff(byte[] array, long expiryTimeNs) {
      this.array = array;
      this.expiryTimeNs = expiryTimeNs;
    }
  }

  private final MemoryBudget budget;
  private final long heapBytes;
  private final Duration timeout;
  private final LongSupplier clockNs;
  private final MemoryAccount handoffAccount;
  private final Queue<Handoff> handoffs = new ArrayDeque<>();
  private final List<Runnable> evictors = new CopyOnWriteArrayList<>();
  private final Lock permit = new ReentrantLock(true);
  private volatile long permitBytes;

  LargeRowAdmission(MemoryBudget budget, long heapBytes, Duration timeout, LongSupplier clockNs) {
    this.budget = budget;
    this.heapBytes = heapBytes;
    this.timeout = timeout;
    this.clockNs = clockNs;
    this.handoffAccount = budget.getAccount("handoffs", getCapacityBytes());
  }

  /** Returns the size of the large arrays beyond which no further one is admitted. */
  public long getCapacityBytes() {
    return heapBytes / 8;
  }

  /** Runs {@code evictor} when a row does not fit, to release the large arrays of a cache. */
  public void addEvictor(Runnable evictor) {
    evictors.add(evictor);
  }

  /**
   * Blocks until this thread may load large rows. It must retain or hand off the resulting arrays
   * before it calls {@link #releasePermit}.
   *
   * @param rowBytes the size of the row, or 0 if it is unknown
   * @throws TidemarkException {@code OVERLOADED} after the timeout
   */
  public void acquirePermit(long rowBytes) {
    long deadlineNs = clockNs.getAsLong() + timeout.toNanos();
    permit.lock();
    try {
      while (!tryFreeMemory(rowBytes)) {
        if (clockNs.getAsLong() - deadlineNs >= 0) {
          throw createOverloadError();
        }
        LockSupport.parkNanos(POLL_INTERVAL_NS);
      }
      permitBytes = ROW_COPY_COUNT * (rowBytes > 0 ? rowBytes : HeapLimit.ROW.getMaxBytes());
    } catch (RuntimeException | Error e) {
      releasePermit();
      throw e;
    }
  }

  /** Ends the section that {@link #acquirePermit} started on this thread. */
  public void releasePermit() {
    permitBytes = 0;
    permit.unlock();
  }

  /**
   * Retains a large {@code array} for the time in which futures pass it to an account's holder. The
   * reference expires, so an abandoned future leaks nothing.
   */
  public void handOffArray(byte[] array) {
    if (array.length >= MemoryBudget.LARGE_ARRAY_BYTES) {
      synchronized (handoffs) {
        expireHandoffs();
        handoffAccount.retainArray(array);
        handoffs.add(new Handoff(array, clockNs.getAsLong() + HANDOFF_NS));
      }
      CompletableFuture.delayedExecutor(HANDOFF_NS, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(this::expireHandoffs);
    }
  }

  /** Returns a handed-off array for a large frame, or throws {@code OVERLOADED} without waiting. */
  public byte[] allocateFrame(int length) {
    return allocateLargeArray(length, HeapLimit.FRAME);
  }

  /** Like {@link #allocateFrame}, for the encoding of rows that have already been admitted. */
  public byte[] allocateEncoding(long length) {
    return length < MemoryBudget.LARGE_ARRAY_BYTES
        ? new byte[(int) length]
        : allocateLargeArray(length, HeapLimit.MESSAGE);
  }

  /** Blocks like {@link #acquirePermit}, but only if memory is short, and keeps no permit. */
  public void awaitFreeMemory() {
    if (!tryFreeMemory(0)) {
      acquirePermit(0);
      releasePermit();
    }
  }

  /** Synchronized, so that two threads cannot both be admitted to the same free memory. */
  private synchronized byte[] allocateLargeArray(long length, HeapLimit limit) {
    limit.checkSize(length);
    tryFreeMemory(length + permitBytes); // Cached rows must not cause the refusal below.
    boolean isAdmitted = tryFreeMemory(length) || limit == HeapLimit.MESSAGE;
    if (!isAdmitted || budget.getLargeArrayBytes() + permitBytes + length > heapBytes / 2) {
      throw createOverloadError();
    }
    byte[] array = new byte[(int) length];
    handOffArray(array);
    return array;
  }

  /**
   * Returns whether {@code byteCount} more bytes fit, after evicting cached arrays if necessary.
   */
  private boolean tryFreeMemory(long byteCount) {
    // One row can exceed the capacity, so half of the capacity never delays a row.
    long maxUsedBytes = Math.max(getCapacityBytes() / 2, getCapacityBytes() - byteCount);
    expireHandoffs();
    if (budget.getLargeArrayBytes() > maxUsedBytes) {
      evictors.forEach(Runnable::run);
    }
    return budget.getLargeArrayBytes() <= maxUsedBytes;
  }

  private void expireHandoffs() {
    synchronized (handoffs) {
      while (!handoffs.isEmpty() && clockNs.getAsLong() - handoffs.element().expiryTimeNs >= 0) {
        handoffAccount.releaseObject(handoffs.remove().array);
      }
    }
  }

  private TidemarkException createOverloadError() {
    return TidemarkException.of(
        ErrorCode.OVERLOADED,
        "slower clients hold " + budget.getLargeArrayBytes() + " bytes of large rows");
  }
}
