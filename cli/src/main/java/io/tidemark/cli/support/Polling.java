package io.tidemark.cli.support;

import java.io.IOException;
import java.time.Duration;

/** Waits for conditions of other processes, which offer no notification. Thread-safe. */
public final class Polling {
  private static final long MIN_INTERVAL_MS = 20;
  private static final long MAX_INTERVAL_MS = 200;

  /** A condition whose evaluation does I/O. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private Polling() {}

  /** Returns true once {@code condition} is met, or false if it is not within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    long intervalMs = MIN_INTERVAL_MS;
    while (!condition.isMet()) {
      if (System.nanoTime() - startNs >= timeout.toNanos()) {
        return false;
      }
      Thread.sleep(intervalMs);
      intervalMs = Math.min(MAX_INTERVAL_MS, intervalMs + MIN_INTERVAL_MS);
    }
    return true;
  }
}
