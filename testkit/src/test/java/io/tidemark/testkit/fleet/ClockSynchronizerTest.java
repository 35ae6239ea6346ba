package io.tidemark.testkit.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.load.RunClock;
import org.junit.jupiter.api.Test;

class ClockSynchronizerTest {
  private static final long HOUR_US = 3600 * RunClock.SECOND_US;

  @Test
  void appliesOffsetAndIgnoresDelayedSample() {
    RunClock clock = new RunClock();
    long startUs = clock.getTimeUs();
    ClockSynchronizer synchronizer = new ClockSynchronizer(clock);

    synchronizer.addSample(0, HOUR_US + 100, 200);
    synchronizer.resetReport();
    synchronizer.addSample(
        HOUR_US + RunClock.SECOND_US, HOUR_US + RunClock.SECOND_US + 100, 2 * HOUR_US);

    assertThat(clock.getTimeUs() - startUs).isBetween(HOUR_US, HOUR_US + HOUR_US / 10);
    assertThat(synchronizer.getReport()).isEqualTo(new ClockReport(0.15, 0.2));
  }
}
