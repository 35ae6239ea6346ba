package io.tidemark.it.selection;

import static io.tidemark.it.selection.ReferenceSelection.selectRandom;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** One shard, a gateway with TLS, and the clients and helpers that tests of selections use. */
abstract class SelectionFixture {
  static final String COLUMNS =
      "(id INT PRIMARY KEY, tenant INT, status VARCHAR(10), total DECIMAL(6,2), note TEXT)";
  static final String SERIES =
      "WITH RECURSIVE digits (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM digits WHERE n < 99),"
          + " series (n) AS (SELECT 100 * a.n + b.n FROM digits a, digits b)";

  @TempDir private static Path certificateDirectory;
  static TestCluster cluster;
  private static Process gateway;
  static ClientConfig gatewayConfig;
  static String gatewayUrl;
  static TidemarkClient client;
  static TidemarkClient gatewayClient;

  @BeforeAll
  static void startClusterAndGateway() throws Exception {
    cluster = TestCluster.start(1);
    Gateways.issueCertificate(cluster, certificateDirectory);
    var address = new ClientConfig.Gateway("127.0.0.1:" + TestPorts.reservePort(), true);
    int httpPort = TestPorts.reservePort();
    gatewayUrl = "https://127.0.0.1:" + httpPort;
    gateway =
        ChildProcesses.start(
            Gateways.createProcessBuilder(
                cluster,
                address.address(),
                cluster.getLogFile("s0-a").resolveSibling("gateway"),
                "--http-port=" + httpPort,
                "--certificates=" + certificateDirectory));
    cluster.executeSql(0, "CREATE DATABASE shop");
    client = cluster.connectClient();
    gatewayConfig = cluster.getClientConfig().withGateways(List.of(address));
    gatewayClient = TidemarkClient.connect(gatewayConfig);
    Token token = cluster.getCommitToken(client, 0);
    cluster.waitUntil(
        "the gateway serves",
        () -> {
          var wait = gatewayClient.waitForTokenAsync(token, TestCluster.TIMEOUT);
          return wait.handle((position, failure) -> failure == null).join();
        });
  }

  @AfterAll
  static void stopEverything() throws Exception {
    gateway.destroyForcibly();
    cluster.close();
    client.close();
    gatewayClient.close();
  }

  static void assertRefused(TableSelection table, String message) {
    try (GroupConsumer member = joinGroup(table, new ArrayList<>())) {
      assertThatThrownBy(member::awaitTermination).hasMessageContaining(message);
    }
  }

  static GroupConsumer joinGroup(TableSelection table, List<Long> ids) {
    return client.joinGroup(
        GroupOptions.of("jobs"),
        SubscriptionRequest.builder().select(table).from(StartPosition.earliest()).build(),
        event -> {
          if (event.key() != null) {
            ids.add(event.key().getLong(0));
          }
        });
  }

  static void writeRandomRows(Random random, List<String> tables) throws Exception {
    try (Connection connection = cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement()) {
      for (int count = 0; count < 150; count++) {
        String table = selectRandom(random, tables);
        String tenant = random.nextInt(8) == 0 ? "NULL" : String.valueOf(random.nextInt(4));
        String status = "'" + selectRandom(random, ReferenceSelection.STATUSES) + "'";
        String total = random.nextInt(3) + ".5";
        int id = random.nextInt(30);
        String assignment =
            selectRandom(
                random,
                List.of(
                    "tenant = " + tenant,
                    "status = " + status,
                    "total = " + total,
                    "note = '" + count + "'"));
        statement.execute(
            switch (random.nextInt(8)) {
              case 0 -> "DELETE FROM %s WHERE id = %d".formatted(table, id);
              case 1 ->
                  "UPDATE IGNORE %s SET id = %d WHERE id = %d"
                      .formatted(table, random.nextInt(30), id);
              case 2, 3, 4 ->
                  "INSERT IGNORE %s (id, tenant, status, total) VALUES (%d, %s, %s, %s)"
                      .formatted(table, id, tenant, status, total);
              default ->
                  "UPDATE %s SET %s WHERE id BETWEEN %d AND %d"
                      .formatted(table, assignment, id, id + 3);
            });
      }
    }
  }

  static List<Long> listSelectedIds(int rowCount) {
    return IntStream.range(0, rowCount)
        .filter(id -> id % 7 == 1 || id % 7 == 2)
        .asLongStream()
        .boxed()
        .toList();
  }

  /** Returns {@code maxCount} rows, or fewer if the snapshot ends. */
  static List<ChangeEvent> readSnapshotRows(Subscription subscription, int maxCount)
      throws InterruptedException {
    List<ChangeEvent> rows = new ArrayList<>();
    while (rows.size() < maxCount) {
      EventBatch batch = subscription.pollBatch(TestCluster.TIMEOUT);
      batch.events().stream()
          .filter(event -> event.operation() == Operation.READ)
          .forEach(rows::add);
      if (batch.snapshot() == null) {
        break;
      }
    }
    return rows.subList(0, Math.min(maxCount, rows.size()));
  }

  /** Reads until the stream has passed {@code end}, and closes it. */
  static List<JsonNode> readJsonUntil(Subscription subscription, Token end)
      throws InterruptedException {
    return readJsonUntil(subscription, end, new ArrayList<>());
  }

  /** Adds to {@code events}, which so has those before a failure. */
  static List<JsonNode> readJsonUntil(Subscription subscription, Token end, List<JsonNode> events)
      throws InterruptedException {
    try (subscription) {
      EventBatch batch;
      do {
        batch = subscription.pollBatch(TestCluster.TIMEOUT);
        batch.events().forEach(event -> events.add(ReferenceSelection.toJson(event)));
      } while (end.isAfter(batch.resumeToken()));
    }
    return events;
  }

  static TidemarkClient selectClient(int index) {
    return index % 2 == 0 ? client : gatewayClient;
  }

  static Subscription subscribe(int index, String selection, StartPosition start) {
    return selectClient(index)
        .subscribe(
            SubscriptionRequest.builder().select(Selection.parse(selection)).from(start).build());
  }

  static HttpEventStream openHttpStream(String nodeId, String selection, String from)
      throws Exception {
    return HttpEventStream.open(cluster, nodeId, formatQuery(selection, from));
  }

  static String formatQuery(String selection, String from) {
    return "select=" + URLEncoder.encode(selection, UTF_8) + "&from=" + from;
  }

  static HttpResponse<String> sendGet(String pathAndQuery) throws Exception {
    return cluster.sendHttpRequest(cluster.newHttpRequest("s0-a", pathAndQuery));
  }
}
