package io.tidemark.cli.bench;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.cli.support.TextTable;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.config.Credentials;
import io.tidemark.testkit.check.FaultImpact;
import io.tidemark.testkit.check.HistoryChecker;
import io.tidemark.testkit.check.Verdict;
import io.tidemark.testkit.demo.RawBinlogReader;
import io.tidemark.testkit.demo.SqlReadBackConsumer;
import io.tidemark.testkit.history.History;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.load.BenchReport;
import io.tidemark.testkit.load.LoadRun;
import io.tidemark.testkit.load.LoadSettings;
import io.tidemark.testkit.load.LocalWorker;
import io.tidemark.testkit.load.Percentiles;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.Tasks;
import io.tidemark.testkit.load.Worker;
import io.tidemark.testkit.load.WorkerRole;
import io.tidemark.testkit.workload.BenchSchema;
import io.tidemark.testkit.workload.WorkloadKind;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Shows stale read-backs, token reads and a failover on a temporary cluster. Not thread-safe. */
@Command(
    name = "demo",
    description =
        "Compare raw binlog consumers with Tidemark on a temporary cluster, then kill its primary.")
public final class DemoCommand extends BaseCommand {
  private static final Duration SLEEP = Duration.ofSeconds(1);
  private static final Duration WARMUP = Duration.ofSeconds(4);
  private static final Duration COMPARISON_DURATION = Duration.ofSeconds(8);
  private static final Duration FAILOVER_DURATION = Duration.ofSeconds(10);
  private static final Duration KILL_DELAY = Duration.ofSeconds(3);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final int ORDER_COUNT = 20_000;

  private final int ratePerSecond =
      Math.min(1000, 100 * Runtime.getRuntime().availableProcessors());
  private final RunClock clock = new RunClock();

  @Override
  protected void run() throws IOException, InterruptedException, SQLException {
    // The demo prints its own progress instead of the clients' logs.
    System.setProperty("org.slf4j.simpleLogger.log.io.tidemark", "error");
    printProgress("Starting one shard: three nodes, each with its own MySQL server");
    try (LocalCluster cluster = LocalCluster.startTemporary(1)) {
      waitUntilHealthy(cluster);
      ClientConfig config = ClientConfig.load(cluster.getClientConfigFile());
      printProgress(
          "Writing "
              + ratePerSecond
              + " orders a second; three consumers read each one back from a replica");
      try (LocalWorker worker = createWorker(config, null);
          LoadRun run = createRun(config, worker, WorkloadKind.SINGLE_ROW, WARMUP, null)) {
        run.prepareRun();
        BenchCommand.checkPassed(run.executeRun());
      }
      compareConsumers(cluster, config);
      showFailover(cluster, config);
      printProgress("Deleting the cluster");
    }
  }

  private void compareConsumers(LocalCluster cluster, ClientConfig config)
      throws IOException, InterruptedException, SQLException {
    try (LocalWorker worker = createWorker(config, null);
        LoadRun run =
            createRun(config, worker, WorkloadKind.SINGLE_ROW, COMPARISON_DURATION, null)) {
      run.prepareRun();
      TableName orders = run.getSchema().getTable(BenchSchema.ORDERS);
      MysqlEndpoint replica = findEndpoint(cluster, NodeRole.REPLICA);
      try (var immediate = new SqlReadBackConsumer(replica, orders, Duration.ZERO, clock);
          var delayed = new SqlReadBackConsumer(replica, orders, SLEEP, clock);
          var binlog =
              new RawBinlogReader(
                  findEndpoint(cluster, NodeRole.PRIMARY), orders, List.of(immediate, delayed))) {
        BenchReport report = run.executeRun();
        binlog.awaitEnd();
        TextTable table = new TextTable("CONSUMER", "READ-BACKS", "STALE", "P50", "P99");
        addRow(table, "raw binlog", immediate.awaitResult());
        addRow(table, "raw binlog + 1 s sleep", delayed.awaitResult());
        addRow(
            table,
            "Tidemark",
            new SqlReadBackConsumer.Result(report.readBackMs(), report.wrongCount()));
        printResult("\n" + table + "\n");
        BenchCommand.checkPassed(report);
      }
    }
  }

