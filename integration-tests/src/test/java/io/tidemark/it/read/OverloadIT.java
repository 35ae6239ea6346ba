package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.UsageClient;
import io.tidemark.server.admission.UsageReport;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Quotas, {@code top} and the throttle check, on one shard with a registered gateway. */
@Timeout(300)
class OverloadIT {
  private static final int ROW_COUNT = 600;

  private static TestCluster cluster;
  private static Process gateway;
  private static String gatewayUrl;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1);
    int port = TestPorts.reserveRange(2);
    gatewayUrl = "http://127.0.0.1:" + (port + 1);
    gateway =
        Gateways.createProcessBuilder(
                cluster,
                "127.0.0.1:" + port,
                cluster.getLogFile("gateway"),
                "--zone=a",
                "--id=gw",
                "--http-port=" + (port + 1))
            .start();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.items (id INT PRIMARY KEY, version INT)",
        """
        INSERT INTO shop.items
        WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < %d)
        SELECT id, 0 FROM n"""
            .formatted(ROW_COUNT));
    cluster.waitUntil(
        "the gateway is listed", () -> cluster.runCommand("topology").stdout().contains("gw"));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    gateway.destroyForcibly();
    cluster.close();
  }

  @Test
  void quotaSlowsAConsumerWithoutErrorsAndRefusesAFlood() throws Exception {
    String apiKey =
        cluster
            .runCommand("keys", "create", "search", "--table=shop.*")
            .assertSuccess()
            .stdout()
            .strip();
    ClientConfig config = cluster.getClientConfig().withApiKey(apiKey);
    cluster.runCommand("keys", "limit", "search", "--reads=200").assertSuccess();
    assertThat(cluster.runCommand("keys", "limit", "search", "--bytes=1MiB").stdout())
        .contains("200 reads/s, 1048576 B/s");

    try (TidemarkClient client = TidemarkClient.connect(config);
        Subscription subscription =
            client.subscribe(SubscriptionRequest.builder().table("shop.items").build())) {
      subscription.whenStarted().get();
      Token token = cluster.getCommitToken(client, 0);
      cluster.waitUntil(
          "the gateway serves the key with its quota",
          () -> {
            client.readAsync(token, TableName.parse("shop.items"), List.of(Key.of(1))).join();
            return findGatewayUsage()
                .filter(usage -> usage.maxBytesPerSecond() > 0 && usage.subscriptions() > 0)
                .isPresent();
          });
      cluster.executeSql(0, "UPDATE shop.items SET version = version + 1");

      List<CompletableFuture<?>> reads = new ArrayList<>();
      while (reads.size() < ROW_COUNT) {
        EventBatch batch = subscription.pollBatch(TestCluster.TIMEOUT);
        assertThat(batch.events()).hasSizeLessThan(200);
        for (ChangeEvent event : batch.events()) {
          reads.add(client.readAsync(event));
        }
        reads.forEach(CompletableFuture::join);
      }
      assertThat(findGatewayUsage().orElseThrow())
          .returns((long) ROW_COUNT, UsageReport.Key::events)
          .returns(0L, UsageReport.Key::refusedReads);

      JsonNode top = cluster.runCommand("top", "--json", "--interval=100ms").parseJson();
      assertThat(top.get("keys"))
          .filteredOn(key -> key.get("name").asText().equals("search"))
          .singleElement()
          .matches(key -> key.get("subscriptions").asInt() >= 1)
          .matches(key -> key.get("max_reads_per_s").asInt() == 200);

      String nodeId = cluster.getReplicas(0).get(0).id();
      String keys = String.join(",", Collections.nCopies(10_000, "{\"id\": 1}"));
      HttpRequest.Builder flood =
          cluster
              .newHttpRequest(nodeId, "/v1/read")
              .setHeader("Authorization", "Bearer " + apiKey)
              .POST(
                  HttpRequest.BodyPublishers.ofString(
                      "{\"token\": \"%s\", \"table\": \"shop.items\", \"keys\": [%s]}"
                          .formatted(token, keys)));
      assertThat(cluster.sendHttpRequest(flood).statusCode()).isEqualTo(200);
      assertThat(cluster.sendHttpRequest(flood).body())
          .contains("OVERLOADED", "reads_per_second=200");

      cluster.runCommand("keys", "limit", "search", "--reads=0", "--bytes=0").assertSuccess();
      assertThat(cluster.sendHttpRequest(flood).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void showsMetricsByKeyOnlyToTheMonitoringKeyAndKeysForAllTables() throws Exception {
    String nodeId = cluster.waitForPrimary(0).id();
    for (String name : List.of("prometheus", "billing")) {
      String key =
          cluster
              .runCommand("keys", "create", name, "--table=none.none")
              .assertSuccess()
              .stdout()
              .strip();
      String metrics =
          cluster
              .sendHttpRequest(
                  cluster
                      .newHttpRequest(nodeId, "/metrics")
                      .setHeader("Authorization", "Bearer " + key))
              .body();
      assertThat(metrics).contains("tidemark_node_role");
      assertThat(metrics.contains("key=\"admin\"")).isEqualTo(name.equals("prometheus"));
    }
  }

  @Test
  void rejectsInvalidQuotas() throws Exception {
    String nodeId = cluster.waitForPrimary(0).id();
    AdminClient admin = new AdminClient(cluster.getClientConfig());
    for (Object value : List.of(0.5, "1", 1L << 61)) {
      var body =
          Map.of(
              "key_id", "default", "version", value, "reads_per_second", 1, "bytes_per_second", 0);
      assertThatThrownBy(() -> admin.sendAdminRequest(nodeId, "/v1/admin/keys/quota", body))
          .hasMessageContaining("version");
    }
    assertThat(cluster.runCommand("keys", "limit", "missing", "--reads=1").stderr())
        .contains("no shard has a service key named 'missing'");
    assertThat(cluster.runCommand("keys", "limit", "default", "--bytes=10").exitStatus())
        .isEqualTo(2);
  }

  @Test
  void topNamesTheRowThatWritersWaitFor() throws Exception {
    String update = "UPDATE shop.items SET version = version WHERE id = 77";
    var waiter =
        new FutureTask<>(
            () -> {
              cluster.executeSql(0, "SET innodb_lock_wait_timeout = 300", update);
              return true;
            });
    try (Connection holder = cluster.openPrimaryConnection(0);
        Statement statement = holder.createStatement()) {
      holder.setAutoCommit(false);
      statement.execute(update);
      new Thread(waiter).start();

      cluster.waitUntil(
          "top shows the row",
          () ->
              cluster
                  .runCommand("top", "--interval=100ms")
                  .assertSuccess()
                  .stdout()
                  .matches("(?s).*1\\.00 +s0-. +shop\\.items +PRIMARY +77\\s*"));
      holder.rollback();
    }
    waiter.get();
  }

  @Test
  void throttlesJobsWhileAReplicaIsBehind() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    String otherId = cluster.getReplicas(0).get(1).id();
    try (TidemarkClient client = cluster.connectClient()) {
      cluster.waitUntil("jobs may write", () -> checkThrottle(otherId, "0").statusCode() == 200);

      cluster.signalMysql(replica.id(), "STOP");
      try {
        cluster.executeSql(0, "CREATE TABLE shop.jobs (id INT PRIMARY KEY)");
        cluster.waitUntil(
            "HTTP names the replica",
            () -> checkThrottle(otherId, "0").body().contains(replica.id() + " has a backlog"));
        assertThat(client.checkThrottle(0)).isPresent();
        assertThat(checkThrottle(otherId, "0").statusCode()).isEqualTo(429);
      } finally {
        cluster.signalMysql(replica.id(), "CONT");
      }

      cluster.runCommand("throttle", "--shard=0", "--wait=2m").assertSuccess();
      cluster.waitUntilHealthy();
    }
    assertThat(checkThrottle(otherId, "7").statusCode()).isEqualTo(404);
    assertThat(checkThrottle(otherId, "x").statusCode()).isEqualTo(400);
    CommandResult unknown = cluster.runCommand("throttle", "--shard=7");
    assertThat(unknown.exitStatus()).isEqualTo(1);
  }

  private static HttpResponse<String> checkThrottle(String nodeId, String shard)
      throws IOException, InterruptedException {
    return cluster.sendHttpRequest(cluster.newHttpRequest(nodeId, "/v1/throttle?shard=" + shard));
  }

  private static Optional<UsageReport.Key> findGatewayUsage() {
    return new UsageClient(new AdminClient(cluster.getClientConfig()))
        .fetchUsage(gatewayUrl).join().keys().stream()
            .filter(key -> key.name().equals("search"))
            .findAny();
  }
}
