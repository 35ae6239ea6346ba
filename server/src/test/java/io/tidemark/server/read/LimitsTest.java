package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.RateLimiter;
import java.util.List;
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

  @Test
  void resultBudgetCountsASharedResultOnce() {
    ResultBudget budget = new ResultBudget(15_000);
    List<RowSet> shared = createResult(10_000);
    assertThat(budget.tryRetain(shared)).isTrue();
    assertThat(countSuccesses(() -> budget.tryRetain(createResult(10_000)))).isOne();
    assertThat(budget.tryRetain(shared)).isTrue();
    assertThat(budget.tryRetain(createResult(100))).isTrue();

    budget.release(shared);
    assertThat(budget.tryRetain(createResult(10_000))).isFalse();
    budget.release(shared);
    assertThat(budget.tryRetain(createResult(1 << 20))).isTrue();
  }

  private static List<RowSet> createResult(int valueBytes) {
    Row[] rows = {Row.of(TestShard.SCHEMA, 1L, "x".repeat(valueBytes))};
    return List.of(new RowSet(TestShard.SCHEMA, CachePolicy.NONE, rows, 0));
  }

  private static int countSuccesses(BooleanSupplier attempt) {
    int count = 0;
    while (attempt.getAsBoolean()) {
      count++;
    }
    return count;
  }
}
