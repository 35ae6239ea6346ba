package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.fault.FaultNode.SignalTarget;
import io.tidemark.it.fault.Scenario.Roles;
import io.tidemark.it.injection.ProxyNetwork;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeRole;
import io.tidemark.testkit.load.Tasks;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.SQLRecoverableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The catalog of faults. docs/testing.md describes them. */
final class Scenarios {
  static final List<String> SIGNALS = List.of("KILL", "TERM", "STOP");
  private static final long LONG_FAULT_MS = 12_000;

  /** The status of a new primary, or of a leader that must wait for the former one. */
  private static final String SUCCESSOR_PATTERN = "leader of|promoting.*may lack acknowledged";

  private interface NodeFault {
    void inject(Roles roles, FaultNode node) throws Exception;
  }

  private interface Step {
    void run() throws Exception;
  }

  private final List<Scenario> scenarios = new ArrayList<>();

  private Scenarios() {}

  static List<Scenario> listAll() {
    Scenarios catalog = new Scenarios();
    for (String signal : SIGNALS) {
      for (SignalTarget signalTarget : SignalTarget.values()) {
        catalog.addSignals(signal, signalTarget);
      }
    }
    catalog.addPartitions();
    catalog.addDamagedData();
    catalog.addDiskFaults();
    catalog.addOperations();
    return catalog.scenarios;
  }

  /** Returns further faults, which would change the plan of every seed in {@link #listAll}. */
  static List<Scenario> listAdditional() {
    Scenarios catalog = new Scenarios();
    catalog.addFlapping("partition-flapping-in-elections", 900, 2200);
    return catalog.scenarios;
  }

  /** Returns the faults of {@link FaultProfile#SLOW}. */
  static List<Scenario> listSlowMachines() {
    Scenarios catalog = new Scenarios();
    for (SignalTarget signalTarget : SignalTarget.values()) {
      catalog.scenarios.add(
          createSlowPrimary("slow-" + signalTarget + "-primary", signalTarget, 70, 100));
      catalog.scenarios.add(
          createSlowPrimary("stalling-" + signalTarget + "-primary", signalTarget, 900, 1000));
    }
    catalog.scenarios.add(
        new Scenario(
            "slow-replica",
            Scenario.AllowedDelay.NONE,
            roles ->
                runWhileStalling(
                    roles.replica(), SignalTarget.BOTH, 200, 400, () -> Thread.sleep(8000))));
    catalog.addScenario(
        "stalling-primary-in-switchover",
        roles ->
            runWhileStalling(
                roles.primary(),
                SignalTarget.BOTH,
                900,
                1000,
                () -> roles.primary().runSwitchover().assertSuccess()));
    catalog.addScenario(
        "kill-in-slow-primary-handover",
        roles ->
            runWhileStalling(
                roles.primary(),
                SignalTarget.BOTH,
                900,
                1000,
                () -> {
                  Thread.sleep(roles.random().nextInt(5000, 11_000));
                  roles.listNodes().get(roles.random().nextInt(3)).killProcesses();
                  roles.holdFault();
                }));
    return catalog.scenarios;
  }

  /** Returns a fault that lasts until a replica has become primary. */
  static Scenario createSlowPrimary(
      String name, SignalTarget signalTarget, int stopMs, int periodMs) {
    return new Scenario(
        name,
        roles ->
            runWhileStalling(
                roles.primary(),
                signalTarget,
                stopMs,
                periodMs,
                () ->
                    roles
                        .primary()
                        .cluster()
                        .waitUntil(
                            "a replica is the primary",
                            () ->
                                roles.listReplicas().stream()
                                    .anyMatch(
                                        node -> node.getStatus().role() == NodeRole.PRIMARY))));
  }

  static List<Scenario> findByNames(String... names) {
    return Stream.of(names)
        .map(
            name ->
                listAll().stream()
                    .filter(scenario -> scenario.name().equals(name))
                    .findFirst()
                    .orElseThrow())
        .toList();
  }

