package io.tidemark.server.watermark;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** A log position that only advances, unless {@link Watermarks} invalidates it. Thread-safe. */
public final class Watermark {
  /** The value of a watermark that is unknown. It is less than every position. */
  public static final long UNKNOWN = -1;

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile long position;

  public Watermark(long initialPosition) {
    position = initialPosition;
  }

  public long get() {
    return position;
  }

  /** Raises the watermark to {@code newPosition}; does nothing if it is already there or beyond. */
  public void advance(long newPosition) {
    synchronized (this) {
      if (newPosition <= position) {
        return;
      }
      position = newPosition;
      notifyAll();
    }
    listeners.forEach(Runnable::run);
  }

  /** Blocks until the watermark reaches {@code target}. Returns false after {@code timeout}. */
  public synchronized boolean await(long target, Duration timeout) throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (position < target) {
      long remainingNs = deadlineNs - System.nanoTime();
      if (remainingNs <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
    }
    return true;
  }

  /** Runs {@code listener} after each change, on the thread that made it. It must not block. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  void invalidate() {
    synchronized (this) {
      position = UNKNOWN;
    }
    listeners.forEach(Runnable::run);
  }
}
