package io.tidemark.it.differential;

import io.tidemark.cli.support.StatusReport;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.LossOperator;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Alternates between random SQL on several schemas and comparisons of all their views. A schema
 * with a violation leaves the run, and its transcript is saved. Not thread-safe.
 */
public final class DifferentialRun implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DifferentialRun.class);
  private static final int SCHEMAS_PER_ROUND = Integer.getInteger("differential.schemas", 6);
  private static final int PHASES_PER_ROUND = 5;
  private static final int STATEMENTS_PER_SESSION = 60;
  private static final int SCHEMAS_PER_FAULT = 3;
  private static final long SCRIPT_INTERVAL_MS = 30;

  private static final Pattern FALLBACK_MESSAGE =
      Pattern.compile(
          "Quarantined .*?: [^:\\n]*|Repaired \\d+ keys|Restarting replication|needs a clone"
              + "|Promoting a copy that may lack acknowledged changes");

  private interface Check {
    void run(SchemaChecker checker) throws Exception;
  }

  private final TestCluster cluster;
  private final int shard;
  private final TidemarkClient client;
  private final Counters counters = new Counters();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<SchemaChecker> checkers = new CopyOnWriteArrayList<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();

  public DifferentialRun(TestCluster cluster, int shard) {
    this.shard = shard;
    this.cluster = cluster;
    client = cluster.connectClient();
  }

  Counters getCounters() {
    return counters;
  }

  public Map<String, Long> getCounts() {
    return counters.toMap();
  }

  public List<String> getViolations() {
    return violations;
  }

  /** Creates the schemas of {@code seed}, runs their phases with one kill, and drops them. */
  void runRound(long seed) throws Exception {
    Choices choices = new Choices(seed);
    createSchemas(seed, SCHEMAS_PER_ROUND, choices);
    int killPhase = choices.nextInt(1, PHASES_PER_ROUND - 1);
    for (int phase = 0; phase < PHASES_PER_ROUND; phase++) {
      if (phase == killPhase) {
        runPhaseWithKill(choices);
      } else {
        runPhaseWithoutFault();
      }
    }
    for (SchemaChecker checker : checkers) {
      removeSchema(checker);
    }
  }

  /**
   * Creates the schemas of {@code seed}, writes to them before and during {@code fault}, compares
   * their views and drops them.
   *
   * @param losesPrimaryDisk whether the shard may need an operator after the fault
   * @param fault returns after the recovery
   */
  public void runRoundDuringFault(long seed, boolean losesPrimaryDisk, Callable<?> fault)
      throws Exception {
    createSchemas(seed, SCHEMAS_PER_FAULT, new Choices(seed));
    awaitAll(startSessions());
    AtomicBoolean isStopped = new AtomicBoolean();
    List<Future<?>> sessions =
        startSessions(
            session -> {
              for (; !isStopped.get(); Thread.sleep(SCRIPT_INTERVAL_MS)) {
                session.runStatements(1);
              }
            });
    boolean isLossAccepted;
    try (LossOperator operator = new LossOperator(cluster, shard, table -> true)) {
      fault.call();
      isLossAccepted = operator.hasAcceptedLoss();
    } finally {
      isStopped.set(true);
    }
    if (isLossAccepted && !losesPrimaryDisk) {
      violations.add("shard " + shard + " needed force-promote although its primary kept its disk");
    }
    awaitAll(sessions);
    resolveTransactions();
    compareViews(isLossAccepted);
    for (SchemaChecker checker : checkers) {
      removeSchema(checker);
    }
  }

  private void createSchemas(long seed, int schemaCount, Choices choices) throws Exception {
    for (int index = 0; index < schemaCount; index++) {
      String database = "seed" + seed + "_" + index;
      SchemaLoad load = new SchemaLoad(database, choices.split(), this::connectSession, counters);
      checkers.add(new SchemaChecker(cluster, shard, client, load, counters));
    }
  }

  private List<NodeStatus> fetchStatuses() throws InterruptedException {
    return cluster.getLocalCluster().getAdminClient().fetchStatuses(shard);
  }

  private void runPhaseWithoutFault() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(shard);
    long disruptionCount = countDisruptions();
    awaitAll(startSessions());
    compareViews(/* isLossAccepted= */ false);
    NodeStatus laterPrimary = cluster.waitForPrimary(shard);
    if (!laterPrimary.term().equals(primary.term())
        || !laterPrimary.mysqlPid().equals(primary.mysqlPid())
        || countDisruptions() > disruptionCount) {
      runCheck(
          checker -> {
            throw new AssertionError("a failover or lost connection without a fault");
          });
    }
  }

  private long countDisruptions() {
    return counters.get(Counters.LOST_CONNECTIONS);
  }

  private void runPhaseWithKill(Choices choices) throws Exception {
    String primaryId = cluster.waitForPrimary(shard).id();

    long startCount = counters.get(Counters.STATEMENTS);
    List<Future<?>> sessions = startSessions();
    long killCount = startCount + (long) sessions.size() * choices.nextInt(5, 40);
    while (counters.get(Counters.STATEMENTS) < killCount
        && !sessions.stream().allMatch(Future::isDone)) {
      Thread.sleep(1);
    }
    killPrimary(primaryId, choices);
    cluster.waitForPrimary(shard);
    awaitAll(sessions);
    resolveTransactions();
    compareViews(/* isLossAccepted= */ false);
  }

  private void killPrimary(String primaryId, Choices choices) throws Exception {
    if (choices.nextBoolean(50)) {
      cluster.killNode(primaryId);
      cluster.startNode(primaryId);
    } else {
      Long mysqlPid = cluster.getStatus(primaryId).mysqlPid();
      cluster.signalMysql(primaryId, "KILL");
      cluster.waitUntil(
          "the node notices the kill",
          () -> !mysqlPid.equals(cluster.getStatus(primaryId).mysqlPid()));
    }
    counters.increment("primaries killed");
  }

  private void resolveTransactions() throws Exception {
    // A session that ended before the kill still has its connection.
    for (SchemaChecker checker : checkers) {
      checker.getLoad().close();
    }
    for (String row : cluster.queryRows(cluster.waitForPrimary(shard), "XA RECOVER")) {
      cluster.executeSql(shard, "XA COMMIT '" + row.substring(row.lastIndexOf(' ') + 1) + "'");
      counters.increment("XA transactions committed after a failover");
    }
  }

  private List<Future<?>> startSessions() {
    return startSessions(session -> session.runStatements(STATEMENTS_PER_SESSION));
  }

  private List<Future<?>> startSessions(Tasks.Action<SqlSession> action) {
    List<Future<?>> results = new ArrayList<>();
    for (SchemaChecker checker : checkers) {
      checker.getLoad().getTranscript().add("-- a phase starts at " + LocalTime.now());
      for (SqlSession session : checker.getLoad().getSessions()) {
        results.add(
            threads.submit(
                () -> {
                  action.accept(session);
                  return null;
                }));
      }
    }
    return results;
  }

  /**
   * Before a repair ends, a replica may refuse a read. After it, every view must be equal.
   *
   * @param isLossAccepted whether an operator promoted a copy, because no exact one was left
   */
  private void compareViews(boolean isLossAccepted) throws Exception {
    if (isLossAccepted) {
      counters.increment("forced promotions");
    }
    NodeStatus primary = cluster.waitForPrimary(shard);
    Token token = cluster.getCommitToken(client, shard);
    List<NodeStatus> replicas = cluster.getReplicas(shard);
    runCheck(
        checker -> {
          checker.readExpectedRows(primary);
          for (NodeStatus replica : replicas) {
            checker.checkTokenReads(replica, token, true);
            checker.checkRelatedReads(replica, token, true);
          }
        });
    waitUntilRepaired(token, isLossAccepted);
    Token repairedToken = cluster.getCommitToken(client, shard);
    waitUntilRepaired(repairedToken, isLossAccepted);
    List<NodeStatus> nodes = fetchStatuses();
    runCheck(
        checker -> {
          for (NodeStatus node : nodes) {
            checker.checkCopy(node);
            checker.checkTokenReads(node, repairedToken, false);
            checker.checkRelatedReads(node, repairedToken, false);
          }
          checker.checkSnapshotAndEvents(repairedToken);
        });
  }

  private void waitUntilRepaired(Token token, boolean isLossAccepted) throws Exception {
    cluster.waitUntil(
        "all copies have applied the log and have no quarantined table",
        () -> {
          List<NodeStatus> nodes = fetchStatuses();
          decideRepairs(nodes, isLossAccepted);
          return StatusReport.isHealthy(nodes)
              && nodes.stream().allMatch(node -> node.quarantinedTables().isEmpty())
              && nodes.stream()
                  .map(NodeStatus::visiblePosition)
                  .allMatch(position -> position != null && position >= token.position());
        });
  }

  /** Chooses the primary's rows, so that the run goes on. Only a forced promotion may need that. */
  private void decideRepairs(List<NodeStatus> nodes, boolean isLossAccepted)
      throws IOException, InterruptedException {
    for (NodeStatus node : nodes) {
      for (String table :
          node.comparison() == null ? List.<String>of() : node.comparison().undecidedTables()) {
        if (!isLossAccepted) {
          violations.add(table + " has undecided keys without a forced promotion");
        }
        LOGGER.info("Repairing {} from {}", table, node.id());
        cluster
            .runCommand("repair", "--shard=" + shard, "--table", table, "--from", node.id())
            .assertSuccess();
        counters.increment(Counters.OPERATOR_REPAIRS);
      }
    }
  }

  /** Counts how often each fallback ran, from the nodes' logs. */
  void countFallbacks() throws IOException, InterruptedException {
    for (NodeStatus node : fetchStatuses()) {
      FALLBACK_MESSAGE
          .matcher(Files.readString(cluster.getLogFile(node.id())))
          .results()
          .map(
              match ->
                  match
                      .group()
                      .replaceAll(" \\[.*] at position \\d+", "")
                      .replaceAll("(?<!error )\\b\\d+\\b", "N"))
          .forEach(message -> counters.increment("logged: " + message));
    }
  }

  private void runCheck(Check check) throws Exception {
    List<Future<?>> results = new ArrayList<>();
    for (SchemaChecker checker : checkers) {
      Callable<Void> task =
          () -> {
            try {
              check.run(checker);
            } catch (AssertionError | Exception e) {
              recordViolation(checker, e);
            }
            return null;
          };
      results.add(threads.submit(task));
    }
    awaitAll(results);
  }

  private void recordViolation(SchemaChecker checker, Throwable failure) throws Exception {
    Path file =
        Files.createDirectories(Path.of("target", "differential"))
            .resolve(checker.getLoad().getSchema().getDatabase() + ".sql");
    Files.write(file, checker.getLoad().getTranscript());
    if (failure instanceof KnownDefect defect) {
      LOGGER.warn("Known defect; the transcript is in {}: {}", file, defect.getMessage());
      counters.increment("exception: stored generated values of a keyless table differ");
    } else {
      LOGGER.error("Violation; the transcript is in {}", file, failure);
      violations.add(file + ": " + failure);
    }
    removeSchema(checker);
  }

  private void removeSchema(SchemaChecker checker) throws Exception {
    checkers.remove(checker);
    checker.close();
    cluster.executeSql(shard, "DROP DATABASE " + checker.getLoad().getSchema().getDatabase());
  }

  private Connection connectSession() {
    return Awaitility.await("a connection to the primary")
        .atMost(TestCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(
            () -> {
              Connection connection = cluster.openPrimaryConnection(shard);
              try (Statement statement = connection.createStatement()) {
                statement.execute("SET innodb_lock_wait_timeout = 1, lock_wait_timeout = 1");
              }
              return connection;
            },
            Objects::nonNull);
  }

  private static void awaitAll(List<Future<?>> results) throws Exception {
    for (Future<?> result : results) {
      result.get();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    client.close();
  }
}
