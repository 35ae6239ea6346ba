package io.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminClientTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "detail": "following a; needs a clone: applier error" | true
          "detail": "following a" | false
          "detail": "following a", "needs_clone": true | true
          "detail": "quarantined: shop.; needs a clone: ", "needs_clone": false | false
          """)
  void readsTheDetailOnlyOfANodeWithoutNeedsClone(String fields, boolean needsClone)
      throws IOException {
    JsonNode body = Json.MAPPER.readTree("{\"shard\": 0, " + fields + "}");

    assertThat(AdminClient.parseStatus(body).needsClone()).isEqualTo(needsClone);
  }
}
