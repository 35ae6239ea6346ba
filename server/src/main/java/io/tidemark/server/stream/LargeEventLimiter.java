package io.tidemark.server.stream;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of events with very large rows. Decoding one takes several times its size, so
 * only one batch that may hold such a row is decoded at a time, and only while the large batches
 * that sockets still hold are below a limit. Thread-safe.
 */
public final class LargeEventLimiter {
  /** The limiter of this process's heap. */
  public static final LargeEventLimiter SHARED =
      new LargeEventLimiter(Runtime.getRuntime().maxMemory() / 8, Duration.ofSeconds(10));

  /** The size from which {@link #allocateArray} counts an array against the limit. */
  public static final int LARGE_FRAME_BYTES = 1 << 20;

  private static final long LARGE_BATCH_BYTES = 2 << 20;
  private static final Duration COLLECTION_INTERVAL = Duration.ofMillis(500);

  private final Lock lock = new ReentrantLock(true);
  private final long maxBytes;
  private final Duration timeout;
  private final Set<byte[]> reachableArrays = Collections.newSetFromMap(new WeakHashMap<>());
  private volatile long nextCollectionTimeNs = System.nanoTime();

  LargeEventLimiter(long maxBytes, Duration timeout) {
    this.maxBytes = maxBytes;
    this.timeout = timeout;
  }

  static boolean isLarge(EncodedBatch batch) {
    return batch.getRetainedBytes() >= LARGE_BATCH_BYTES;
  }

  /** Runs {@code decoder} once there is memory, or throws {@code OVERLOADED} after the timeout. */
  public <T extends @Nullable Object> T runExclusively(Supplier<T> decoder) {
    acquire(0);
    try {
      return decoder.get();
    } finally {
      release();
    }
  }

  /**
   * Starts a section like {@link #runExclusively}, which this thread ends with {@link #release}.
   *
   * @param expectedBytes the size of the row, or 0 if it is unknown
   */
  public void acquire(long expectedBytes) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    lock.lock();
    try {
      awaitMemory(expectedBytes, deadlineNs);
    } catch (RuntimeException e) {
      release();
      throw e;
    }
  }

  /** Ends the section that {@link #acquire} started. */
  public void release() {
    lock.unlock();
  }

  /** Returns a new, tracked array, or throws {@code OVERLOADED} without waiting for memory. */
  public byte[] allocateArray(int length) {
    return length < LARGE_FRAME_BYTES ? new byte[length] : allocateLargeArray(length);
  }

  /** Synchronized, so that two threads cannot both be admitted to the same free memory. */
  private synchronized byte[] allocateLargeArray(int length) {
    if (!hasRoomFor(length) && System.nanoTime() - nextCollectionTimeNs >= 0) {
      collectGarbage();
    }
    if (!hasRoomFor(length)) {
      throw createOverloadError();
    }
    HeapLimit.FRAME.checkAllocation(length, 1);
    byte[] array = new byte[length];
    addArray(array);
    return array;
  }

  /** Returns a new, tracked array for the encoding of a row that this limiter has admitted. */
  public byte[] allocateAdmittedArray(long length) {
    HeapLimit.MESSAGE.checkAllocation(length, 1);
    byte[] array = new byte[Math.toIntExact(length)];
    if (length >= HeapLimit.LARGE_BUFFER_BYTES) {
      trackArray(array);
    }
    return array;
  }

  /** Counts {@code batch} against the limit for as long as it is reachable, and returns it. */
  public EncodedBatch trackBatch(EncodedBatch batch) {
    batch.forEachArray(this::trackArray);
    return batch;
  }

  /** Counts a large {@code array} against the limit for as long as it is reachable. */
  public void trackArray(byte[] array) {
    if (array.length >= LARGE_BATCH_BYTES) {
      addArray(array);
    }
  }

  private void addArray(byte[] array) {
    synchronized (reachableArrays) {
      reachableArrays.add(array);
    }
  }

  /** Returns whether any large batch may still be in use. */
  public boolean hasLargeBatches() {
    return getReachableBytes() > 0;
  }

  private long getReachableBytes() {
    synchronized (reachableArrays) {
      return reachableArrays.stream().mapToLong(array -> array.length).sum();
    }
  }

  private void awaitMemory(long expectedBytes, long deadlineNs) {
    boolean hasCollected = false;
    while (!hasRoomFor(expectedBytes)) {
      if (hasCollected && System.nanoTime() - deadlineNs > 0) {
        throw createOverloadError();
      }
      LockSupport.parkNanos(nextCollectionTimeNs - System.nanoTime());
      collectGarbage();
      hasCollected = true;
    }
  }

  /** Caches can hold up to half of the limit for ever, so that much never delays a row. */
  private boolean hasRoomFor(long byteCount) {
    return getReachableBytes() <= Math.max(maxBytes / 2, maxBytes - byteCount);
  }

  /** Batches have no reference counts, so only a collection shows which ones have been sent. */
  private void collectGarbage() {
    System.gc();
    nextCollectionTimeNs = System.nanoTime() + COLLECTION_INTERVAL.toNanos();
  }

  private TidemarkException createOverloadError() {
    return TidemarkException.of(
        ErrorCode.OVERLOADED,
        "slower subscribers hold " + getReachableBytes() + " bytes of large events");
  }
}