  private void addSignals(String signal, SignalTarget signalTarget) {
    String name = signal.toLowerCase(Locale.ROOT) + "-" + signalTarget;
    NodeFault fault =
        (roles, node) -> node.applySignal(signalTarget, signal, roles.drawDurationMs());
    addForBothRoles(name, fault);
    addScenario(
        name + "-in-acknowledgment-stall",
        roles -> {
          roles.listReplicas().forEach(FaultNode::blockOutgoing);
          Thread.sleep(100);
          // The followers now hold some of the waiting commits, and will lack the later ones.
          roles.primary().blockOutgoing();
          Thread.sleep(roles.random().nextInt(200));
          fault.inject(roles, roles.primary());
          roles.primary().network().discardBlockedBytes();
        });
    // A step can end between two polls, so each pattern also matches the steps after it.
    addScenario(
        name + "-in-promotion",
        roles -> {
          roles.primary().killProcesses();
          fault.inject(roles, FaultNode.awaitStep(roles.listReplicas(), "promoting|leader of"));
        });
    addScenario(
        name + "-in-rewind",
        roles -> {
          killWithUnsavedCommits(roles);
          FaultNode.awaitStep(roles.listReplicas(), SUCCESSOR_PATTERN);
          roles.primary().startProcesses();
          FaultNode.awaitStep(List.of(roles.primary()), "rewinding|starting MySQL");
          // The rewind is complete only after MySQL's crash recovery.
          Thread.sleep(signalTarget == SignalTarget.NODE ? 0 : roles.random().nextInt(200, 1200));
          fault.inject(roles, roles.primary());
        });
    addScenario(
        name + "-in-clone",
        roles -> {
          startClone(roles);
          fault.inject(roles, roles.replica());
        });
  }

  private void addPartitions() {
    addPartition("partition", (roles, node) -> node.isolateFromPeers());
    addPartition("partition-outgoing", (roles, node) -> node.blockOutgoing());
    addPartition("partition-incoming", (roles, node) -> node.blockIncoming());
    addPartition(
        "partition-one-link",
        (roles, node) ->
            node.network().partitionNode(node.getId(), List.of(roles.otherReplica().getId())));
    addPartition(
        "partition-long",
        (roles, node) -> {
          node.isolateFromPeers();
          Thread.sleep(LONG_FAULT_MS);
        });
    addFlapping("partition-flapping", 100, 1200);
    addScenario(
        "partition-all",
        roles -> {
          roles.listNodes().forEach(FaultNode::isolateFromPeers);
          Thread.sleep(LONG_FAULT_MS);
        });
    addScenario(
        "kill-with-unsaved-commits",
        roles -> {
          killWithUnsavedCommits(roles);
          FaultNode.awaitStep(roles.listReplicas(), SUCCESSOR_PATTERN);
        });
  }

  private void addFlapping(String name, int minOutageMs, int maxOutageMs) {
    addPartition(
        name,
        (roles, node) -> {
          for (int count = 0; count < 6; count++) {
            node.isolateFromPeers();
            Thread.sleep(roles.random().nextInt(minOutageMs, maxOutageMs));
            node.network().healAll();
            Thread.sleep(roles.random().nextInt(20, 500));
          }
        });
  }

  private void addDamagedData() {
    addRestart("reboot", FaultNode::deleteMarker);
    addRestart("torn-log", FaultNode::tearLog);
    addRestart("corrupt-log", FaultNode::corruptLog);
    addRestart("empty-disk", FaultNode::eraseDisk);
    addForBothRoles(
        "old-disk",
        (roles, node) -> {
          takeBackup(node);
          roles.holdFault();
          node.killProcesses();
          node.restoreBackup();
        });
    addScenario(
        "empty-disk-without-leader",
        roles -> replaceDiskWithoutLeader(roles, FaultNode::eraseDisk));
    addScenario(
        "old-disk-without-leader",
        roles -> {
          takeBackup(roles.replica());
          replaceDiskWithoutLeader(roles, FaultNode::restoreBackup);
        });
    addScenario(
        "kill-clone-donor",
        roles -> {
          startClone(roles);
          roles.otherReplica().killProcesses();
          roles.holdFault();
        });
    addScenario(
        "reboot-all",
        roles ->
            Tasks.runInParallel(
                roles.listNodes(),
                node -> {
                  node.killProcesses();
                  node.deleteMarker();
                }));
  }

