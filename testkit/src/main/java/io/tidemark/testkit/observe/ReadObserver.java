package io.tidemark.testkit.observe;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.testkit.history.RecordedRow;
import io.tidemark.testkit.history.RowId;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps reading from one node, whatever its role or health, with the tokens of a {@link
 * ReadGenerator}. It alternates between {@code /v1/read} of several rows and {@code /v1/wait}
 * followed by SQL on the server that it names. Not thread-safe.
 */
final class ReadObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadObserver.class);
  private static final long INTERVAL_MS = 20;
  private static final int VISIBILITY_TIMEOUT_MS = 300;

  private final ObservedShard shard;
  private final ClientConfig.Node node;
  private final JdbcClient jdbc;
  private final ReadGenerator planner;
  private final Map<ClientConfig.Node, Connection> connections = new HashMap<>();
  private final Map<String, ClientConfig.Node> nodesByMysqlAddress = new HashMap<>();

  ReadObserver(ObservedShard shard, ClientConfig.Node node, JdbcClient jdbc) {
    this.shard = shard;
    this.node = node;
    this.jdbc = jdbc;
    planner = new ReadGenerator(shard);
  }

  void recordReads(BooleanSupplier isStopped) throws InterruptedException, SQLException {
    try {
      while (!isStopped.getAsBoolean()) {
        try {
          fetchMysqlAddresses();
          ObservedShard.ObservedChange change = planner.selectChange();
          readWithHttp(change.token(), ReadGenerator.drawRows(change.row()));
          readWithSql(planner.selectChange());
          if (planner.isBatchingPhase()) {
            readAroundCacheFill();
          }
        } catch (SQLException e) {
          shard.recordSqlError("sql-" + node.id(), e);
          closeConnections();
        } catch (IOException e) {
          // An error response is recorded with its code, so this is a lost connection or a timeout.
          LOGGER.debug("A read from {} failed", node.id(), e);
          closeConnections();
        }
        Thread.sleep(INTERVAL_MS);
      }
    } finally {
      closeConnections();
    }
  }

  /** Makes MySQL return a row that the cache may have in a newer version, which must stay there. */
  private void readAroundCacheFill() throws IOException, InterruptedException {
    ObservedShard.ObservedChange newest = shard.getNewestChange();
    RowId row = newest.row();
    if (readWithHttp(newest.token(), List.of(row)) == null) {
      return;
    }
    Token queryToken =
        readWithHttp(
            planner.selectChange().token(),
            List.of(row, ReadGenerator.drawUncachedRow(row.table())));
    if (queryToken != null && queryToken.position() < newest.token().position()) {
      shard.countCase("queries_behind_cache");
    }
    readWithHttp(newest.token(), List.of(row));
  }

  /** Returns the response's token, or null if the node refused the read. */
  private @Nullable Token readWithHttp(Token token, List<RowId> rows)
      throws IOException, InterruptedException {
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
                    token.toString(),
                    "table",
                    shard.schema().getTable(rows.get(0).table()).toString(),
                    "keys",
                    rows.stream().map(row -> Map.of("id", row.id())).toList(),
                    "timeout_ms",
                    VISIBILITY_TIMEOUT_MS));
    if (shard.recordError(name, response)) {
      return null;
    }
    Token resultToken = Token.parse(response.path("token").asText());
    List<@Nullable RecordedRow> images = new ArrayList<>();
    response.path("rows").forEach(row -> images.add(ObservedShard.toImage(row)));
    shard.recordRead(name, node.id(), token, rows, images, resultToken.position(), startUs);
    shard.publishChange(resultToken, rows.get(0));
    return resultToken;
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
    if (shard.recordError(name, response)) {
      return;
    }
    // A primary names a replica, and a replica with a quarantined table names the primary.
    String address = response.path("mysql_address").asText();
    ClientConfig.Node namedNode = Objects.requireNonNull(nodesByMysqlAddress.get(address), address);
    Connection connection = connections.get(namedNode);
    if (connection == null) {
      connection = jdbc.getNodeDataSource(namedNode).getConnection();
      connections.put(namedNode, connection);
    }
    shard.recordSqlRead(name, namedNode.id(), change, connection, startUs);
    shard.countCase("sql_reads_after_wait");
  }

  /** Asks each node once for its address, because the configuration may name a proxy. */
  private void fetchMysqlAddresses() throws IOException, InterruptedException {
    for (ClientConfig.Node peer : shard.config().getNodes(shard.getShard())) {
      if (!nodesByMysqlAddress.containsValue(peer)) {
        String status =
            shard
                .http()
                .sendGet(peer, "/v1/status", ObservedShard.REQUEST_TIMEOUT, BodyHandlers.ofString())
                .body();
        nodesByMysqlAddress.put(
            Json.MAPPER.readTree(status).required("mysql_address").asText(), peer);
      }
    }
  }

  private void closeConnections() throws SQLException {
    for (Connection connection : connections.values()) {
      connection.abort(Runnable::run);
    }
    connections.clear();
  }
}
