package io.tidemark.it.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.injection.BandwidthLimit;
import io.tidemark.it.injection.TcpProxy;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.gateway.Gateway;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a consumer that is far behind, is on a slow link, and starts a read for every event without
 * waiting for any. Its rows have left the row caches.
 */
@Timeout(300)
class CatchUpIT {
  private static final int TRANSACTION_COUNT = 40;
  private static final int ROWS_PER_TRANSACTION = 500;
  private static final int ROW_COUNT = TRANSACTION_COUNT * ROWS_PER_TRANSACTION;
  private static final int NOTE_BYTES = 280;
  private static final int LINK_BYTES_PER_SECOND = 2_000_000;

  /** The size of one event and its read result, without their notes. */
  private static final long OVERHEAD_BYTES = 140;

  private static TestCluster cluster;

  private final BandwidthLimit link = new BandwidthLimit(LINK_BYTES_PER_SECOND);
  private final List<TcpProxy> proxies = new ArrayList<>();

  @BeforeAll
  static void startClusterWithBacklog() throws Exception {
    cluster = TestCluster.start(1);
    List<String> statements = new ArrayList<>();
    statements.add("CREATE DATABASE shop");
    statements.add("CREATE TABLE shop.orders (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)");
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      statements.add(
          """
          INSERT INTO shop.orders (note)
          WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < %d)
          SELECT RPAD(UUID(), %d, 'x') FROM n"""
              .formatted(ROWS_PER_TRANSACTION, NOTE_BYTES));
    }
    statements.add("CREATE TABLE shop.clears_the_caches (id INT PRIMARY KEY)");
    cluster.executeSql(0, statements.toArray(String[]::new));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void closeProxies() throws IOException {
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchesUpFromTheReplicas(boolean keysOnly) throws Exception {
    ClientConfig config = cluster.getClientConfig();
    List<ClientConfig.Node> nodes = new ArrayList<>();
    for (ClientConfig.Node node : config.getNodes(0)) {
      String address = startProxy(node.address());
      nodes.add(new ClientConfig.Node(node.id(), address, node.httpUrl(), node.mysqlAddress()));
    }
    var shards = List.of(new ClientConfig.Shard(0, nodes));
    assertCatchUp(
        new ClientConfig(config.apiKey(), null, null, null, shards, List.of()).withFixedAddresses(),
        keysOnly);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchesUpThroughAGateway(boolean keysOnly) throws Exception {
    ClientConfig config = cluster.getClientConfig();
    String address = "127.0.0.1:" + TestPorts.reservePort();
    try (Gateway gateway = Gateway.start(() -> config, HostPort.parse(address), null)) {
      assertCatchUp(
          config.withGateways(List.of(new ClientConfig.Gateway(startProxy(address), false))),
          keysOnly);
    }
  }

  private void assertCatchUp(ClientConfig config, boolean keysOnly) throws Exception {
    List<ChangeEvent> events = new ArrayList<>();
    List<CompletableFuture<ReadResult>> results = new ArrayList<>();
    AtomicInteger pendingCount = new AtomicInteger();
    int maxPendingCount = 0;
    var request =
        SubscriptionRequest.builder().from(StartPosition.earliest()).keysOnly(keysOnly).build();
    try (TidemarkClient client = TidemarkClient.connect(config);
        Subscription subscription = client.subscribe(request)) {
      while (events.size() < ROW_COUNT) {
        for (ChangeEvent event : subscription.poll(Duration.ofSeconds(1))) {
          if (event.key() != null) {
            events.add(event);
            maxPendingCount = Math.max(maxPendingCount, pendingCount.incrementAndGet());
            results.add(
                client
                    .readAsync(event)
                    .whenComplete((result, error) -> pendingCount.decrementAndGet()));
          }
        }
      }
      for (int index = 0; index < ROW_COUNT; index++) {
        Row row = results.get(index).get().getFirstRow();
        ChangeEvent event = events.get(index);
        assertThat(row.getKey()).isEqualTo(event.key());
        assertThat(event.after()).isEqualTo(keysOnly ? null : row);
      }
    }
    long receivedBytes = proxies.stream().mapToLong(TcpProxy::getResponseBytes).sum();
    assertThat(maxPendingCount)
        .as("most pending reads: one window and one poll")
        .isLessThan(keysOnly ? 11_000 : 7_500);
    assertThat(receivedBytes)
        .as("received bytes, including those of hedges and those that moves discarded")
        .isLessThan(ROW_COUNT * (OVERHEAD_BYTES + (keysOnly ? 1 : 2) * NOTE_BYTES) * 5 / 4);
  }

  private String startProxy(String targetAddress) throws IOException {
    int port = TestPorts.reservePort();
    proxies.add(new TcpProxy(port, HostPort.parse(targetAddress).resolve(), link));
    return "127.0.0.1:" + port;
  }
}
