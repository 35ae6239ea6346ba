package io.tidemark.cli.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PromotionCheckTest {
  private static final String SHARD_JSON =
      """
      {"shard": %1$d, "nodes": [{"id": "s%<d-a", "address": "127.0.0.1:%2$d",
       "mysql_address": "127.0.0.1:%<d", "http_url": "http://127.0.0.1:%<d"}]}\
      """;

  /** Only s1-a answers, also at the address of s0-a, which thus counts as down. */
  @ParameterizedTest
  @CsvSource({"primary, node s1-a reaches the voter s0-a", "down, observer s0-d must run"})
  void asksAnotherShardWhetherAVoterIsOnlyUnreachable(
      String voterRole, String problem, @TempDir Path path) throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    addResponse(server, "/v1/status", formatStatus(1, "primary"));
    addResponse(
        server,
        "/v1/console/cluster",
        "{\"nodes\": [{\"status\": %s}, {\"status\": %s}]}"
            .formatted(formatStatus(0, voterRole), formatStatus(1, "primary")));
    server.start();
    int port = server.getAddress().getPort();
    ClientConfig config =
        Json.MAPPER.readValue(
            "{\"api_key\": \"k\", \"admin_key\": \"a\", \"shards\": [%s, %s]}"
                .formatted(SHARD_JSON.formatted(0, port), SHARD_JSON.formatted(1, port)),
            ClientConfig.class);
    var directory = new ClusterDirectory(path);
    Files.createDirectory(directory.getBundlesDirectory());
    var check = new PromotionCheck(directory, new AdminClient(config), 0);

    try {
      assertThatThrownBy(() -> check.checkObserver("s0-d", Duration.ZERO))
          .hasMessageContaining(problem);
    } finally {
      server.stop(0);
    }
  }

  private static String formatStatus(int shard, String role) {
    return "{\"id\": \"s%d-a\", \"shard\": %<d, \"role\": \"%s\", \"detail\": \"\", \"needs_clone\": false}"
        .formatted(shard, role);
  }

  private static void addResponse(HttpServer server, String path, String json) {
    server.createContext(
        path,
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(json.getBytes(UTF_8));
          exchange.close();
        });
  }
}
