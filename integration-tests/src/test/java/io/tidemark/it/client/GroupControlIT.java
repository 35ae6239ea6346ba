package io.tidemark.it.client;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.client.ClientMetrics;
import io.tidemark.client.EventHandler;
import io.tidemark.client.GroupAdmin;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pauses, resumes, skips and backfills groups, also across a failover. */
class GroupControlIT {
  private static final int CUSTOMER_COUNT = 5_000;

  private static TestCluster cluster;
  private static TidemarkClient client;

  private final Queue<ChangeEvent> handled = new ConcurrentLinkedQueue<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1);
    client = cluster.connectClient();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.addresses (id INT PRIMARY KEY)",
        "CREATE TABLE shop.customers (id INT PRIMARY KEY)",
        "CREATE TABLE shop.notes (id INT)",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
        "CREATE TABLE shop.secrets (id INT PRIMARY KEY)",
        "INSERT shop.addresses VALUES (1)",
        "INSERT shop.notes VALUES (1)",
        "INSERT shop.orders VALUES (1)",
        "SET cte_max_recursion_depth = " + CUSTOMER_COUNT,
        """
        INSERT shop.customers
        WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < %d)
        SELECT id FROM n"""
            .formatted(CUSTOMER_COUNT));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void pausedGroupHandlesNothingThroughAFailoverUntilItResumes() throws Exception {
    try (GroupConsumer member = joinGroup("paused", handled::add)) {
      assertThat(cluster.runCommand("groups", "pause", "paused").assertSuccess().stdout())
          .contains(" paused");
      cluster.executeSql(0, "INSERT shop.orders VALUES (10)");
      replacePrimary();
      cluster.waitUntil(
          "the new leader knows the member", () -> getStatus("paused").memberCount() == 1);
      cluster.waitUntil("the lag is 4 s", () -> getStatus("paused").lagMs() > 4_000);
      assertThat(getStatus("paused").owner()).isNull();
      assertThat(handled).isEmpty();
      String leader = cluster.waitForPrimary(0).id();
      cluster.waitUntil(
          "the metrics show the member and the lag",
          () -> getMetric(leader, "members") == 1 && getMetric(leader, "lag_seconds") > 3);

      assertThat(postRequest("resume", Map.of("group", "paused")).at("/groups/0").has("control"))
          .isFalse();
      cluster.waitUntil("the event is handled", () -> listIds("orders").equals(List.of(10L)));
    }
  }

  @Test
  void skipPassesOnlyItsEvent() throws Exception {
    var poisonEvent = new AtomicReference<ChangeEvent>();
    EventHandler handler =
        event -> {
          if (event.key().getLong(0) == 21) {
            poisonEvent.set(event);
            throw new IllegalStateException("order 21 is malformed");
          }
          handled.add(event);
        };
    try (GroupConsumer member = joinGroup("skipping", handler)) {
      cluster.executeSql(0, "INSERT shop.orders VALUES (20), (21), (22)");
      cluster.waitUntil("the handler fails", () -> poisonEvent.get() != null);
    }
    // The offset now precedes order 20 too, which must not be skipped.
    String before =
        new Token(
                poisonEvent.get().token().historyId(),
                0,
                poisonEvent.get().token().position() - 1,
                Token.END_INDEX)
            .toString();
    cluster.runCommand("groups", "reset", "skipping", "--to", before).assertSuccess();
    handled.clear();
    String token = poisonEvent.get().token().toString();
    assertThat(cluster.runCommand("groups", "skip", "skipping", "--token", before).stderr())
        .contains("only a change can be skipped");

    try (GroupConsumer member = joinGroup("skipping", handler)) {
      cluster.runCommand("groups", "skip", "skipping", "--token", token).assertSuccess();
      cluster.waitUntil(
          "the offset passes",
          () -> Token.parse(getStatus("skipping").offset()).isAfter(Token.parse(token)));
    }
    assertThat(listIds("orders")).containsExactly(20L, 22L);
    assertThat(postRequest("skip", Map.of("group", "skipping", "token", token)).toString())
        .contains("already passed");
    assertThat(
            postRequest("reset", Map.of("group", "skipping", "to", before))
                .at("/groups/0")
                .has("control"))
        .as("a reset clears the skipped tokens")
        .isFalse();
  }

  @Test
  void backfillSendsOneTableBesideChangesThroughAFailover() throws Exception {
    var reachedMiddle = new CountDownLatch(1);
    var mayContinue = new CountDownLatch(1);
    EventHandler handler =
        event -> {
          if (event.operation() == Operation.READ && event.key().getLong(0) == CUSTOMER_COUNT / 2) {
            reachedMiddle.countDown();
            mayContinue.await();
          }
          handled.add(event);
        };
    joinGroup("index", handler).close();
    cluster.executeSql(0, "INSERT shop.orders VALUES (30)", "INSERT shop.notes VALUES (30)");
    cluster.runCommand("groups", "backfill", "index", "--table", "shop.customers").assertSuccess();

    try (GroupConsumer member = joinGroup("index", handler)) {
      cluster.waitUntil("the handler blocks", () -> reachedMiddle.getCount() == 0);
      cluster.waitUntil("rows are committed", () -> getStatus("index").snapshot().rowCount() > 0);
      assertThat(getStatus("index").lagTransactions()).isPositive();
      assertThat(member.isSnapshotComplete()).isFalse();
      cluster.executeSql(0, "INSERT shop.orders VALUES (31)");
      replacePrimary();
      mayContinue.countDown();
      cluster.waitUntil(
          "the backfill ends",
          () -> member.isSnapshotComplete() && getStatus("index").lagTransactions() == 0);
    }
    assertThat(listIds("customers"))
        .isEqualTo(LongStream.rangeClosed(1, CUSTOMER_COUNT).boxed().toList());
    assertThat(listIds("orders")).containsExactly(30L, 31L);
    assertThat(listIds("notes")).containsExactly(30L);
    assertThat(listIds("addresses")).isEmpty();
  }

  @Test
  void backfillContinuesAfterATableWithoutAPrimaryKeyIsAdded() throws Exception {
    var request = SubscriptionRequest.builder().table("shop.customers");
    var options = GroupOptions.of("extended");
    var admin = new GroupAdmin(client, TestCluster.TIMEOUT);
    EventHandler failing =
        event -> {
          if (event.key().getLong(0) == CUSTOMER_COUNT / 2) {
            throw new IllegalStateException("this row keeps the backfill unfinished");
          }
          handled.add(event);
        };
    try (GroupConsumer member = client.joinGroup(options, request.build(), failing)) {
      cluster.waitUntil("the group has an offset", member::isSnapshotComplete);
      admin.backfillTable("extended", TableName.parse("shop.customers")).join();
      cluster.waitUntil(
          "rows are committed", () -> getStatus("extended").snapshot().rowCount() > 0);
    }
    cluster
        .runCommand(
            "groups", "set-tables", "extended", "--table=shop.customers", "--table=shop.notes")
        .assertSuccess();

    try (GroupConsumer member =
        client.joinGroup(options, request.table("shop.notes").build(), handled::add)) {
      cluster.waitUntil(
          "the backfill ends",
          () -> member.isSnapshotComplete() || !member.getShardFailures().isEmpty());
      assertThat(member.getShardFailures()).isEmpty();
    }
    assertThat(listIds("customers")).hasSize(CUSTOMER_COUNT);
    assertThat(listIds("notes")).isEmpty();
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "A cursor that names a table outside the member's key restarts the whole snapshot",
      withExceptions = AssertionError.class)
  void backfillOfAnUnreadableTableSendsNoOtherTable(@TempDir Path directory) throws Exception {
    assertThat(runSetup(() -> listAddressesAfterUnreadableBackfill(directory))).isEmpty();
  }

  private List<Long> listAddressesAfterUnreadableBackfill(Path directory) throws Exception {
    Path keyFile = directory.resolve("client.json");
    cluster
        .runCommand("keys", "create", "mailer", "--table=shop.addresses", "--output=" + keyFile)
        .assertSuccess();
    var request = SubscriptionRequest.builder().build();
    var options = GroupOptions.of("mailer");
    try (TidemarkClient mailer = TidemarkClient.connect(keyFile)) {
      try (GroupConsumer member = mailer.joinGroup(options, request, handled::add)) {
        cluster.waitUntil("the group has an offset", member::isSnapshotComplete);
      }
      cluster.runCommand("groups", "backfill", "mailer", "--table=shop.secrets").assertSuccess();
      try (GroupConsumer member = mailer.joinGroup(options, request, handled::add)) {
        cluster.waitUntil("the backfill ends", member::isSnapshotComplete);
      }
    }
    return listIds("addresses");
  }

  @Test
  void stateAndMetersShowAShardWithoutServers() throws Exception {
    var registry = new SimpleMeterRegistry();
    ClientMetrics.forClient(client).bindTo(registry);
    try (GroupConsumer member = joinGroup("metered", handled::add)) {
      ClientMetrics.forMember(member).bindTo(registry);
      assertThat(
              registry.get("tidemark.member.shards.owned").tag("group", "metered").gauge().value())
          .isOne();
    }
    assertThat(registry.get("tidemark.client.requests").functionCounter().count()).isPositive();
    cluster.waitUntil("the client is healthy", () -> client.getState().isHealthy());
    List<String> nodeIds = List.of("s0-a", "s0-b", "s0-c");
    try {
      for (String nodeId : nodeIds) {
        cluster.signalNode(nodeId, "STOP");
      }
      var pending = new GroupAdmin(client, TestCluster.TIMEOUT).listGroups(0);
      cluster.waitUntil("the client notices", () -> !client.getState().isHealthy());
      assertThat(pending).isNotDone();
      assertThat(registry.get("tidemark.client.shards.unavailable").gauge().value()).isOne();
    } finally {
      for (String nodeId : nodeIds) {
        cluster.signalNode(nodeId, "CONT");
      }
    }
    cluster.waitUntil("the client is healthy again", () -> client.getState().isHealthy());
    cluster.waitUntilHealthy();
  }

  @Test
  void invalidRequestsNameTheirCauseAndChangeNothing() throws Exception {
    joinGroup("unchanged", handled::add).close();
    GroupStatus before = getStatus("unchanged");
    var causesByTable =
        Map.of(
            "shop.notes", "has no primary key",
            "shop.secrets", "does not consume table shop.secrets",
            "shop.misspelled", "UNKNOWN_TABLE");
    for (var entry : causesByTable.entrySet()) {
      JsonNode response =
          postRequest("backfill", Map.of("group", "unchanged", "table", entry.getKey()));
      assertThat(response.toString()).contains(entry.getValue());
    }
    assertThat(cluster.runCommand("groups", "pause", "misspelled").stderr())
        .contains("group 'misspelled' does not exist");
    assertThat(getStatus("unchanged").epoch()).isEqualTo(before.epoch());
  }

  private static GroupConsumer joinGroup(String group, EventHandler handler) throws Exception {
    var request = SubscriptionRequest.builder();
    List.of("addresses", "customers", "notes", "orders")
        .forEach(name -> request.table("shop." + name));
    GroupConsumer member = client.joinGroup(GroupOptions.of(group), request.build(), handler);
    cluster.waitUntil("the member owns the shard", () -> !member.getOwnedShards().isEmpty());
    return member;
  }

  private static void replacePrimary() throws Exception {
    cluster.killNode(cluster.waitForPrimary(0).id());
    cluster.waitForPrimary(0);
    cluster.start();
  }

  private List<Long> listIds(String table) {
    return handled.stream()
        .filter(event -> event.table().table().equals(table))
        .map(event -> (long) event.after().getInt("id"))
        .distinct()
        .sorted()
        .toList();
  }

  private static GroupStatus getStatus(String group) {
    return new GroupAdmin(client, Duration.ofSeconds(60))
        .listGroups(0).join().groups().stream()
            .filter(status -> status.group().equals(group))
            .findFirst()
            .orElseThrow();
  }

  private static double getMetric(String nodeId, String name)
      throws IOException, InterruptedException {
    try {
      return cluster.readMetric(nodeId, "tidemark_group_" + name + "{group=\"paused\"");
    } catch (NoSuchElementException notRegisteredYet) {
      return Double.NaN;
    }
  }

  private static JsonNode postRequest(String action, Map<String, String> body) throws Exception {
    String json = Json.MAPPER.writeValueAsString(body);
    return Json.MAPPER.readTree(cluster.postJson("s0-b", "/v1/groups/" + action, json).body());
  }
}
