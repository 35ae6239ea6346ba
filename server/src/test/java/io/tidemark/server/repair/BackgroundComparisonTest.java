package io.tidemark.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundComparisonTest {
  @ParameterizedTest
  @CsvSource({"10, 5, 245", "1000, 13, 7", "1000, 30, 0"})
  void shortensThePauseOnlyAsFarAsTheIntervalRequires(
      int tableCount, long turnMs, long expectedPauseMs) {
    long turnNs = Duration.ofMillis(turnMs).toNanos();

    long pauseNs =
        BackgroundComparison.limitPause(49 * turnNs, turnNs, tableCount, Duration.ofSeconds(20));

    assertThat(Duration.ofNanos(pauseNs)).hasMillis(expectedPauseMs);
  }
}
