package io.tidemark.it.operator;

import io.tidemark.client.ClientConfig;
import io.tidemark.it.support.BundleCluster;
import io.tidemark.it.support.Launcher;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** HAProxy, Prometheus and a Python subscriber, each configured once. Not thread-safe. */
final class TopologyTools implements AutoCloseable {
  private static final String PYTHON_SUBSCRIBER =
      """
      import sys, tidemark
      with tidemark.Client(sys.argv[1]) as client:
          subscription = client.subscribe(["shop.orders"])
          print("started", flush=True)
          for events in subscription:
              for row in client.read_rows([event for event in events if event.key]):
                  print(row["id"], flush=True)
      """;

  private final BundleCluster cluster;
  private final ClientConfig config;
  private final Path directory;
  private final List<Process> processes = new ArrayList<>();
  private final int proxyPort = TestPorts.reserveRange(2);
  private final String prometheusAddress = "127.0.0.1:" + TestPorts.reservePort();

  TopologyTools(BundleCluster cluster, Path clientFile) throws IOException {
    this.cluster = cluster;
    config = ClientConfig.load(clientFile);
    directory = Files.createDirectory(clientFile.resolveSibling("tools"));
    Files.copy(clientFile, directory.resolve("client.json"));
  }

  void startTools() throws Exception {
    startHaproxy();
    startPrometheus();
    ProcessBuilder python =
        new ProcessBuilder(
            System.getenv().getOrDefault("PYTHON", "/usr/bin/python3"),
            "-B",
            "-c",
            PYTHON_SUBSCRIBER,
            "client.json");
    python.environment().put("PYTHONPATH", Launcher.PROJECT_DIRECTORY + "/client-python");
    startProcess("python", python.redirectOutput(directory.resolve("orders").toFile()));
    cluster.waitUntil("Python subscribes", () -> Files.size(directory.resolve("orders")) > 0);
  }

  Set<Long> readPythonOrderIds() throws IOException {
    return Files.readAllLines(directory.resolve("orders")).stream()
        .skip(1)
        .map(Long::valueOf)
        .collect(Collectors.toSet());
  }

  /** Returns whether HAProxy's port of {@code shard} reaches a writable server. */
  boolean canWriteThroughProxy(int shard) {
    var account = config.mysql();
    var endpoint =
        new MysqlEndpoint("127.0.0.1", proxyPort + shard, account.user(), account.password(), true);
    try (Connection connection = endpoint.openConnection();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT @@GLOBAL.read_only")) {
      return result.next() && !result.getBoolean(1);
    } catch (SQLException e) {
      return false;
    }
  }

  /** Returns whether Prometheus scrapes {@code nodeId} on {@code host}. */
  boolean isScraped(String nodeId, String host) {
    String query = "up{node='%s', instance=~'%s:.*'} == 1".formatted(nodeId, host);
    String url =
        "http://%s/api/v1/query?query=%s"
            .formatted(prometheusAddress, URLEncoder.encode(query, StandardCharsets.UTF_8));
    try (var response = URI.create(url).toURL().openStream()) {
      return Json.MAPPER.readTree(response).at("/data/result").size() == 1;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() {
    for (Process process : processes) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }
  }

  private void startHaproxy() throws Exception {
    Path pidFile = directory.resolve("haproxy.pid");
    startProcess(
        "haproxy-config",
        Launcher.createProcessBuilder(
            "haproxy-config",
            "--client-config=client.json",
            "--base-port=" + proxyPort,
            "--follow=haproxy.cfg",
            "--",
            "sh",
            "-c",
            "kill -USR2 $(cat haproxy.pid)"));
    cluster.waitUntil("haproxy.cfg exists", () -> Files.exists(directory.resolve("haproxy.cfg")));
    Process haproxy =
        startProcess(
            "haproxy",
            new ProcessBuilder(
                Launcher.findProgram("haproxy").toString(), "-W", "-f", "haproxy.cfg"));
    // The master process handles the signal only once it has started its worker.
    cluster.waitUntil("HAProxy reaches shard 0", () -> canWriteThroughProxy(0));
    Files.writeString(pidFile, Long.toString(haproxy.pid()));
  }

  private void startPrometheus() throws Exception {
    Path keyFile = Files.writeString(directory.resolve("key"), config.apiKey());
    String text =
        cluster.runCommand("prometheus-config", "--key-file", keyFile).assertSuccess().stdout();
    Files.writeString(directory.resolve("prometheus.yml"), text.replace("15s", "1s"));
    startProcess(
        "prometheus",
        new ProcessBuilder(
            Launcher.findProgram("prometheus").toString(),
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            "--web.listen-address=" + prometheusAddress));
  }

  private Process startProcess(String name, ProcessBuilder builder) throws Exception {
    Path logFile = cluster.getLogFile(Path.of(name)).toAbsolutePath();
    Process process =
        ChildProcesses.start(builder.directory(directory.toFile()).redirectError(logFile.toFile()));
    processes.add(process);
    return process;
  }
}
