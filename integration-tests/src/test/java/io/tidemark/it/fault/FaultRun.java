package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.StatusReport;
import io.tidemark.cli.support.TextTable;
import io.tidemark.client.ClientConfig;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.testkit.check.FaultImpact;
import io.tidemark.testkit.check.HistoryChecker;
import io.tidemark.testkit.check.Verdict;
import io.tidemark.testkit.history.History;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.load.BenchReport;
import io.tidemark.testkit.load.LoadRun;
import io.tidemark.testkit.load.LoadSettings;
import io.tidemark.testkit.load.LocalWorker;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.Tasks;
import io.tidemark.testkit.load.WorkerRole;
import io.tidemark.testkit.observe.Observers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects faults one after another under load, records the history and checks it. The history of a
 * failed run stays in {@code target/histories}.
 */
final class FaultRun {
  /** The load ends with the last fault; this is only its upper limit. */
  static final Duration MAX_DURATION = Duration.ofHours(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(FaultRun.class);

  /** Far below the long faults' 12 s, and above the stalls of a machine that runs many nodes. */
  private static final Duration MAX_OTHER_SHARD_DELAY = Duration.ofSeconds(5);

  private static final Duration MAX_INITIAL_LAG = Duration.ofMillis(250);
  private static final long QUIET_TIME_MS = 1000;

  /** A fault's effect, and the shard's primary before and after it. */
  record Outcome(FaultImpact impact, String oldPrimaryId, String newPrimaryId) {
    String getName() {
      return impact.fault().name();
    }

    /** SIGTERM to a node causes a switchover, which does not count. */
    boolean isFailover() {
      return !oldPrimaryId.equals(newPrimaryId)
          && !Set.of("switchover", "term-node-primary").contains(getName());
    }
  }

  record Result(List<Outcome> outcomes, Verdict verdict, Map<String, Long> counts) {}

  private final FaultCluster faultCluster;
  private final TestCluster cluster;
  private final LoadSettings settings;
  private final boolean hasSchemaChanges;
  private final Random random;
  private final RunClock clock = new RunClock();
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<String> oldPrimaryIds = new ArrayList<>();
  private final List<String> newPrimaryIds = new ArrayList<>();

  /**
   * With {@code hasSchemaChanges}, a {@link SchemaChurn} and a {@link CounterTable} run on shard 0,
   * and a {@link ScheduledEventCheck} on every shard.
   */
  FaultRun(FaultCluster faultCluster, LoadSettings settings, boolean hasSchemaChanges) {
    this.hasSchemaChanges = hasSchemaChanges;
    this.faultCluster = faultCluster;
    this.settings = settings;
    cluster = faultCluster.getCluster();
    random = new Random(settings.seed());
  }

  /** Starts the cluster, runs {@code scenarios} and fails the test if a promise was broken. */
  Result runScenarios(List<Scenario> scenarios) throws Exception {
    Path historyFile =
        Files.createDirectories(Path.of("target", "histories")).resolve(getName() + ".ndjson");
    cluster.start();
    BenchReport report = recordHistory(scenarios, historyFile);
    History history = History.ofFile(historyFile);
    Verdict verdict = HistoryChecker.checkHistory(history, MAX_OTHER_SHARD_DELAY);
    counts.putAll(verdict.recordCounts());
    List<Outcome> outcomes = new ArrayList<>();
    for (FaultImpact impact : FaultImpact.measureFaults(history)) {
      outcomes.add(
          new Outcome(
              impact, oldPrimaryIds.get(outcomes.size()), newPrimaryIds.get(outcomes.size())));
    }
    String summary =
        "%s with seed %d:%n%s%s"
            .formatted(getName(), settings.seed(), report.formatText(), verdict.formatText());
    LOGGER.info("{}{}", summary, formatOutcomes(outcomes));
    assertThat(verdict.wrongCount()).as(summary).isZero();
    assertThat(report.hasPassed()).as(summary).isTrue();
    assertThat(report.counts().comparedCopies()).as(summary).isEqualTo(3 * settings.countShards());
    Files.delete(historyFile);
    return new Result(outcomes, verdict, counts);
  }

  /** Returns a table with each scenario's median and worst times. */
  static String formatOutcomes(List<Outcome> outcomes) {
    TextTable table =
        new TextTable(
            "FAULT",
            "COUNT",
            "FAILOVERS",
            "COMMIT_PAUSE_MS",
            "EVENT_PAUSE_MS",
            "LONGEST_READ_MS",
            "READS_ON_OLD_PRIMARY");
    outcomes.stream()
        .collect(Collectors.groupingBy(Outcome::getName, TreeMap::new, Collectors.toList()))
        .forEach(
            (name, group) ->
                table.addRow(
                    name,
                    group.size(),
                    group.stream().filter(Outcome::isFailover).count(),
                    formatTimes(group, FaultImpact::commitPauseMs),
                    formatTimes(group, FaultImpact::eventPauseMs),
                    formatTimes(group, FaultImpact::maxReadMs),
                    group.stream()
                        .mapToLong(
                            outcome ->
                                outcome
                                    .impact()
                                    .readCountsByNode()
                                    .getOrDefault(outcome.oldPrimaryId(), 0L))
                        .sum()));
    return table + "\nTimes are median/worst.\n";
  }

  private static String formatTimes(List<Outcome> outcomes, ToLongFunction<FaultImpact> field) {
    long[] timesMs = outcomes.stream().map(Outcome::impact).mapToLong(field).sorted().toArray();
    return timesMs[timesMs.length / 2] + "/" + timesMs[timesMs.length - 1];
  }

  private BenchReport recordHistory(List<Scenario> scenarios, Path historyFile) throws Exception {
    ClientConfig config = cluster.getClientConfig();
    try (HistoryWriter history = new HistoryWriter(historyFile);
        LocalWorker worker = new LocalWorker(config, WorkerRole.BOTH, 2, clock, history);
        LocalWorker gatewayWorker =
            new LocalWorker(
                faultCluster.getGatewayConfig(), WorkerRole.CONSUMER, 2, clock, history);
        LoadRun run =
            new LoadRun(config, settings, List.of(worker, gatewayWorker), clock, history);
        Observers observers =
            new Observers(
                config,
                faultCluster.getGatewayConfig(),
                run.getSchema(),
                run.prepareRun(),
                clock,
                history)) {
      Future<BenchReport> load = Tasks.startTask("fault-load", run::executeRun);
      // A cold JVM starts with a backlog, which must not be attributed to the first fault.
      Thread.sleep(QUIET_TIME_MS);
      cluster.waitUntil(
          "the observers have caught up", () -> observers.areCaughtUp(MAX_INITIAL_LAG));
      if (hasSchemaChanges) {
        injectFaultsDuringSchemaChanges(scenarios, history);
      } else {
        for (Scenario scenario : scenarios) {
          history.append(injectFault(scenario));
        }
      }
      worker.stopLoad();
      gatewayWorker.stopLoad();
      BenchReport report = load.get();
      observers.awaitEnd();
      counts.putAll(observers.getCaseCounts());
      return report;
    }
  }

  private void injectFaultsDuringSchemaChanges(List<Scenario> scenarios, HistoryWriter history)
      throws Exception {
    ScheduledEventCheck scheduledEvents = new ScheduledEventCheck(cluster, settings.countShards());
    try (SchemaChurn churn = new SchemaChurn(cluster, 0, settings.seed());
        CounterTable counters = new CounterTable(faultCluster, 0, settings.seed())) {
      for (Scenario scenario : scenarios) {
        // That scenario expects an event at every position, and XA PREPARE has none.
        counters.setXaEnabled(!scenario.name().equals("stalled-consumer"));
        history.append(injectFault(scenario));
      }
      counts.putAll(counters.verifyReads());
      counts.putAll(scheduledEvents.verifyExecutions());
      churn.verifyCopies();
    }
  }

  private HistoryRecord.Fault injectFault(Scenario scenario) throws Exception {
    int shard = random.nextInt(settings.countShards());
    Thread.sleep(QUIET_TIME_MS);
    Scenario.Roles roles = awaitRecovery(shard);
    LOGGER.info(
        "{}: {} with primary {} and replica {}",
        getName(),
        scenario.name(),
        roles.primary().getId(),
        roles.replica().getId());
    long startUs = clock.getTimeUs();
    try {
      scenario.action().accept(roles);
      faultCluster.getNetwork().healAll();
      for (FaultNode node : roles.listNodes()) {
        node.sendSignal(FaultNode.SignalTarget.BOTH, "CONT");
        node.startProcesses();
      }
      oldPrimaryIds.add(roles.primary().getId());
      newPrimaryIds.add(awaitRecovery(shard).primary().getId());
    } catch (Exception | AssertionError e) {
      throw new AssertionError(
          getName() + ": " + scenario.name() + " failed: " + e.getMessage(), e);
    }
    return new HistoryRecord.Fault(shard, scenario.name(), startUs, clock.getTimeUs());
  }

  /** Waits until all copies serve, and show a commit that was made after they all served. */
  private Scenario.Roles awaitRecovery(int shard) throws Exception {
    List<NodeStatus> statuses = new ArrayList<>();
    AtomicLong servingPosition = new AtomicLong(Long.MAX_VALUE);
    cluster.waitUntil(
        "shard " + shard + " has recovered",
        () -> {
          statuses.clear();
          statuses.addAll(cluster.getLocalCluster().getAdminClient().fetchStatuses(shard));
          if (!StatusReport.isHealthy(statuses)) {
            servingPosition.set(Long.MAX_VALUE);
            return false;
          }
          servingPosition.compareAndSet(
              Long.MAX_VALUE,
              statuses.stream().mapToLong(NodeStatus::durablePosition).max().orElseThrow());
          return statuses.stream()
              .allMatch(
                  status ->
                      status.visiblePosition() != null
                          && status.visiblePosition() > servingPosition.get());
        });
    Collections.shuffle(statuses, random);
    List<FaultNode> nodes =
        statuses.stream()
            .sorted(Comparator.comparing(status -> status.role() != NodeRole.PRIMARY))
            .map(status -> faultCluster.getNode(status.id()))
            .toList();
    return new Scenario.Roles(nodes.get(0), nodes.get(1), nodes.get(2), random);
  }

  private String getName() {
    return cluster.getDirectory().getFileName().toString();
  }
}
