package io.tidemark.server.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.server.limit.RateLimiter;
import io.tidemark.server.security.KeyQuota;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Enforces one {@link KeyQuota}. A key in debt gets no events, so a consumer slows down without
 * errors. Only reads that no event has caused can raise the debt until they are refused.
 * Thread-safe.
 */
final class QuotaLimiter {
  private static final long MAX_DEBT_NS = SECONDS.toNanos(1);

  private static final long RATIO_INTERVAL_NS = SECONDS.toNanos(1);
  private static final int MAX_READS_PER_EVENT = 4;

  private static final int MIN_FRAMES_PER_SECOND = 50;
  private static final int FRAMES_PER_SUBSCRIPTION_SECOND = 4;
  private static final int MIN_EVENT_BYTES = 64;

  final KeyQuota quota;
  private final LongSupplier clockNs;
  private final @Nullable RateLimiter reads;
  private final @Nullable RateLimiter bytes;

  /** The reads that sent events will cause. Those arrive too late to stop the next events. */
  private final @Nullable RateLimiter expectedReads;

  /** The part of {@link #bytes} that is no reason to refuse a read, such as a large event's. */
  private final @Nullable RateLimiter eventBytes;

  private final SharedDebt sharedDebt = new SharedDebt();
  private final LongAdder intervalReadCount = new LongAdder();
  private long intervalEventCount;
  private long intervalStartNs;
  private double readsPerEvent = 1;
  private volatile long lastDebtNs;

  QuotaLimiter(KeyQuota quota, LongSupplier clockNs) {
    this.quota = quota;
    this.clockNs = clockNs;
    reads = createLimiter(quota.readsPerSecond());
    expectedReads = createLimiter(quota.readsPerSecond());
    bytes = createLimiter(quota.bytesPerSecond());
    eventBytes = createLimiter(quota.bytesPerSecond());
    intervalStartNs = clockNs.getAsLong();
    lastDebtNs = intervalStartNs - MAX_DEBT_NS;
  }

  boolean tryAdmitRead(int keyCount) {
    if (reads != null) {
      intervalReadCount.add(keyCount);
    }
    return getDebtNs(bytes) - getDebtNs(eventBytes) <= MAX_DEBT_NS
        && (reads == null || reads.tryAcquire(keyCount, MAX_DEBT_NS));
  }

  void recordSentBytes(long byteCount) {
    if (bytes != null) {
      bytes.reserveDelayNs(byteCount);
    }
  }

  void recordEvents(int eventCount, int byteCount) {
    if (eventBytes != null) {
      eventBytes.reserveDelayNs(byteCount);
    }
    if (expectedReads != null && eventCount > 0) {
      expectedReads.reserveDelayNs(predictReads(eventCount));
    }
  }

  /** Returns whether the key's subscriptions compete for its quota. */
  boolean wasInDebtRecently(long nowNs) {
    return nowNs - lastDebtNs < MAX_DEBT_NS;
  }

  /** Returns how long the key's events must wait. */
  long getEventDelayNs() {
    if (reads == null && bytes == null) {
      return 0;
    }
    long sharedNs = Math.max(getDebtNs(reads), getDebtNs(bytes));
    long debtNs =
        Math.max(
            getDebtNs(expectedReads), sharedDebt.computeDelayNs(sharedNs, clockNs.getAsLong()));
    if (debtNs > 0) {
      lastDebtNs = clockNs.getAsLong();
    }
    return debtNs;
  }

  /** Returns a frame size of at most {@code maxBytes} that adds little to the debt. */
  int limitFrameBytes(int maxBytes, LongAdder subscriptionCount) {
    if (reads == null && bytes == null) {
      return maxBytes;
    }
    long framesPerSecond =
        MIN_FRAMES_PER_SECOND + FRAMES_PER_SUBSCRIPTION_SECOND * subscriptionCount.sum();
    double frameBytes = maxBytes;
    if (reads != null) {
      frameBytes = (double) quota.readsPerSecond() * MIN_EVENT_BYTES / framesPerSecond;
    }
    if (bytes != null) {
      frameBytes = Math.min(frameBytes, (double) quota.bytesPerSecond() / framesPerSecond);
    }
    return (int) Math.max(1, Math.min(maxBytes, frameBytes));
  }

  private synchronized long predictReads(int eventCount) {
    long nowNs = clockNs.getAsLong();
    if (nowNs - intervalStartNs >= RATIO_INTERVAL_NS && intervalEventCount > 0) {
      readsPerEvent =
          Math.min(
              MAX_READS_PER_EVENT, (double) intervalReadCount.sumThenReset() / intervalEventCount);
      intervalEventCount = 0;
      intervalStartNs = nowNs;
    }
    intervalEventCount += eventCount;
    return Math.round(eventCount * readsPerEvent);
  }

  private @Nullable RateLimiter createLimiter(long permitsPerSecond) {
    return permitsPerSecond == 0 ? null : new RateLimiter(permitsPerSecond, clockNs);
  }

  private static long getDebtNs(@Nullable RateLimiter limiter) {
    return limiter == null ? 0 : limiter.reserveDelayNs(0);
  }
}
