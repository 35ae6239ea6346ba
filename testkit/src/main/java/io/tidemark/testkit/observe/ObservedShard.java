package io.tidemark.testkit.observe;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.cluster.NodeHttp;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.history.RecordedRow;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.workload.BenchSchema;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What the observers of one shard share. Thread-safe.
 *
 * @param caseCounts how often each case of interest has occurred, on any shard
 * @param newestChange the newest token that any copy has returned, and a recently changed row
 */
record ObservedShard(
    ClientConfig config,
    NodeHttp http,
    BenchSchema schema,
    Token startToken,
    RunClock clock,
    HistoryWriter history,
    ConcurrentMap<String, Long> caseCounts,
    AtomicReference<ObservedChange> newestChange) {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  /** Server shutdown, query interrupted, connection killed, session killed and offline mode. */
  private static final Set<Integer> RETRYABLE_SQL_CODES = Set.of(1053, 1317, 1927, 3169, 3032);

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

  void countCase(String name) {
    caseCounts.merge(name, 1L, Long::sum);
  }

  /** Records a read that has just been answered. */
  void recordRead(
      String consumer,
      String nodeId,
      Token token,
      List<RowId> rows,
      List<@Nullable RecordedRow> images,
      long resultPosition,
      long startUs) {
    history.append(
        new HistoryRecord.Read(
            consumer,
            getShard(),
            token.position(),
            rows,
            images,
            resultPosition,
            nodeId,
            startUs,
            clock.getTimeUs()));
  }

  /** Queries and records the row of {@code change} on a server that must show its token. */
  void recordSqlRead(
      String consumer, String nodeId, ObservedChange change, Connection connection, long startUs)
      throws SQLException {
    List<@Nullable RecordedRow> images =
        Collections.singletonList(schema.queryImage(connection, change.row()));
    recordRead(
        consumer, nodeId, change.token(), List.of(change.row()), images, Long.MAX_VALUE, startUs);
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

  /** Records a failed SQL read, which is retryable only if its server or connection went away. */
  void recordSqlError(String consumer, SQLException error) {
    boolean isRetryable =
        error instanceof SQLTransientException
            || error instanceof SQLRecoverableException
            || String.valueOf(error.getSQLState()).startsWith("08")
            || RETRYABLE_SQL_CODES.contains(error.getErrorCode());
    history.append(
        new HistoryRecord.Refusal(
            consumer, getShard(), error.toString(), isRetryable, clock.getTimeUs()));
  }

  static @Nullable RecordedRow toImage(JsonNode row) {
    return row.isObject()
        ? RecordedRow.of(row.path("write_id").asLong(), row.valueStream().map(JsonNode::asText))
        : null;
  }
}
