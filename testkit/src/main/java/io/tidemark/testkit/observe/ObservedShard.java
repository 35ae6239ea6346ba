package io.tidemark.testkit.observe;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.cluster.NodeHttp;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.history.RowImage;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.workload.BenchSchema;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What the observers of one shard share. Thread-safe.
 *
 * @param newestChange the newest token that any copy has returned, and a recently changed row
 */
record ObservedShard(
    ClientConfig config,
    NodeHttp http,
    BenchSchema schema,
    Token startToken,
    RunClock clock,
    HistoryWriter history,
    AtomicReference<ObservedChange> newestChange) {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  record ObservedChange(Token token, RowId row) {}

  int getShard() {
    return startToken.shard();
  }

  ObservedChange getNewestChange() {
    return Objects.requireNonNull(newestChange.get());
  }

  void publishChange(Token token, RowId row) {
    newestChange.updateAndGet(
        newest -> token.isAfter(newest.token()) ? new ObservedChange(token, row) : newest);
  }

  /** Records the error in {@code response}, and returns whether there is one. */
  boolean recordError(String consumer, JsonNode response) {
    JsonNode error = response.get("error");
    if (error != null) {
      history.append(
          new HistoryRecord.Refusal(
              consumer,
              getShard(),
              error.path("code").asText() + ": " + error.path("message").asText(),
              error.path("retryable").asBoolean(),
              clock.getTimeUs()));
    }
    return error != null;
  }

  static @Nullable RowImage toImage(JsonNode row) {
    return row.isObject()
        ? RowImage.of(row.path("write_id").asLong(), row.valueStream().map(JsonNode::asText))
        : null;
  }
}
