package io.tidemark.server.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VisibilityHistoryTest {
  @Test
  void downsampledHistoryGivesACloseLowerBound() {
    var history = new VisibilityHistory();
    long endMs = 10_000_000;
    for (long timeMs = 0; timeMs <= endMs; timeMs += 50) {
      history.addSample(timeMs, timeMs);
    }
    assertThat(history.findPositionBefore(0)).isNull();
    for (long timeMs = 1; timeMs < endMs; timeMs += 9973) {
      assertThat(history.findPositionBefore(timeMs))
          .isBetween(timeMs - 50 - (endMs - timeMs) / 50, timeMs - 1);
    }
  }
}