  private void addDiskFaults() {
    addForBothRoles(
        "disk-full",
        (roles, node) -> {
          node.disk().fillSpace();
          Thread.sleep(LONG_FAULT_MS);
          node.disk().releaseSpace();
        });
    addForBothRoles(
        "disk-slow",
        (roles, node) -> {
          for (int count = 0; count < 20; count++) {
            node.disk().stallWrites(Duration.ofMillis(roles.random().nextInt(50, 400)));
          }
        });
    addForBothRoles(
        "disk-stalled", (roles, node) -> node.disk().stallWrites(Duration.ofMillis(LONG_FAULT_MS)));
    addForBothRoles("disk-power-loss", Scenarios::cutPower);
    addScenario(
        "disk-power-loss-all",
        roles -> Tasks.runInParallel(roles.listNodes(), node -> cutPower(roles, node)));
    addScenario(
        "disk-power-loss-in-switchover", roles -> interruptSwitchover(roles, Scenarios::cutPower));
  }

  private void addOperations() {
    addScenario("switchover", roles -> runSwitchover(roles, () -> false).get());
    addScenario(
        "kill-in-switchover",
        roles -> interruptSwitchover(roles, (unused, node) -> node.killProcesses()));
    for (String setting :
        List.of(
            "rpl_semi_sync_source_enabled=OFF",
            "rpl_semi_sync_source_timeout=1",
            "binlog_row_image=MINIMAL")) {
      addScenario("setting-" + setting, roles -> changeSetting(roles.primary(), setting));
    }
    addScenario("setting-read_only=OFF", roles -> changeSetting(roles.replica(), "read_only=OFF"));
    addScenario("stalled-consumer", Scenarios::stallConsumers);
  }

  private static void runWhileStalling(
      FaultNode node, SignalTarget signalTarget, int stopMs, int periodMs, Step step)
      throws Exception {
    AutoCloseable stalls = node.startStalling(signalTarget, stopMs, periodMs);
    try (stalls) {
      step.run();
    }
  }

  private static void killWithUnsavedCommits(Roles roles) throws Exception {
    roles.primary().isolateFromPeers();
    Thread.sleep(200);
    roles.primary().killProcesses();
    roles.primary().network().discardBlockedBytes();
    roles.primary().network().healAll();
  }

  private static void startClone(Roles roles) throws Exception {
    roles.replica().killProcesses();
    roles.replica().damageMysqlData();
    roles.replica().startProcesses();
    FaultNode.awaitStep(List.of(roles.replica()), "cloning");
    Thread.sleep(roles.random().nextInt(6000));
  }

  private static void takeBackup(FaultNode node) throws Exception {
    node.killProcesses();
    node.saveBackup();
    node.cluster().start();
  }

  /**
   * The newest commits are only on the leader and one follower. That follower loses them, and can
   * then reach only the lagging follower, with which it must not form a quorum.
   */
  private static void replaceDiskWithoutLeader(Roles roles, Tasks.Action<FaultNode> replaceDisk)
      throws Exception {
    ProxyNetwork network = roles.primary().network();
    roles.otherReplica().isolateFromPeers();
    Thread.sleep(1000);
    roles.primary().isolateFromPeers();
    roles.replica().killProcesses();
    replaceDisk.accept(roles.replica());
    if (roles.random().nextBoolean()) {
      roles.replica().deleteMarker();
    }
    network.discardBlockedBytes();
    network.healLink(roles.replica().getId(), roles.otherReplica().getId());
    roles.replica().startProcesses();
    roles
        .replica()
        .cluster()
        .waitUntil("the node runs", () -> roles.replica().getStatus().role() != NodeRole.DOWN);
    Thread.sleep(5000);
  }

  private static void cutPower(Roles roles, FaultNode node) throws Exception {
    node.killProcesses();
    node.deleteMarker();
    if (roles.random().nextBoolean()) {
      node.syncRandomFiles(roles.random());
    }
    node.disk().dropUnsyncedWrites();
  }

