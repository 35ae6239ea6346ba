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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  /**
   * Twice the 3 s after which a gateway gives up on a silent shard, the slowest cause of a move.
   */
  private static final long MAX_MOVE_TIME_MS = 6000;

  private static final Duration MAX_INITIAL_LAG = Duration.ofMillis(250);
  private static final long QUIET_TIME_MS = 1000;

  /** The databases of {@link RandomSqlFaults} and {@link RepairFaults}. */
  private static final Pattern INEXACT_DATABASE =
      Pattern.compile(
          RandomSqlFaults.DATABASE_PATTERN + "|" + UnloggedTable.DATABASE_PREFIX + "\\d+");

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

  private record Injection(Scenario scenario, String oldPrimaryId, String newPrimaryId) {}

  private final FaultCluster faultCluster;
  private final TestCluster cluster;
  private final LoadSettings settings;
  private final boolean hasSchemaChanges;
  private final Random random;
  private final RunClock clock = new RunClock();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<HistoryRecord.Fault, Injection> injections = new HashMap<>();
  private boolean hasExtendedChecks;
  private boolean hasArchiveCheck;
  private boolean hasFeatureChecks;
  private FaultWrapper wrapper =
      (scenario, roles, injector) -> {
        injector.injectFault();
        return Map.of();
      };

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

  /** Adds {@link Observers#startExtendedObservers}, and {@link DerivedTables} on the last shard. */
  void enableExtendedChecks() {
    hasExtendedChecks = true;
  }

  /** Adds a {@link FeatureLoad}, which requires a single shard. */
  void enableFeatureChecks() {
    hasFeatureChecks = true;
  }

  void setWrapper(FaultWrapper wrapper) {
    this.wrapper = wrapper;
  }

  /** Starts the cluster, runs {@code scenarios} and fails the test if a promise was broken. */
  Result runScenarios(List<Scenario> scenarios) throws Exception {
    Path historyFile =
        Files.createDirectories(Path.of("target", "histories")).resolve(getName() + ".ndjson");
    cluster.start();
    counts.put("zgc_nodes", faultCluster.countZgcNodes());
    BenchReport report = recordHistory(scenarios, historyFile);
    History history = History.ofFile(historyFile);
    Verdict verdict = HistoryChecker.checkHistory(history, MAX_OTHER_SHARD_DELAY);
    counts.putAll(verdict.recordCounts());
    List<Outcome> outcomes = new ArrayList<>();
    for (FaultImpact impact : FaultImpact.measureFaults(history)) {
      Injection injection = injections.get(impact.fault());
      if (injection != null) {
        outcomes.add(new Outcome(impact, injection.oldPrimaryId(), injection.newPrimaryId()));
      }
    }
    // A fault of all shards has one record for each.
    counts.put("faults", (long) outcomes.size());
    counts.values().removeIf(count -> count == 0);
    String summary =
        "%s with seed %d:%n%s%s"
            .formatted(getName(), settings.seed(), report.formatText(), verdict.formatText());
    LOGGER.info("{}{}", summary, formatOutcomes(outcomes));
    assertThat(verdict.wrongCount()).as(summary).isZero();
    assertThat(report.hasPassed()).as(summary).isTrue();
    assertThat(report.counts().comparedCopies())
        .as(summary)
        .isEqualTo(cluster.getConfig().getNodes().size());
    outcomes.forEach(outcome -> checkMoveTime(outcome.impact()));
    checkCopies();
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

  /** A repair would hide a difference that a fault has caused, so the logs must not show one. */
  private void checkCopies() throws IOException, InterruptedException {
    cluster.runCommand("check").assertSuccess();
    List<String> quarantines =
        new NodeLogs(cluster).findLines("Quarantined |differs from the primary's");
    assertThat(quarantines)
        .as("quarantines of tables whose SQL gives no cause for one")
        .filteredOn(line -> !INEXACT_DATABASE.matcher(line).find())
        .isEmpty();
  }

  /** Ends the run with an {@link ArchiveCheck}. */
  void enableArchiveCheck() {
    hasArchiveCheck = true;
  }

  private void checkMoveTime(FaultImpact impact) {
    if (injections.get(impact.fault()).scenario().allowedDelay() == Scenario.AllowedDelay.NONE) {
      assertThat(List.of(impact.commitPauseMs(), impact.eventPauseMs(), impact.maxReadMs()))
          .as("%s: the pauses in ms while another server was available: %s", getName(), impact)
          .allMatch(pauseMs -> pauseMs <= MAX_MOVE_TIME_MS);
    }
  }

  private BenchReport recordHistory(List<Scenario> scenarios, Path historyFile) throws Exception {
    ClientConfig config = faultCluster.getClientConfig();
    ConsumerProgress consumers = new ConsumerProgress();
    try (HistoryWriter history = new HistoryWriter(historyFile, consumers::addRecord);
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
      if (hasExtendedChecks) {
        observers.startExtendedObservers(faultCluster.getGatewayConfig());
      }
      Future<BenchReport> load = Tasks.startTask("fault-load", run::executeRun);
      // A cold JVM starts with a backlog, which must not be attributed to the first fault.
      Thread.sleep(QUIET_TIME_MS);
      cluster.waitUntil(
          "the observers have caught up",
          () ->
              observers.areCaughtUp(MAX_INITIAL_LAG)
                  && consumers.isCaughtUp(settings, MAX_INITIAL_LAG));
      consumers.stopTracking();
      if (hasSchemaChanges) {
        injectFaultsDuringSchemaChanges(scenarios, history);
      } else {
        for (Scenario scenario : scenarios) {
          injectFault(scenario, history);
        }
      }
      worker.stopLoad();
      gatewayWorker.stopLoad();
      BenchReport report = load.get();
      observers.awaitEnd();
      counts.putAll(observers.getCaseCounts());
      if (hasArchiveCheck) {
        counts.put(
            "restored_tables", ArchiveCheck.verifyRestores(cluster, run.getSchema().database()));
      }
      return report;
    }
  }

  private void injectFaultsDuringSchemaChanges(List<Scenario> scenarios, HistoryWriter history)
      throws Exception {
    ScheduledEventCheck scheduledEvents = new ScheduledEventCheck(cluster, settings.countShards());
    try (SchemaChurn churn = new SchemaChurn(cluster, 0, settings.seed());
        CounterTable counters = new CounterTable(faultCluster, 0, settings.seed());
        DerivedTables derivedTables =
            hasExtendedChecks ? new DerivedTables(faultCluster, settings.countShards() - 1) : null;
        FeatureLoad features =
            hasFeatureChecks
                ? new FeatureLoad(faultCluster, cluster.getConfig()::getNodes, settings.seed())
                : null) {
      for (Scenario scenario : scenarios) {
        // That scenario expects an event at every position, and XA PREPARE has none.
        counters.setXaEnabled(!scenario.name().equals("stalled-consumer"));
        injectFault(scenario, history);
      }
      if (features != null) {
        counts.putAll(features.verifyHistory());
      }
      if (derivedTables != null) {
        counts.putAll(derivedTables.verifyAnswers());
      }
      counts.putAll(counters.verifyReads());
      counts.putAll(scheduledEvents.verifyExecutions());
      churn.verifyCopies();
    }
  }

  private void injectFault(Scenario scenario, HistoryWriter history) throws Exception {
    int shard = random.nextInt(settings.countShards());
    Thread.sleep(QUIET_TIME_MS);
    Scenario.Roles roles = awaitRecovery(shard);
    LOGGER.info(
        "{}: {} with primary {} and replica {}",
        getName(),
        scenario.name(),
        roles.primary().getId(),
        roles.replica().getId());
    try {
      wrapper
          .runFault(scenario, roles, () -> recordFault(scenario, roles, history))
          .forEach((kind, count) -> counts.merge(kind, count, Long::sum));
    } catch (Exception | AssertionError e) {
      throw new AssertionError(
          getName() + ": " + scenario.name() + " failed: " + e.getMessage(), e);
    }
  }

  private void recordFault(Scenario scenario, Scenario.Roles roles, HistoryWriter history)
      throws Exception {
    int shard = roles.getShard();
    long startUs = clock.getTimeUs();
    scenario.action().accept(roles);
    faultCluster.getNetwork().healAll();
    for (FaultNode node : roles.listNodes()) {
      node.sendSignal(FaultNode.SignalTarget.BOTH, "CONT");
      node.startProcesses();
    }
    String newPrimaryId = awaitRecovery(shard).primary().getId();
    long endUs = clock.getTimeUs();
    injections.put(
        new HistoryRecord.Fault(shard, scenario.name(), startUs, endUs),
        new Injection(scenario, roles.primary().getId(), newPrimaryId));
    IntStream.range(0, settings.countShards())
        .filter(
            index -> index == shard || scenario.allowedDelay() == Scenario.AllowedDelay.ALL_SHARDS)
        .forEach(
            index ->
                history.append(new HistoryRecord.Fault(index, scenario.name(), startUs, endUs)));
  }

  /** Waits until all copies serve, and show a commit that was made after they all served. */
  private Scenario.Roles awaitRecovery(int shard) throws Exception {
    List<NodeStatus> statuses = new ArrayList<>();
    AtomicLong servingPosition = new AtomicLong(Long.MAX_VALUE);
    cluster.waitUntil(
        "shard " + shard + " has recovered",
        () -> {
          statuses.clear();
          statuses.addAll(
              cluster.getLocalCluster().getAdminClient().fetchStatusesWithObservers(shard));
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
    statuses.removeIf(status -> !status.isVoter());
    Collections.shuffle(statuses, random);
    List<FaultNode> nodes =
        statuses.stream()
            .sorted(Comparator.comparing(status -> status.role() != NodeRole.PRIMARY))
            .map(status -> faultCluster.getNode(status.id()))
            .toList();
    return new Scenario.Roles(
        nodes.get(0), nodes.get(1), nodes.get(2), faultCluster.getGateways(), random);
  }

  private String getName() {
    return cluster.getDirectory().getFileName().toString();
  }
}
