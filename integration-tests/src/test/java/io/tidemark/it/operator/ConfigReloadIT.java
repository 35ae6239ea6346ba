package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.StatusReport;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientConfigFile;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.JdbcOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Changes of certificates and addresses that running nodes, gateways and clients apply by
 * themselves.
 */
@Tag("procedures")
@Timeout(600)
class ConfigReloadIT {
  @Test
  void nodeWritesNothingToALockedDataDirectory() throws Exception {
    try (TestCluster cluster = TestCluster.builder().create()) {
      Path directory = Files.createDirectories(cluster.getConfig().getNode("s0-a").dataDirectory());
      Path configFile = cluster.getLocalCluster().getDirectory().getConfigFile();
      try (FileChannel channel =
          FileChannel.open(
              directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        assertThat(channel.tryLock()).isNotNull();

        assertThat(Launcher.runCommand("node", "--config", configFile, "--node-id=s0-a").stderr())
            .contains("is in use by another node process");
      }
      assertThat(directory.toFile().list()).containsExactly("lock");
    }
  }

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

  @Test
  void gatewayAndClientsFollowNewAuthorityWithoutRestart(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.builder().clientTls().start()) {
      var gateways =
          List.of(new ClientConfig.Gateway("127.0.0.1:" + TestPorts.reservePort(), true));
      Gateways.issueCertificate(cluster, directory);
      Process gateway =
          ChildProcesses.start(
              Gateways.createProcessBuilder(
                  cluster,
                  gateways.get(0).address(),
                  Path.of("target/rotated-gateway.log"),
                  "--certificates=" + directory));
      ClientConfigFile configs = ClientConfigFile.load(cluster.getClientConfigFile());
      ClientOptions options = ClientOptions.DEFAULTS.withRequestTimeout(TestCluster.TIMEOUT);
      try (TidemarkClient consumer =
              TidemarkClient.connect(() -> configs.get().withGateways(gateways), options);
          JdbcClient writer =
              JdbcClient.connect(configs, JdbcOptions.DEFAULTS.withClientOptions(options));
          Subscription subscription = consumer.subscribe(SubscriptionRequest.builder().build())) {
        subscription.whenStarted().get();
        assertDdlIsDelivered(writer, subscription, "CREATE DATABASE old_authority");

        rotateAuthority(cluster);
        Gateways.issueCertificate(cluster, directory);
        // Ends every connection to a node that the old authority has verified.
        cluster.runCommand("rolling-restart").assertSuccess();
        assertDdlIsDelivered(writer, subscription, "CREATE DATABASE new_authority");

        String key =
            cluster
                .runCommand("keys", "create", "search", "--table=shop.allowed")
                .assertSuccess()
                .stdout()
                .strip();
        ClientConfig serviceConfig = configs.get().withGateways(gateways).withApiKey(key);
        cluster.waitUntil(
            "the gateway has its new certificate and the new API key",
            () -> Gateways.isAuthenticated(serviceConfig));
      } finally {
        gateway.destroyForcibly();
      }
    }
  }

  private static void assertDdlIsDelivered(JdbcClient writer, Subscription subscription, String ddl)
      throws Exception {
    try (Connection connection = writer.getPrimaryDataSource(0).getConnection()) {
      connection.createStatement().execute(ddl);
    }
    assertThat(subscription.poll(TestCluster.TIMEOUT))
        .extracting(ChangeEvent::ddl)
        .containsExactly(ddl);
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
