package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.EventLoops;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.internal.transport.FrameAllocator;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs consumers through two gateway processes with TLS, in front of two shards. */
@Timeout(300)
class GatewayIT {
  private static final int FIRST_HTTP_PORT = TestPorts.reserveRange(2);
  private static final List<Process> GATEWAYS = new ArrayList<>();
  private static final List<ClientConfig.Gateway> ADDRESSES = new ArrayList<>();

  @TempDir private static Path certificateDirectory;
  private static TestCluster cluster;
  private static TidemarkClient client;

  @BeforeAll
  static void startClusterAndGateways() throws Exception {
    cluster = TestCluster.start(2);
    Gateways.issueCertificate(cluster, certificateDirectory);
    for (int index = 0; index < 2; index++) {
      ADDRESSES.add(new ClientConfig.Gateway("127.0.0.1:" + TestPorts.reservePort(), true));
      GATEWAYS.add(startGateway(index));
      cluster.executeSql(index, "CREATE DATABASE shop");
    }
    client = TidemarkClient.connect(cluster.getClientConfig().withGateways(ADDRESSES));
  }

  @AfterAll
  static void stopEverything() throws Exception {
    GATEWAYS.forEach(Process::destroyForcibly);
    cluster.close();
    client.close();
  }

  @Test
  void deliversEveryEventAndReadsItBackWhileEachGatewayIsKilled() throws Exception {
    createTable("shop.counters");
    try (Subscription subscription = subscribeTo(client, "shop.counters")) {
      for (int version = 1; version <= 60; version++) {
        if (version % 25 == 0) {
          int index = version / 25 - 1;
          GATEWAYS.get(index).destroyForcibly().waitFor();
          GATEWAYS.set(index, startGateway(index));
        }
        cluster.executeSql(version % 2, "REPLACE INTO shop.counters VALUES (1, " + version + ")");
        ChangeEvent event = takeEvents(subscription, 1).get(0);
        assertThat(event.token().shard()).isEqualTo(version % 2);
        assertThat(event.after().getInt("version")).isEqualTo(version);
        ReadResult result = client.readAsync(event).get();
        assertThat(result.nodeId()).startsWith("gateway");
        assertThat(result.getFirstRow()).isEqualTo(event.after());
      }
    }
  }

