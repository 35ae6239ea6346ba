package io.tidemark.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.supervisor.SupervisedMysql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
    initialNodeStates = describeNodes();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @AfterEach
  void assertNoElectionOrRestart() throws Exception {
    assertThat(describeNodes()).isEqualTo(initialNodeStates);
  }

  @Test
  void deliversAndReadsARowOf32Mebibytes() throws Exception {
    byte[] data = new byte[32 << 20];
    new Random(1).nextBytes(data);
    try (Subscription subscription = createAndSubscribe("shop.wide");
        Connection connection = cluster.openPrimaryConnection(0);
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO shop.wide VALUES (0, ?)")) {
      insert.setBytes(1, data);
      insert.execute();

      ChangeEvent event = receiveRows(subscription, 1);
      for (Row row : new Row[] {event.after(), client.readRow(event)}) {
        assertThat(Arrays.mismatch(Objects.requireNonNull(row).getBytes("data"), data))
            .isEqualTo(-1);
      }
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
    try (Subscription subscription = createAndSubscribe(table);
        AdminSession session =
            new AdminSession(SupervisedMysql.createServerConfig(primary).getNodeEndpoint())) {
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

  private static Subscription createAndSubscribe(String table) throws Exception {
    cluster.executeSql(0, "CREATE TABLE " + table + " (id INT PRIMARY KEY, data LONGBLOB)");
    Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().table(table).build());
    subscription.whenStarted().get();
    return subscription;
  }

  private static List<String> describeNodes() throws Exception {
    return cluster.getStatuses().stream()
        .map(
            node ->
                "%s term %s pids %s %s"
                    .formatted(node.role(), node.term(), node.pid(), node.mysqlPid()))
        .toList();
  }
}
