package io.tidemark.client.internal.routing;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Exponential retry delays with jitter. Stateless and thread-safe. */
public final class Backoff {
  private static final long INITIAL_DELAY_MS = 20;
  private static final int MAX_EXPONENT = 20;

  private Backoff() {}

  public static long computeDelayNs(int failureCount, long maxDelayMs) {
    long delayMs = Math.min(maxDelayMs, INITIAL_DELAY_MS << Math.min(failureCount, MAX_EXPONENT));
    long delayNs = TimeUnit.MILLISECONDS.toNanos(delayMs);
    return ThreadLocalRandom.current().nextLong(delayNs / 2, delayNs);
  }
}
