package io.tidemark.it.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.cluster.GatewayFiles;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.ServiceKeyClient;
import io.tidemark.server.admin.TopologyClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs consumers with an ordinary {@code client.json} beside three registered gateways with TLS and
 * without the admin key: one for each of two shards in zone a, and one for both in zone b.
 */
@Timeout(300)
class GatewayPoolIT {
  private static final int MAX_KEYS = 50;
  private static final Map<String, List<String>> OPTIONS_BY_ID =
      Map.of(
          "a0", List.of("--zone=a", "--shards=0"),
          "a1", List.of("--zone=a", "--shards=1-1"),
          "b", List.of("--zone=b"));
  private static final Map<String, Process> PROCESSES_BY_ID = new HashMap<>();
  private static final Map<String, Integer> PORTS_BY_ID = new HashMap<>();

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static int version;

  /** Receives and reads back each write, and fails on a gap or a duplicate. */
  private static final class Consumer implements AutoCloseable {
    private final TidemarkClient client;
    private final Subscription subscription;
    private final Queue<ChangeEvent> events = new ArrayDeque<>();

    Consumer(ClientConfig config) throws Exception {
      client = TidemarkClient.connect(config);
      subscription = client.subscribe(SubscriptionRequest.builder().table("shop.counters").build());
      subscription.whenStarted().get();
    }

    /** Writes to {@code shard}, and returns the id of the server that has read the row back. */
    String writeAndReadBack(int shard) throws Exception {
      cluster.executeSql(shard, "UPDATE shop.counters SET version = " + ++version);
      while (events.isEmpty()) {
        events.addAll(subscription.poll(TestCluster.TIMEOUT));
      }
      ChangeEvent event = events.remove();
      ReadResult result = client.readAsync(event).join();
      assertThat(event.after().getInt("version")).isEqualTo(version);
      assertThat(result.getFirstRow()).isEqualTo(event.after());
      return result.nodeId();
    }

    void waitForServer(int shard, String prefix) throws Exception {
      while (!writeAndReadBack(shard).startsWith(prefix)) {
        Thread.sleep(50);
      }
    }

    @Override
    public void close() {
      client.close();
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(2);
    Gateways.issueCertificate(cluster, directory);
    Files.writeString(
        directory.resolve("settings.yaml"), "read: {max_keys_per_read: " + MAX_KEYS + "}");
    for (int shard = 0; shard < 2; shard++) {
      cluster.executeSql(
          shard,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.counters (id INT PRIMARY KEY, version INT)",
          "CREATE TABLE shop.secrets (id INT PRIMARY KEY)",
          "INSERT INTO shop.secrets VALUES (1)",
          "INSERT INTO shop.counters VALUES (1, 0)");
    }
  }

  @BeforeEach
  void startMissingGateways() throws Exception {
    for (String id : OPTIONS_BY_ID.keySet()) {
      if (!PROCESSES_BY_ID.containsKey(id) || !PROCESSES_BY_ID.get(id).isAlive()) {
        PROCESSES_BY_ID.put(id, createProcessBuilder(id, OPTIONS_BY_ID.get(id)).start());
      }
    }
    waitForGateways("a0", "a1", "b");
  }

  @AfterAll
  static void stopEverything() throws Exception {
    PROCESSES_BY_ID.values().forEach(Process::destroyForcibly);
    cluster.close();
  }

  @Test
  void consumerUsesItsZoneThenAnotherThenTheReplicasAndReturns() throws Exception {
    try (var consumer = new Consumer(cluster.getClientConfig().withZone("a"))) {
      consumer.waitForServer(0, "gateway a0");
      consumer.waitForServer(1, "gateway a1");

      PROCESSES_BY_ID.get("a1").destroyForcibly().waitFor();
      assertThat(consumer.writeAndReadBack(1)).isEqualTo("gateway b");
      waitForGateways("a0", "b");

      PROCESSES_BY_ID.get("b").destroy();
      consumer.waitForServer(1, "s1-");
      PROCESSES_BY_ID.get("b").waitFor();
      assertThat(listGatewayIds()).containsExactly("a0");

      startMissingGateways();
      consumer.waitForServer(1, "gateway a1");
      assertThat(consumer.client.getTraffic().crossZoneBytes())
          .isBetween(1L, consumer.client.getTraffic().totalBytes() - 1);
    }
  }

