package io.tidemark.it.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTls;
import io.tidemark.client.TidemarkClient;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.config.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A temporary cluster of real node and MySQL processes. Closing it kills them, copies their logs to
 * {@code target/cluster-logs} and deletes their data. Thread-safe.
 */
public final class TestCluster implements AutoCloseable {
  /** The limit of every wait. It is generous, because tests also run on two busy cores. */
  public static final Duration TIMEOUT = Duration.ofSeconds(120);

  private final LocalCluster cluster;
  private final HttpClient httpClient;

  private TestCluster(LocalCluster cluster) {
    this.cluster = cluster;
    this.httpClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(ClientTls.createSslContext(getClientConfig()))
            .build();
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Starts a cluster with default settings, and waits until all of its nodes serve. */
  public static TestCluster start(int shardCount) throws IOException, InterruptedException {
    return builder().shardCount(shardCount).start();
  }

  /** Starts the nodes that have no process, and waits until all nodes serve. */
  public void start() throws IOException, InterruptedException {
    cluster.start();
    waitUntilHealthy();
  }

  public LocalCluster getLocalCluster() {
    return cluster;
  }

  /** Returns the value for {@code --data-dir}. */
  public Path getDirectory() {
    return cluster.getDirectory().path();
  }

  public ClusterConfig getConfig() {
    return cluster.getDirectory().loadConfig();
  }

  public Path getClientConfigFile() {
    return cluster.getClientConfigFile();
  }

  public ClientConfig getClientConfig() {
    return cluster.getAdminClient().getConfig();
  }

  public Path getLogFile(String nodeId) {
    return cluster.getLogFile(nodeId);
  }

  public List<NodeStatus> getStatuses() throws IOException, InterruptedException {
    return cluster.getStatuses();
  }

  /** Returns each node's role, term and process ids, which an election or a restart changes. */
  public List<String> describeNodes() throws IOException, InterruptedException {
    return getStatuses().stream()
        .map(
            node ->
                "%s term %s pids %s %s"
                    .formatted(node.role(), node.term(), node.pid(), node.mysqlPid()))
        .toList();
  }

  public NodeStatus getStatus(String nodeId) {
    return cluster.getAdminClient().fetchStatus(nodeId);
  }

  /** Returns the nodes of {@code shard} that are replicas now. */
  public List<NodeStatus> getReplicas(int shard) throws InterruptedException {
    return cluster.getAdminClient().fetchStatuses(shard).stream()
        .filter(status -> status.role() == NodeRole.REPLICA)
        .toList();
  }

  public NodeStatus waitForPrimary(int shard) throws IOException, InterruptedException {
    List<NodeStatus> primaries = new ArrayList<>();
    waitUntil(
        "shard " + shard + " has a primary",
        () -> cluster.getAdminClient().findPrimary(shard).map(primaries::add).isPresent());
    return primaries.get(0);
  }

  /** Waits until every shard has one primary and two replicas. */
  public void waitUntilHealthy() throws IOException, InterruptedException {
    waitUntil("all nodes serve", () -> StatusReport.isHealthy(getStatuses()));
  }

  /** Waits for {@code condition}, or fails the test with {@code description} and the statuses. */
  public void waitUntil(String description, Polling.Condition condition)
      throws IOException, InterruptedException {
    if (!Polling.waitUntil(TIMEOUT, condition)) {
      throw new AssertionError(
          "timeout while waiting until "
              + description
              + " in "
              + getDirectory()
              + ":\n"
              + StatusReport.formatTable(getStatuses()));
    }
  }

  /** Moves the primary of shard 0 to {@code nodeId}, unless it is there. */
  public void switchOver(String nodeId) throws IOException, InterruptedException {
    waitUntilHealthy();
    runCommand("switchover", "--shard", 0, "--to", nodeId).assertSuccess();
  }

  /** Starts the node's process, without waiting for it to serve. */
  public void startNode(String nodeId) throws IOException, InterruptedException {
    cluster.startNode(nodeId);
  }

  /** Sends SIGTERM, and waits for the end of the node and its MySQL server. */
  public void stopNode(String nodeId) throws IOException, InterruptedException {
    cluster.stopNode(nodeId);
  }

  /** Sends SIGKILL, and waits for the end of the node and its MySQL server. */
  public void killNode(String nodeId) throws IOException, InterruptedException {
    cluster.killNode(nodeId);
  }

  /** Sends a signal such as {@code STOP} or {@code CONT} to the node's JVM. */
  public void signalNode(String nodeId, String signalName)
      throws IOException, InterruptedException {
    Signals.sendSignal(cluster.findProcess(nodeId).orElseThrow(), signalName);
  }

  /** Sends a signal to the node's MySQL server. */
  public void signalMysql(String nodeId, String signalName)
      throws IOException, InterruptedException {
    Signals.sendSignal(cluster.findMysqlProcess(nodeId).orElseThrow(), signalName);
  }

  public TidemarkClient connectClient() {
    return TidemarkClient.connect(getClientConfig());
  }

  public Connection openPrimaryConnection(int shard)
      throws IOException, InterruptedException, SQLException {
    return openConnection(waitForPrimary(shard).mysqlAddress());
  }

  /** Connects to {@code host:port} with the application's account, over TLS. */
  public Connection openConnection(String mysqlAddress) throws SQLException {
    Credentials credentials = Credentials.load(getConfig().credentialsDirectory());
    return DriverManager.getConnection(
        "jdbc:mysql://" + mysqlAddress + "/?sslMode=REQUIRED&socketTimeout=" + TIMEOUT.toMillis(),
        credentials.applicationUser(),
        credentials.applicationPassword());
  }

  /** Runs {@code statements} in order on one new connection to the primary of {@code shard}. */
  public void executeSql(int shard, String... statements)
      throws IOException, InterruptedException, SQLException {
    try (Connection connection = openPrimaryConnection(shard);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Returns a token that covers every commit of {@code shard} so far. */
  public Token getCommitToken(TidemarkClient client, int shard) throws Exception {
    try (Connection connection = openPrimaryConnection(shard);
        ResultSet result = connection.createStatement().executeQuery("SELECT @@gtid_executed")) {
      assertThat(result.next()).isTrue();
      return client.waitForGtidAsync(shard, result.getString(1), TIMEOUT).get().token();
    }
  }

  /** Returns the rows of {@code query} on {@code node}, each with its values joined by spaces. */
  public List<String> queryRows(NodeStatus node, String query) throws IOException {
    return queryRows(node, "information_schema", query);
  }

  /** Like {@link #queryRows(NodeStatus, String)}, with a default database. */
  public List<String> queryRows(NodeStatus node, String database, String query) throws IOException {
    try (Connection connection = openConnection(node.mysqlAddress())) {
      connection.setCatalog(database);
      ResultSet result = connection.createStatement().executeQuery(query);
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringJoiner row = new StringJoiner(" ");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
      return rows;
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** Asserts the {@link #queryRows} of each copy of a single shard, once it has applied the log. */
  public void assertAllCopiesReturn(String query, String... expectedRows)
      throws IOException, InterruptedException {
    waitUntilHealthy();
    long position = waitForPrimary(0).durablePosition();
    for (NodeStatus node : getStatuses()) {
      waitUntil(
          node.id() + " has applied the log",
          () ->
              Objects.requireNonNullElse(getStatus(node.id()).visiblePosition(), -1L) >= position);
      assertThat(queryRows(node, query))
          .as("%s on %s", query, node.id())
          .containsExactlyInAnyOrder(expectedRows);
    }
  }

  /** Returns an HTTP client that trusts the cluster's certificate authority. */
  public HttpClient getHttpClient() {
    return httpClient;
  }

  /** Returns a request to one node that carries the API key. */
  public HttpRequest.Builder newHttpRequest(String nodeId, String pathAndQuery) {
    return HttpRequest.newBuilder(
            URI.create(cluster.getAdminClient().getNode(nodeId).httpUrl() + pathAndQuery))
        .timeout(TIMEOUT)
        .header("Authorization", "Bearer " + getClientConfig().apiKey());
  }

  public HttpResponse<String> sendHttpRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  public HttpResponse<String> postJson(String nodeId, String path, String body)
      throws IOException, InterruptedException {
    return sendHttpRequest(
        newHttpRequest(nodeId, path).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  /**
   * Runs {@code bin/tidemark} with {@code arguments} and this cluster's {@code --client-config}.
   */
  public CommandResult runCommand(Object... arguments) throws IOException, InterruptedException {
    ProcessBuilder builder = Launcher.createProcessBuilder(arguments);
    builder.command().add("--client-config=" + getClientConfigFile());
    return Launcher.runProcess(builder);
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      Path logDirectory =
          Files.createDirectories(
              Path.of("target", "cluster-logs").resolve(getDirectory().getFileName()));
      try (Stream<Path> logFiles =
          Files.list(Files.createDirectories(getDirectory().resolve("logs")))) {
        for (Path logFile : logFiles.toList()) {
          Files.copy(logFile, logDirectory.resolve(logFile.getFileName()));
        }
      }
    }
  }

  /** Configures a {@link TestCluster}. Not thread-safe. */
  public static final class Builder {
    private final Map<String, String> mysqlOptions =
        new LinkedHashMap<>(Map.of("innodb_redo_log_capacity", "100M"));
    private final Map<String, Object> settings = new LinkedHashMap<>();
    private final List<String> nodeJavaOptions =
        new ArrayList<>(
            List.of(
                "-Xmx512m",
                // The optimizing compiler nearly doubles the CPU time of a start.
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount="
                    + Math.min(4, Runtime.getRuntime().availableProcessors())));
    private Function<ClusterConfig, ClusterConfig> configEditor = Function.identity();
    private int shardCount = 1;

    private Builder() {
      // Tests attribute each change of a primary to their own steps.
      setting("placement.balance_after", "0s");
    }

    public Builder shardCount(int count) {
      shardCount = count;
      return this;
    }

    /**
     * Adds JVM options of the nodes; they override the defaults of a 512 MiB heap, 4 cores and
     * {@code -XX:TieredStopAtLevel=1}.
     */
    public Builder nodeJavaOptions(String... options) {
      nodeJavaOptions.addAll(List.of(options));
      return this;
    }

    public Builder mysqlOption(String name, String value) {
      mysqlOptions.put(name, value);
      return this;
    }

    /** Overrides a setting, such as {@code consensus.retention_bytes}. */
    @SuppressWarnings("unchecked") // Only this method fills the nested maps.
    public Builder setting(String dottedKey, Object value) {
      String[] keys = dottedKey.split("\\.");
      Map<String, Object> section = settings;
      for (int index = 0; index < keys.length - 1; index++) {
        section =
            (Map<String, Object>)
                section.computeIfAbsent(keys[index], key -> new LinkedHashMap<>());
      }
      section.put(keys[keys.length - 1], value.toString());
      return this;
    }

    /** Edits the generated configuration before any node starts. */
    public Builder configure(UnaryOperator<ClusterConfig> editor) {
      configEditor = configEditor.andThen(editor);
      return this;
    }

    /** Makes the HTTP and binary listeners use TLS, which requires binding all interfaces. */
    public Builder clientTls() {
      return configure(config -> config.mapNodes(node -> node.withHosts(node.host(), "0.0.0.0")));
    }

    /** Writes the cluster's files and starts no node. */
    public TestCluster create() throws IOException {
      Path directory = Files.createTempDirectory("tidemark-it-");
      LocalCluster.initialize(
          directory, shardCount, TestPorts.reserveRange(shardCount * LocalCluster.PORTS_PER_SHARD));
      ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
      ClusterConfig generated = clusterDirectory.loadConfig();
      generated
          .mysqlOptions()
          .asMap()
          .forEach((name, value) -> mysqlOptions.putIfAbsent(name, value.asString()));
      ClusterConfig config =
          new ClusterConfig(
              generated.credentialsDirectory(),
              generated.markerDirectory(),
              ConfigValue.of(mysqlOptions),
              ConfigValue.of(settings),
              generated.shards());
      configEditor.apply(config).save(clusterDirectory.getConfigFile());
      clusterDirectory.writeDerivedFiles();
      LocalCluster cluster = LocalCluster.openTemporary(directory);
      cluster.setNodeJavaOptions(nodeJavaOptions);
      return new TestCluster(cluster);
    }

    /** Creates the cluster, and waits until all of its nodes serve. */
    public TestCluster start() throws IOException, InterruptedException {
      TestCluster cluster = create();
      try {
        cluster.start();
        return cluster;
      } catch (IOException | InterruptedException | RuntimeException | AssertionError e) {
        cluster.close();
        throw e;
      }
    }
  }

  /** Returns the first sample of {@code nodeId} whose line starts with {@code prefix}. */
  public double readMetric(String nodeId, String prefix) throws IOException, InterruptedException {
    return sendHttpRequest(newHttpRequest(nodeId, "/metrics"))
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(line.lastIndexOf(' ')).replace("Inf", "Infinity"))
        .mapToDouble(Double::parseDouble)
        .findFirst()
        .orElseThrow();
  }
}
