package io.tidemark.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FlushPacerTest {
  private final FlushPacer pacer =
      new FlushPacer(new PacingSettings(0.25, Duration.ofMillis(5), Duration.ofMillis(10)));

  @BeforeEach
  void recordFlushesOfFiveMicroseconds() {
    for (int count = 0; count < 200; count++) {
      pacer.recordFlushes(4, 20_000);
    }
  }

  @Test
  void intervalStaysAtTheTargetUntilTheCpuBudgetIsExceeded() {
    assertThat(pacer.finishRound(0, 0)).isZero();
    assertThat(pacer.finishRound(1, 0)).isCloseTo(100_000L, withinPercentage(5));
    assertThat(pacer.finishRound(60, 0)).isEqualTo(5_000_000L);
    assertThat(pacer.finishRound(230, 0)).isEqualTo(5_000_000L);
    assertThat(pacer.finishRound(400, 0)).isCloseTo(8_000_000L, withinPercentage(5));
    assertThat(pacer.finishRound(1_000, 0)).isEqualTo(10_000_000L);
  }

  @Test
  void lateEventsShortenTheIntervalWhateverTheClockOffset() {
    for (long offsetUs : new long[] {-1_800_000_000_000_000L, 0, 60_000_000, -3_000}) {
      for (int round = 0; round < 16; round++) {
        assertThat(pacer.finishRound(60, offsetUs)).isBetween(2_500_000L, 7_500_000L);
      }
      assertThat(pacer.finishRound(60, offsetUs)).isEqualTo(5_000_000L);
      assertThat(pacer.finishRound(60, offsetUs + 1_200)).isEqualTo(3_800_000L);
      assertThat(pacer.finishRound(60, offsetUs - 400)).isEqualTo(5_400_000L);
      assertThat(pacer.finishRound(60, offsetUs + 900_000)).isEqualTo(2_500_000L);
      assertThat(pacer.finishRound(1_000, offsetUs - 400)).isEqualTo(10_000_000L);
    }
  }

  @Test
  void onePauseDoesNotDelayLaterRounds() {
    pacer.recordFlushes(4, 100_000_000);
    assertThat(pacer.finishRound(10, 0)).isCloseTo(1_000_000L, withinPercentage(5));
  }
}
