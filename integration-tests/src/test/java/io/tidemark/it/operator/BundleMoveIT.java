package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ObserverLayout;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.BundleCluster;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.security.NodeTls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The documented moves on several machines, each of which has only its copy of a bundle. */
@Tag("procedures")
@Timeout(600)
class BundleMoveIT {
  private static final String[] VOTER_IDS = {"s0-a", "s0-b", "s0-c"};

  @Test
  void clientsFollowAllThreeVotersWhileThePreviousMachinesKeepRunning() throws Exception {
    try (BundleCluster cluster = new BundleCluster(3)) {
      cluster.startNodes(VOTER_IDS);
      cluster.waitUntilHealthy();
      AdminClient oldAdmin = cluster.createAdminClient();
      try (JdbcClient writer = JdbcClient.connect(oldAdmin.getConfig());
          TidemarkClient client = TidemarkClient.connect(oldAdmin.getConfig())) {
        executeSql(
            writer,
            "CREATE DATABASE shop",
            "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
            "INSERT INTO shop.orders VALUES (1)");
        assertThat(cluster.runCommand("nodes", "move", "s0-a").stderr()).contains("no spare");

        assertThat(cluster.runCommand("nodes", "add", "--spare", "--host=127.0.0.5").stderr())
            .contains("needs a zone");

        moveWithAnInterruption(cluster);
        String spareId = addSpare(cluster, "127.0.0.5@b");
        cluster.startNodes(spareId);
        cluster.runCommand("nodes", "move", "s0-b").assertSuccess();
        cluster.startNodes(addSpare(cluster, "127.0.0.6@c"));
        cluster.runCommand("nodes", "move", "s0-c", "--host=127.0.0.6").assertSuccess();

        cluster.waitUntil(
            "the previous machines know of their successors",
            () ->
                oldAdmin.fetchStatuses().stream()
                    .allMatch(status -> status.detail().startsWith("replaced by generation 2")));
        assertThat(cluster.getDirectory().loadConfig().getMachines())
            .extracting(NodeSpec::host)
            .containsExactly("127.0.0.4", "127.0.0.5", "127.0.0.6");
        // It has only the bundle of a spare, and its file lists no current machine.
        cluster.killMachine(cluster.getMachine(spareId));
        cluster.startMachine(cluster.getMachine(spareId), spareId);
        cluster.waitUntil(
            "all voters serve",
            () -> StatusReport.isHealthy(cluster.createAdminClient().fetchStatuses()));
        executeSql(writer, "INSERT INTO shop.orders VALUES (2)");
        assertThat(readOrderIds(client, 2)).containsExactly(1L, 2L);
        assertThat(oldAdmin.findPrimary(0)).isEmpty();

        cluster.runCommand("nodes", "remove", addSpare(cluster, "127.0.0.7@a")).assertSuccess();
        assertThat(cluster.runCommand("topology", "--json").assertSuccess().stdout())
            .doesNotContain("127.0.0.7");
      }
    }
  }

  @Test
  @Tag("long")
  void movedMachinesRebuildALostDiskAndCanBeReplaced() throws Exception {
    try (BundleCluster cluster = new BundleCluster(3)) {
      cluster.startNodes(VOTER_IDS);
      cluster.waitUntilHealthy();
      try (JdbcClient writer = JdbcClient.connect(cluster.createAdminClient().getConfig());
          TidemarkClient client = TidemarkClient.connect(cluster.createAdminClient().getConfig())) {
        executeSql(
            writer,
            "CREATE DATABASE shop",
            "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
            "INSERT INTO shop.orders VALUES (1)");
        String spareId = addSpare(cluster, "127.0.0.5@b");
        cluster.startNodes(spareId);
        Path firstMachine = cluster.getMachine("s0-a");
        Path secondMachine = cluster.getMachine("s0-b");
        moveWithAnInterruption(cluster);
        cluster.killMachine(firstMachine);
        cluster.runCommand("nodes", "move", "s0-b").assertSuccess();
        cluster.killMachine(secondMachine);

        // Their bundles list them as an observer and as a spare.
        restartWithEmptyDisk(cluster, "s0-a");
        restartWithEmptyDisk(cluster, "s0-b");
        cluster.killMachine(cluster.getMachine("s0-b"));
        cluster.runCommand("replace-node", "--node-id=s0-b", "--host=127.0.0.6").assertSuccess();
        DurableFiles.deleteRecursively(cluster.getNode("s0-b").dataDirectory());
        cluster.startNodes("s0-b");
        cluster.waitUntilHealthy();

        executeSql(writer, "INSERT INTO shop.orders VALUES (2)");
        assertThat(readOrderIds(client, 2)).containsExactly(1L, 2L);
      }
    }
  }

