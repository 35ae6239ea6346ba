package io.tidemark.cli.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.CommandException;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Quantities;
import io.tidemark.testkit.fleet.ClockReport;
import io.tidemark.testkit.fleet.WorkerAgent;
import io.tidemark.testkit.fleet.WorkerListener;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.load.BenchReport;
import io.tidemark.testkit.load.LoadRun;
import io.tidemark.testkit.load.LoadSettings;
import io.tidemark.testkit.load.LocalWorker;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.WorkerRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the benchmark, alone or as the coordinator of remote workers. Not thread-safe. */
@Command(
    name = "bench",
    sortOptions = false,
    description =
        "Measure the time from a scheduled commit to its verified read-back. Fails if any answer is wrong or any event is not delivered.")
public final class BenchCommand extends BaseCommand {
  @Mixin private LoadOptions load;

  @Option(names = "--json", description = "Print the full report as JSON.")
  private boolean isJson;

  @Option(
      names = "--client-config",
      paramLabel = "FILE",
      description =
          "Use this cluster, in a new database that is dropped afterwards. Default: a temporary local cluster.")
  private @Nullable Path clientConfigFile;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description =
          "Record the writes, and the events and reads of the first 4 consumers, for 'verify'.")
  private @Nullable Path historyFile;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Generate no load here; coordinate 'bench-worker' processes that connect to this address.")
  private @Nullable String listenAddress;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "With --listen: the number of workers to wait for.")
  private int workerCount;

  @Option(
      names = "--row-cache-mib",
      paramLabel = "N",
      description = "The row cache of each node of the temporary cluster.")
  private @Nullable Integer rowCacheMib;

  @Option(
      names = "--buffer-pool-mib",
      paramLabel = "N",
      description = "MySQL's buffer pool on each node of the temporary cluster.")
  private @Nullable Integer bufferPoolMib;

  @Option(
      names = "--link-limit",
      paramLabel = "SIZE[:TIME]",
      description =
          "Limit what each node of the temporary cluster sends per second, such as 50MiB, during the measured time or its first TIME. Needs iproute2.")
  private @Nullable String linkLimitText;

  @Mixin private ConsumerThreadsOption consumerThreads;

  private final RunClock clock = new RunClock();
  private Callable<?> measuredTimeAction = List::of;

  private record LinkLimit(long bytesPerSecond, long durationMs) {
    static @Nullable LinkLimit parse(@Nullable String text, long measuredMs) {
      if (text == null) {
        return null;
      }
      String[] fields = text.split(":", 2);
      long bytesPerSecond = Quantities.parseBytes(fields[0]);
      if (bytesPerSecond < 1 << 20 || bytesPerSecond > 10L << 30) {
        throw new IllegalArgumentException(
            "--link-limit is " + fields[0] + "; expected 1MiB to 10GiB");
      }
      long durationMs =
          fields.length == 1 ? measuredMs : Quantities.parseDuration(fields[1]).toMillis();
      return new LinkLimit(bytesPerSecond, Math.min(measuredMs, durationMs));
    }
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    checkUsage(
        listenAddress == null
            ? workerCount == 0
            : workerCount >= 1 && workerCount <= WorkerListener.MAX_WORKER_COUNT,
        "--listen and --workers (1 to "
            + WorkerListener.MAX_WORKER_COUNT
            + ") must be given together");
    checkUsage(
        listenAddress == null || (clientConfigFile != null && historyFile == null),
        "--listen requires --client-config and excludes --history");
    checkUsage(
        clientConfigFile == null || (rowCacheMib == null && bufferPoolMib == null),
        "--client-config excludes --row-cache-mib and --buffer-pool-mib");
    checkUsage(
        (rowCacheMib == null || rowCacheMib >= 1) && (bufferPoolMib == null || bufferPoolMib >= 5),
        "--row-cache-mib must be at least 1, and --buffer-pool-mib at least 5");
    checkUsage(
        clientConfigFile == null || linkLimitText == null, "--client-config excludes --link-limit");
    int threadCount = parseArgument(consumerThreads::getThreadCount);
    if (clientConfigFile == null) {
      LoadSettings settings =
          parseArgument(() -> load.createSettings(1, LocalCluster.MAX_SHARD_COUNT));
      LinkLimit linkLimit =
          parseArgument(() -> LinkLimit.parse(linkLimitText, settings.durationMs()));
      if (linkLimit != null && !LinkLimiter.isInOwnNamespace()) {
        int status = LinkLimiter.runInNamespace(getArguments());
        if (status != 0) {
          throw new CommandException("the run in a network namespace ended with status " + status);
        }
        return;
      }
      LinkLimiter limiter = linkLimit == null ? null : new LinkLimiter(linkLimit.bytesPerSecond());
      printProgress("Starting a temporary cluster");
      try (LocalCluster cluster =
          LocalCluster.startTemporary(settings.countShards(), listMysqlOptions(), listSettings())) {
        if (linkLimit != null && limiter != null) {
          List<NodeSpec> nodes = cluster.getDirectory().loadConfig().getNodes();
          measuredTimeAction =
              () -> {
                limiter.limitLinks(nodes);
                Thread.sleep(linkLimit.durationMs());
                limiter.removeLimits();
                return nodes;
              };
        }
        runLocally(ClientConfig.load(cluster.getClientConfigFile()), settings, threadCount);
      }
      return;
    }
    ClientConfig config = ClientConfig.load(clientConfigFile);
    LoadSettings settings =
        parseArgument(() -> load.createSettings(config.shards().size(), config.shards().size()));
    String address = listenAddress;
    if (address == null) {
      runLocally(config, settings, threadCount);
    } else {
      coordinateWorkers(config, settings, parseArgument(() -> HostPort.parse(address)));
    }
  }

  private Map<String, String> listMysqlOptions() {
    return bufferPoolMib == null
        ? Map.of()
        : Map.of("innodb_buffer_pool_size", bufferPoolMib + "M");
  }

  private Map<String, ?> listSettings() {
    return rowCacheMib == null
        ? Map.of()
        : Map.of("read", Map.of("cache_bytes", rowCacheMib + "MiB"));
  }

  private void runLocally(ClientConfig config, LoadSettings settings, int threadCount)
      throws IOException, InterruptedException {
    checkUsage(
        historyFile == null || settings.traffic().isEmpty(), "--history excludes --workload mixed");
    try (HistoryWriter history = historyFile == null ? null : new HistoryWriter(historyFile);
        LocalWorker worker = new LocalWorker(config, WorkerRole.BOTH, threadCount, clock, history);
        LoadRun run = new LoadRun(config, settings, List.of(worker), clock, history)) {
      printReport(executeRun(run, config, settings), null);
    }
  }

  private void coordinateWorkers(ClientConfig config, LoadSettings settings, HostPort address)
      throws IOException, InterruptedException {
    printProgress("Waiting for " + workerCount + " workers on " + address);
    try (WorkerListener listener = new WorkerListener(address.resolve(), config, clock);
        LoadRun run =
            new LoadRun(
                config,
                settings,
                listener.awaitWorkers(workerCount, WorkerAgent.START_TIMEOUT),
                clock,
                null)) {
      BenchReport report = executeRun(run, config, settings);
      printReport(report, listener.getClockReport());
    }
  }

  private BenchReport executeRun(LoadRun run, ClientConfig config, LoadSettings settings)
      throws IOException, InterruptedException {
    ConsumerKeys keys = new ConsumerKeys(config, this::printProgress);
    try {
      keys.createKeys(run.getSchema().database(), settings.scenario().resumedConsumerCount());
      run.prepareRun();
      return run.executeRun(measuredTimeAction);
    } finally {
      keys.revokeKeys();
    }
  }

  private void printReport(BenchReport report, @Nullable ClockReport clockReport) {
    if (isJson) {
      ObjectNode json = Json.MAPPER.valueToTree(report);
      printResult(json.set("clock", Json.MAPPER.valueToTree(clockReport)).toString());
    } else {
      printResult(report.formatText().stripTrailing());
      if (clockReport != null) {
        printResult(
            "clock error   at most "
                + clockReport.maxErrorMs()
                + " ms per worker; round trip "
                + clockReport.roundTripMs()
                + " ms");
      }
    }
    checkPassed(report);
    if (report.commitMs().count() == 0) {
      throw new CommandException(
          "no write of the measured time was committed, so there are no latencies; "
              + report.counts().unsentWrites()
              + " writes were not sent");
    }
  }

  static void checkPassed(BenchReport report) {
    if (!report.hasPassed()) {
      throw new CommandException(
          report.wrongCount()
              + " wrong answers and "
              + report.counts().incompleteStreams()
              + " incomplete streams"
              + report.violations().stream()
                  .findFirst()
                  .map(violation -> "; the first: " + violation)
                  .orElse(""));
    }
  }
}
