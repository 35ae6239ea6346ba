package io.tidemark.it.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupAdmin;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One shard's or one API key's snapshot must not affect another's. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SnapshotIsolationIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().shardCount(2).setting("snapshot.max_snapshots", 2).start();
    for (int shard = 0; shard < 2; shard++) {
      commitAndWait(
          shard,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.audit (id INT)",
          "INSERT shop.audit VALUES (1), (2)",
          "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
          "INSERT shop.orders VALUES (1), (2)");
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void refusedSnapshotFailsOnlyItsShard() throws Exception {
    List<String> cursors = new ArrayList<>();
    var resume = SubscriptionRequest.builder().table("shop.audit");
    for (int shard = 0; shard < 2; shard++) {
      cursors.add(readFirstCursor(shard, "shop.audit"));
      resume.from(shard, StartPosition.parse(cursors.get(shard)));
      cluster.runCommand("groups", "reset", "audit", "--to", cursors.get(shard)).assertSuccess();
    }
    commitAndWait(0, "TRUNCATE shop.audit");

    String query = "table=shop.audit&from=" + String.join("&from=", cursors);
    try (var stream = HttpEventStream.open(cluster, "s0-a", query)) {
      JsonNode line;
      do {
        line = Json.MAPPER.readTree(stream.readLine());
      } while (!line.has("error"));
      assertThat(line.get("error").toString()).contains("INVALID_REQUEST", "\"shard\":0");
    }
    try (TidemarkClient client = cluster.connectClient()) {
      try (Subscription subscription = client.subscribe(resume.build())) {
        assertThatThrownBy(
                () -> {
                  while (true) {
                    subscription.poll(TestCluster.TIMEOUT);
                  }
                })
            .isInstanceOf(ShardFailedException.class);
      }
      Set<Long> handledIds = ConcurrentHashMap.newKeySet();
      try (GroupConsumer member =
          client.joinGroup(
              GroupOptions.of("audit"),
              SubscriptionRequest.builder().table("shop.audit").build(),
              event -> handledIds.add(event.after() == null ? 0 : event.after().getLong("id")))) {
        cluster.waitUntil("shard 0 has failed", () -> !member.getShardFailures().isEmpty());
        cluster.executeSql(1, "INSERT shop.audit VALUES (3)");
        cluster.waitUntil("shard 1 continues", () -> handledIds.contains(3L));
      }
    }
  }

  @Test
  void listedOffsetHasNoNameOrKeyOfAForbiddenTable() throws Exception {
    String cursor = readFirstCursor(0, "shop.orders");
    cluster.runCommand("groups", "reset", "billing", "--to", cursor).assertSuccess();

    assertThat(listOffset(createKey("permitted", "shop.orders"))).isEqualTo(cursor);
    String offset = listOffset(createKey("forbidden", "shop.audit"));
    assertThat(offset)
        .isEqualTo(
            StartPosition.snapshotAfter(SnapshotCursor.parse(cursor).getLogToken()).toString());
  }

  @Test
  void groupOfAnotherKeyRevealsNoTableName() throws Exception {
    cluster.runCommand("groups", "set-tables", "payroll", "--table=shop.orders").assertSuccess();
    try (TidemarkClient client = TidemarkClient.connect(createKey("auditor", "shop.audit"))) {
      assertThat(new GroupAdmin(client, TestCluster.TIMEOUT).listGroups(0).get().toString())
          .contains("payroll")
          .doesNotContain("shop.orders");
      var heartbeat =
          GroupRequest.heartbeat(0, "payroll", "m")
              .withTables(List.of(TableName.parse("shop.audit")));
      assertThatThrownBy(() -> client.sendGroupRequest(heartbeat, TestCluster.TIMEOUT).get())
          .hasMessageContaining("set-tables")
          .hasMessageNotContaining("shop.orders");
    }
  }

  @Test
  void eachKeyHasItsOwnSnapshotQuotaThroughAGateway() throws Exception {
    // 100 MB exceed all buffers, so a snapshot that is not polled stays in progress.
    cluster.executeSql(0, "CREATE TABLE shop.files (id SERIAL PRIMARY KEY, body MEDIUMBLOB)");
    for (int count = 0; count < 10; count++) {
      commitAndWait(
          0,
          "INSERT shop.files (body) WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 100) SELECT REPEAT('x', 100000) FROM r");
    }
    String address = "127.0.0.1:" + TestPorts.reservePort();
    var gateways = List.of(new ClientConfig.Gateway(address, false));
    ClientConfig slowConfig = createKey("slow", "shop.*").withGateways(gateways);
    ClientConfig otherConfig = createKey("other", "shop.*").withGateways(gateways);
    Process gateway =
        Gateways.createProcessBuilder(
                cluster, address, cluster.getDirectory().resolve("gateway.log"))
            .start();
    try {
      cluster.waitUntil("the gateway serves", () -> Gateways.isAuthenticated(otherConfig));
      try (TidemarkClient slow = TidemarkClient.connect(slowConfig);
          TidemarkClient other = TidemarkClient.connect(otherConfig)) {
        for (int replicaCount = 0; replicaCount < 2; replicaCount++) {
          startSnapshot(slow, "shop.files").whenStarted().get();
        }

        assertThat(startSnapshot(other, "shop.orders").whenStarted())
            .succeedsWithin(TestCluster.TIMEOUT);
      }
    } finally {
      gateway.destroyForcibly().waitFor();
    }
  }

  private static Subscription startSnapshot(TidemarkClient client, String table) {
    return client.subscribe(
        SubscriptionRequest.builder().shard(0).table(table).from(StartPosition.snapshot()).build());
  }

  private static String listOffset(ClientConfig config) throws Exception {
    try (TidemarkClient client = TidemarkClient.connect(config)) {
      return new GroupAdmin(client, TestCluster.TIMEOUT)
          .listGroups(0).get().groups().stream()
              .filter(status -> status.group().equals("billing"))
              .findFirst()
              .orElseThrow()
              .offset();
    }
  }

  private static ClientConfig createKey(String name, String table) throws Exception {
    String key =
        cluster.runCommand("keys", "create", name, "--table", table).assertSuccess().stdout();
    return cluster.getClientConfig().withApiKey(key.strip());
  }

  /** Returns the cursor of a snapshot's first row, once that snapshot has released its quota. */
  private static String readFirstCursor(int shard, String table) throws Exception {
    String node = "s" + shard + "-a";
    String query = "from=snapshot&shard=%d&table=%s".formatted(shard, table);
    String line = HttpEventStream.readFirstEventLine(cluster, node, query);
    cluster.waitUntil(
        "the snapshot has ended", () -> cluster.readMetric(node, "tidemark_snapshot_active") == 0);
    return Json.MAPPER.readTree(line).get("cursor").asText();
  }

  private static void commitAndWait(int shard, String... statements) throws Exception {
    cluster.executeSql(shard, statements);
    long position = cluster.waitForPrimary(shard).durablePosition();
    cluster.waitUntil(
        "all copies show the rows",
        () ->
            cluster.getStatuses().stream()
                .allMatch(node -> node.shard() != shard || node.visiblePosition() >= position));
  }
}
