package io.tidemark.server.stream;

import io.tidemark.protocol.ErrorCode;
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

  private static final long LARGE_BATCH_BYTES = 4L * ReplayDecoder.TARGET_BATCH_BYTES;
  private static final Duration COLLECTION_INTERVAL = Duration.ofMillis(500);

  private final Lock lock = new ReentrantLock(true);
  private final long maxBytes;
  private final Duration timeout;
  private final Set<byte[]> reachableArrays = Collections.newSetFromMap(new WeakHashMap<>());
  private long nextCollectionTimeNs = System.nanoTime();

  LargeEventLimiter(long maxBytes, Duration timeout) {
    this.maxBytes = maxBytes;
    this.timeout = timeout;
  }

  static boolean isLarge(EncodedBatch batch) {
    return batch.getData().length >= LARGE_BATCH_BYTES;
  }

  /** Runs {@code decoder} once there is memory, or throws {@code OVERLOADED} after the timeout. */
  public <T extends @Nullable Object> T runExclusively(Supplier<T> decoder) {
    acquire();
    try {
      return decoder.get();
    } finally {
      release();
    }
  }

  /**
   * Starts a section like {@link #runExclusively}, which this thread ends with {@link #release}.
   */
  public void acquire() {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    lock.lock();
    try {
      awaitMemory(deadlineNs);
    } catch (RuntimeException e) {
      release();
      throw e;
    }
  }

  /** Ends the section that {@link #acquire} started. */
  public void release() {
    lock.unlock();
  }

  /** Counts {@code batch} against the limit for as long as it is reachable, and returns it. */
  public EncodedBatch trackBatch(EncodedBatch batch) {
    trackArray(batch.getData());
    return batch;
  }

  /** Counts a large {@code array} against the limit for as long as it is reachable. */
  public void trackArray(byte[] array) {
    if (array.length >= LARGE_BATCH_BYTES) {
      synchronized (reachableArrays) {
        reachableArrays.add(array);
      }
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

  private void awaitMemory(long deadlineNs) {
    boolean hasCollected = false;
    while (getReachableBytes() > maxBytes) {
      if (hasCollected && System.nanoTime() - deadlineNs > 0) {
        throw TidemarkException.of(
            ErrorCode.OVERLOADED,
            "slower subscribers hold more than " + maxBytes + " bytes of large events");
      }
      LockSupport.parkNanos(nextCollectionTimeNs - System.nanoTime());
      // Batches have no reference counts, so only a collection shows which ones have been sent.
      System.gc();
      hasCollected = true;
      nextCollectionTimeNs = System.nanoTime() + COLLECTION_INTERVAL.toNanos();
    }
  }
}
