package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.RateLimiter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class LimitsTest {
  @Test
  void fairLimitLeavesCapacityForEachNewOwner() {
    FairLimit limit = new FairLimit(1_000);
    assertThat(countSuccesses(() -> limit.tryAcquire("a", 1))).isEqualTo(500);
    assertThat(countSuccesses(() -> limit.tryAcquire("b", 1))).isEqualTo(250);
    limit.release("a", 500);
    assertThat(countSuccesses(() -> limit.tryAcquire("b", 1))).isEqualTo(250);
    assertThatThrownBy(() -> limit.release("a", 1)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void rateLimiterGrantsItsRatePlusOneBurst() {
    AtomicLong clockNs = new AtomicLong();
    RateLimiter limiter = new RateLimiter(1_000, clockNs::get);
    clockNs.set(TimeUnit.HOURS.toNanos(1));
    int grantedCount = 0;
    for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs++) {
      clockNs.addAndGet(1_000_000);
      grantedCount += countSuccesses(() -> limiter.tryAcquire(1));
    }
    assertThat(grantedCount).isEqualTo(2_100);
  }

  private static int countSuccesses(BooleanSupplier attempt) {
    int count = 0;
    while (attempt.getAsBoolean()) {
      count++;
    }
    return count;
  }
}
