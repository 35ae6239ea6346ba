package io.tidemark.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FlushPacerTest {
  private final FlushPacer pacer =
      new FlushPacer(
          new ListenerSettings(2, 1, 1, 1, 0.5, Duration.ofMillis(5), Duration.ofMillis(10)));

  @BeforeEach
  void recordFlushesOfFiveMicroseconds() {
    for (int count = 0; count < 200; count++) {
      pacer.recordFlushes(4, 20_000);
    }
  }

  @Test
  void intervalStaysAtTheTargetUntilTheCpuBudgetIsExceeded() {
    assertThat(pacer.getIntervalNs(0)).isZero();
    assertThat(pacer.getIntervalNs(1)).isCloseTo(100_000L, withinPercentage(5));
    assertThat(pacer.getIntervalNs(60)).isEqualTo(5_000_000L);
    assertThat(pacer.getIntervalNs(230)).isEqualTo(5_000_000L);
    assertThat(pacer.getIntervalNs(400)).isCloseTo(8_000_000L, withinPercentage(5));
    assertThat(pacer.getIntervalNs(1_000)).isEqualTo(10_000_000L);
  }

  @Test
  void onePauseDoesNotDelayLaterRounds() {
    pacer.recordFlushes(4, 100_000_000);
    assertThat(pacer.getIntervalNs(10)).isCloseTo(1_000_000L, withinPercentage(5));
  }
}
