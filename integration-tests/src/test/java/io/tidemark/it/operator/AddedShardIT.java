package io.tidemark.it.operator;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.CertificateFiles;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpRequest;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A second shard is added, stopped, replaced and failed, while consumers use the first. */
@Timeout(600)
class AddedShardIT {
  private static final List<String> ADDED_NODE_IDS = List.of("s1-a", "s1-b", "s1-c");
  private static final SubscriptionRequest ORDERS =
      SubscriptionRequest.builder().table("shop.orders").build();

  private static TestCluster cluster;
  private static String earlyKey;
  private static long lastOrderId;

  @BeforeAll
  static void startClusterAndAddShard() throws Exception {
    cluster = createClusterWithSparePorts();
    startNodes(cluster);
    createTable(0);
    earlyKey = createKey("early");

    cluster.runCommand("cluster", "add-shard").assertSuccess();
    cluster.waitUntilHealthy();
    createTable(1);
  }

  /** Returns a cluster of one shard whose fixture also reserves the ports of a second one. */
  static TestCluster createClusterWithSparePorts() throws IOException {
    TestCluster newCluster =
        TestCluster.builder().shardCount(2).mysqlOption("password_history", "5").create();
    ClusterDirectory directory = newCluster.getLocalCluster().getDirectory();
    ClusterConfig config = newCluster.getConfig();
    directory.changeFiles(
        () -> config.withShards(config.shards().subList(0, 1)).save(directory.getConfigFile()));
    return newCluster;
  }