  @Test
  void compressesEventsOverTls() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.documents (id INT PRIMARY KEY, content TEXT)");
    String content = "compressible ".repeat(4_000);
    LongAdder receivedBytes = new LongAdder();
    FrameAllocator countingAllocator =
        length -> {
          receivedBytes.add(length);
          return new byte[length];
        };
    try (var eventLoops = new EventLoops(1, countingAllocator);
        var consumer =
            TidemarkClient.connect(
                cluster.getClientConfig().withGateways(ADDRESSES),
                ClientOptions.DEFAULTS.withEventLoops(eventLoops));
        Subscription subscription = subscribeTo(consumer, "shop.documents")) {
      cluster.executeSql(0, "INSERT INTO shop.documents VALUES (1, '" + content + "')");

      assertThat(takeEvents(subscription, 1).get(0).after().getString("content"))
          .isEqualTo(content);
      assertThat(receivedBytes.sum()).isLessThan(content.length() / 2);
    }
  }

  @Test
  void findsTheOnlyRunningGatewayOfMany() throws Exception {
    List<ClientConfig.Gateway> gateways = new ArrayList<>(ADDRESSES.subList(0, 1));
    while (gateways.size() < 12) {
      gateways.add(new ClientConfig.Gateway("127.0.0.1:" + TestPorts.reservePort(), true));
    }
    var token = cluster.getCommitToken(client, 0);
    // Each client starts with three random gateways.
    for (int index = 0; index < 8; index++) {
      try (var consumer =
          TidemarkClient.connect(cluster.getClientConfig().withGateways(gateways))) {
        assertThat(consumer.waitForTokenAsync(token, TestCluster.TIMEOUT))
            .succeedsWithin(TestCluster.TIMEOUT);
      }
    }
  }

  @Test
  void refusesASnapshotOfAnUnknownTable() {
    var request =
        SubscriptionRequest.builder().table("shop.missing").from(StartPosition.snapshot()).build();
    try (Subscription subscription = client.subscribe(request)) {
      assertThatThrownBy(() -> subscription.pollBatch(TestCluster.TIMEOUT))
          .isInstanceOfSatisfying(
              TidemarkException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNKNOWN_TABLE));
    }
  }

  @Test
  void cacheFollowsChangesThatHaveNoRowEvents() throws Exception {
    createTable("shop.parents");
    createTable("shop.children");
    createTable("shop.markers");
    try (Subscription markers = subscribeTo(client, "shop.markers")) {
      String insert = "INSERT INTO shop.children VALUES (1, 7)";
      assertThat(readChildAfter(markers, "INSERT INTO shop.parents VALUES (7, 0)")).isNull();
      assertThat(readChildAfter(markers, insert)).isEqualTo(7);
      assertThat(readChildAfter(markers, "TRUNCATE shop.children")).isNull();
      assertThat(
              readChildAfter(
                  markers,
                  "ALTER TABLE shop.children ADD FOREIGN KEY (version) REFERENCES shop.parents (id)"
                      + " ON UPDATE CASCADE ON DELETE CASCADE",
                  insert))
          .isEqualTo(7);
      assertThat(readChildAfter(markers, "UPDATE shop.parents SET id = 8")).isEqualTo(8);
      assertThat(readChildAfter(markers, "DELETE FROM shop.parents")).isNull();
    }
  }

  @Test
  void relaysSnapshotsAndReplaysAndContinuesWithLiveEvents() throws Exception {
    int rowCount = 40_000; // More than a gateway keeps in memory.
    createTable("shop.bulk");
    cluster.executeSql(
        0,
        "SET cte_max_recursion_depth = " + rowCount,
        "INSERT INTO shop.bulk WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n"
            + (" WHERE id < " + rowCount + ") SELECT id, 0 FROM n"));
    // A snapshot that starts before the insert on a lagging replica sends its events and its rows.
    long position = cluster.waitForPrimary(0).durablePosition();
    cluster.waitUntil(
        "all copies show the insert",
        () ->
            cluster.getStatuses().stream()
                .filter(status -> status.shard() == 0)
                .allMatch(
                    status ->
                        Math.min(status.visiblePosition(), status.primaryVisiblePosition())
                            >= position));
    var request = SubscriptionRequest.builder().shard(0).table("shop.bulk");
    try (Subscription snapshot = client.subscribe(request.from(StartPosition.snapshot()).build());
        Subscription replay =
            client.subscribe(request.from(StartPosition.earliest()).keysOnly(true).build())) {
      List<Key> keys = IntStream.rangeClosed(1, rowCount).mapToObj(id -> Key.of(id)).toList();
      for (Subscription subscription : List.of(snapshot, replay)) {
        Operation operation = subscription == snapshot ? Operation.READ : Operation.CREATE;
        assertThat(takeEvents(subscription, rowCount))
            .allMatch(event -> event.operation() == operation)
            .extracting(ChangeEvent::key)
            .isEqualTo(keys);
      }
      cluster.executeSql(0, "UPDATE shop.bulk SET version = 1 WHERE id = 5");
      ChangeEvent event = takeEvents(snapshot, 1).get(0);
      assertThat(takeEvents(replay, 1)).containsExactly(event.withoutRows());
      assertThat(client.waitForToken(event.token()).token()).isGreaterThan(event.token());
      assertThat(client.waitForGtid(0, event.transaction().gtid()).mysqlAddress())
          .isIn(cluster.getStatuses().stream().map(NodeStatus::mysqlAddress).toList());
    }
  }

  @Test
  void fetchesALargeTransactionOnlyForItsSubscribersAndOnlyOnce() throws Exception {
    int rowCount = 20_000;
    createTable("shop.small");
    cluster.executeSql(0, "CREATE TABLE shop.archive (id INT PRIMARY KEY, note TEXT)");
    var config = cluster.getClientConfig().withGateways(ADDRESSES.subList(0, 1));
    try (TidemarkClient oneGateway = TidemarkClient.connect(config);
        Subscription small = subscribeTo(oneGateway, "shop.small")) {
      double initialEventCount = countEventsFromNodes();
      cluster.executeSql(
          0,
          "SET cte_max_recursion_depth = " + rowCount,
          "INSERT INTO shop.archive WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n"
              + (" WHERE id < " + rowCount + ") SELECT id, SHA2(id, 512) FROM n"),
          "INSERT INTO shop.small VALUES (1, 1)");
      Token token = takeEvents(small, 1).get(0).token();
      assertThat(oneGateway.readRow(token, "shop.archive", Key.of(1))).isNotNull();
      assertThat(countEventsFromNodes() - initialEventCount).isLessThan(100);

      try (Subscription first = subscribeTo(oneGateway, "shop.archive");
          Subscription second = subscribeTo(oneGateway, "shop.archive")) {
        cluster.executeSql(
            0, "UPDATE shop.archive SET note = id", "DELETE FROM shop.archive WHERE id = 2");
        List<ChangeEvent> events = takeEvents(first, rowCount + 1);
        assertThat(takeEvents(second, rowCount + 1)).isEqualTo(events);
        assertThat(events.subList(0, rowCount))
            .allMatch(
                event ->
                    event
                        .after()
                        .getString("note")
                        .equals(String.valueOf(event.token().index() + 1)));
        assertThat(oneGateway.readRow(events.get(0))).isEqualTo(events.get(0).after());
      }
      assertThat(countEventsFromNodes() - initialEventCount)
          .isBetween((double) rowCount, rowCount + 100.0);
    }
  }

  @Test
  void enforcesTablePermissionsAndRevocation() throws Exception {
    createTable("shop.allowed");
    createTable("shop.secret");
    cluster.executeSql(
        0, "INSERT INTO shop.secret VALUES (1, 1)", "INSERT INTO shop.allowed VALUES (1, 1)");
    String key =
        cluster.runCommand("keys", "create", "search", "--table=shop.allowed").stdout().strip();
    ClientConfig config =
        cluster.getClientConfig().withGateways(ADDRESSES.subList(0, 1)).withApiKey(key);
    cluster.waitUntil("the gateway accepts the key", () -> Gateways.isAuthenticated(config));
    var request = SubscriptionRequest.builder().shard(0).from(StartPosition.earliest()).build();
    try (TidemarkClient restricted = TidemarkClient.connect(config);
        Subscription subscription = restricted.subscribe(request)) {
      List<ChangeEvent> events = takeEvents(subscription, 1);
      assertThat(events).extracting(event -> event.table().table()).containsOnly("allowed");
      assertThatThrownBy(() -> restricted.readRow(events.get(0).token(), "shop.secret", Key.of(1)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
    }
    var metrics =
        cluster
            .newHttpRequest("s0-a", "/")
            .uri(URI.create("https://127.0.0.1:" + FIRST_HTTP_PORT + "/metrics"));
    assertThat(cluster.sendHttpRequest(metrics).body())
        .contains(
            "tidemark_read_failures_total{code=\"PERMISSION_DENIED\"} 1.0",
            "tidemark_certificate_expiry_timestamp_seconds");
    cluster.runCommand("keys", "revoke", "search").assertSuccess();
    cluster.waitUntil("the gateway refuses the key", () -> !Gateways.isAuthenticated(config));
  }

  /** Returns the version of child 1 after {@code statements}, or null if the row is absent. */
  private static Integer readChildAfter(Subscription markers, String... statements)
      throws Exception {
    cluster.executeSql(0, statements);
    cluster.executeSql(
        0, "INSERT INTO shop.markers VALUES (1, 0) ON DUPLICATE KEY UPDATE version = version + 1");
    Row child = client.readRow(takeEvents(markers, 1).get(0).token(), "shop.children", Key.of(1));
    return child == null ? null : child.getInt("version");
  }

  private static double countEventsFromNodes() throws Exception {
    double eventCount = 0;
    for (String node : List.of("s0-a", "s0-b", "s0-c")) {
      eventCount += cluster.readMetric(node, "tidemark_binary_events_total");
    }
    return eventCount;
  }

  private static Process startGateway(int index) throws IOException, InterruptedException {
    return ChildProcesses.start(
        Gateways.createProcessBuilder(
            cluster,
            ADDRESSES.get(index).address(),
            cluster.getLogFile("s0-a").resolveSibling("gateway-" + index),
            "--http-port=" + (FIRST_HTTP_PORT + index),
            "--certificates=" + certificateDirectory));
  }

  private static void createTable(String table) throws Exception {
    for (int shard = 0; shard < 2; shard++) {
      cluster.executeSql(shard, "CREATE TABLE " + table + " (id INT PRIMARY KEY, version INT)");
    }
  }

  static Subscription subscribeTo(TidemarkClient subscriber, String table) {
    Subscription subscription =
        subscriber.subscribe(SubscriptionRequest.builder().table(table).build());
    subscription.whenStarted().join();
    return subscription;
  }

  /** Returns the next {@code count} events other than DDL, and fails if more have arrived. */
  private static List<ChangeEvent> takeEvents(Subscription subscription, int count)
      throws InterruptedException {
    List<ChangeEvent> events = new ArrayList<>();
    while (events.size() < count) {
      subscription.poll(TestCluster.TIMEOUT).stream()
          .filter(event -> event.operation() != Operation.DDL)
          .forEach(events::add);
    }
    assertThat(events).hasSize(count);
    return events;
  }
}
