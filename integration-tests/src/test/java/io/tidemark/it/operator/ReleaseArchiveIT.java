package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the release archive outside the checkout, with the nodes started as its unit specifies. */
class ReleaseArchiveIT {
  @TempDir private static Path installationDirectory;
  private static Path homeDirectory;
  private static SystemdUnit unit;

  private final Map<String, Process> processByNodeId = new HashMap<>();
  @TempDir private Path directory;

  @BeforeAll
  static void extractArchive() throws Exception {
    homeDirectory = ReleaseArchive.extractInto(installationDirectory);
    unit = SystemdUnit.load(homeDirectory.resolve("deploy/systemd/tidemark@.service"));
    Files.createSymbolicLink(
        installationDirectory.resolve("tidemark"), homeDirectory.resolve("bin/tidemark"));
  }

  @AfterEach
  void stopNodes() throws Exception {
    processByNodeId.values().forEach(Process::destroy);
    for (Process node : processByNodeId.values()) {
      assertThat(node.waitFor(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    }
    if (!processByNodeId.isEmpty()) {
      DurableFiles.deleteRecursively(loadConfig().markerDirectory());
    }
  }

  @Test
  void runsNodesFromTheirBundles() throws Exception {
    startCluster();

    runCommand("sql", "CREATE DATABASE shop").assertSuccess();

    JsonNode event = runCommand("tail", "--from=earliest", "--limit=1").parseJson();
    assertThat(event.path("ddl").asText()).isEqualTo("CREATE DATABASE shop");
  }

  @Test
  @Tag("procedures")
  void rebuildsReplacedNodeFromItsNewBundle() throws Exception {
    startCluster();
    runCommand("sql", "CREATE DATABASE shop").assertSuccess();
    stopNode("s0-a");
    DurableFiles.deleteRecursively(loadConfig().getNode("s0-a").dataDirectory());

    runCommand("replace-node", "--node-id=s0-a", "--host=127.0.0.2").assertSuccess();
    startNode("s0-a");
    waitUntilHealthy();

    runCommand("switchover", "--shard=0", "--to=s0-a").assertSuccess();
    runCommand("sql", "--node-id=s0-a", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
        .assertSuccess();
    assertThat(
            runCommand("status", "--json")
                .parseJson()
                .at("/shards/0/nodes/0/mysql_address")
                .asText())
        .startsWith("127.0.0.2:");
  }

  @Test
  @Tag("procedures")
  void switchesOverOnStopAndKeepsTheMarkerAcrossARestart() throws Exception {
    startCluster();
    AdminClient client = createAdminClient();
    String primaryId = client.getPrimary(0).id();

    stopNode(primaryId);

    String successorId = client.getPrimary(0).id();
    assertThat(getLogFile(primaryId)).content().containsIgnoringCase("switchover");

    // With a peer down, only a node that still has its marker can complete the quorum.
    stopNode(successorId);
    assertThat(Polling.waitUntil(TestCluster.TIMEOUT, () -> client.findPrimary(0).isEmpty()))
        .isTrue();
    startNode(primaryId);
    assertThat(Polling.waitUntil(TestCluster.TIMEOUT, () -> client.findPrimary(0).isPresent()))
        .isTrue();
    runCommand("sql", "CREATE DATABASE shop").assertSuccess();
  }

  @Test
  @Tag("procedures")
  void runsDemo() throws Exception {
    assertThat(runCommand("demo").assertSuccess().stdout()).contains("Tidemark");
  }

  private void startCluster() throws Exception {
    int firstPort = TestPorts.reserveRange(30);
    Files.writeString(directory.resolve("hosts.txt"), "127.0.0.1 127.0.0.1 127.0.0.1\n");
    runCommand(
            "cluster",
            "init",
            "--hosts=hosts.txt",
            "--output-dir=cluster",
            "--node-data-dir=" + directory.resolve("data"),
            "--mysql-port=" + firstPort,
            "--http-port=" + (firstPort + 1))
        .assertSuccess();
    for (NodeSpec node : loadConfig().getNodes()) {
      startNode(node.id());
    }
    waitUntilHealthy();
  }

  private void startNode(String nodeId) throws Exception {
    ProcessBuilder builder =
        unit.createProcessBuilder(
            Map.of(
                "/opt/tidemark",
                homeDirectory.toString(),
                "/etc/tidemark",
                directory.resolve("cluster/bundles/" + nodeId).toString(),
                "%i",
                nodeId));
    // An operator sets these in the unit's EnvironmentFile.
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder
        .environment()
        .put(
            MysqlInstallation.HOME_VARIABLE,
            MysqlInstallation.locate().getHomeDirectory().toString());
    builder.redirectError(getLogFile(nodeId).toFile());
    processByNodeId.put(nodeId, ChildProcesses.start(builder));
  }

  /** Sends SIGTERM to the main process, which must leave no process for the final SIGKILL. */
  private void stopNode(String nodeId) throws Exception {
    assertThat(unit.getValue("KillMode")).isEqualTo("mixed");
    ProcessIdentity mysql =
        ProcessIdentity.find(createAdminClient().fetchStatus(nodeId).mysqlPid()).orElseThrow();
    Process node = processByNodeId.remove(nodeId);
    node.destroy();
    assertThat(node.waitFor(Long.parseLong(unit.getValue("TimeoutStopSec")), TimeUnit.SECONDS))
        .isTrue();
    assertThat(node.exitValue()).hasToString(unit.getValue("SuccessExitStatus"));
    assertThat(mysql.isRunning()).isFalse();
    assertThat(loadConfig().getNode(nodeId).dataDirectory().resolve("mysql.log"))
        .content()
        .contains("Shutdown complete");
  }

  private static Path getLogFile(String nodeId) {
    return Path.of("target/release-" + nodeId + ".log");
  }

  private AdminClient createAdminClient() throws IOException {
    return new AdminClient(loadConfig().createClientConfig());
  }

  private void waitUntilHealthy() throws Exception {
    AdminClient client = createAdminClient();
    assertThat(
            Polling.waitUntil(
                TestCluster.TIMEOUT, () -> StatusReport.isHealthy(client.fetchStatuses())))
        .as("all nodes serve: %s", client.fetchStatuses())
        .isTrue();
  }

  private ClusterConfig loadConfig() {
    return ClusterConfig.load(directory.resolve("cluster/cluster.yaml"));
  }

  private CommandResult runCommand(Object... arguments) throws Exception {
    return Launcher.runProcess(createProcessBuilder(arguments));
  }

  private ProcessBuilder createProcessBuilder(Object... arguments) {
    ProcessBuilder builder = Launcher.createProcessBuilder(arguments).directory(directory.toFile());
    builder.command().set(0, installationDirectory.resolve("tidemark").toString());
    builder.environment().put("TIDEMARK_CLIENT_CONFIG", "cluster/client.json");
    return builder;
  }
}
