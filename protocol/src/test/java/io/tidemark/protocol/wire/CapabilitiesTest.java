package io.tidemark.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapabilitiesTest {
  private static final List<String> BASE_CODES =
      List.of(
          "INVALID_TOKEN",
          "INVALID_REQUEST",
          "UNAUTHENTICATED",
          "PERMISSION_DENIED",
          "UNKNOWN_TABLE",
          "UNKNOWN_SHARD",
          "OWNERSHIP_LOST",
          "POSITION_EXPIRED",
          "REQUEST_TOO_LARGE",
          "OVERLOADED",
          "INTERNAL",
          "NOT_VISIBLE_YET",
          "UNAVAILABLE");

  @Test
  void mapsEveryErrorCodeToOneThatTheClientKnows() {
    for (ErrorCode code : ErrorCode.values()) {
      ErrorCode baseCode = Capabilities.NONE.mapErrorCode(code);
      assertThat(baseCode.name()).as("fallback of %s", code).isIn(BASE_CODES);
      assertThat(baseCode.isRetryable()).isEqualTo(code.isRetryable());
      assertThat(Capabilities.CURRENT.mapErrorCode(code)).isEqualTo(code);
    }
  }
}
