package io.tidemark.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class RetryStateTest {
  private final RetryState state = new RetryState();

  @Test
  void readThatWaits30SecondsNeedsFiveAttempts() {
    int attemptCount = 0;
    for (int waitedMs = 0; waitedMs < 30_000; attemptCount++) {
      waitedMs += state.getAttemptTimeoutMs();
      state.recordFailure(attemptCount % 2, ErrorCode.NOT_VISIBLE_YET);
      state.endRound();
    }
    assertThat(attemptCount).isEqualTo(5);
  }

  @Test
  void oneLaggingNodeKeepsTheShortTimeout() {
    int initialTimeoutMs = state.getAttemptTimeoutMs();
    state.recordFailure(0, ErrorCode.NOT_VISIBLE_YET);
    state.recordFailure(1, ErrorCode.UNAVAILABLE);
    state.recordFailure(2, ErrorCode.OVERLOADED);
    assertThat(state.getAttemptTimeoutMs()).isEqualTo(initialTimeoutMs);
  }
}
