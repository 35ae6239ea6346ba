package io.tidemark.testkit.load;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.JdbcOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.testkit.check.Violations;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.workload.BenchSchema;
import io.tidemark.testkit.workload.Job;
import io.tidemark.testkit.workload.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Generates load in this process. Only {@link #stopLoad} may be called concurrently. */
public final class LocalWorker implements Worker {
  private static final Map<String, String> DRIVER_PROPERTIES =
      Map.of(
          "allowMultiQueries",
          "true",
          "useServerPrepStmts",
          "true",
          "cachePrepStmts",
          "true",
          "prepStmtCacheSqlLimit",
          "2048",
          "openTelemetry",
          "DISABLED",
          "useLocalSessionState",
          "true",
          "socketTimeout",
          "60000",
          // Under REPEATABLE READ, deleting an absent row locks a gap and deadlocks with inserts.
          "sessionVariables",
          "transaction_isolation='READ-COMMITTED'");

  private final ClientConfig config;
  private final WorkerRole role;
  private final int consumerThreadCount;
  private final RunClock clock;
  private final @Nullable HistoryWriter history;
  private final Violations violations = new Violations();
  private final List<Recorder> recorders = new ArrayList<>();
  private final List<ShardWriter> writers = new ArrayList<>();
  private final List<JobRunner> jobs = new ArrayList<>();
  private final CountDownLatch stopRequested = new CountDownLatch(1);
  private @Nullable Resources resources;
  private @Nullable TidemarkClient throttleClient;
  private MachineUsage usage = MachineUsage.NONE;

  private record Resources(LoadSettings settings, JdbcClient jdbc, ConsumerPool consumers) {}

  /** Creates a worker that also records what it sends and receives, if {@code history} is given. */
  public LocalWorker(
      ClientConfig config,
      WorkerRole role,
      int consumerThreadCount,
      RunClock clock,
      @Nullable HistoryWriter history) {
    this.config = config;
    this.role = role;
    this.consumerThreadCount = consumerThreadCount;
    this.clock = clock;
    this.history = history;
  }

  @Override
  public WorkerRole getRole() {
    return role;
  }

  @Override
  public void prepareRun(Assignment assignment) throws IOException, InterruptedException {
    LoadSettings settings = assignment.settings();
    RunContext context =
        new RunContext(
            settings,
            new BenchSchema(assignment.database(), settings.traffic()),
            settings.createWorkload(),
            clock,
            violations,
            history);
    JdbcOptions options =
        new JdbcOptions(ClientOptions.DEFAULTS, DRIVER_PROPERTIES, UnaryOperator.identity())
            .withDriverProperty("dbname", assignment.database());
    if (!config.getNodes(0).get(0).usesTls()) {
      options =
          options
              .withDriverProperty("sslMode", "DISABLED")
              .withDriverProperty("allowPublicKeyRetrieval", "true");
    }
    Resources opened =
        new Resources(settings, JdbcClient.connect(config, options), new ConsumerPool(context));
    resources = opened;
    if (settings.traffic().contains(Traffic.THROTTLED_JOBS)
        && !assignment.writerShards().isEmpty()) {
      throttleClient = TidemarkClient.connect(config);
    }
    for (int shard : assignment.writerShards()) {
      var primary = opened.jdbc().getPrimaryDataSource(shard);
      Recorder recorder = createRecorder(settings);
      writers.add(new ShardWriter(context, shard, primary, recorder));
      for (Job job : Job.selectJobs(settings.traffic())) {
        jobs.add(new JobRunner(context, job, shard, primary, throttleClient, recorder));
      }
    }
    Tasks.runInParallel(writers, ShardWriter::openConnections);
    opened
        .consumers()
        .startConsumers(config, assignment, consumerThreadCount, () -> createRecorder(settings));
  }

  @Override
  public void runLoad(RunWindow window) throws IOException, InterruptedException {
    recorders.forEach(recorder -> recorder.setWindow(window));
    List<WriteSchedule> schedules = new ArrayList<>();
    List<Future<?>> tasks = new ArrayList<>();
    for (ShardWriter writer : writers) {
      WriteSchedule schedule =
          new WriteSchedule(getResources().settings(), writer.getShard(), window);
      schedules.add(schedule);
      tasks.add(
          Tasks.startTask(
              "bench-writer",
              () -> {
                writer.runSchedule(schedule);
                return writer;
              }));
    }
    tasks.add(
        Tasks.startTask(
            "bench-jobs",
            () -> {
              Tasks.runInParallel(jobs, job -> job.runSteps(window));
              return jobs;
            }));
    measureUsage(window);
    schedules.forEach(schedule -> schedule.truncateAt(clock.getTimeUs()));
    for (Future<?> task : tasks) {
      Tasks.awaitResult(task);
    }
  }

  /** Ends the load now instead of at the end of the window. */
  public void stopLoad() {
    stopRequested.countDown();
  }

  @Override
  public WorkerResult finishRun() throws IOException, InterruptedException {
    WorkerResult result = WorkerResult.createEmpty();
    getResources().consumers().finishConsumers(result);
    recorders.forEach(recorder -> recorder.copyInto(result.measurements()));
    writers.forEach(
        writer -> result.outcomesByShard().put(writer.getShard(), writer.getOutcomes()));
    result
        .processes()
        .add(
            new WorkerResult.ProcessReport(
                Files.readString(Path.of("/proc/sys/kernel/hostname")).strip(),
                role,
                usage,
                result.measurements().summarizeTimer(Measurements.Timer.EVENT),
                result.measurements().summarizeTimer(Measurements.Timer.READ_BACK),
                violations.getTotalCount(),
                violations.getExamples()));
    return result;
  }

  @Override
  public void close() {
    stopLoad();
    writers.forEach(ShardWriter::close);
    if (throttleClient != null) {
      throttleClient.close();
    }
    if (resources != null) {
      resources.consumers().close();
      resources.jdbc().close();
    }
  }

  /** Returns at the end of {@code window} or after {@link #stopLoad}. */
  private void measureUsage(RunWindow window) throws IOException, InterruptedException {
    if (!awaitStop(window.measureUs())) {
      getResources().consumers().startReplays();
      MachineUsage.Sample start = MachineUsage.takeSample(clock.getTimeUs());
      awaitStop(window.endUs());
      usage = MachineUsage.computeUsage(start, MachineUsage.takeSample(clock.getTimeUs()));
    }
  }

  private boolean awaitStop(long deadlineUs) throws InterruptedException {
    return stopRequested.await(deadlineUs - clock.getTimeUs(), TimeUnit.MICROSECONDS);
  }

  private Recorder createRecorder(LoadSettings settings) {
    Recorder recorder = new Recorder(settings);
    recorders.add(recorder);
    return recorder;
  }

  private Resources getResources() {
    return Objects.requireNonNull(resources, "prepareRun was not called");
  }
}
