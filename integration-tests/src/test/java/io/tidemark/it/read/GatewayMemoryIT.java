package io.tidemark.it.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends large rows through a gateway with a 256 MiB heap, and checks its log after SIGTERM. */
@Timeout(180)
class GatewayMemoryIT {
  private static TestCluster cluster;

  private final List<TidemarkClient> clients = new ArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final String address = "127.0.0.1:" + TestPorts.reservePort();
  private Process gateway;
  private Path logFile;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().nodeJavaOptions("-Xmx1g").start();
    cluster.executeSql(0, "CREATE DATABASE shop");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void startGateway(@TempDir Path directory) throws Exception {
    logFile = directory.resolve("gateway.log");
    ProcessBuilder builder = Gateways.createProcessBuilder(cluster, address, logFile);
    builder.environment().put("TIDEMARK_NODE_JAVA_OPTS", "-Xmx256m");
    gateway = ChildProcesses.start(builder);
  }

  @AfterEach
  void stopGatewayAndCheckLog() throws Exception {
    boolean wasAlive = gateway.isAlive();
    gateway.destroy();
    gateway.waitFor();
    executor.shutdownNow();
    clients.forEach(TidemarkClient::close);
    assertThat(logFile).content().doesNotContain("OutOfMemoryError", "\tat ");
    assertThat(wasAlive).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"32, 1, 6", "3, 2, 40"})
  void deliversLargeRowsToConcurrentConsumers(int rowMebibytes, int rowCount, int consumerCount)
      throws Exception {
    String table = createTable("shop.blobs" + rowMebibytes);
    List<Future<?>> consumers = new ArrayList<>();
    for (int index = 0; index < consumerCount; index++) {
      TidemarkClient client = connectClient();
      Subscription subscription = GatewayIT.subscribeTo(client, table);
      consumers.add(
          executor.submit(
              () -> {
                for (int id = 1; id <= rowCount; id++) {
                  Token token = takeInsert(subscription, id, rowMebibytes << 20);
                  assertThat(client.readRow(token, table, Key.of(id)).getLength())
                      .isGreaterThan(rowMebibytes << 20);
                }
                return null;
              }));
    }
    for (int id = 1; id <= rowCount; id++) {
      insertRow(table, id, rowMebibytes << 20);
    }
    for (Future<?> consumer : consumers) {
      consumer.get();
    }
  }

  @Test
  void deliversAnUpdateWhoseRowsTogetherExceedTheRowLimit() throws Exception {
    String table = createTable("shop.updated");
    List<Subscription> subscriptions = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      subscriptions.add(GatewayIT.subscribeTo(connectClient(), table));
    }
    insertRow(table, 1, 32 << 20);
    cluster.executeSql(0, "UPDATE %s SET body = REPEAT('y', %d)".formatted(table, 32 << 20));

    for (Subscription subscription : subscriptions) {
      Row insertedRow = takeRowEvent(subscription).after();
      ChangeEvent update = takeRowEvent(subscription);
      // AssertJ would print the 32 MiB values of a failed comparison.
      assertThat(update.before().equals(insertedRow)).isTrue();
      assertThat(
              Arrays.mismatch(
                  update.after().getBytes("body"), "y".repeat(32 << 20).getBytes(UTF_8)))
          .isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @Tag("long")
  @ValueSource(strings = {"earliest", "snapshot"})
  void relaysLargeRowsWhileOtherConsumersAreStalled(String start) throws Exception {
    String table = createTable("shop.from_" + start);
    for (int id = 1; id <= 3; id++) {
      insertRow(table, id, 32 << 20);
    }
    var request =
        SubscriptionRequest.builder().table(table).from(StartPosition.parse(start)).build();
    List<Subscription> stalledSubscriptions = new ArrayList<>();
    for (int index = 0; index < 7; index++) {
      Subscription subscription = connectClient().subscribe(request);
      // The client then buffers row 2, and has no credit for row 3.
      takeInsert(subscription, 1, 32 << 20);
      stalledSubscriptions.add(subscription);
    }
    takeInsert(stalledSubscriptions.get(0), 2, 32 << 20);
    takeInsert(stalledSubscriptions.get(0), 3, 32 << 20);
  }

  @Test
  void refusesARowAboveItsLimitAndServesOtherTables() throws Exception {
    String largeTable = createTable("shop.oversized");
    String smallTable = createTable("shop.small");
    TidemarkClient client = connectClient();
    Subscription largeRows = GatewayIT.subscribeTo(client, largeTable);
    Subscription smallRows = GatewayIT.subscribeTo(client, smallTable);
    insertRow(smallTable, 1, 10);
    // Caches the absence of the row whose event the gateway will skip.
    Token firstToken = takeInsert(smallRows, 1, 10);
    assertThat(client.readRow(firstToken, largeTable, Key.of(1))).isNull();

    insertRow(largeTable, 1, 48 << 20);
    cluster.executeSql(0, "UPDATE " + largeTable + " SET body = CONCAT(body, 'y')");
    insertRow(smallTable, 2, 10);

    Token token = takeInsert(smallRows, 2, 10);
    takeInsert(largeRows, 1, 48 << 20);
    assertThatThrownBy(() -> takeRowEvent(largeRows))
        .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_TOO_LARGE)
        .hasMessageContaining("gateway's heap");
    assertThatThrownBy(() -> client.readRow(token, largeTable, Key.of(1)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_TOO_LARGE)
        .hasMessageContaining("gateway's heap");
    assertThat(client.readRow(token, smallTable, Key.of(2))).isNotNull();

    String key =
        cluster
            .runCommand("keys", "create", "small", "--table", smallTable)
            .assertSuccess()
            .stdout();
    // A new gateway replays through a subscription on a node.
    stopGatewayAndCheckLog();
    startGateway(logFile.getParent());
    ClientConfig config = getGatewayConfig().withApiKey(key.strip());
    cluster.waitUntil("the gateway has the key", () -> Gateways.isAuthenticated(config));
    try (TidemarkClient restricted = TidemarkClient.connect(config)) {
      var permittedTables = SubscriptionRequest.builder().from(0, StartPosition.after(firstToken));
      takeInsert(restricted.subscribe(permittedTables.build()), 2, 10);
    }
  }

  private ClientConfig getGatewayConfig() {
    return cluster
        .getClientConfig()
        .withGateways(List.of(new ClientConfig.Gateway(address, false)));
  }

  private TidemarkClient connectClient() {
    TidemarkClient client =
        TidemarkClient.connect(
            getGatewayConfig(), ClientOptions.DEFAULTS.withRequestTimeout(TestCluster.TIMEOUT));
    clients.add(client);
    return client;
  }

  private static String createTable(String table) throws Exception {
    cluster.executeSql(0, "CREATE TABLE " + table + " (id INT PRIMARY KEY, body LONGBLOB)");
    return table;
  }

  private static void insertRow(String table, int id, int bodyBytes) throws Exception {
    cluster.executeSql(
        0, "INSERT INTO %s VALUES (%d, REPEAT('x', %d))".formatted(table, id, bodyBytes));
  }

  /** Checks that the next row event has {@code id} and {@code bodyBytes}, and returns its token. */
  private static Token takeInsert(Subscription subscription, int id, int bodyBytes)
      throws InterruptedException {
    ChangeEvent event = takeRowEvent(subscription);
    assertThat(event.key()).isEqualTo(Key.of(id));
    assertThat(event.after().getLength()).isGreaterThan(bodyBytes);
    return event.token();
  }

  private static ChangeEvent takeRowEvent(Subscription subscription) throws InterruptedException {
    while (true) {
      for (ChangeEvent event : subscription.pollBatch(TestCluster.TIMEOUT).events()) {
        if (event.operation() != Operation.DDL) {
          return event;
        }
      }
    }
  }
}