  static void startNodes(TestCluster newCluster) throws IOException, InterruptedException {
    for (NodeSpec node : newCluster.getConfig().getNodes()) {
      newCluster.startNode(node.id());
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void existingKeyAndNodesServeTheAddedShard() throws Exception {
    assertKeyReceivesShard1(earlyKey);

    try (var stream =
        new HttpEventStream(cluster, createRequest("s0-a", "/v1/events?shard=1", earlyKey))) {
      long orderId = insertOrder(1);
      assertThat(stream.readEvent().at("/key/id").asLong()).isEqualTo(orderId);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardCopiesTheKeyChangesThatItMissed(boolean losesLog) throws Exception {
    String revokedKey = createKey("revoked-" + losesLog);
    for (String nodeId : ADDED_NODE_IDS) {
      if (losesLog) {
        eraseNode(nodeId);
      } else {
        cluster.killNode(nodeId);
      }
    }

    String newKey = createKey("new-" + losesLog);
    cluster.runCommand("keys", "revoke", "revoked-" + losesLog).assertSuccess();
    assertThat(fetchStatusCode("s0-a", newKey)).isEqualTo(200);
    assertThat(fetchStatusCode("s0-a", revokedKey)).isEqualTo(401);
    assertThat(fetchStatusCode("s0-a", "unknown")).isEqualTo(503);

    for (String nodeId : ADDED_NODE_IDS) {
      cluster.startNode(nodeId);
    }
    cluster.waitUntil(
        "shard 1 accepts the new key",
        () -> {
          assertThat(fetchStatusCode("s1-b", revokedKey)).isNotEqualTo(200);
          int statusCode = fetchStatusCode("s1-b", newKey);
          assertThat(statusCode).isIn(200, 503);
          return statusCode == 200;
        });
    cluster.waitUntilHealthy();
    createTable(1);
    assertKeyReceivesShard1(newKey);
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      cluster.waitUntil(
          node.id() + " rejects an unknown key",
          () -> fetchStatusCode(node.id(), "unknown") == 401);
      assertThat(fetchStatusCode(node.id(), revokedKey)).isEqualTo(401);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscriptionReportsAFailedShardAndContinues(boolean usesGateway, @TempDir Path directory)
      throws Exception {
    String address = "127.0.0.1:" + TestPorts.reservePort();
    Optional<Process> gateway =
        usesGateway
            ? Optional.of(
                Gateways.createProcessBuilder(cluster, address, directory.resolve("log")).start())
            : Optional.empty();
    ClientConfig config =
        cluster
            .getClientConfig()
            .withApiKey(earlyKey)
            .withGateways(
                gateway.stream().map(process -> new ClientConfig.Gateway(address, false)).toList());
    var request =
        SubscriptionRequest.builder()
            .from(StartPosition.latest())
            .from(createForeignToken())
            .build();
    try (TidemarkClient client = TidemarkClient.connect(config);
        Subscription subscription = client.subscribe(request)) {
      assertThatThrownBy(() -> subscription.poll(TestCluster.TIMEOUT))
          .isInstanceOf(ShardFailedException.class)
          .hasFieldOrPropertyWithValue("shard", 1)
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
      assertThat(subscription.pollBatch(TestCluster.TIMEOUT).getShard()).isZero();

      long orderId = insertOrder(0);

      assertThat(subscription.poll(TestCluster.TIMEOUT).get(0).key().getLong(0)).isEqualTo(orderId);
      assertThat(subscription.getShardFailures()).hasSize(1);
    } finally {
      gateway.ifPresent(Process::destroyForcibly);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"s0-a", "s1-a"})
  void httpStreamReportsAFailedShardAndContinues(String nodeId) throws Exception {
    try (var stream =
        HttpEventStream.open(cluster, nodeId, "from=latest&from=" + createForeignToken())) {
      String line = stream.readLine();
      while (line.contains("heartbeat")) {
        line = stream.readLine();
      }
      assertThat(line).contains("INVALID_TOKEN", "\"shard\":1");

      long orderId = insertOrder(0);

      assertThat(stream.readEvent().at("/key/id").asLong()).isEqualTo(orderId);
    }
  }

  @Test
  void tailReportsAFailedShardAndContinues() throws Exception {
    Process tail =
        Launcher.createProcessBuilder(
                "tail",
                "--limit=1",
                "--from=latest",
                "--from",
                createForeignToken(),
                "--client-config",
                cluster.getClientConfigFile())
            .start();
    try {
      assertThat(
              tail.errorReader()
                  .lines()
                  .filter(line -> line.contains("INVALID_TOKEN: shard 1"))
                  .findFirst())
          .isPresent();

      while (!tail.waitFor(200, TimeUnit.MILLISECONDS)) {
        insertOrder(0);
      }

      assertThat(tail.inputReader().readLine()).contains("\"op\":\"c\"");
      assertThat(tail.exitValue()).isEqualTo(1);
    } finally {
      tail.destroyForcibly();
    }
  }

  @Test
  void groupContinuesWithoutAFailedShardAndResumesItAfterAReset() throws Exception {
    Set<Long> handledIds = ConcurrentHashMap.newKeySet();
    try (TidemarkClient client = cluster.connectClient();
        GroupConsumer member =
            client.joinGroup(
                GroupOptions.of("search"),
                ORDERS,
                event -> handledIds.add(event.key().getLong(0)))) {
      cluster.waitUntil("the member owns both shards", () -> member.getOwnedShards().size() == 2);
      cluster.stopNode("s1-c");
      waitUntilHandled(handledIds, insertOrder(1));
      eraseNode("s1-a");
      eraseNode("s1-b");
      cluster.start();

      cluster.waitUntil("shard 1 fails", () -> !member.getShardFailures().isEmpty());
      long pendingId = insertOrder(1);
      waitUntilHandled(handledIds, insertOrder(0));
      assertThat(member.getShardFailures())
          .singleElement()
          .hasFieldOrPropertyWithValue("shard", 1)
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
      assertThat(handledIds).doesNotContain(pendingId);

      cluster.runCommand("groups", "reset", "search", "--to=snapshot", "--shard=1").assertSuccess();
      waitUntilHandled(handledIds, pendingId);
      cluster.waitUntil("the failure ends", () -> member.getShardFailures().isEmpty());
    }
  }

  @Test
  void shardAddedDuringARotationAcceptsTheOldPassword() throws Exception {
    try (TestCluster rotating = createClusterWithSparePorts()) {
      Credentials previous = Credentials.load(rotating.getConfig().credentialsDirectory());
      startNodes(rotating);
      rotating.waitForPrimary(0);
      rotating.runCommand("passwords", "rotate", "--application-only").assertSuccess();
      Credentials current = Credentials.load(rotating.getConfig().credentialsDirectory());

      rotating.runCommand("cluster", "add-shard").assertSuccess();

      assertAcceptsBothPasswords(rotating, previous, current);
      rotating.runCommand("passwords", "discard-old").assertSuccess();
      for (String nodeId : ADDED_NODE_IDS) {
        assertThat(canLogIn(rotating, nodeId, previous)).isFalse();
        assertThat(canLogIn(rotating, nodeId, current)).isTrue();
      }
    }
  }

  @Test
  void shardRestoredDuringARotationAcceptsTheOldPassword(@TempDir Path directory) throws Exception {
    try (TestCluster rotating = TestCluster.builder().shardCount(2).start()) {
      Credentials previous = Credentials.load(rotating.getConfig().credentialsDirectory());
      String configOption = "--config=" + rotating.getLocalCluster().getDirectory().getConfigFile();
      Path backup = directory.resolve("backup");
      Launcher.runCommand("backup", configOption, "--node-id=s1-b", "--output-dir", backup)
          .assertSuccess();
      rotating.runCommand("passwords", "rotate").assertSuccess();
      for (String nodeId : ADDED_NODE_IDS) {
        rotating.killNode(nodeId);
        DurableFiles.deleteRecursively(rotating.getConfig().getNode(nodeId).dataDirectory());
      }

      Launcher.runCommand("restore", configOption, "--shard=1", "--backup-dir", backup)
          .assertSuccess();
      rotating.start();

      assertAcceptsBothPasswords(
          rotating, previous, Credentials.load(rotating.getConfig().credentialsDirectory()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"s0-a", "s1-a"})
  void serverSentEventsOfBothShardsRepeatNoKeylessRow(String nodeId) throws Exception {
    cluster.executeSql(
        0,
        "DROP TABLE IF EXISTS shop.visits",
        "CREATE TABLE shop.visits (page INT)",
        "INSERT shop.visits VALUES (1), (2), (3), (4)");
    long position = cluster.waitForPrimary(0).durablePosition();
    cluster.waitUntil(
        "both replicas have the rows",
        () -> cluster.getReplicas(0).stream().allMatch(node -> node.visiblePosition() >= position));
    List<Integer> pages = new ArrayList<>();
    String lastEventId = "snapshot";
    for (int rowCount = 1; rowCount <= 4; rowCount++) {
      HttpRequest.Builder request =
          cluster
              .newHttpRequest(nodeId, "/v1/events?table=shop.visits&from=snapshot")
              .header("Accept", "text/event-stream")
              .header("Last-Event-ID", lastEventId);
      try (var stream = new HttpEventStream(cluster, request)) {
        while (pages.size() < rowCount) {
          String line = stream.readLine();
          if (line.startsWith("id: ")) {
            lastEventId = line.substring("id: ".length());
          } else if (line.contains("\"op\":\"r\"")) {
            pages.add(
                Json.MAPPER.readTree(line.substring("data: ".length())).at("/after/page").asInt());
          }
        }
      }
    }
    assertThat(pages).containsExactlyInAnyOrder(1, 2, 3, 4);
  }

  @Test
  void nodeRefusesATokenOfAnUnknownHigherShardRetryably() throws Exception {
    String path = "/v1/events?from=" + Token.endOf(1, 2, 0);

    var response = cluster.sendHttpRequest(cluster.newHttpRequest("s0-a", path));

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("only the shards 0 to 1 are known yet");
  }

  @Test
  @ExpectedToFail(
      value = "A shard that reaches no other shard cannot learn of a revocation that it missed",
      withExceptions = AssertionError.class)
  void isolatedShardRefusesARevokedKey() throws Exception {
    int statusCode =
        runSetup(
            () -> {
              String key = createKey("isolated");
              for (String nodeId : ADDED_NODE_IDS) {
                cluster.killNode(nodeId);
              }
              cluster.runCommand("keys", "revoke", "isolated").assertSuccess();
              for (String nodeId : List.of("s0-a", "s0-b", "s0-c")) {
                cluster.killNode(nodeId);
              }
              for (String nodeId : ADDED_NODE_IDS) {
                cluster.startNode(nodeId);
              }
              String primaryId = cluster.waitForPrimary(1).id();
              Thread.sleep(ApiKeys.MAX_STALENESS.toMillis());
              int result = fetchStatusCode(primaryId, key);
              cluster.start();
              return result;
            });

    assertThat(statusCode).isNotEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16"})
  void addsShardToBundles(Charset charset, @TempDir Path directory) throws Exception {
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 127.0.0.2 127.0.0.3");
    Launcher.runCommand("cluster", "init", "--hosts", hosts, "--output-dir", directory)
        .assertSuccess();
    for (String name : List.of("cluster.yaml", "credentials/secrets.yaml")) {
      Files.writeString(
          directory.resolve(name), Files.readString(directory.resolve(name)), charset);
    }
    String configOption = "--client-config=" + directory.resolve("client.json");

    assertThat(Launcher.runCommand("cluster", "add-shard", "127.0.0.4", configOption).exitStatus())
        .isEqualTo(2);
    Launcher.runCommand("cluster", "add-shard", "127.0.0.4", "127.0.0.5", "127.0.0.6", configOption)
        .assertSuccess();

    NodeConfig node = NodeConfig.load(directory.resolve("bundles/s1-c/cluster.yaml"), "s1-c");
    assertThat(node.self().ports().mysql()).isEqualTo(3356);
    assertThat(NodeTls.load(CertificateFiles.of(node)).getExpiryTime()).isAfter(Instant.now());
    assertThat(ClientConfig.load(directory.resolve("client.json")).shards()).hasSize(2);
  }

  private static void assertAcceptsBothPasswords(
      TestCluster target, Credentials previous, Credentials current) throws Exception {
    for (String nodeId : ADDED_NODE_IDS) {
      target.waitUntil(
          nodeId + " accepts the old password", () -> canLogIn(target, nodeId, previous));
      assertThat(canLogIn(target, nodeId, current)).isTrue();
    }
  }

  private static boolean canLogIn(TestCluster target, String nodeId, Credentials credentials) {
    NodeSpec node =
        NodeConfig.load(target.getLocalCluster().getDirectory().getConfigFile(), nodeId).self();
    try {
      new MysqlEndpoint(
              node.host(),
              node.ports().mysql(),
              credentials.applicationUser(),
              credentials.applicationPassword(),
              true)
          .openConnection()
          .close();
      return true;
    } catch (SQLException e) {
      return false;
    }
  }

  private static void waitUntilHandled(Set<Long> handledIds, long orderId) throws Exception {
    cluster.waitUntil("order " + orderId + " is handled", () -> handledIds.contains(orderId));
  }

  private static void eraseNode(String nodeId) throws Exception {
    cluster.killNode(nodeId);
    DurableFiles.deleteRecursively(cluster.getConfig().getNode(nodeId).dataDirectory());
  }

  private static void assertKeyReceivesShard1(String key) throws Exception {
    try (TidemarkClient client = TidemarkClient.connect(cluster.getClientConfig().withApiKey(key));
        Subscription subscription = client.subscribe(ORDERS)) {
      subscription.whenStarted().get();
      long orderId = insertOrder(1);
      cluster.waitUntil(
          "the order arrives",
          () ->
              subscription.poll(Duration.ofSeconds(1)).stream()
                  .anyMatch(event -> event.key() != null && event.key().getLong(0) == orderId));
    }
  }

  /** Returns a token of shard 1 from a history that precedes its log. */
  private static Token createForeignToken() {
    return Token.endOf(1, 1, 0);
  }

  private static HttpRequest.Builder createRequest(String nodeId, String path, String key) {
    return cluster.newHttpRequest(nodeId, path).setHeader("Authorization", "Bearer " + key);
  }

  /** Returns 503 also while the node does not listen. */
  private static int fetchStatusCode(String nodeId, String key)
      throws IOException, InterruptedException {
    try {
      return cluster.sendHttpRequest(createRequest(nodeId, "/v1/status", key)).statusCode();
    } catch (ConnectException e) {
      return 503;
    }
  }

  private static String createKey(String name) throws Exception {
    return cluster
        .runCommand("keys", "create", name, "--table=shop.*")
        .assertSuccess()
        .stdout()
        .strip();
  }

  private static void createTable(int shard) throws Exception {
    cluster.executeSql(
        shard,
        "CREATE DATABASE IF NOT EXISTS shop",
        "CREATE TABLE IF NOT EXISTS shop.orders (id INT KEY)");
  }

  private static long insertOrder(int shard) throws Exception {
    cluster.executeSql(shard, "INSERT shop.orders SET id = " + ++lastOrderId);
    return lastOrderId;
  }
}
