package io.tidemark.testkit.load;

import java.util.concurrent.locks.LockSupport;

/**
 * A monotonic clock in microseconds that starts at Unix time. A worker on another machine shifts
 * its clock to the coordinator's. Thread-safe.
 */
public final class RunClock {
  /** Microseconds per second. */
  public static final long SECOND_US = 1_000_000;

  private volatile long offsetUs = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  /** Returns the current time. */
  public long getTimeUs() {
    return System.nanoTime() / 1000 + offsetUs;
  }

  /** Moves the clock forward by {@code deltaUs}, or back if that is negative. */
  public synchronized void shiftTime(long deltaUs) {
    offsetUs += deltaUs;
  }

  /** Returns at {@code timeUs}, or at once if that has passed. */
  public void sleepUntil(long timeUs) throws InterruptedException {
    while (getTimeUs() < timeUs) {
      LockSupport.parkNanos((timeUs - getTimeUs()) * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
