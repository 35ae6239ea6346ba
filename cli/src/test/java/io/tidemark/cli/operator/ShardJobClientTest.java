package io.tidemark.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.support.CommandException;
import io.tidemark.client.ClientConfig;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Runs a job on a mock primary, with a clock that advances by 10 s with each request. */
class ShardJobClientTest {
  private static final Duration REQUEST_DURATION = Duration.ofSeconds(10);
  private static final String RUNNING = "{\"detail\": \"running\"}";
  private static final String DONE = "{\"result\": \"done\"}";
  private static final String FAILED =
      "{\"error\": {\"code\": \"UNAVAILABLE\", \"message\": \"no primary\", \"retryable\": true}}";

  private final AtomicInteger requestCount = new AtomicInteger();

  @Test
  void countsTheFailureTimeoutFromTheFirstFailure() throws Exception {
    assertThat(runJob(RUNNING, FAILED, FAILED, FAILED, FAILED, DONE).asText()).isEqualTo("done");
  }

  @Test
  void restartsTheFailureTimeoutAfterALongAttempt() throws Exception {
    assertThat(runJob(FAILED, FAILED, RUNNING, RUNNING, FAILED, FAILED, DONE).asText())
        .isEqualTo("done");
  }

  @Test
  void failsIfEachAttemptFailsSoonAfterItsStart() {
    assertThatThrownBy(() -> runJob(FAILED, RUNNING, FAILED, RUNNING, FAILED, DONE))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("no primary");
  }

  private JsonNode runJob(String... responses) throws IOException, InterruptedException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/v1/status", exchange -> sendResponse(exchange, "{\"id\": \"a\", \"role\": \"primary\"}"));
    server.createContext(
        "/job", exchange -> sendResponse(exchange, responses[requestCount.getAndIncrement()]));
    server.start();
    try {
      String address = "127.0.0.1:" + server.getAddress().getPort();
      var node = new ClientConfig.Node("a", address, "http://" + address, address);
      var shards = List.of(new ClientConfig.Shard(0, List.of(node)));
      var config =
          new ClientConfig("key", "admin", null, null, shards, List.of(), null, true, false);
      return new ShardJobClient(
              new AdminClient(config),
              0,
              detail -> {},
              () -> requestCount.get() * REQUEST_DURATION.toNanos())
          .runJob("/job", Map.of(), Duration.ofHours(1));
    } finally {
      server.stop(0);
    }
  }

  private static void sendResponse(HttpExchange exchange, String json) throws IOException {
    try (exchange) {
      byte[] body = json.getBytes(UTF_8);
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(json.equals(FAILED) ? 503 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
