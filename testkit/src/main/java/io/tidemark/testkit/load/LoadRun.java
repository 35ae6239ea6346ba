package io.tidemark.testkit.load;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.check.LogSummary;
import io.tidemark.testkit.check.Violations;
import io.tidemark.testkit.cluster.NodeHttp;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.workload.BenchSchema;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates one run: it creates the tables, divides the load among workers, and checks their
 * results against each other and against the copies. Closing it drops the tables. Not thread-safe.
 */
public final class LoadRun implements AutoCloseable {

  private static final Logger LOGGER = LoggerFactory.getLogger(LoadRun.class);

  /** Lets every worker receive the window and start its threads before the first write is due. */
  private static final long START_DELAY_US = RunClock.SECOND_US / 2;

  private final LoadSettings settings;
  private final List<? extends Worker> workers;
  private final RunClock clock;
  private final @Nullable HistoryWriter history;
  private final List<Integer> shards;
  private final RunDatabase database;
  private final ServerMetrics metrics;

  /** Creates a run. The caller closes {@code workers} and {@code history} afterwards. */
  public LoadRun(
      ClientConfig config,
      LoadSettings settings,
      List<? extends Worker> workers,
      RunClock clock,
      @Nullable HistoryWriter history) {
    this.settings = settings;
    this.workers = List.copyOf(workers);
    this.clock = clock;
    this.history = history;
    shards = IntStream.range(0, settings.countShards()).boxed().toList();

    metrics =
        new ServerMetrics(
            new NodeHttp(config),
            shards.stream().flatMap(shard -> config.getNodes(shard).stream()).toList());
    database = new RunDatabase(config, settings.traffic());
  }

  /** Returns the run's tables. */
  public BenchSchema getSchema() {
    return database.getSchema();
  }

  /** Loads the tables, prepares the workers and returns each shard's start token. */
  public List<Token> prepareRun() throws IOException, InterruptedException {
    List<? extends Worker> writers = selectWorkers(WorkerRole.WRITER, shards.size());
    List<? extends Worker> consumers = selectWorkers(WorkerRole.CONSUMER, settings.consumerCount());
    if (history != null) {
      history.append(
          new HistoryRecord.Header(HistoryRecord.Header.VERSION, settings.listInitialRowCounts()));
    }
    LOGGER.info(
        "Loading {} orders per shard into {}", settings.orderCount(), getSchema().database());
    List<Token> startTokens =
        Tasks.mapInParallel(
            shards, shard -> database.createTables(shard, settings.listInitialRowCounts()));
    metrics.setGateways(database.listGateways());
    // A node's first scrape loads classes, which must not fall into the measured time.
    metrics.takeSamples();
    Tasks.runInParallel(
        workers,
        worker ->
            worker.prepareRun(
                new Assignment(
                    settings,
                    getSchema().database(),
                    startTokens.stream().map(Token::toString).toList(),
                    selectShare(worker, writers, shards.size()),
                    selectShare(worker, consumers, settings.consumerCount()))));
    return startTokens;
  }

  /** Generates the load, drains the consumers and returns the checked result. */
  public BenchReport executeRun() throws IOException, InterruptedException {
    return executeRun(List::of);
  }

  /** Like {@link #executeRun()}, and runs {@code action} from the end of the warm-up. */
  public BenchReport executeRun(Callable<?> action) throws IOException, InterruptedException {
    long startUs = clock.getTimeUs() + START_DELAY_US;
    long measureUs = startUs + settings.warmupMs() * 1000;
    RunWindow window = new RunWindow(startUs, measureUs, measureUs + settings.durationMs() * 1000);
    CountDownLatch loadEnded = new CountDownLatch(1);
    Future<ServerMetrics.Usage> usage =
        Tasks.startTask("bench-metrics", () -> measureServers(window, loadEnded));
    Future<?> actionResult =
        Tasks.startTask(
            "bench-action",
            () -> {
              loadEnded.await(measureUs - clock.getTimeUs(), TimeUnit.MICROSECONDS);
              return action.call();
            });
    LOGGER.info("Starting the load");
    try {
      Tasks.runInParallel(workers, worker -> worker.runLoad(window));
    } finally {
      loadEnded.countDown();
    }
    long measuredUs = Math.max(1, Math.min(clock.getTimeUs(), window.endUs()) - measureUs);

    Tasks.awaitResult(actionResult);
    LOGGER.info("Draining the consumers and comparing the copies");
    List<Token> endTokens =
        Tasks.mapInParallel(
            shards, shard -> database.writeMarker(shard, BenchSchema.END_MARKER_ID));
    WorkerResult total = WorkerResult.createEmpty();
    Tasks.runInParallel(
        workers,
        worker -> {
          WorkerResult result = worker.finishRun();
          synchronized (total) {
            total.addResult(result);
          }
        });
    ServerMetrics.Usage serverUsage = Tasks.awaitResult(usage);
    List<List<HistoryRecord.Copy>> copiesByShard =
        Tasks.mapInParallel(endTokens, database::readCopies);
    if (history != null) {
      copiesByShard.stream().flatMap(List::stream).forEach(history::append);
    }
    return new ReportBuilder(total, measuredUs)
        .buildReport(
            settings,
            serverUsage,
            checkResults(total, copiesByShard),
            copiesByShard.stream().mapToInt(List::size).sum());
  }

  @Override
  public void close() {
    database.close();
  }

  private ServerMetrics.Usage measureServers(RunWindow window, CountDownLatch loadEnded)
      throws IOException, InterruptedException {
    loadEnded.await(window.measureUs() - clock.getTimeUs(), TimeUnit.MICROSECONDS);
    List<ServerMetrics.Sample> startSamples = metrics.takeSamples();
    loadEnded.await(window.endUs() - clock.getTimeUs(), TimeUnit.MICROSECONDS);
    return ServerMetrics.computeUsage(startSamples, metrics.takeSamples());
  }

  private static Violations checkResults(
      WorkerResult total, List<List<HistoryRecord.Copy>> copiesByShard) {
    Violations violations = new Violations();
    StreamDigest.checkAgreement(total.streamDigests(), violations);
    StreamDigest.checkJobRows(total.streamDigests(), total.measurements(), violations);
    for (LogSummary summary : total.logSummaries()) {
      summary.checkOutcomes(
          Objects.requireNonNull(total.outcomesByShard().get(summary.shard())), violations);
      summary.checkCopies(copiesByShard.get(summary.shard()), violations);
    }
    return violations;
  }

  private List<? extends Worker> selectWorkers(WorkerRole role, int itemCount) throws IOException {
    List<? extends Worker> selected =
        workers.stream()
            .filter(worker -> worker.getRole() == role || worker.getRole() == WorkerRole.BOTH)
            .toList();
    if (selected.isEmpty() && itemCount > 0) {
      throw new IOException("no worker has the role " + role + " or " + WorkerRole.BOTH);
    }
    return selected;
  }

  /**
   * Assigns the indexes below {@code itemCount} round-robin and returns those of {@code worker}.
   */
  private static List<Integer> selectShare(
      Worker worker, List<? extends Worker> candidates, int itemCount) {
    int workerIndex = candidates.indexOf(worker);
    return IntStream.range(0, itemCount)
        .filter(index -> index % candidates.size() == workerIndex)
        .boxed()
        .toList();
  }
}
