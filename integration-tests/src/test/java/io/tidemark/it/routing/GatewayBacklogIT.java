package io.tidemark.it.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs consumers that are behind the memory of a registered gateway. */
@Tag("long")
@Timeout(600)
class GatewayBacklogIT {
  private static final String GATEWAY_ID = "gateway";
  private static final int TRANSACTION_COUNT = 7_000;
  private static final int BUFFER_BYTES = 16 << 10;

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static Process gateway;
  private static ClientConfig listedConfig;

  /** Reads each event of {@code shop.orders} back, and fails on a gap or a duplicate. */
  private static final class Consumer implements AutoCloseable {
    private final TidemarkClient client;
    private final Subscription subscription;
    private int lastId;

    Consumer(ClientConfig config) throws Exception {
      client = TidemarkClient.connect(config);
      waitForServer(GATEWAY_ID);
      subscription =
          client.subscribe(
              SubscriptionRequest.builder().table("shop.orders").bufferBytes(BUFFER_BYTES).build());
      subscription.whenStarted().get();
    }

    void consumeThrough(int id) throws InterruptedException {
      while (lastId < id) {
        for (ChangeEvent event : subscription.pollBatch(TestCluster.TIMEOUT).events()) {
          assertThat(event.after().getInt("id")).isEqualTo(++lastId);
          assertThat(client.readAsync(event).join().getFirstRow()).isEqualTo(event.after());
        }
      }
    }

    void waitForServer(String prefix) throws Exception {
      cluster.waitUntil(prefix + " answers", () -> readCurrentRow().nodeId().startsWith(prefix));
    }

    ReadResult readCurrentRow() {
      Token token = client.getCurrentTokenAsync(0, TestCluster.TIMEOUT).join();
      return client.readAsync(token, TableName.parse("shop.orders"), List.of(Key.of(1))).join();
    }

    @Override
    public void close() {
      client.close();
    }
  }

  @BeforeAll
  static void startServers() throws Exception {
    cluster = TestCluster.start(1);
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, note TEXT)",
        "CREATE TABLE shop.stock LIKE shop.orders");
    Path settings = directory.resolve("settings.yaml");
    Files.writeString(settings, "max_recent_bytes_per_shard: 256KiB");
    String address = "127.0.0.1:" + TestPorts.reserveRange(1);
    gateway =
        Gateways.createProcessBuilder(
                cluster,
                address,
                cluster.getLogFile(GATEWAY_ID),
                "--shards=all",
                "--id=" + GATEWAY_ID,
                "--settings=" + settings)
            .start();
    listedConfig =
        cluster.getClientConfig().withGateways(List.of(new ClientConfig.Gateway(address, false)));
  }

  @AfterAll
  static void stopServers() throws Exception {
    gateway.destroyForcibly();
    cluster.close();
  }

  @Test
  void consumerThatFallsBehindUsesTheReplicasUntilItIsLiveUnlessItListsTheGateway()
      throws Exception {
    try (var discovering = new Consumer(cluster.getClientConfig());
        var listing = new Consumer(listedConfig)) {
      insertRows("shop.orders", TRANSACTION_COUNT, 300);

      discovering.waitForServer(GATEWAY_ID);
      discovering.consumeThrough(500);
      discovering.waitForServer("s0-");
      discovering.consumeThrough(TRANSACTION_COUNT);
      discovering.waitForServer(GATEWAY_ID);

      listing.consumeThrough(500);
      assertThat(listing.readCurrentRow().nodeId()).startsWith(GATEWAY_ID);
      listing.consumeThrough(TRANSACTION_COUNT);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Each subscriber behind a gateway's memory has its own subscription on a node",
      withExceptions = AssertionError.class)
  void consumersAtOnePositionBehindTheMemoryShareASubscriptionOnANode() throws Exception {
    try (var consumer = new Consumer(listedConfig)) {
      Token start = consumer.readCurrentRow().token();
      insertRows("shop.stock", 100, 50_000);
      consumer.readCurrentRow();
      var request =
          SubscriptionRequest.builder().shard(0).from(start).bufferBytes(BUFFER_BYTES).build();
      int subscriberCount = 10;
      for (int index = 0; index < subscriberCount; index++) {
        consumer.client.subscribe(request).whenStarted().get();
      }

      double subscriptionCount = 0;
      for (String node : List.of("s0-a", "s0-b", "s0-c")) {
        subscriptionCount += cluster.readMetric(node, "tidemark_binary_subscriptions");
      }
      assertThat(subscriptionCount).isLessThan(subscriberCount);
    }
  }

  /** Commits each row by itself. */
  private static void insertRows(String table, int rowCount, int noteLength) throws Exception {
    List<String> statements = new ArrayList<>();
    for (int id = 1; id <= rowCount; id++) {
      statements.add(
          "INSERT INTO %s VALUES (%d, REPEAT('x', %d))".formatted(table, id, noteLength));
    }
    cluster.executeSql(0, statements.toArray(String[]::new));
  }
}
