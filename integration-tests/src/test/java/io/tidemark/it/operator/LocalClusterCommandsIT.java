package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.cli.support.Polling;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.HostPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives a local cluster only through {@code bin/tidemark}, as a new user does. */
class LocalClusterCommandsIT {
  @TempDir private static Path temporaryDirectory;
  private static Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    directory = temporaryDirectory.resolve("a cluster's $directory");
    runClusterCommand("start", "--base-port", TestPorts.reserveRange(20)).assertSuccess();
    runClientCommand("sql", "-- schema\nCREATE DATABASE shop").assertSuccess();
  }

  @AfterAll
  static void deleteCluster() throws IOException {
    LocalCluster.openTemporary(directory).close();
  }

  @Test
  void reportsStatusOfEveryNode() throws Exception {
    JsonNode nodes = fetchNodes();

    assertThat(nodes.findValuesAsText("role"))
        .containsExactlyInAnyOrder("primary", "replica", "replica");
    assertThat(nodes)
        .allSatisfy(
            node -> {
              assertThat(Stream.of("pid", "mysql_pid"))
                  .allMatch(field -> ProcessIdentity.find(node.path(field).asLong()).isPresent());
              assertThat(
                      Stream.of("durable_position", "primary_visible_position", "visible_position"))
                  .allMatch(field -> node.path(field).isIntegralNumber());
              assertThat(Path.of(node.path("data_directory").asText())).startsWith(directory);
            });
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(directory.resolve("client.json"))))
        .isEqualTo("rw-------");
    assertThat(runClientCommand("status").assertSuccess().stdout().lines()).hasSize(4);
  }

  @Test
  void runsGatewaysThatClientsDiscover() throws Exception {
    runClusterCommand("start", "--gateways", 2).assertSuccess();
    JsonNode gateways = runClusterCommand("status", "--json").parseJson().path("gateways");
    List<ProcessIdentity> processes =
        gateways.findValues("pid").stream()
            .map(pid -> ProcessIdentity.find(pid.asLong()).orElseThrow())
            .toList();
    try {
      assertThat(gateways.findValuesAsText("id")).containsExactly("gw-0", "gw-1");
      assertThat(gateways.findValuesAsText("zone")).containsExactly("a", "b");
      assertThat(runClientCommand("status").assertSuccess().stdout())
          .containsPattern("gw-1 +b +all +serving");
    } finally {
      runClusterCommand("start", "--gateways", 0).assertSuccess();
    }
    assertThat(processes).hasSize(2).noneMatch(ProcessIdentity::isRunning);
    assertThat(runClientCommand("topology", "--json").parseJson().path("gateways")).isEmpty();
  }

  @Test
  void readsRowOfTailedEvent() throws Exception {
    runClientCommand(
            "sql",
            "-D",
            "shop",
            "CREATE TABLE orders (id BIGINT PRIMARY KEY, city TEXT); INSERT INTO orders VALUES (7, 'Lyon')")
        .assertSuccess();

    JsonNode event =
        runClientCommand("tail", "--from=snapshot", "--table=shop.orders", "--limit=1").parseJson();
    String token = event.path("token").asText();
    JsonNode result =
        runClientCommand(
                "read",
                "--token",
                token,
                "--table=shop.orders",
                "--key",
                event.path("key"),
                "--key=8")
            .parseJson();

    assertThat(event.path("op").asText()).isEqualTo("r");
    assertThat(result.path("rows")).hasToString("[{\"id\":7,\"city\":\"Lyon\"},null]");
    assertThat(
            runClientCommand("sql", "--token", token, "SELECT city FROM shop.orders")
                .assertSuccess()
                .stdout())
        .isEqualTo("city\nLyon\n");
    assertThat(
            runClientCommand("read", "--token", token, "--table=shop.missing", "--key=1").stderr())
        .contains("UNKNOWN_TABLE");
    assertThat(runClientCommand("sql", "SELEC 1").exitStatus()).isEqualTo(1);
  }

  @Test
  void stopsPausedNodeAndRestartsWithDeletedDirectory() throws Exception {
    runClientCommand(
            "sql", "CREATE TABLE shop.kept (id INT PRIMARY KEY); INSERT INTO shop.kept VALUES (42)")
        .assertSuccess();
    JsonNode paused = fetchNodes().get(2);
    List<ProcessIdentity> processes =
        Stream.of("pid", "mysql_pid")
            .map(field -> ProcessIdentity.find(paused.path(field).asLong()).orElseThrow())
            .toList();
    ProcessIdentity.sendSignal(processes, "STOP");

    JsonNode status = fetchNodes().get(2);
    assertThat(status.path("role").asText()).isEqualTo("down");
    assertThat(Stream.of("pid", "mysql_pid", "data_directory"))
        .allMatch(field -> status.path(field).equals(paused.path(field)));

    runClusterCommand("stop").assertSuccess();
    assertThat(processes).noneMatch(ProcessIdentity::isRunning);
    assertThat(new ClusterDirectory(directory).loadConfig().markerDirectory()).doesNotExist();
    assertThat(runClientCommand("status").exitStatus()).isEqualTo(1);

    DurableFiles.deleteRecursively(Path.of(paused.path("data_directory").asText()));
    runClusterCommand("start").assertSuccess();
    LocalCluster.open(directory).waitUntilServing("s0-c", TestCluster.TIMEOUT);
    assertThat(
            runClientCommand("sql", "--node-id=s0-c", "TABLE shop.kept").assertSuccess().stdout())
        .isEqualTo("id\n42\n");
  }

  @Test
  void deletesTemporaryClusterOfKilledCommand(@TempDir Path parentDirectory) throws Exception {
    ProcessBuilder builder = Launcher.createProcessBuilder("demo");
    builder.environment().put("TIDEMARK_JAVA_OPTS", "-Djava.io.tmpdir=" + parentDirectory);
    Process demo = ChildProcesses.start(builder);
    ClusterDirectory cluster;
    Path markerDirectory;
    try {
      waitUntil(() -> findCluster(parentDirectory).isPresent());
      cluster = findCluster(parentDirectory).orElseThrow();
      markerDirectory = cluster.loadConfig().markerDirectory();
      waitUntil(() -> Files.exists(markerDirectory.resolve("s0-a")));
    } finally {
      demo.destroyForcibly();
    }

    waitUntil(() -> Files.notExists(markerDirectory) && Files.notExists(cluster.path()));
  }

  @Test
  void rejectsConflictingClusters() throws Exception {
    int usedPort = HostPort.parse(fetchNodes().get(0).path("mysql_address").asText()).port();
    Path otherDirectory = temporaryDirectory.resolve("other");

    CommandResult result =
        Launcher.runCommand(
            "cluster", "start", "--data-dir", otherDirectory, "--base-port", usedPort);

    assertThat(result.stderr()).contains("port " + usedPort + " of node s0-a is in use");
    assertThat(otherDirectory).doesNotExist();
    assertThat(runClusterCommand("start", "--shards=2").exitStatus()).isEqualTo(2);
  }

  private static Optional<ClusterDirectory> findCluster(Path parentDirectory) throws IOException {
    try (Stream<Path> paths = Files.list(parentDirectory)) {
      return paths.map(ClusterDirectory::new).filter(ClusterDirectory::isInitialized).findAny();
    }
  }

  private static void waitUntil(Polling.Condition condition) throws Exception {
    assertThat(Polling.waitUntil(TestCluster.TIMEOUT, condition)).isTrue();
  }

  private static JsonNode fetchNodes() throws Exception {
    return runClusterCommand("status", "--json").parseJson().at("/shards/0/nodes");
  }

  private static CommandResult runClusterCommand(Object... arguments) throws Exception {
    ProcessBuilder builder = Launcher.createProcessBuilder(arguments);
    builder.command().add(1, "cluster");
    builder.command().add("--data-dir=" + directory);
    return Launcher.runProcess(builder);
  }

  private static CommandResult runClientCommand(Object... arguments) throws Exception {
    ProcessBuilder builder = Launcher.createProcessBuilder(arguments);
    builder
        .environment()
        .put("TIDEMARK_CLIENT_CONFIG", directory.resolve("client.json").toString());
    return Launcher.runProcess(builder);
  }
}
