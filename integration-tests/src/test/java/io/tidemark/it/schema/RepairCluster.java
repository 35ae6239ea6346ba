package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ComparisonStatus;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.supervisor.MysqlConfigs;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A cluster of one shard whose copies a test can damage and repair. Thread-safe. */
public record RepairCluster(TestCluster cluster) {
  /** Runs {@code statements} on one node without logging them. */
  public void damageCopy(String nodeId, String... statements) throws Exception {
    waitUntilApplied(nodeId);
    damageCopy(cluster.getStatus(nodeId), statements);
  }

  /** Like {@link #damageCopy(String, String...)}, for a node that has applied the log. */
  void damageCopy(NodeStatus node, String... statements) throws Exception {
    String nodeId = node.id();
    boolean isReplica = node.role() == NodeRole.REPLICA;
    try (Connection connection = openNodeConnection(nodeId);
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("SET sql_log_bin = 0, foreign_key_checks = 0");
      if (isReplica) {
        // The node would restart a replica that it finds writable.
        cluster.signalNode(nodeId, "STOP");
        statement.execute("SET GLOBAL super_read_only = 0");
      }
      try {
        for (String sql : statements) {
          statement.execute(sql);
        }
      } finally {
        if (isReplica) {
          statement.execute("SET GLOBAL super_read_only = 1");
          cluster.signalNode(nodeId, "CONT");
        }
      }
      statement.execute("FLUSH LOCAL ENGINE LOGS");
    }
  }

  void damagePrimary(String... statements) throws Exception {
    damageCopy(getPrimaryId(), statements);
  }

  MysqlEndpoint getNodeEndpoint(String nodeId) {
    Path configFile = cluster.getLocalCluster().getDirectory().getConfigFile();
    return MysqlConfigs.createNodeEndpoint(NodeConfig.load(configFile, nodeId));
  }

  Connection openNodeConnection(String nodeId) throws SQLException {
    return getNodeEndpoint(nodeId).openConnection(Map.of("allowMultiQueries", "true"));
  }

  String getPrimaryId() throws IOException, InterruptedException {
    return cluster.waitForPrimary(0).id();
  }

  /** Runs a command in this JVM, which saves the start of another. */
  public CommandResult runCommand(String... arguments) {
    String[] allArguments = Arrays.copyOf(arguments, arguments.length + 1);
    allArguments[arguments.length] = "--client-config=" + cluster.getClientConfigFile();
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    int exitStatus =
        Main.createCommandLine(allArguments)
            .setOut(new PrintWriter(stdout))
            .setErr(new PrintWriter(stderr))
            .execute(allArguments);
    return new CommandResult(exitStatus, stdout.toString(), stderr.toString());
  }

  void repairTable(String table, String sourceId) {
    runCommand("repair", "--shard=0", "--table=" + table, "--from=" + sourceId, "--timeout=120s")
        .assertSuccess();
  }

  /** Waits until no copy has a mark, and asserts that {@code check} then finds the copies equal. */
  public void waitUntilEqual() throws IOException, InterruptedException {
    cluster.waitUntil(
        "all nodes serve without a quarantine",
        () -> {
          List<NodeStatus> statuses = cluster.getStatuses();
          return StatusReport.isHealthy(statuses)
              && statuses.stream().allMatch(node -> node.quarantinedTables().isEmpty());
        });
    runCommand("check").assertSuccess();
  }

  ComparisonStatus getComparisonStatus() throws IOException, InterruptedException {
    return Objects.requireNonNullElse(
        cluster.waitForPrimary(0).comparison(), new ComparisonStatus(null, List.of()));
  }

  void waitUntilComparedSince(Instant time) throws IOException, InterruptedException {
    cluster.waitUntil(
        "all tables have been compared since " + time,
        () ->
            Optional.ofNullable(getComparisonStatus().comparedAt())
                .map(Instant::parse)
                .filter(time::isBefore)
                .isPresent());
  }

  void waitUntilUndecided(String... tables) throws IOException, InterruptedException {
    cluster.waitUntil(
        "the undecided tables are " + List.of(tables),
        () -> getComparisonStatus().undecidedTables().equals(List.of(tables)));
  }

  double readMetric(String nodeId, String name) throws IOException, InterruptedException {
    return cluster.readMetric(nodeId, name);
  }

  double readMetric(HttpRequest.Builder request, String name)
      throws IOException, InterruptedException {
    return cluster
        .sendHttpRequest(request)
        .body()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .findFirst()
        .orElseThrow();
  }

  Token getToken() throws Exception {
    try (TidemarkClient client = cluster.connectClient()) {
      return cluster.getCommitToken(client, 0);
    }
  }

  /** Asserts that the events after {@code start} add up to each copy's rows and token reads. */
  void assertEventsMatchCopies(Token start) throws Exception {
    cluster.executeSql(0, "CREATE DATABASE end_marker", "DROP DATABASE end_marker");
    try (TidemarkClient client = cluster.connectClient();
        Subscription subscription =
            client.subscribe(SubscriptionRequest.builder().from(start).build())) {
      Token end = cluster.getCommitToken(client, 0);
      ShardMirror mirror = new ShardMirror(client);
      String lastDdl = null;
      // The last transaction can be a marker without events, which only a heartbeat passes.
      for (Token delivered = start; end.isAfter(delivered); ) {
        EventBatch batch = Objects.requireNonNull(subscription.pollBatch(TestCluster.TIMEOUT));
        delivered = batch.resumeToken();
        for (ChangeEvent event : batch.events()) {
          if (event.operation() == Operation.DDL) {
            lastDdl = event.ddl();
          } else {
            mirror.applyEvent(event);
          }
        }
      }
      assertThat(lastDdl).contains("DROP DATABASE end_marker");
      for (NodeStatus node : cluster.getStatuses()) {
        new CopyVerifier(cluster, node, end).assertEqualTo(mirror);
      }
    }
  }

  /** Returns the content of the files of overwritten rows on all nodes, and deletes them. */
  String takeSavedRows() throws IOException {
    StringBuilder content = new StringBuilder();
    for (NodeSpec node : cluster.getConfig().shards().get(0).nodes()) {
      try (Stream<Path> files =
          Files.list(Files.createDirectories(node.dataDirectory().resolve("repairs")))) {
        for (Path file : files.toList()) {
          content.append(Files.readString(file));
          Files.delete(file);
        }
      }
    }
    return content.toString();
  }

  /** Runs the files of overwritten rows on the primary, and deletes them. */
  void restoreSavedRows() throws Exception {
    try (Connection connection = openNodeConnection(getPrimaryId());
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(takeSavedRows() + "DO 0");
    }
  }

  private void waitUntilApplied(String nodeId) throws IOException, InterruptedException {
    long position = cluster.waitForPrimary(0).durablePosition();
    cluster.waitUntil(
        nodeId + " has applied the log",
        () ->
            Objects.requireNonNullElse(cluster.getStatus(nodeId).visiblePosition(), -1L)
                >= position);
  }
}
