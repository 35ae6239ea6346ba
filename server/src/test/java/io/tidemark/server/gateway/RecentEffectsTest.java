package io.tidemark.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.change.DecodedTransaction;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentEffectsTest {
  private final RecentEffects effects = new RecentEffects(1_000_000);
  private long position;

  @Test
  void retainsMoreTransactionsOnlyAfterSlowReads() {
    addTransactions(5_000, 1);
    assertRetainedCount(RecentEffects.MIN_RETAINED_COUNT, RecentEffects.MIN_RETAINED_COUNT);

    effects.recordReadSpan(1_000);
    addTransactions(5_000, 1);
    assertRetainedCount(1_000, 2_000);

    addTransactions(2_000 * RecentEffects.DECAY_INTERVAL, 1);
    assertRetainedCount(RecentEffects.MIN_RETAINED_COUNT, RecentEffects.MIN_RETAINED_COUNT);
  }

  @Test
  void retainsAtMostItsCapacityAndBytes() {
    effects.recordReadSpan(Integer.MAX_VALUE);
    addTransactions(5_000, 1);
    assertRetainedCount(3_000, RecentEffects.CAPACITY);

    addTransactions(10, 400_000);
    assertRetainedCount(2, 2);
    addTransactions(1, 2_000_000);
    assertRetainedCount(1, 1);
    effects.clear();
    assertRetainedCount(0, 0);
  }

  private void addTransactions(int count, long sizeBytes) {
    for (int index = 0; index < count; index++) {
      effects.addTransaction(new DecodedTransaction(++position, List.of()), sizeBytes);
    }
  }

  private void assertRetainedCount(int minCount, int maxCount) {
    long[] retained =
        LongStream.rangeClosed(0, position + 1)
            .filter(at -> effects.getDecoded(at) != null)
            .toArray();
    assertThat(retained.length).isBetween(minCount, maxCount);
    assertThat(retained)
        .isEqualTo(LongStream.rangeClosed(position - retained.length + 1, position).toArray());
  }
}
