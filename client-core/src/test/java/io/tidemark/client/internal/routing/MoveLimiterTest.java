package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MoveLimiterTest {
  private final MoveLimiter limiter = new MoveLimiter();

  @Test
  void doublesTheDelayWhileMovesAreRequestedWithoutPause() {
    LongStream requestTimesMs = LongStream.range(0, 500).map(step -> step * 100);
    assertThat(requestTimesMs.filter(this::tryMove).toArray())
        .containsExactly(0, 100, 200, 300, 1300, 3300, 7300, 15_300, 31_300, 47_300);
    assertThat(tryMove(90_000)).isTrue();
    assertThat(tryMove(90_001)).isTrue();
  }

  @Test
  void neverDelaysMovesThatAreSecondsApart() {
    assertThat(LongStream.range(0, 100).map(step -> step * 2500)).allMatch(this::tryMove);
  }

  private boolean tryMove(long timeMs) {
    return limiter.tryMove(MILLISECONDS.toNanos(timeMs));
  }
}