  @Test
  void newConsumerFindsItsPoolWhileTheHomeShardIsFrozen() throws Exception {
    List<ClientConfig.Node> homeNodes = cluster.getClientConfig().getNodes(0);
    Token homeToken = Token.parse(fetchToken());
    try (var consumer = new Consumer(cluster.getClientConfig().withZone("b"))) {
      consumer.waitForServer(1, "gateway b");
      for (ClientConfig.Node node : homeNodes) {
        cluster.signalNode(node.id(), "STOP");
      }
      consumer.writeAndReadBack(1);
      try (var client = TidemarkClient.connect(cluster.getClientConfig().withZone("a"))) {
        cluster.executeSql(1, "UPDATE shop.counters SET version = " + ++version);
        ChangeEvent event = consumer.subscription.poll(TestCluster.TIMEOUT).get(0);
        cluster.waitUntil(
            "a gateway answers", () -> client.readAsync(event).join().nodeId().startsWith("gate"));
      }
      Token futureToken = Token.endOf(homeToken.historyId(), 0, homeToken.position() + 1000);
      Map<String, ?> read =
          Map.of(
              "token",
              futureToken.toString(),
              "table",
              "shop.counters",
              "keys",
              List.of(Map.of("id", 1)),
              "timeout_ms",
              100);
      cluster.waitUntil(
          "the gateway refuses reads that it cannot reach, so that their clients move",
          () -> postJson("/v1/read", read).at("/error/code").asText().equals("UNAVAILABLE"));
    } finally {
      for (ClientConfig.Node node : homeNodes) {
        cluster.signalNode(node.id(), "CONT");
      }
    }
    cluster.waitUntilHealthy();
  }

  @Test
  void directConsumerIgnoresThePools() throws Exception {
    try (var consumer = new Consumer(cluster.getClientConfig().withoutGateways())) {
      assertThat(consumer.writeAndReadBack(0)).startsWith("s0-");
    }
  }

  @Test
  void newRestrictedKeyTakesASnapshotOfItsTablesOnly() throws Exception {
    Path file = directory.resolve("service.json");
    cluster
        .runCommand("keys", "create", "service", "--table=shop.counters", "--output", file)
        .assertSuccess();
    var gateway = new ClientConfig.Gateway("127.0.0.1:" + PORTS_BY_ID.get("b"), true);
    // The first client starts before the gateways have polled the key.
    for (var gateways : List.of(List.<ClientConfig.Gateway>of(), List.of(gateway))) {
      ClientConfig config = ClientConfig.load(file).withGateways(gateways);
      if (!gateways.isEmpty()) {
        cluster.waitUntil("the gateway has the key", () -> Gateways.isAuthenticated(config));
      }
      try (var client = TidemarkClient.connect(config);
          Subscription subscription =
              client.subscribe(
                  SubscriptionRequest.builder().shard(0).from(StartPosition.snapshot()).build())) {
        int rowCount = 0;
        for (var batch = subscription.pollBatch(TestCluster.TIMEOUT);
            rowCount == 0 || batch.snapshot() != null;
            batch = subscription.pollBatch(TestCluster.TIMEOUT)) {
          assertThat(batch.events()).allMatch(event -> event.table().table().equals("counters"));
          assertThat(String.valueOf(batch.snapshot())).doesNotContain("secrets");
          rowCount += batch.events().size();
        }
        assertThat(rowCount).isOne();
      }
    }
  }

