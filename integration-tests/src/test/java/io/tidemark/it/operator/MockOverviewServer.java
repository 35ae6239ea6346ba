package io.tidemark.it.operator;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.protocol.ComparisonStatus;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Answers the console's requests as a node under full load does. Thread-safe. */
final class MockOverviewServer implements AutoCloseable {
  private static final long START_TIME_NS = System.nanoTime();

  private final NodeSpec node;
  private final HttpServer server;
  private volatile NodeRole role;
  private volatile Duration responseDelay = Duration.ZERO;
  private volatile long gap = 2;
  private volatile List<String> quarantinedTables = List.of();

  MockOverviewServer(NodeSpec node, NodeRole role) throws IOException {
    this.node = node;
    this.role = role;
    server = HttpServer.create(new InetSocketAddress(node.host(), node.ports().http()), 0);
    server.createContext("/v1/console/node", this::sendOverview);
    server.setExecutor(
        task ->
            CompletableFuture.delayedExecutor(responseDelay.toMillis(), TimeUnit.MILLISECONDS)
                .execute(task));
    server.start();
  }

  void setRole(NodeRole newRole) {
    role = newRole;
  }

  void setResponseDelay(Duration delay) {
    responseDelay = delay;
  }

  void setQuarantinedTables(List<String> tables) {
    quarantinedTables = tables;
  }

  void setGap(long transactionCount) {
    gap = transactionCount;
  }

  private void sendOverview(HttpExchange exchange) throws IOException {
    long uptimeMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - START_TIME_NS);
    long durable = 3_000_000_000L + uptimeMs * 1458 / 1000;
    long readCount = role == NodeRole.REPLICA ? uptimeMs * 219 : 0;
    var status =
        new NodeStatus(
            node.id(),
            node.shard(),
            role,
            null,
            null,
            null,
            null,
            node.getMysqlAddress().toString(),
            node.getHttpUrl(),
            durable,
            durable - 1,
            durable - gap,
            3L,
            "mock",
            quarantinedTables,
            /* needsClone= */ false,
            0L,
            role == NodeRole.PRIMARY
                ? new ComparisonStatus("2027-01-02T03:04:05Z", List.of())
                : null,
            "eu-west-1a",
            /* isVoter= */ true,
            "0.1.0-202701101230-ge2265c8d",
            "9.3.0",
            null);
    var metrics =
        Map.of(
            "disk_free_bytes",
            370,
            "disk_total_bytes",
            1000,
            "retained_seconds",
            72 * 3600,
            "uptime_ms",
            uptimeMs,
            "read_count",
            readCount,
            "subscription_count",
            role == NodeRole.REPLICA ? 150 : 0,
            "latency_sample_count",
            readCount,
            "latency_buckets",
            List.of(Map.of("upper_bound_ms", 5, "count", readCount)));
    byte[] body = Json.toBytes(Map.of("status", status, "metrics", metrics));
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
