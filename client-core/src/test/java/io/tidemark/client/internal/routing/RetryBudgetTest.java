package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final RetryBudget budget = new RetryBudget(0);

  @Test
  void failingRetriesAreLimitedToAFewPercentOfTheSuccessesAndAFixedRate() {
    startRetries(0);
    for (int index = 0; index < 1000; index++) {
      budget.recordSuccess(false);
    }
    assertThat(startRetries(0)).isBetween(30, 50);
    assertThat(startRetries(SECONDS.toNanos(1))).isBetween(45, 55);
  }

  @Test
  void successfulRetriesAreNotLimited() {
    for (int index = 0; index < 10_000; index++) {
      assertThat(budget.tryStartRetry(0)).isTrue();
      budget.recordSuccess(true);
    }
  }

  private int startRetries(long nowNs) {
    int count = 0;
    while (budget.tryStartRetry(nowNs)) {
      count++;
    }
    return count;
  }
}
