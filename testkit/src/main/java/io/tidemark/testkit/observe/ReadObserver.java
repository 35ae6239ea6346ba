package io.tidemark.testkit.observe;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.history.RowImage;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps reading from one node, whatever its role or health, with the newest token that any copy has
 * returned. It alternates between {@code /v1/read} of several rows and {@code /v1/wait} followed by
 * SQL. Not thread-safe.
 */
final class ReadObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadObserver.class);
  private static final long INTERVAL_MS = 20;
  private static final int VISIBILITY_TIMEOUT_MS = 300;
  private static final int MAX_RANDOM_ID = 5000;

  private final ObservedShard shard;
  private final ClientConfig.Node node;
  private final DataSource mysql;
  private @Nullable Connection connection;

  ReadObserver(ObservedShard shard, ClientConfig.Node node, DataSource mysql) {
    this.shard = shard;
    this.node = node;
    this.mysql = mysql;
  }

  void recordReads(BooleanSupplier isStopped) throws InterruptedException, SQLException {
    try {
      while (!isStopped.getAsBoolean()) {
        try {
          readWithHttp(shard.getNewestChange());
          readWithSql(shard.getNewestChange());
        } catch (IOException | SQLException e) {
          LOGGER.debug("A read from {} failed", node.id(), e);
          closeConnection();
        }
        Thread.sleep(INTERVAL_MS);
      }
    } finally {
      closeConnection();
    }
  }

  private void readWithHttp(ObservedShard.ObservedChange change)
      throws IOException, InterruptedException {
    // Ids 2 and 3 change often. A random id is often not cached, which selects the SQL path.
    long lastId =
        ThreadLocalRandom.current().nextBoolean()
            ? 4
            : ThreadLocalRandom.current().nextLong(MAX_RANDOM_ID);
    List<RowId> rows =
        LongStream.of(change.row().id(), 2, 3, lastId)
            .mapToObj(id -> new RowId(change.row().table(), id))
            .toList();
    String name = "http-" + node.id();
    long startUs = shard.clock().getTimeUs();
    JsonNode response =
        shard
            .http()
            .postJson(
                node,
                "/v1/read",
                ObservedShard.REQUEST_TIMEOUT,
                Map.of(
                    "token",
                    change.token().toString(),
                    "table",
                    shard.schema().getTable(change.row().table()).toString(),
                    "keys",
                    rows.stream().map(row -> Map.of("id", row.id())).toList(),
                    "timeout_ms",
                    VISIBILITY_TIMEOUT_MS));
    if (!shard.recordError(name, response)) {
      Token resultToken = Token.parse(response.path("token").asText());
      List<@Nullable RowImage> images = new ArrayList<>();
      response.path("rows").forEach(row -> images.add(ObservedShard.toImage(row)));
      shard
          .history()
          .append(
              new HistoryRecord.Read(
                  name,
                  shard.getShard(),
                  change.token().position(),
                  rows,
                  images,
                  resultToken.position(),
                  node.id(),
                  startUs,
                  shard.clock().getTimeUs()));
      shard.publishChange(resultToken, change.row());
    }
  }

  private void readWithSql(ObservedShard.ObservedChange change)
      throws IOException, InterruptedException, SQLException {
    String name = "sql-" + node.id();
    long startUs = shard.clock().getTimeUs();
    JsonNode response =
        shard
            .http()
            .postJson(
                node,
                "/v1/wait",
                ObservedShard.REQUEST_TIMEOUT,
                Map.of("token", change.token().toString(), "timeout_ms", VISIBILITY_TIMEOUT_MS));
    if (!shard.recordError(name, response)) {
      if (connection == null) {
        connection = mysql.getConnection();
      }
      RowImage image = shard.schema().queryImage(connection, change.row());
      shard
          .history()
          .append(
              new HistoryRecord.Read(
                  name,
                  shard.getShard(),
                  change.token().position(),
                  List.of(change.row()),
                  Collections.singletonList(image),
                  Long.MAX_VALUE,
                  node.id(),
                  startUs,
                  shard.clock().getTimeUs()));
    }
  }

  private void closeConnection() throws SQLException {
    if (connection != null) {
      connection.abort(Runnable::run);
      connection = null;
    }
  }
}
