package io.tidemark.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunWindowTest {
  @Test
  void onlyTheHalfOpenMeasuredIntervalIsPhaseOne() {
    var window = new RunWindow(0, 3, 6);
    assertThat(LongStream.range(-1, 8).mapToObj(window::getPhase))
        .containsExactly(0, 0, 0, 0, 1, 1, 1, 0, 0);
    assertThat(LongStream.range(-1, 2).mapToObj(RunWindow.EMPTY::getPhase)).containsOnly(0);
  }
}
