package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.security.CertificateFiles;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operator procedures on a cluster whose listeners use TLS, as on real machines. */
class OperatorCommandsIT {
  private static TestCluster cluster;
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().clientTls().start();
    cluster.executeSql(0, "CREATE DATABASE shop");
  }

  @AfterAll
  static void closeCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void waitUntilHealthy() throws Exception {
    cluster.waitUntilHealthy();
  }

  @AfterEach
  void checkThatNoSecretIsExposed() throws IOException {
    Credentials credentials = Credentials.load(cluster.getConfig().credentialsDirectory());
    List<String> secrets =
        List.of(
            credentials.apiKey(),
            credentials.adminKey(),
            credentials.nodePassword(),
            credentials.feedPassword(),
            credentials.applicationPassword());
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      List<Path> files =
          new ArrayList<>(
              List.of(cluster.getLogFile(node.id()), node.dataDirectory().resolve("mysql.log")));
      Stream.of(
              cluster.getLocalCluster().findProcess(node.id()),
              cluster.getLocalCluster().findMysqlProcess(node.id()))
          .flatMap(Optional::stream)
          .forEach(process -> files.add(Path.of("/proc/" + process.pid() + "/cmdline")));
      for (Path file : files) {
        assertThat(Files.readString(file)).as(file.toString()).doesNotContain(secrets);
      }
    }
  }

  @Test
  void restartsAllNodesWithoutFailedRead() throws Exception {
    List<Long> previousPids = cluster.getStatuses().stream().map(NodeStatus::pid).toList();
    try (ReadBackLoad load = new ReadBackLoad(cluster, "restarted")) {
      cluster.runCommand("rolling-restart").assertSuccess();
      load.waitForProgress();
    }
    assertThat(cluster.getStatuses())
        .extracting(NodeStatus::pid)
        .doesNotContainAnyElementsOf(previousPids);
  }

  @Test
  void restartsTheCurrentPrimaryLastAfterARoleChange() throws Exception {
    cluster.switchOver("s0-c");
    Path requests = Files.createFile(directory.resolve("requests"));
    String script =
        "echo {node} >> \"$1\"; [ {node} = s0-a ] || exit 3; until [ -e \"$1.done\" ]; do sleep 0.1; done";
    FutureTask<CommandResult> restart =
        new FutureTask<>(
            () ->
                Launcher.runCommand(
                    "rolling-restart",
                    "--client-config",
                    cluster.getClientConfigFile(),
                    "--",
                    "sh",
                    "-c",
                    script,
                    "sh",
                    requests));
    new Thread(restart).start();
    try {
      cluster.waitUntil("the first restart is requested", () -> Files.size(requests) > 0);
      cluster.stopNode("s0-a");
      cluster.start();
      cluster.switchOver("s0-b");
    } finally {
      Files.createFile(directory.resolve("requests.done"));
    }

    assertThat(restart.get().stderr()).contains("exited with status 3");
    assertThat(Files.readAllLines(requests)).containsExactly("s0-a", "s0-c");
  }

  @Test
  void stopsRollingRestartAtFailedCommand() throws Exception {
    CommandResult result =
        Launcher.runCommand(
            "rolling-restart",
            "--client-config",
            cluster.getClientConfigFile(),
            "--",
            "sh",
            "-c",
            "echo {node} {host}; exit 3");

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.stdout()).isEqualTo(cluster.getReplicas(0).get(0).id() + " 127.0.0.1\n");
  }

  @Test
  @Tag("procedures")
  void replacesLostPrimary() throws Exception {
    try (ReadBackLoad load = new ReadBackLoad(cluster, "replaced")) {
      String lostId = cluster.waitForPrimary(0).id();
      String survivorId = cluster.getReplicas(0).get(0).id();
      cluster.killNode(lostId);

      assertThat(cluster.runCommand("replace-node", "--node-id", survivorId).stderr())
          .contains("only while both peers serve");
      assertThat(cluster.runCommand("rolling-restart").stderr())
          .contains("not all nodes of its shard serve");
      cluster.runCommand("replace-node", "--node-id", lostId).assertSuccess();
      cluster.runCommand("switchover", "--shard=0", "--to", lostId).assertSuccess();

      assertThat(cluster.waitForPrimary(0).id()).isEqualTo(lostId);
      load.waitForProgress();
    }
  }

  @Test
  @Tag("procedures")
  void forcesRecoveryOnlyWhenNeededAndConfirmed() throws Exception {
    assertThat(cluster.runCommand("force-recover", "--shard=0", "--accept-data-loss").stderr())
        .contains("has a primary");
    cluster.killNode("s0-a");
    cluster.killNode("s0-b");
    // A reboot erases the marker.
    DurableFiles.deleteRecursively(cluster.getConfig().markerDirectory().resolve("s0-b"));
    cluster.startNode("s0-b");
    try {
      cluster.waitUntil(
          "s0-b waits for s0-a",
          () ->
              cluster.getStatus("s0-b").role() == NodeRole.RECOVERING
                  && cluster.getStatus("s0-c").role() != NodeRole.PRIMARY);

      assertThat(cluster.runCommand("force-recover", "--shard=0").exitStatus()).isEqualTo(2);
      cluster.runCommand("force-recover", "--shard=0", "--accept-data-loss").assertSuccess();
      cluster.executeSql(0, "CREATE TABLE shop.recovered (id INT PRIMARY KEY)");
    } finally {
      cluster.start();
    }
  }

  @Test
  void limitsAndRevokesServiceKey() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.allowed (id INT PRIMARY KEY)",
        "CREATE TABLE shop.denied (id INT PRIMARY KEY)");
    Path serviceConfig = directory.resolve("search.json");
    String key =
        cluster
            .runCommand(
                "keys", "create", "search", "--table=shop.allowed", "--output", serviceConfig)
            .assertSuccess()
            .stdout()
            .strip();
    assertThat(Files.readString(serviceConfig))
        .contains(key)
        .doesNotContain(
            cluster.getClientConfig().adminKey(), cluster.getClientConfig().mysql().password());
    assertThat(cluster.runCommand("keys", "list").stdout())
        .contains("search", "shop.allowed")
        .doesNotContain(key);
    String stoppedId = cluster.getReplicas(0).get(0).id();

    try (TidemarkClient client = TidemarkClient.connect(serviceConfig);
        Subscription subscription =
            client.subscribe(
                SubscriptionRequest.builder()
                    .table("shop.allowed")
                    .from(StartPosition.earliest())
                    .build())) {
      Token token = subscription.poll(TestCluster.TIMEOUT).get(0).token();
      assertThat(client.readRow(token, "shop.allowed", Key.of(1))).isNull();
      assertThatThrownBy(() -> client.readRow(token, "shop.denied", Key.of(1)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);

      cluster.killNode(stoppedId);
      cluster.runCommand("keys", "revoke", "search").assertSuccess();
      assertThatThrownBy(
              () ->
                  cluster.waitUntil(
                      "the subscription fails",
                      () -> {
                        subscription.poll(Duration.ZERO);
                        return false;
                      }))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    }

    cluster.start();
    HttpRequest.Builder request =
        cluster.newHttpRequest(stoppedId, "/v1/status").setHeader("Authorization", "Bearer " + key);
    assertThat(cluster.sendHttpRequest(request).statusCode()).isEqualTo(401);
  }

  @Test
  @Tag("external-tools")
  void routesWritersToPrimaryThroughHaproxy() throws Exception {
    int port = TestPorts.reservePort();

    String config =
        cluster
            .runCommand("haproxy-config", "--base-port", port, "--ca-file", getAuthorityFile())
            .assertSuccess()
            .stdout();
    Path configFile = Files.writeString(directory.resolve("haproxy.cfg"), config);
    Process haproxy =
        ChildProcesses.start(
            new ProcessBuilder(
                Launcher.findProgram("haproxy").toString(), "-q", "-f", configFile.toString()));
    try {
      waitUntilProxyReachesPrimary(port);
      cluster.runCommand("switchover", "--shard=0").assertSuccess();
      waitUntilProxyReachesPrimary(port);
      cluster.killNode(cluster.waitForPrimary(0).id());
      waitUntilProxyReachesPrimary(port);
    } finally {
      haproxy.destroyForcibly();
      cluster.start();
    }
  }

  @Test
  @Tag("external-tools")
  void exportsEveryAlertedMetricToPrometheus() throws Exception {
    Path keyFile = Files.writeString(directory.resolve("key"), cluster.getClientConfig().apiKey());
    String config =
        cluster
            .runCommand("prometheus-config", "--key-file", keyFile, "--ca-file", getAuthorityFile())
            .assertSuccess()
            .stdout();
    Files.writeString(directory.resolve("prometheus.yml"), config.replace("15s", "2s"));
    String rules =
        Files.readString(Launcher.PROJECT_DIRECTORY.resolve("deploy/prometheus/alerts.yaml"));
    // This cluster has no consumer group, gateway or archive.
    List<String> expectedNames =
        Pattern.compile("(tidemark|disk)_(?!group_|gateway_|archive_)\\w+")
            .matcher(rules)
            .results()
            .map(match -> '"' + match.group() + '"')
            .toList();
    String address = "127.0.0.1:" + TestPorts.reservePort();
    Process prometheus =
        ChildProcesses.start(
            new ProcessBuilder(
                    Launcher.findProgram("prometheus").toString(),
                    "--config.file=prometheus.yml",
                    "--storage.tsdb.path=data",
                    "--web.listen-address=" + address)
                .directory(directory.toFile())
                .redirectError(new File("target/prometheus.log")));
    try {
      cluster.waitUntil(
          "Prometheus has scraped all nodes",
          () ->
              queryPrometheus(address, "query?query=count(tidemark_raft_term)").contains("\"3\""));
      assertThat(queryPrometheus(address, "label/__name__/values")).contains(expectedNames);
    } finally {
      prometheus.destroyForcibly().waitFor();
    }
  }

  private static String queryPrometheus(String address, String path)
      throws IOException, InterruptedException {
    try {
      return cluster
          .sendHttpRequest(
              HttpRequest.newBuilder(URI.create("http://" + address + "/api/v1/" + path)))
          .body();
    } catch (ConnectException notListeningYet) {
      return "";
    }
  }

  private static Path getAuthorityFile() {
    return CertificateFiles.getAuthorityFile(cluster.getConfig().credentialsDirectory());
  }

  /**
   * Three connections in a row must succeed, because round robin reaches the primary once in three.
   */
  private static void waitUntilProxyReachesPrimary(int port) throws Exception {
    cluster.waitUntil(
        "HAProxy routes only to the primary",
        () -> IntStream.range(0, 3).allMatch(attempt -> canWrite(port)));
  }

  private static boolean canWrite(int port) {
    try (Connection connection = cluster.openConnection("127.0.0.1:" + port);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE IF NOT EXISTS shop.proxied (id INT PRIMARY KEY)");
      return true;
    } catch (SQLException e) {
      return false;
    }
  }
}
