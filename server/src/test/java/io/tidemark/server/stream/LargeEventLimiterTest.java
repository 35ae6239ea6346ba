package io.tidemark.server.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.Token;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeEventLimiterTest {
  private final LargeEventLimiter limiter = new LargeEventLimiter(4 << 20, Duration.ZERO);
  private final List<EncodedBatch> unsentBatches = new ArrayList<>();

  @Test
  void refusesToDecodeWhileUnsentBatchesExceedTheLimit() {
    decodeLargeBatch();
    decodeLargeBatch();
    assertThatThrownBy(this::decodeLargeBatch).isInstanceOf(RetryableException.class);

    unsentBatches.remove(0);
    decodeLargeBatch();
    assertThat(unsentBatches).hasSize(2);
  }

  private void decodeLargeBatch() {
    unsentBatches.add(
        limiter.runExclusively(
            () ->
                limiter.trackBatch(
                    new EncodedBatch(
                        new byte[3 << 20],
                        null,
                        new EncodedBatch.EventHeader[0],
                        Token.endOf(1, 0, 1)))));
  }
}
