package io.tidemark.server.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FeedGateTest {
  private final Watermark submitted = new Watermark(5);
  private final FeedGate gate = new FeedGate(submitted);

  @Test
  void aHoldLimitsTheWatermarkUntilItIsClosed() {
    FeedGate.Hold replacedHold = gate.openHold(Duration.ofHours(1));
    try (FeedGate.Hold hold = gate.openHold(Duration.ofHours(1))) {
      replacedHold.close();
      assertThat(gate.tryAdvance(6)).isFalse();
      hold.raiseLimit(7);
      assertThat(gate.tryAdvance(7)).isTrue();
      assertThat(gate.tryAdvance(8)).isFalse();
      assertThat(submitted.get()).isEqualTo(7);
    }
    assertThat(gate.tryAdvance(8)).isTrue();
  }

  @Test
  void aHoldExpiresAndNotifiesTheListeners() throws InterruptedException {
    CountDownLatch released = new CountDownLatch(1);
    gate.addListener(released::countDown);

    gate.openHold(Duration.ofMillis(1));

    released.await();
    assertThat(gate.tryAdvance(6)).isTrue();
  }
}
