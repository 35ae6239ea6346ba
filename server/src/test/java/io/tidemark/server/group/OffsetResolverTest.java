package io.tidemark.server.group;

import static io.tidemark.server.log.TestTransactions.GENESIS;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.log.TestLog;
import io.tidemark.server.log.TestTransactions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OffsetResolverTest {
  @Test
  void onlyAnOffsetThatTheLogCanStillReachIsRetryable(@TempDir Path directory) throws IOException {
    var settings = new LogSettings(1 << 20, 1 << 30, Duration.ofDays(1), 1 << 20);
    try (TestLog log = new TestLog(directory, settings)) {
      log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
      OffsetResolver resolver = new OffsetResolver(0, log.getLog());
      long historyId = GENESIS.historyId();
      for (Token foreign :
          List.of(Token.endOf(historyId + 1, 0, 1), Token.endOf(historyId, 1, 1))) {
        assertThatThrownBy(() -> resolver.checkOffset(foreign.toString()))
            .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
      }

      String offset = Token.endOf(historyId, 0, 1).toString();
      assertThatThrownBy(() -> resolver.checkOffset(offset)).isInstanceOf(RetryableException.class);
      log.appendTransaction(TestTransactions.createTransaction(1, 500));
      assertThatCode(() -> resolver.checkOffset(offset)).doesNotThrowAnyException();
    }
  }
}
