package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.StatusReport;
import io.tidemark.client.ClientConfig;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.PrivateFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changes of certificates and addresses that running nodes apply by themselves. */
@Tag("long")
class ConfigReloadIT {
  @Test
  void rotatesAuthorityAndMovesPeerWithoutRestart() throws Exception {
    try (TestCluster cluster = TestCluster.builder().clientTls().start()) {
      cluster.executeSql(0, "CREATE DATABASE shop");
      List<NodeStatus> previous = cluster.getStatuses();
      ClientConfig oldConfig = cluster.getClientConfig();

      cluster.runCommand("certificates", "add-authority").assertSuccess();
      cluster.runCommand("certificates", "renew").assertSuccess();
      cluster.runCommand("certificates", "remove-old-authorities").assertSuccess();

      AdminClient client = new AdminClient(ClientConfig.load(cluster.getClientConfigFile()));
      assertThat(client.getConfig().caCertificate()).doesNotContain(oldConfig.caCertificate());
      cluster.waitUntil(
          "all nodes present a new certificate",
          () -> StatusReport.isHealthy(client.fetchStatuses()));
      for (NodeStatus node : previous) {
        // The sql command verifies the server's certificate against client.json.
        cluster.waitUntil(
            "MySQL presents a new certificate",
            () -> cluster.runCommand("sql", "--node-id", node.id(), "DO 0").exitStatus() == 0);
        assertThat(client.fetchStatus(node.id()).mysqlPid()).isEqualTo(node.mysqlPid());
      }

      moveRaftPort(cluster, "s0-c");
      cluster.waitUntil(
          "the peers reach the new address", () -> StatusReport.isHealthy(client.fetchStatuses()));
      cluster.runCommand("switchover", "--shard=0", "--to=s0-c").assertSuccess();
      cluster.runCommand("sql", "CREATE TABLE shop.orders (id INT PRIMARY KEY)").assertSuccess();
    }
  }

  private static void moveRaftPort(TestCluster cluster, String nodeId) throws Exception {
    cluster.killNode(nodeId);
    Path configFile = cluster.getLocalCluster().getDirectory().getConfigFile();
    int previousPort = cluster.getConfig().getNode(nodeId).ports().raft();
    PrivateFiles.write(
        configFile,
        Files.readString(configFile)
            .replace("raft: " + previousPort, "raft: " + TestPorts.reservePort()));
    cluster.startNode(nodeId);
  }
}