  private void showFailover(LocalCluster cluster, ClientConfig config)
      throws IOException, InterruptedException {
    Path historyFile = cluster.getDirectory().path().resolve("history.ndjson");
    BenchReport report;
    try (HistoryWriter history = new HistoryWriter(historyFile);
        LocalWorker worker = createWorker(config, history);
        LoadRun run = createRun(config, worker, WorkloadKind.ORDERS, FAILOVER_DURATION, history)) {
      printProgress(
          "Writing orders, payments and shipments, and recording every write, event and read");
      run.prepareRun();
      Future<BenchReport> load = Tasks.startTask("demo-load", run::executeRun);
      Thread.sleep(KILL_DELAY.toMillis());
      String primaryId = findNode(cluster, NodeRole.PRIMARY).id();
      printProgress("Killing the primary " + primaryId + " with SIGKILL, then restarting it");
      long killTimeUs = clock.getTimeUs();
      cluster.killNode(primaryId);
      Polling.waitUntil(
          RECOVERY_TIMEOUT,
          () -> StatusReport.findShardsWithoutPrimary(cluster.getStatuses()).isEmpty());
      cluster.startNode(primaryId);
      waitUntilHealthy(cluster);
      history.append(new HistoryRecord.Fault(0, "kill the primary", killTimeUs, clock.getTimeUs()));
      report = Tasks.awaitResult(load);
    }
    History history = History.ofFile(historyFile);
    FaultImpact impact = FaultImpact.measureFaults(history).get(0);
    printResult(
        "\n%s took over. Commits paused for %d ms and events for %d ms.\n"
            .formatted(
                findNode(cluster, NodeRole.PRIMARY).id(),
                impact.commitPauseMs(),
                impact.eventPauseMs()));
    Verdict verdict = HistoryChecker.checkHistory(history, HistoryChecker.DEFAULT_MAX_DELAY);
    printResult(verdict.formatText());
    VerifyCommand.checkPassed(verdict);
    BenchCommand.checkPassed(report);
  }

  private LocalWorker createWorker(ClientConfig config, @Nullable HistoryWriter history) {
    return new LocalWorker(config, WorkerRole.BOTH, 1, clock, history);
  }

  private LoadRun createRun(
      ClientConfig config,
      Worker worker,
      WorkloadKind workload,
      Duration duration,
      @Nullable HistoryWriter history) {
    LoadSettings settings =
        new LoadSettings(
            workload,
            Set.of(),
            List.of((double) ratePerSecond),
            1,
            0,
            duration.toMillis(),
            ORDER_COUNT,
            LoadSettings.DEFAULT_KEY_SKEW,
            LoadSettings.getDefaultWriterCount(ratePerSecond),
            LoadSettings.ColdReads.NONE,
            /* keysOnly= */ false,
            Set.of(),
            ThreadLocalRandom.current().nextLong());
    return new LoadRun(config, settings, List.of(worker), clock, history);
  }

  private static void addRow(TextTable table, String name, SqlReadBackConsumer.Result result) {
    Percentiles latency = result.latency();
    table.addRow(
        name,
        latency.count(),
        result.staleCount(),
        String.format(Locale.ROOT, "%.1f ms", latency.p50()),
        String.format(Locale.ROOT, "%.1f ms", latency.p99()));
  }

  /** Uses the node's account, because no other account may read the binlog. */
  private static MysqlEndpoint findEndpoint(LocalCluster cluster, NodeRole role)
      throws IOException, InterruptedException {
    HostPort address = HostPort.parse(findNode(cluster, role).mysqlAddress());
    Credentials credentials =
        Credentials.load(cluster.getDirectory().loadConfig().credentialsDirectory());
    return new MysqlEndpoint(
        address.host(), address.port(), MysqlAccounts.NODE_USER, credentials.nodePassword());
  }

  private static NodeStatus findNode(LocalCluster cluster, NodeRole role)
      throws IOException, InterruptedException {
    return cluster.getStatuses().stream()
        .filter(status -> status.role() == role)
        .findFirst()
        .orElseThrow(() -> new CommandException("the shard has no " + role));
  }

  private static void waitUntilHealthy(LocalCluster cluster)
      throws IOException, InterruptedException {
    if (!Polling.waitUntil(RECOVERY_TIMEOUT, () -> StatusReport.isHealthy(cluster.getStatuses()))) {
      throw new CommandException(
          "not all nodes serve:\n" + StatusReport.formatTable(cluster.getStatuses()));
    }
  }
}
