package io.tidemark.it.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.client.EventHandler;
import io.tidemark.client.GroupAdmin;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ConsumerGroupIT {
  private static TestCluster cluster;
  private static TidemarkClient client;

  private final Queue<ChangeEvent> handled = new ConcurrentLinkedQueue<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(2);
    client = cluster.connectClient();
    for (int shard = 0; shard < 2; shard++) {
      cluster.executeSql(
          shard,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id INT PRIMARY KEY, version INT)");
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void membersShareShardsAndHandThemOverInOrder() throws Exception {
    int version = 0;
    GroupConsumer first = joinGroup(client, "sharing", handled::add);
    waitForShardCount(first, 2);
    try (GroupConsumer second = joinGroup(client, "sharing", handled::add)) {
      while (first.getOwnedShards().size() != 1 || second.getOwnedShards().size() != 1) {
        writeVersions(version, version += 20);
        assertThat(version).isLessThan(100_000);
      }
      first.close();
      writeVersions(version, version += 20);
      waitForVersions(0, version);
    }
  }

  @Test
  void shardsOfADeadMemberResumeAtTheirOffsetsAfterAFailover() throws Exception {
    try (TidemarkClient deadClient = cluster.connectClient()) {
      waitForShardCount(
          joinGroup(deadClient, "takeover", event -> Thread.sleep(Long.MAX_VALUE)), 2);
      writeVersions(200_000, 200_010);
    }
    String primaryId = cluster.waitForPrimary(0).id();
    cluster.killNode(primaryId);
    try (GroupConsumer successor = joinGroup(client, "takeover", handled::add)) {
      waitForVersions(200_000, 200_010);
    } finally {
      cluster.start();
    }
  }

  @Test
  void pausedHttpMemberLosesItsShardAndCannotCommit() throws Exception {
    JsonNode paused = waitForOwnership("paused");
    String offset =
        postRequest("reset", Map.of("group", "offsets", "to", "latest"))
            .at("/groups/0/offset")
            .asText();
    JsonNode successor = waitForOwnership("successor");

    assertThat(commitOffset(paused, offset).at("/error/code").asText()).isEqualTo("OWNERSHIP_LOST");
    assertThat(commitOffset(successor, offset).path("offset").asText()).isEqualTo(offset);
    Token future = Token.endOf(Token.parse(offset).historyId(), 0, Long.MAX_VALUE);
    assertThat(commitOffset(successor, future.toString()).at("/error/code").asText())
        .isEqualTo("UNAVAILABLE");
    Token foreign = Token.endOf(future.historyId() + 1, 0, 1);
    assertThat(commitOffset(successor, foreign.toString()).at("/error/code").asText())
        .isEqualTo("INVALID_TOKEN");
    assertThat(commitOffset(successor, "latest").at("/error/code").asText())
        .isEqualTo("INVALID_REQUEST");
    assertThat(
            postRequest("heartbeat", Map.of("group", "a b", "member", "m"))
                .at("/error/message")
                .asText())
        .contains("'group' must match");
  }

  @Test
  void commandsResetToATimeShowLagAndDelete() throws Exception {
    writeVersions(300_000, 300_005);
    Thread.sleep(5);
    Instant time = Instant.now();
    writeVersions(300_005, 300_012);

    cluster.runCommand("groups", "reset", "replay", "--to", time).assertSuccess();
    JsonNode groups =
        cluster.runCommand("groups", "list", "replay", "--json").parseJson().path("groups");
    assertThat(groups.findValuesAsText("lag_transactions")).containsExactly("7", "7");
    assertThat(groups.at("/0/lag_ms").asLong()).isPositive();
    try (GroupConsumer consumer = joinGroup(client, "replay", handled::add)) {
      waitForVersions(300_005, 300_012);
      assertThat(cluster.runCommand("groups", "delete", "replay").stderr()).contains("has members");
    }
    cluster.runCommand("groups", "delete", "replay").assertSuccess();
    assertThat(cluster.runCommand("groups", "list").assertSuccess().stdout())
        .doesNotContain("replay");
  }

  @Test
  void resetRefusesAFutureTimeAndReportsFormerOffsets() throws Exception {
    List<String> offsets =
        postRequest("reset", Map.of("group", "careful", "to", "latest")).findValuesAsText("offset");
    writeVersions(400_000, 400_002);

    CommandResult refusal =
        cluster.runCommand("groups", "reset", "careful", "--to", Instant.now().plusSeconds(3600));
    assertThat(refusal.exitStatus()).isOne();
    assertThat(refusal.stderr()).contains("is in the future");
    JsonNode preview =
        postRequest("reset", Map.of("group", "careful", "to", "latest", "dry_run", true));
    assertThat(preview.findValuesAsText("former_offset")).hasSize(2).isEqualTo(offsets);
    assertThat(preview.findValuesAsText("offset")).hasSize(2).doesNotContainAnyElementsOf(offsets);
    assertThat(
            cluster
                .runCommand("groups", "reset", "careful", "--to=earliest", "--dry-run")
                .assertSuccess()
                .stdout())
        .contains(offsets)
        .contains("earliest", "Dry run");
    assertThat(
            cluster
                .runCommand("groups", "reset", "careful", "--to=latest")
                .assertSuccess()
                .stdout())
        .contains(offsets)
        .contains(preview.findValuesAsText("offset"));
    assertThat(cluster.runCommand("groups", "list", "careful").stdout()).doesNotContain(offsets);
  }

  @Test
  void groupsCreatedOrResetDuringACommitDoNotSkipIt() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.files (id INT PRIMARY KEY, content LONGTEXT)");
    var admin = new GroupAdmin(client, TestCluster.TIMEOUT);
    List<String> earlierGroups = new ArrayList<>();
    try (Connection writer = cluster.openPrimaryConnection(0);
        Statement insert = writer.createStatement();
        Connection reader = cluster.openPrimaryConnection(0);
        Statement query = reader.createStatement()) {
      writer.setAutoCommit(false);
      for (int id = 0; id < 50; id++) {
        insert.execute("INSERT shop.files VALUES (%d, REPEAT('x', 1000000))".formatted(id));
      }
      var commit = new FutureTask<>(() -> insert.execute("COMMIT"));
      for (int index = 0; !commit.isDone(); index++) {
        String group = "during-commit-" + index;
        (index % 3 == 2
                ? admin.resetOffsets(group, "latest", null)
                : admin.setTables(group, List.of()))
            .get();
        try (ResultSet rows = query.executeQuery("SELECT id FROM shop.files LIMIT 1")) {
          if (!rows.next()) {
            earlierGroups.add(group);
          }
        }
        if (index == 0) {
          new Thread(commit).start();
        } else if (index == 50) {
          break;
        }
      }
      commit.get();
    }
    long commitPosition = cluster.getCommitToken(client, 0).position();
    assertThat(earlierGroups).isNotEmpty();
    for (String group : earlierGroups) {
      String offset =
          admin
              .sendHeartbeats(
                  shard -> GroupRequest.heartbeat(shard, group, "m"), StartPosition.Named.LATEST)
              .get()
              .groups()
              .get(0)
              .offset();
      assertThat(Token.parse(offset).position()).as(group).isLessThan(commitPosition);
    }
  }

  @Test
  void blockedDeleteDoesNotDelayASimilarKeyUnderACommonCollation() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.words (id VARCHAR(9) PRIMARY KEY)",
        "INSERT shop.words VALUES ('bar')",
        "DELETE FROM shop.words",
        "INSERT shop.words VALUES ('BAR'), ('beer')");
    var request =
        SubscriptionRequest.builder().table("shop.words").from(StartPosition.earliest()).build();
    List<Key> keys = new CopyOnWriteArrayList<>();
    EventHandler handler =
        event -> {
          Thread.sleep(event.operation() == Operation.DELETE ? Long.MAX_VALUE : 0);
          keys.add(event.key());
        };
    GroupOptions options =
        GroupOptions.of("words").withParallelism(4).withDrainTimeout(Duration.ofMillis(100));
    try (GroupConsumer member = client.joinGroup(options, request, handler)) {
      cluster.waitUntil("the similar key is handled", () -> keys.contains(Key.of("beer")));
      assertThat(keys).doesNotContain(Key.of("BAR"));
    }

    // This collation equates 'i' and 'j', and does not change the schema's fingerprint.
    cluster.executeSql(
        0,
        "ALTER TABLE shop.words MODIFY id VARCHAR(9) COLLATE utf8mb4_roman_ci",
        "INSERT shop.words VALUES ('jar')");
    try (GroupConsumer member =
        client.joinGroup(
            GroupOptions.of("roman").withFilter(event -> Key.of("jar").equals(event.key())),
            request,
            handled::add)) {
      cluster.waitUntil("the last insert is handled", () -> !handled.isEmpty());
    }
    assertThat(handled.element().schema().hasCommonKeyCollations()).isFalse();
  }

  @Test
  void nextMemberContinuesAnUnfinishedSnapshot() throws Exception {
    int rowCount = 50_000;
    cluster.executeSql(1, "CREATE TABLE shop.items (id INT PRIMARY KEY)");
    cluster.executeSql(
        0,
        "CREATE TABLE shop.items (id INT PRIMARY KEY)",
        "SET cte_max_recursion_depth = " + rowCount,
        "INSERT shop.items WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids"
            + " WHERE id < %d) SELECT id FROM ids".formatted(rowCount));
    var request =
        SubscriptionRequest.builder().table("shop.items").from(StartPosition.snapshot()).build();
    GroupOptions options = GroupOptions.of("indexer").withMaxAttempts(1);
    Set<Key> keys = ConcurrentHashMap.newKeySet();
    EventHandler failingHandler =
        event -> {
          if (keys.size() == rowCount / 2) {
            throw new IOException("injected");
          }
          keys.add(event.key());
        };
    assertThatThrownBy(client.joinGroup(options, request, failingHandler)::awaitTermination)
        .hasCauseInstanceOf(IOException.class);

    EventHandler handler =
        event -> {
          handled.add(event);
          keys.add(event.key());
        };
    try (GroupConsumer consumer = client.joinGroup(options, request, handler)) {
      cluster.waitUntil("every row is handled", () -> keys.size() == rowCount);
    }
    assertThat(handled.size()).isLessThan(rowCount);
  }

  @Test
  void deleteArrivesAfterACrashBeforeTheSnapshotsFirstCommit() throws Exception {
    cluster.executeSql(
        0, "CREATE TABLE shop.carts (id INT PRIMARY KEY)", "INSERT shop.carts VALUES (1)");
    var request =
        SubscriptionRequest.builder().table("shop.carts").from(StartPosition.snapshot()).build();
    try (TidemarkClient deadClient = cluster.connectClient()) {
      deadClient.joinGroup(
          GroupOptions.of("carts"),
          request,
          event -> {
            handled.add(event);
            Thread.sleep(Long.MAX_VALUE);
          });
      cluster.waitUntil("the row is in the sink", () -> !handled.isEmpty());
    }
    cluster.executeSql(0, "DELETE FROM shop.carts");
    try (GroupConsumer successor =
        client.joinGroup(GroupOptions.of("carts"), request, handled::add)) {
      cluster.waitUntil("the delete is handled", () -> handled.size() == 2);
    }
    assertThat(handled)
        .extracting(ChangeEvent::operation)
        .containsExactly(Operation.READ, Operation.DELETE);
  }

  @Test
  void failedEventOfARenamedTableBecomesADeadLetter() throws Exception {
    var request =
        SubscriptionRequest.builder().table("shop.drafts").from(StartPosition.earliest()).build();
    cluster.executeSql(
        0,
        "CREATE TABLE shop.drafts (id INT PRIMARY KEY)",
        "INSERT shop.drafts VALUES (1)",
        "RENAME TABLE shop.drafts TO shop.old_drafts");
    Token end = cluster.getCommitToken(client, 0);
    EventHandler handler =
        event -> {
          if (event.key() != null) {
            client.read(end, event.table(), List.of(event.key()));
          }
          handled.add(event);
        };
    List<ChangeEvent> deadLetters = new CopyOnWriteArrayList<>();
    GroupOptions options =
        GroupOptions.of("drafts")
            .withDeadLetterHandler(2, (event, error) -> deadLetters.add(event));
    try (GroupConsumer member = client.joinGroup(options, request, handler)) {
      cluster.waitUntil(
          "the rename is handled",
          () ->
              handled.stream()
                  .map(ChangeEvent::token)
                  .anyMatch(token -> token.shard() == 0 && token.position() == end.position()));
    }
    assertThat(handled).extracting(ChangeEvent::operation).containsOnly(Operation.DDL);
    assertThat(deadLetters).extracting(ChangeEvent::key).containsOnly(Key.of(1));
  }

  @Test
  void memberWithMoreTablesFailsUntilTheGroupHasThem() throws Exception {
    cluster.executeSql(1, "CREATE TABLE shop.payments (id INT PRIMARY KEY)");
    var request = SubscriptionRequest.builder().table("shop.payments").table("shop.orders").build();
    GroupConsumer old = joinGroup(client, "rolling", handled::add);
    waitForShardCount(old, 2);
    assertThatThrownBy(
            client.joinGroup(GroupOptions.of("rolling"), request, handled::add)::awaitTermination)
        .hasMessageContaining("adds [shop.payments]");
    JsonNode response =
        postRequest(
            "heartbeat", Map.of("group", "rolling", "member", "m", "tables", List.of("shop.*")));
    assertThat(response.at("/error/message").asText()).contains("adds [shop.*]");

    cluster
        .runCommand(
            "groups", "set-tables", "rolling", "--table=shop.orders", "--table=shop.payments")
        .assertSuccess();
    cluster.executeSql(1, "INSERT shop.payments VALUES (1)");
    assertThatThrownBy(old::awaitTermination).hasMessageContaining("omits [shop.payments]");
    try (GroupConsumer member =
        client.joinGroup(GroupOptions.of("rolling"), request, handled::add)) {
      cluster.waitUntil("the payment is handled", () -> !handled.isEmpty());
    }
    assertThat(handled).extracting(event -> event.table().table()).containsExactly("payments");
  }

  @Test
  void deposedLeaderDoesNotConfirmItsOwner() throws Exception {
    cluster.waitUntilHealthy();
    NodeStatus deposed = cluster.waitForPrimary(0);
    // A client would leave the paused node, so the heartbeat goes through a plain socket.
    HostPort address =
        HostPort.parse(cluster.getLocalCluster().getAdminClient().getNode(deposed.id()).address());
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      sendMessage(socket, new Message.Hello(0, 1, cluster.getClientConfig().apiKey(), "test"));
      var heartbeat = new Message.Group(1, GroupRequest.heartbeat(0, "deposed", "first"));
      sendMessage(socket, heartbeat);
      assertThat(readResponse(socket)).contains("\"owner\":\"first\"");
      cluster.signalNode(deposed.id(), "STOP");
      try {
        GroupRequest second = GroupRequest.heartbeat(0, "deposed", "second");
        cluster.waitUntil(
            "the second member owns shard 0",
            () ->
                "second"
                    .equals(
                        client
                            .sendGroupRequest(second, TestCluster.TIMEOUT)
                            .join()
                            .get(0)
                            .owner()));
        sendMessage(socket, heartbeat);
      } finally {
        cluster.signalNode(deposed.id(), "CONT");
      }
      assertThat(readResponse(socket)).contains("UNAVAILABLE");
    }
    cluster.waitUntilHealthy();
  }

  @Test
  void groupBelongsToItsApiKeyUntilTheKeyIsRevoked() throws Exception {
    String key =
        cluster
            .runCommand("keys", "create", "billing", "--table", "shop.orders")
            .assertSuccess()
            .stdout()
            .strip();
    try (TidemarkClient owner = TidemarkClient.connect(cluster.getClientConfig().withApiKey(key))) {
      new GroupAdmin(owner, TestCluster.TIMEOUT).resetOffsets("billing", "earliest", null).get();
    }
    Map<String, Object> reset = Map.of("group", "billing", "to", "snapshot");
    assertThat(postRequest("reset", reset).at("/error/code").asText())
        .isEqualTo("PERMISSION_DENIED");
    cluster.runCommand("keys", "revoke", "billing").assertSuccess();
    assertThat(postRequest("reset", reset).findValuesAsText("offset"))
        .hasSize(2)
        .allMatch(offset -> StartPosition.parse(offset) instanceof StartPosition.AfterCursor);
  }

  @Test
  void otherKeyCannotResetOrDeleteAGroupOfTheAdminKey() throws Exception {
    cluster.runCommand("groups", "reset", "prepared", "--to", "latest").assertSuccess();
    var config = cluster.getClientConfig();
    try (TidemarkClient admin = TidemarkClient.connect(config.withApiKey(config.adminKey()));
        GroupConsumer member = joinGroup(admin, "audit", handled::add)) {
      waitForShardCount(member, 2);
    }
    for (JsonNode response :
        List.of(
            postRequest("reset", Map.of("group", "prepared", "to", "earliest")),
            postRequest("delete", Map.of("group", "prepared")),
            postRequest("heartbeat", Map.of("group", "audit", "member", "m")))) {
      assertThat(response.at("/error/code").asText()).isEqualTo("PERMISSION_DENIED");
    }
  }

  private static void sendMessage(Socket socket, Message message) throws IOException {
    ByteBuf frame = Unpooled.buffer();
    MessageCodec.writeMessage(frame, message);
    socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
  }

  /** Returns the payload of the next frame that answers a request, as text. */
  private static String readResponse(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    while (true) {
      ByteBuf frame = Unpooled.wrappedBuffer(input.readNBytes(input.readInt() - Integer.BYTES));
      if (frame.skipBytes(1).readInt() != 0) {
        return frame.toString(StandardCharsets.ISO_8859_1);
      }
    }
  }

  private static GroupConsumer joinGroup(
      TidemarkClient member, String group, EventHandler handler) {
    var request = SubscriptionRequest.builder().table("shop.orders").build();
    return member.joinGroup(GroupOptions.of(group).withParallelism(4), request, handler);
  }

  private static void waitForShardCount(GroupConsumer consumer, int count) throws Exception {
    cluster.waitUntil(
        "the member owns its shards", () -> consumer.getOwnedShards().size() == count);
  }

  /** Writes each version to the row with id {@code version % 3} on both shards. */
  private static void writeVersions(int first, int end) throws Exception {
    String[] statements =
        IntStream.range(first, end)
            .mapToObj(
                version -> "REPLACE shop.orders VALUES (%d, %d)".formatted(version % 3, version))
            .toArray(String[]::new);
    cluster.executeSql(0, statements);
    cluster.executeSql(1, statements);
  }

  private void waitForVersions(int first, int end) throws Exception {
    cluster.waitUntil(
        "all events are handled", () -> handled.stream().distinct().count() >= 2L * (end - first));
    for (int index = 0; index < 6; index++) {
      int shard = index / 3;
      int id = index % 3;
      List<Integer> versions =
          handled.stream()
              .distinct()
              .filter(event -> event.token().shard() == shard && event.key().getLong(0) == id)
              .map(event -> event.after().getInt("version"))
              .toList();
      assertThat(versions)
          .isEqualTo(IntStream.range(first, end).filter(each -> each % 3 == id).boxed().toList());
    }
  }

  private static JsonNode waitForOwnership(String member) throws Exception {
    Map<String, Object> heartbeat = Map.of("group", "http", "member", member);
    cluster.waitUntil(
        member + " owns shard 0",
        () -> {
          JsonNode status = postRequest("heartbeat", heartbeat).at("/groups/0");
          return status.path("shard").asInt() == 0 && status.path("owner").asText().equals(member);
        });
    return postRequest("heartbeat", heartbeat).at("/groups/0");
  }

  private static JsonNode commitOffset(JsonNode status, String offset) throws Exception {
    return postRequest(
        "commit",
        Map.of(
            "group",
            "http",
            "member",
            status.get("owner"),
            "shard",
            0,
            "epoch",
            status.get("epoch"),
            "offset",
            offset));
  }

  private static JsonNode postRequest(String action, Map<String, Object> body)
      throws IOException, InterruptedException {
    String json = Json.MAPPER.writeValueAsString(body);
    return Json.MAPPER.readTree(cluster.postJson("s1-b", "/v1/groups/" + action, json).body());
  }
}
