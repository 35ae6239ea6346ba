package io.tidemark.server.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class ScanPacerTest {
  private static final int ROWS_PER_SECOND = 100_000;
  private static final long DURATION_S = 60;

  @RepeatedTest(20)
  void holdsAnyNumberOfSnapshotsAtTheRateAfterAnIdlePeriod(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    int rowBytes = random.nextInt(1, 3 * ScanPacer.ROW_BYTES);
    var pacer = new ScanPacer(ROWS_PER_SECOND, -TimeUnit.HOURS.toNanos(1));
    Queue<Long> chunkEndTimesNs = new PriorityQueue<>();
    random.longs(random.nextInt(1, 10), 0, 1000).forEach(chunkEndTimesNs::add);

    long totalRowCount = 0;
    while (chunkEndTimesNs.element() < TimeUnit.SECONDS.toNanos(DURATION_S)) {
      long nowNs = chunkEndTimesNs.remove();
      int rowCount = random.nextInt(RowChunk.MAX_ROWS);
      long delayNs = pacer.reserveDelayNs(rowCount, (long) rowCount * rowBytes, nowNs);
      long queryNs = random.nextLong(ScanPacer.BURST_NS / 2);
      chunkEndTimesNs.add(nowNs + delayNs + queryNs);
      totalRowCount += rowCount;
    }

    long expectedRate =
        ROWS_PER_SECOND * (long) ScanPacer.ROW_BYTES / Math.max(rowBytes, ScanPacer.ROW_BYTES);
    assertThat(totalRowCount / DURATION_S).isCloseTo(expectedRate, withinPercentage(2));
  }
}