  @Test
  void gatewayKeyAllowsNoOperatorRequestAndShowsNoAccount() throws Exception {
    cluster
        .runCommand(
            "accounts",
            "create",
            "reporting",
            "--role=reader",
            "--output",
            directory.resolve("account.json"))
        .assertSuccess();
    var files = new GatewayFiles(directory);
    ClientConfig config = ClientConfig.load(files.getClientConfigFile());
    assertThat(config.adminKey()).isNull();
    var keys = new ServiceKeyClient(new AdminClient(config.withAdminKey(files.readKey())));
    String primaryId = cluster.waitForPrimary(0).id();

    assertThat(keys.listKeys(primaryId).accounts()).isEmpty();
    assertThatThrownBy(() -> keys.revokeKey(primaryId, "service"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
    var defaultKeys = new ServiceKeyClient(new AdminClient(config.withAdminKey(config.apiKey())));
    assertThatThrownBy(() -> defaultKeys.listKeys(primaryId))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @CsvSource({"0, gateway a0", "1, ''"})
  void servesItsOwnAndOtherShardsOverHttp(int shard, String expectedServer) throws Exception {
    var request = createHttpRequest("/v1/events?table=shop.counters&shard=" + shard);
    try (var stream = new HttpEventStream(cluster, request)) {
      stream.readObject();
      cluster.executeSql(shard, "UPDATE shop.counters SET version = " + ++version);
      JsonNode event = stream.readEvent();
      String token = event.path("token").asText();
      assertThat(event.at("/after/version").asInt()).isEqualTo(version);

      JsonNode result =
          postJson(
              "/v1/read",
              Map.of("token", token, "table", "shop.counters", "keys", List.of(event.path("key"))));
      assertThat(result.at("/rows/0")).isEqualTo(event.path("after"));
      assertThat(result.path("node").asText()).isNotEmpty().startsWith(expectedServer);
      assertThat(postJson("/v1/wait", Map.of("token", token)).path("mysql_address").asText())
          .isIn(
              cluster.getClientConfig().getNodes(shard).stream()
                  .map(ClientConfig.Node::mysqlAddress)
                  .toList());

      Token parsed = Token.parse(token);
      Token foreign = Token.endOf(parsed.historyId() ^ 1, shard, parsed.position());
      assertThat(
              postJson(
                      "/v1/read",
                      Map.of(
                          "token",
                          foreign.toString(),
                          "table",
                          "shop.counters",
                          "keys",
                          List.of(event.path("key"))))
                  .has("rows"))
          .isFalse();
    }
  }

  @Test
  void appliesItsSettingsAndRefusesAnUnknownOne() throws Exception {
    JsonNode response =
        postJson(
            "/v1/read",
            Map.of(
                "token", fetchToken(),
                "table", "shop.counters",
                "keys",
                    IntStream.range(0, MAX_KEYS + 1).mapToObj(id -> Map.of("id", id)).toList()));
    assertThat(response.at("/error/code").asText()).isEqualTo("REQUEST_TOO_LARGE");

    Path file = Files.writeString(directory.resolve("invalid.yaml"), "recent_byte: 1MiB");
    ProcessBuilder builder =
        Gateways.createProcessBuilder(
            cluster,
            "127.0.0.1:" + TestPorts.reservePort(),
            directory.resolve("invalid.log"),
            "--settings=" + file);
    assertThat(builder.start().waitFor()).isNotZero();
    assertThat(builder.redirectOutput().file())
        .content()
        .contains("invalid.yaml:1", "recent_bytes");
  }

  @Test
  void refusesAShardThatDoesNotExist() throws Exception {
    ProcessBuilder builder = createProcessBuilder("c", List.of("--shards=0-2"));
    assertThat(builder.start().waitFor()).isEqualTo(2);
    assertThat(builder.redirectOutput().file()).content().contains("shard 2 does not exist");
  }

  private static String fetchToken() throws Exception {
    try (var stream = new HttpEventStream(cluster, createHttpRequest("/v1/events?shard=0"))) {
      return stream.readObject().path("token").asText();
    }
  }

  /** Returns a request to the gateway of shard 0. */
  private static HttpRequest.Builder createHttpRequest(String pathAndQuery) {
    URI uri = URI.create("https://127.0.0.1:" + (PORTS_BY_ID.get("a0") + 1) + pathAndQuery);
    return cluster.newHttpRequest("s0-a", "/").uri(uri);
  }

  private static JsonNode postJson(String path, Map<String, ?> body)
      throws IOException, InterruptedException {
    var request =
        createHttpRequest(path)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(body)));
    return Json.MAPPER.readTree(cluster.sendHttpRequest(request).body());
  }

  private static ProcessBuilder createProcessBuilder(String id, List<String> options) {
    int port = PORTS_BY_ID.computeIfAbsent(id, unused -> TestPorts.reserveRange(2));
    ProcessBuilder builder =
        Launcher.createProcessBuilder(
            "gateway",
            "--client-config=" + new GatewayFiles(directory).getClientConfigFile(),
            "--certificates=" + directory,
            "--listen=127.0.0.1:" + port,
            "--http-port=" + (port + 1),
            "--settings=" + directory.resolve("settings.yaml"),
            "--id=" + id);
    builder.command().addAll(options);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(cluster.getLogFile(id).toFile()));
  }

  private static void waitForGateways(String... ids) throws Exception {
    cluster.waitUntil(
        "the gateways are " + Set.of(ids), () -> listGatewayIds().equals(Set.of(ids)));
  }

  private static Set<String> listGatewayIds() throws InterruptedException {
    return new TopologyClient(new AdminClient(cluster.getClientConfig()))
        .fetchTopology().stream()
            .flatMap(topology -> topology.gateways().stream())
            .map(RegisteredGateway::id)
            .collect(Collectors.toSet());
  }
}
