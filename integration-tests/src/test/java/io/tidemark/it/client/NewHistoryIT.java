package io.tidemark.it.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.EventHandler;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens and groups meet a shard whose log has forked, or was restored or created later. */
@Timeout(600)
class NewHistoryIT {
  private static final String TABLE = "shop.orders";

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static Process gateway;
  private static TidemarkClient client;
  private static TidemarkClient gatewayClient;
  private static long lastOrderId;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(2);
    createTable(0);
    createTable(1);
    String address = "127.0.0.1:" + TestPorts.reservePort();
    gateway =
        Gateways.createProcessBuilder(cluster, address, directory.resolve("gateway.log")).start();
    client = cluster.connectClient();
    gatewayClient =
        TidemarkClient.connect(
            cluster
                .getClientConfig()
                .withGateways(List.of(new ClientConfig.Gateway(address, false))));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    gateway.destroyForcibly();
    client.close();
    gatewayClient.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyTokensBeyondAForkFail(boolean isForced) throws Exception {
    Token start = cluster.getCommitToken(client, 0);
    long keptId = insertOrder(0);
    Token kept = cluster.getCommitToken(client, 0);
    cluster.waitUntil(
        "s0-c has the order", () -> cluster.getStatus("s0-c").durablePosition() == kept.position());
    cluster.stopNode("s0-c");
    long firstLostId = insertOrder(0); // The fork's marker takes this position.
    Token firstLost = cluster.getCommitToken(client, 0);
    assertThat(firstLost.position()).isEqualTo(kept.position() + 1);
    long lostId = insertOrder(0);
    Token lost = cluster.getCommitToken(client, 0);
    assertThat(gatewayClient.readRow(lost, TABLE, Key.of(lostId))).isNotNull();
    eraseNodes("s0-a", "s0-b");
    cluster.startNode("s0-c");
    cluster.startNode("s0-b");
    if (isForced) {
      cluster.waitUntil(
          "both nodes run",
          () ->
              Stream.of("s0-b", "s0-c")
                  .allMatch(id -> cluster.getStatus(id).role() == NodeRole.RECOVERING));
      cluster.runCommand("force-recover", "--shard=0", "--accept-data-loss").assertSuccess();
    } else {
      cluster.startNode("s0-a");
    }
    long newId = insertOrder(0);
    cluster.start();
    Token reused = cluster.getCommitToken(client, 0);
    assertThat(reused.position()).isEqualTo(lost.position());
    assertThat(reused.toString()).isGreaterThan(lost.toString());

    for (TidemarkClient reader : List.of(client, gatewayClient)) {
      assertThat(reader.readRow(reused, TABLE, Key.of(lostId))).isNull();
      assertThat(reader.readRow(reused, TABLE, Key.of(firstLostId))).isNull();
      for (Token token : List.of(firstLost, lost)) {
        assertInvalidToken(() -> reader.readRow(token, TABLE, Key.of(lostId)));
        assertInvalidToken(() -> reader.waitForToken(token));
        assertInvalidToken(() -> readEvents(reader, token, 1));
      }
      ReadResult result = reader.read(kept, TableName.parse(TABLE), List.of(Key.of(keptId)));
      assertThat(result.getFirstRow()).isNotNull();
      assertThat(reader.readRow(result.token(), TABLE, Key.of(newId))).isNotNull();
      List<ChangeEvent> events = readEvents(reader, start, 2);
      assertThat(events).extracting(event -> event.key().getLong(0)).containsExactly(keptId, newId);
      assertThat(events)
          .extracting(event -> event.token().historyId())
          .containsExactly(kept.historyId(), reused.historyId());
    }
    for (String nodeId : List.of("s0-a", "s0-c", "s1-a")) {
      String body = "{\"token\": \"%s\", \"table\": \"shop.orders\", \"keys\": [{\"id\": 1}]}";
      for (Token token : List.of(firstLost, lost)) {
        assertThat(cluster.postJson(nodeId, "/v1/read", body.formatted(token)).body())
            .contains("INVALID_TOKEN");
      }
      assertThat(cluster.postJson(nodeId, "/v1/read", body.formatted(kept)).statusCode())
          .isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requestsThatWaitBeyondAForkFail(boolean isSurvivorElected) throws Exception {
    // A request that times out before its position is reused shows nothing.
    List<String> responses;
    do {
      responses = waitAcrossFork(isSurvivorElected);
      assertThat(responses)
          .allSatisfy(body -> assertThat(body).containsAnyOf("INVALID_TOKEN", "NOT_VISIBLE_YET"));
    } while (!responses.stream().allMatch(body -> body.contains("INVALID_TOKEN")));
  }

  /** Returns the responses to a wait and a read for a position that a fork then reuses. */
  private List<String> waitAcrossFork(boolean isSurvivorElected) throws Exception {
    cluster.switchOver("s0-a");
    Token end = cluster.getCommitToken(client, 0);
    Token beyond = Token.endOf(end.historyId(), 0, end.position() + 1);
    String fields = "\"token\": \"%s\", \"timeout_ms\": 60000".formatted(beyond);
    var responses =
        Stream.of(
                createPost("/v1/wait", fields),
                createPost(
                    "/v1/read", fields + ", \"table\": \"shop.orders\", \"keys\": [{\"id\": 1}]"))
            .map(
                request ->
                    cluster
                        .getHttpClient()
                        .sendAsync(request, HttpResponse.BodyHandlers.ofString()))
            .toList();
    if (isSurvivorElected) {
      eraseNodes("s0-a");
      cluster.waitForPrimary(0);
      cluster.runCommand("switchover", "--shard=0", "--to=s0-c").assertSuccess();
      eraseNodes("s0-b");
    } else {
      eraseNodes("s0-b", "s0-a");
    }
    cluster.startNode("s0-a");
    cluster.startNode("s0-b");
    // Until it notices that it has no quorum, s0-c is a primary whose commits fail.
    cluster.waitUntilHealthy();
    insertOrder(0);
    assertThat(cluster.getCommitToken(client, 0).historyId()).isNotEqualTo(end.historyId());
    cluster.waitUntilHealthy();
    return responses.stream().map(response -> response.join().body()).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void existingGroupReceivesEveryWriteOfANewLog(boolean isRestored) throws Exception {
    String group = "group-" + isRestored;
    Set<Long> handledIds = ConcurrentHashMap.newKeySet();
    var request = SubscriptionRequest.builder().table(TABLE).build();
    EventHandler handler =
        event -> {
          if (event.key() != null) {
            handledIds.add(event.key().getLong(0));
          }
        };
    try (GroupConsumer member = client.joinGroup(GroupOptions.of(group), request, handler)) {
      cluster.waitUntil("the member owns both shards", () -> member.getOwnedShards().size() == 2);
    }
    String heartbeat =
        "{\"group\": \"http-%s\", \"member\": \"m\", \"from\": \"latest\"}".formatted(group);
    assertThat(cluster.postJson("s0-a", "/v1/groups/heartbeat", heartbeat).statusCode())
        .isEqualTo(200);
    Token oldToken = cluster.getCommitToken(client, 1);
    Path backup = directory.resolve("backup");
    String config = "--config=" + cluster.getLocalCluster().getDirectory().getConfigFile();
    if (isRestored) {
      Launcher.runCommand(
              "backup", config, "--node-id", cluster.waitForPrimary(1).id(), "--output-dir", backup)
          .assertSuccess();
    }
    eraseNodes("s1-a", "s1-b", "s1-c");
    if (isRestored) {
      Launcher.runCommand("restore", config, "--shard=1", "--backup-dir", backup).assertSuccess();
    }
    cluster.start();
    createTable(1);
    long orderId = insertOrder(1);
    Token newToken = cluster.getCommitToken(client, 1);
    assertThat(newToken.isAfter(oldToken)).isTrue();

    try (GroupConsumer member = gatewayClient.joinGroup(GroupOptions.of(group), request, handler)) {
      cluster.waitUntil("the order is handled", () -> handledIds.contains(orderId));
    }
    String expectedOffset = Token.endOf(newToken.historyId(), 1, 0).toString();
    cluster.waitUntil(
        "the HTTP member starts at position 0",
        () ->
            cluster
                .postJson("s0-a", "/v1/groups/heartbeat", heartbeat)
                .body()
                .contains(expectedOffset));
  }

  private static HttpRequest createPost(String path, String fields) {
    return cluster
        .newHttpRequest("s0-c", path)
        .POST(HttpRequest.BodyPublishers.ofString("{" + fields + "}"))
        .build();
  }

  private static void assertInvalidToken(ThrowingCallable request) {
    assertThatThrownBy(request).hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
  }

  private static List<ChangeEvent> readEvents(TidemarkClient reader, Token start, int count)
      throws InterruptedException {
    List<ChangeEvent> events = new ArrayList<>();
    try (Subscription subscription =
        reader.subscribe(SubscriptionRequest.builder().shard(0).from(start).build())) {
      while (events.size() < count) {
        events.addAll(subscription.poll(TestCluster.TIMEOUT));
      }
    }
    return events;
  }

  private static void eraseNodes(String... nodeIds) throws Exception {
    for (String nodeId : nodeIds) {
      cluster.killNode(nodeId);
      DurableFiles.deleteRecursively(cluster.getConfig().getNode(nodeId).dataDirectory());
    }
  }

  private static void createTable(int shard) throws Exception {
    cluster.executeSql(
        shard,
        "CREATE DATABASE IF NOT EXISTS shop",
        "CREATE TABLE IF NOT EXISTS shop.orders (id BIGINT PRIMARY KEY)");
  }

  private static long insertOrder(int shard) throws Exception {
    cluster.executeSql(shard, "INSERT shop.orders VALUES (" + ++lastOrderId + ")");
    return lastOrderId;
  }
}