  /** Injects {@code fault} into the old primary just after it has stepped down. */
  private static void interruptSwitchover(Roles roles, NodeFault fault) throws Exception {
    Future<CommandResult> command =
        runSwitchover(roles, () -> !roles.primary().getStatus().detail().startsWith("leader of"));
    Thread.sleep(roles.random().nextInt(100));
    fault.inject(roles, roles.primary());
    command.get();
  }

  /**
   * Returns once {@code isInterrupted} holds or the command has ended. It may be refused only if
   * random SQL had tables quarantined on both replicas while it ran.
   */
  private static Future<CommandResult> runSwitchover(Roles roles, BooleanSupplier isInterrupted)
      throws Exception {
    Future<CommandResult> command = Tasks.startTask("switchover", roles.primary()::runSwitchover);
    boolean wasBlocked = false;
    for (; !isInterrupted.getAsBoolean(); Thread.sleep(1)) {
      if (command.isDone()) {
        if (!wasBlocked || !command.get().stderr().contains("has quarantined tables")) {
          command.get().assertSuccess();
        }
        break;
      }
      wasBlocked =
          wasBlocked || roles.listReplicas().stream().allMatch(Scenarios::hasRandomSqlMark);
    }
    return command;
  }

  private static boolean hasRandomSqlMark(FaultNode node) {
    return node.getStatus().quarantinedTables().stream()
        .anyMatch(table -> table.matches(RandomSqlFaults.DATABASE_PATTERN + "\\..*"));
  }

  private static void changeSetting(FaultNode node, String assignment) throws Exception {
    Long mysqlPid = node.getStatus().mysqlPid();
    try {
      node.executeAsAdministrator("SET GLOBAL " + assignment);
    } catch (SQLRecoverableException e) {
      LoggerFactory.getLogger(Scenarios.class)
          .info("{} was fenced before SET returned", node.getId());
    }
    node.cluster()
        .waitUntil(
            "the node has fenced MySQL", () -> !mysqlPid.equals(node.getStatus().mysqlPid()));
  }

  /** Opens a Java and an HTTP subscription and reads from neither. */
  private static void stallConsumers(Roles roles) throws Exception {
    TestCluster cluster = roles.replica().cluster();
    int shard = roles.replica().config().self().shard();
    HttpRequest request =
        cluster
            .newHttpRequest(roles.replica().getId(), "/v1/events?from=earliest&shard=" + shard)
            .build();
    try (TidemarkClient client = cluster.connectClient();
        Subscription subscription =
            client.subscribe(SubscriptionRequest.builder().shard(shard).bufferBytes(1024).build());
        InputStream unreadBody =
            cluster
                .getHttpClient()
                .send(request, HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
      Thread.sleep(5000);
      assertThat(unreadBody.read()).isEqualTo('{');
      long endPosition = roles.primary().getStatus().durablePosition();
      NavigableSet<Long> positions = new TreeSet<>();
      cluster.waitUntil(
          "the stalled consumer has caught up",
          () -> {
            for (int count = 0; count < 100; count++) {
              subscription
                  .poll(Duration.ofMillis(10))
                  .forEach(event -> positions.add(event.token().position()));
            }
            return positions.ceiling(endPosition) != null;
          });
      assertThat(positions).hasSize((int) (positions.last() - positions.first() + 1));
    }
  }

  private void addPartition(String name, NodeFault partition) {
    addForBothRoles(
        name,
        (roles, node) -> {
          partition.inject(roles, node);
          roles.holdFault();
          if (roles.random().nextBoolean()) {
            node.network().discardBlockedBytes();
          }
        });
  }

  private void addRestart(String name, Tasks.Action<FaultNode> damage) {
    addForBothRoles(
        name,
        (roles, node) -> {
          node.killProcesses();
          damage.accept(node);
        });
  }

  private void addForBothRoles(String name, NodeFault fault) {
    addScenario(name + "-primary", roles -> fault.inject(roles, roles.primary()));
    addScenario(name + "-replica", roles -> fault.inject(roles, roles.replica()));
  }

  private void addScenario(String name, Tasks.Action<Roles> action) {
    scenarios.add(new Scenario(name, action));
  }
}