  @Test
  void haproxyVerifiesTheMachineOfAMovedVoter() throws Exception {
    try (TestCluster cluster = TestCluster.builder().clientTls().create()) {
      NodeSpec voter = cluster.getConfig().getNode("s0-a");
      NodeSpec moved = voter.moveTo(ObserverLayout.renameNode(voter, "spare-2"));
      cluster
          .getConfig()
          .mapNodes(node -> node.equals(voter) ? moved : node)
          .save(cluster.getLocalCluster().getDirectory().getConfigFile());

      assertThat(cluster.runCommand("haproxy-config").assertSuccess().stdout())
          .containsPattern("server s0-a .* verifyhost " + NodeTls.getCertificateName("spare-2"))
          .containsPattern("server s0-b .* verifyhost " + NodeTls.getCertificateName("s0-b"));
    }
  }

  private static void moveWithAnInterruption(BundleCluster cluster) throws Exception {
    Path outputFile = cluster.getDirectory().path().resolve("move.log");
    Process command =
        ChildProcesses.start(
            Launcher.createProcessBuilder(
                    "nodes",
                    "move",
                    "s0-a",
                    "--host=127.0.0.4",
                    "--client-config=" + cluster.getDirectory().getClientConfigFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile()));
    cluster.waitUntil(
        "the command waits",
        () -> Files.readString(outputFile).contains("Waiting") || !command.isAlive());
    command.destroyForcibly().waitFor();
    assertThat(outputFile).content().contains("start node s0-a-m2");

    assertThat(cluster.runCommand("nodes", "move", "s0-a", "--host=127.0.0.9").stderr())
        .contains("the move of s0-a to 127.0.0.4 is unfinished");
    cluster.startNodes("s0-a-m2");
    cluster.runCommand("nodes", "move", "s0-a", "--host=127.0.0.4").assertSuccess();
  }

  private static void restartWithEmptyDisk(BundleCluster cluster, String voterId) throws Exception {
    cluster.killMachine(cluster.getMachine(voterId));
    DurableFiles.deleteRecursively(cluster.getNode(voterId).dataDirectory());
    cluster.startNodes(cluster.getNode(voterId).getMachineId());
    cluster.waitUntilHealthy();
  }

  private static String addSpare(BundleCluster cluster, String host) throws Exception {
    cluster.runCommand("nodes", "add", "--spare", "--host=" + host).assertSuccess();
    return cluster.getDirectory().loadConfig().spares().get(0).id();
  }

  private static List<Long> readOrderIds(TidemarkClient client, int count) throws Exception {
    List<Long> orderIds = new ArrayList<>();
    var request = SubscriptionRequest.builder().table("shop.orders").from(StartPosition.earliest());
    try (Subscription subscription = client.subscribe(request.build())) {
      while (orderIds.size() < count) {
        for (ChangeEvent event : subscription.poll(TestCluster.TIMEOUT)) {
          if (event.operation() != Operation.DDL) {
            orderIds.add(client.readRow(event).getLong("id"));
          }
        }
      }
    }
    return orderIds;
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
