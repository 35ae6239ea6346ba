package io.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagTrackerTest {
  @Test
  void reportsAgeOfOldestInvisibleSample() {
    LagTracker tracker = new LagTracker();
    tracker.addSample(0, 10, 5);
    tracker.addSample(1_000_000_000L, 20, 5);
    tracker.addSample(5_000_000_000L, 30, 9);
    assertThat(tracker.getLagMs()).isEqualTo(5000);

    tracker.addSample(5_500_000_000L, 30, 10);
    assertThat(tracker.getLagMs()).isEqualTo(4500);

    tracker.addSample(7_000_000_000L, 30, 30);
    assertThat(tracker.getLagMs()).isZero();
  }
}
