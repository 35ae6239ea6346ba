package io.tidemark.server.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class RateLimiterTest {
  private static final int ROWS_PER_SECOND = 100_000;
  private static final long DURATION_S = 60;
  private static final int ROW_BYTES = 320;

  private long nowNs = -TimeUnit.HOURS.toNanos(1);

  @RepeatedTest(20)
  void holdsAnyNumberOfSnapshotsAtTheRateAfterAnIdlePeriod(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    int rowBytes = random.nextInt(1, 3 * ROW_BYTES);
    var limiter = new RateLimiter(ROWS_PER_SECOND, () -> nowNs);
    Queue<Long> chunkEndTimesNs = new PriorityQueue<>();
    random.longs(random.nextInt(1, 10), 0, 1000).forEach(chunkEndTimesNs::add);

    long totalRowCount = 0;
    while (chunkEndTimesNs.element() < TimeUnit.SECONDS.toNanos(DURATION_S)) {
      nowNs = chunkEndTimesNs.remove();
      int rowCount = random.nextInt(4096);
      long delayNs =
          limiter.reserveDelayNs(Math.max(rowCount, (long) rowCount * rowBytes / ROW_BYTES));
      long queryNs = random.nextLong(RateLimiter.BURST_NS / 2);
      chunkEndTimesNs.add(nowNs + delayNs + queryNs);
      totalRowCount += rowCount;
    }

    long expectedRate = ROWS_PER_SECOND * (long) ROW_BYTES / Math.max(rowBytes, ROW_BYTES);
    assertThat(totalRowCount / DURATION_S).isCloseTo(expectedRate, withinPercentage(2));
  }
}
