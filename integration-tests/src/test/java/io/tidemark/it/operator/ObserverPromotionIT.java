package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.BundleCluster;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.server.admin.AdminClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The documented steps on several machines, each of which has only its copy of a bundle. */
@Tag("procedures")
@Timeout(600)
class ObserverPromotionIT {
  private static final String[] VOTER_IDS = {"s0-a", "s0-b", "s0-c"};

  @Test
  void clientsFollowToThreeNewMachinesAndTheLostOnesStayOut() throws Exception {
    try (BundleCluster cluster = new BundleCluster(2)) {
      cluster.startNodes(VOTER_IDS);
      cluster.waitUntilHealthy();
      AdminClient oldAdmin = cluster.createAdminClient();
      List<Path> oldMachines = Stream.of(VOTER_IDS).map(cluster::getMachine).toList();
      try (JdbcClient writer = JdbcClient.connect(oldAdmin.getConfig());
          TidemarkClient client = TidemarkClient.connect(oldAdmin.getConfig())) {
        executeSql(
            writer,
            "CREATE DATABASE shop",
            "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
            "INSERT INTO shop.orders VALUES (1)");
        cluster
            .runCommand("nodes", "add", "--shard=0", "--host=127.0.0.4", "--zone=remote")
            .assertSuccess();
        cluster.startNodes("s0-d");
        cluster.waitUntilHealthy();
        Path observerMachine = cluster.getMachine("s0-d");
        assertRefusesWhileOnlyTheObserverReachesVoters(cluster);
        oldMachines.forEach(cluster::killMachine);

        String output =
            cluster
                .runCommand(
                    "nodes",
                    "promote",
                    "s0-d",
                    "--host=127.0.0.5",
                    "--host=127.0.0.6",
                    "--accept-data-loss")
                .assertSuccess()
                .stdout();
        assertThat(output).contains("s0-a to 127.0.0.4, which keeps the observer's data");
        cluster.killMachine(observerMachine);
        cluster.startNodes(VOTER_IDS);
        cluster.waitUntilHealthy();
        for (int index = 0; index < VOTER_IDS.length; index++) {
          cluster.startMachine(oldMachines.get(index), VOTER_IDS[index]);
        }
        cluster.waitUntil(
            "the lost machines know of their successors",
            () ->
                oldAdmin.fetchStatuses().stream()
                    .allMatch(status -> status.detail().startsWith("replaced by generation 2")));
        executeSql(writer, "INSERT INTO shop.orders VALUES (2)");

        List<Long> orderIds = new ArrayList<>();
        try (Subscription subscription =
            client.subscribe(
                SubscriptionRequest.builder()
                    .table("shop.orders")
                    .from(StartPosition.earliest())
                    .build())) {
          while (orderIds.size() < 2) {
            for (ChangeEvent event : subscription.poll(TestCluster.TIMEOUT)) {
              if (event.operation() != Operation.DDL) {
                orderIds.add(client.readRow(event).getLong("id"));
              }
            }
          }
        }
        assertThat(orderIds).containsExactly(1L, 2L);
        assertThat(oldAdmin.findPrimary(0)).isEmpty();
      }
    }
  }

  private static void assertRefusesWhileOnlyTheObserverReachesVoters(BundleCluster cluster)
      throws Exception {
    ClientConfig config = ClientConfig.load(cluster.getDirectory().getClientConfigFile());
    String json = config.withFixedAddresses().toJson();
    int unusedPort = TestPorts.reserveRange(1);
    for (String voterId : VOTER_IDS) {
      json = json.replace(cluster.getNode(voterId).getHttpUrl(), "https://127.0.0.1:" + unusedPort);
    }
    Path file = Files.writeString(cluster.getDirectory().path().resolve("unreachable.json"), json);

    assertThat(Launcher.runCommand("nodes", "promote", "s0-d", "--client-config=" + file).stderr())
        .contains("observer s0-d reaches the voters [s0-a, s0-b, s0-c]");
  }

  private static void executeSql(JdbcClient writer, String... statements) throws SQLException {
    try (Connection connection = writer.getPrimaryDataSource(0).getConnection();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
