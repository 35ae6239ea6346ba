package io.tidemark.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FlushPacerTest {
  private final FlushPacer pacer = new FlushPacer(0.1, Duration.ofMillis(10), 0);
  private long nowNs;

  @Test
  void intervalGrowsWithTheNumberOfSocketsUpToTheMaximum() {
    assertThat(pacer.getDelayNs(0)).isZero();
    assertThat(runRounds(200, 1, 5_000)).isCloseTo(50_000L, withinPercentage(5));
    assertThat(runRounds(1, 50, 5_000)).isCloseTo(2_500_000L, withinPercentage(5));
    assertThat(runRounds(1, 1_000, 5_000)).isEqualTo(10_000_000L);
  }

  @Test
  void onePauseDoesNotDelayLaterRounds() {
    runRounds(200, 50, 5_000);
    runRounds(1, 50, 2_000_000);
    assertThat(runRounds(1, 50, 5_000)).isCloseTo(2_500_000L, withinPercentage(5));
  }

  /** Returns the interval between the start of the last round and the start of the next. */
  private long runRounds(int roundCount, int flushCount, long flushCostNs) {
    long startTimeNs = 0;
    for (int round = 0; round < roundCount; round++) {
      startTimeNs = nowNs;
      nowNs += flushCount * flushCostNs;
      pacer.recordRound(startTimeNs, nowNs, flushCount);
      nowNs += pacer.getDelayNs(nowNs);
    }
    return nowNs - startTimeNs;
  }
}
