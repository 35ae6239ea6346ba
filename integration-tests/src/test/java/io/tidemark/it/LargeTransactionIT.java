package io.tidemark.it;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.supervisor.MysqlConfigs;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends transactions and rows that are large for nodes with a heap of 256 MiB. */
@Timeout(600)
class LargeTransactionIT {
  private static final int ROW_BYTES = 1024;

  private static TestCluster cluster;
  private static TidemarkClient client;
  private static List<String> initialNodeStates;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().nodeJavaOptions("-Xmx256m").start();
    cluster.waitUntilHealthy();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "SET cte_max_recursion_depth = 1024",
        "CREATE TABLE shop.numbers (n INT PRIMARY KEY) WITH RECURSIVE s (n) AS"
            + " (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 1023) SELECT n FROM s");
    client = cluster.connectClient();
    initialNodeStates = cluster.describeNodes();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @AfterEach
  void assertNoElectionOrRestart() throws Exception {
    assertThat(cluster.describeNodes()).isEqualTo(initialNodeStates);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      stored_size | LONGBLOB                | REPEAT('a', 48e6)
      transcoded  | LONGTEXT CHARSET latin1 | REPEAT(_latin1 0x80, 24e6)
      formatted   | JSON                    | JSON_ARRAY(REPEAT(_utf8mb4 0x01, 14e6))
      """)
  void refusesARowThatExceedsTheHeapLimit(String name, String type, String value) throws Exception {
    String table = "shop." + name;
    try (Subscription subscription = createAndSubscribe(table, type);
        Subscription otherTable = createAndSubscribe(table + "_other", "INT")) {
      Token token = insertRow(table, value);
      cluster.executeSql(
          0,
          "BEGIN",
          "UPDATE " + table + " SET id = 1",
          "INSERT INTO " + table + "_other VALUES (0, 0)",
          "UPDATE " + table + " SET id = 0",
          "COMMIT");
      assertThat(receiveRows(otherTable, 1).token().index()).isEqualTo(2);

      assertThatThrownBy(() -> receiveRows(subscription, 1)).hasMessageContaining("-Xmx");
      assertThatThrownBy(() -> client.readRow(token, table, Key.of(0)))
          .hasMessageContaining("-Xmx");
    }
    try (Subscription snapshot =
        client.subscribe(
            SubscriptionRequest.builder().table(table).from(StartPosition.snapshot()).build())) {
      assertThatThrownBy(() -> receiveRows(snapshot, 1)).hasMessageContaining("-Xmx");
    }
  }

  @Test
  void resumesASnapshotBesideAnOversizedRowOfAnotherTable() throws Exception {
    createAndSubscribe("shop.scans", "LONGBLOB").close();
    cluster.executeSql(0, "CREATE TABLE shop.audit SELECT n FROM shop.numbers WHERE n < 2");
    String node = cluster.waitForPrimary(0).id();
    String query = "table=shop.audit&from=";
    String cursor;
    try (var stream = HttpEventStream.open(cluster, node, query + "snapshot")) {
      var event = stream.readEvent();
      cursor = (event.has("ddl") ? stream.readEvent() : event).get("cursor").asText();
    }
    insertRow("shop.scans", "REPEAT('a', 48e6)");

    assertThat(HttpEventStream.readFirstEventLine(cluster, node, query + cursor))
        .contains("\"op\":\"r\"");
  }

  @Test
  void refusesOnlyAnHttpReadOfARowWhoseJsonExceedsTheHeapLimit() throws Exception {
    createAndSubscribe("shop.escapes", "LONGTEXT").close();
    Token token = insertRow("shop.escapes", "REPEAT(_utf8mb4 0x01, 30e6)");
    Token previous = Token.endOf(token.historyId(), 0, token.position() - 1);
    String body =
        "{\"token\":\"%s\",\"table\":\"shop.escapes\",\"keys\":[{\"id\":0}],\"timeout_ms\":60000}"
            .formatted(token);
    HttpRequest.Builder read =
        cluster.newHttpRequest("s0-b", "/v1/read").POST(HttpRequest.BodyPublishers.ofString(body));

    cluster.waitUntil(
        "the read is refused", () -> cluster.sendHttpRequest(read).statusCode() == 413);
    String line = HttpEventStream.readFirstEventLine(cluster, "s0-b", "from=" + previous);
    assertThat(line.contains('"' + "\\u0001".repeat(30_000_000) + '"')).isTrue();
    assertThat(client.readRow(token, "shop.escapes", Key.of(0))).isNotNull();
  }

  @Test
  void streamsDdlWhoseEventsTogetherExceedTheHeap() throws Exception {
    try (Subscription subscription = createAndSubscribe("shop.after_drop", "LONGBLOB")) {
      cluster.executeSql(
          0,
          IntStream.range(0, 3000)
              .mapToObj(index -> "shop.tenant_archive_" + index)
              .collect(Collectors.joining(",", "DROP TABLE IF EXISTS ", "")));
      Token token = insertRow("shop.after_drop", "'a'");

      assertThat(receiveRows(subscription, 1).token().position()).isEqualTo(token.position());
    }
  }

  @Test
  void deliversATransactionOfManyChunks() throws Exception {
    checkTransaction("shop.medium", 32, false);
  }

  @Test
  @Tag("long")
  void deliversATransactionOfOneGibibyte() throws Exception {
    checkTransaction("shop.huge", 1024, false);
  }

  @Test
  @Tag("long")
  void deliversACompressedTransactionThatIsOneEventLargerThanTheHeap() throws Exception {
    checkTransaction("shop.compressed", 300, true);
  }

  private static void checkTransaction(String table, int sizeMib, boolean isCompressed)
      throws Exception {
    NodeConfig primary =
        NodeConfig.load(
            cluster.getLocalCluster().getDirectory().getConfigFile(),
            cluster.waitForPrimary(0).id());
    try (Subscription subscription = createAndSubscribe(table, "LONGBLOB");
        AdminSession session =
            new AdminSession(MysqlConfigs.createServerConfig(primary).getNodeEndpoint())) {
      session.execute(TestCluster.TIMEOUT, "SET binlog_transaction_compression = " + isCompressed);
      session.execute(
          Duration.ZERO,
          """
          INSERT INTO %s SELECT id, RANDOM_BYTES(%d) FROM (
            SELECT DISTINCT a.n * 1024 + b.n id FROM shop.numbers a, shop.numbers b
            WHERE a.n < %d ORDER BY id) ids
          """
              .formatted(table, ROW_BYTES, sizeMib));

      ChangeEvent last = receiveRows(subscription, sizeMib * 1024);
      assertThat(client.readRow(last)).isNotNull().isEqualTo(last.after());
      cluster.waitUntil(
          "all copies have the transaction",
          () ->
              cluster.getStatuses().stream()
                  .allMatch(
                      node -> Objects.equals(node.visiblePosition(), last.token().position())));
    }
  }

  /** Checks that the ids 0 to {@code rowCount - 1} arrive in order, and returns the last event. */
  private static ChangeEvent receiveRows(Subscription subscription, int rowCount) throws Exception {
    long expectedId = 0;
    while (true) {
      for (ChangeEvent event : subscription.poll(Duration.ofSeconds(1))) {
        if (event.after() != null) {
          assertThat(event.after().getLong("id")).isEqualTo(expectedId);
          if (++expectedId == rowCount) {
            return event;
          }
        }
      }
    }
  }

  private static Token insertRow(String table, String value) throws Exception {
    cluster.executeSql(0, "INSERT INTO " + table + " VALUES (0, " + value + ")");
    return cluster.getCommitToken(client, 0);
  }

  private static Subscription createAndSubscribe(String table, String type) throws Exception {
    cluster.executeSql(0, "CREATE TABLE " + table + " (id INT PRIMARY KEY, data " + type + ")");
    Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().table(table).build());
    subscription.whenStarted().get();
    return subscription;
  }
}
