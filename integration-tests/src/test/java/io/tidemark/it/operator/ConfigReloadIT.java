package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.StatusReport;
import io.tidemark.client.ClientConfig;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Changes of certificates and addresses that running nodes apply by themselves. */
@Tag("procedures")
@Timeout(600)
class ConfigReloadIT {
  @Test
  void rotatesAuthorityAndMovesPeerWithoutRestart() throws Exception {
    try (TestCluster cluster = TestCluster.builder().clientTls().start()) {
      cluster.executeSql(0, "CREATE DATABASE shop");
      List<NodeStatus> previous = cluster.getStatuses();
      ClientConfig oldConfig = cluster.getClientConfig();

      rotateAuthority(cluster);

      AdminClient client = createAdminClient(cluster);
      assertThat(client.getConfig().caCertificate()).doesNotContain(oldConfig.caCertificate());

      for (NodeStatus node : previous) {
        // The sql command verifies the server's certificate against client.json.
        cluster.waitUntil(
            "MySQL presents a new certificate",
            () -> cluster.runCommand("sql", "--node-id", node.id(), "DO 0").exitStatus() == 0);
        assertThat(client.fetchStatus(node.id()).mysqlPid()).isEqualTo(node.mysqlPid());
      }

      movePort(cluster, "s0-c", "raft", cluster.getConfig().getNode("s0-c").ports().raft());
      waitUntilHealthy(cluster, client);
      cluster.runCommand("switchover", "--shard=0", "--to=s0-c").assertSuccess();
      cluster.runCommand("sql", "CREATE TABLE shop.orders (id INT PRIMARY KEY)").assertSuccess();
    }
  }

  @Test
  void forwardsHttpRequestsWithNewAuthorityAndAddresses() throws Exception {
    try (TestCluster cluster = TestCluster.builder().shardCount(2).clientTls().start();
        HttpEventStream stream = HttpEventStream.open(cluster, "s0-a", "from=latest")) {
      cluster.executeSql(1, "CREATE DATABASE shop");
      assertThat(stream.readEvent().path("ddl").asText()).isEqualTo("CREATE DATABASE shop");

      rotateAuthority(cluster);
      // Node s0-b has no connection to shard 1 that precedes the rotation.
      waitUntilForwarded(cluster, "s0-b");

      AdminClient client = createAdminClient(cluster);
      for (NodeSpec node : cluster.getConfig().shards().get(1).nodes()) {
        movePort(cluster, node.id(), "binary", node.ports().binary());
        waitUntilHealthy(cluster, client);
        String statement = "CREATE DATABASE `" + node.id() + "`";
        cluster.runCommand("sql", "--shard=1", statement).assertSuccess();
        assertThat(stream.readEvent().path("ddl").asText()).isEqualTo(statement);
      }
      waitUntilForwarded(cluster, "s0-b");
    }
  }

  private static void rotateAuthority(TestCluster cluster) throws Exception {
    for (String command : List.of("add-authority", "renew", "remove-old-authorities")) {
      cluster.runCommand("certificates", command).assertSuccess();
    }
    // This client trusts only the new authority.
    waitUntilHealthy(cluster, createAdminClient(cluster));
  }

  private static AdminClient createAdminClient(TestCluster cluster) throws IOException {
    return new AdminClient(ClientConfig.load(cluster.getClientConfigFile()));
  }

  private static void waitUntilHealthy(TestCluster cluster, AdminClient client) throws Exception {
    cluster.waitUntil("all nodes serve", () -> StatusReport.isHealthy(client.fetchStatuses()));
  }

  private static void waitUntilForwarded(TestCluster cluster, String nodeId) throws Exception {
    AdminClient client = createAdminClient(cluster);
    cluster.waitUntil(
        nodeId + " reaches shard 1",
        () ->
            client
                .sendAdminRequest(nodeId, "/v1/groups?shard=1", null)
                .get("unavailable_shards")
                .isEmpty());
  }

  private static void movePort(
      TestCluster cluster, String nodeId, String portName, int previousPort) throws Exception {
    cluster.killNode(nodeId);
    Path configFile = cluster.getLocalCluster().getDirectory().getConfigFile();

    PrivateFiles.write(
        configFile,
        Files.readString(configFile)
            .replace(portName + ": " + previousPort, portName + ": " + TestPorts.reservePort()));
    cluster.startNode(nodeId);
  }
}
