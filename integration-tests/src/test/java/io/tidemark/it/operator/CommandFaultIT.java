package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.Polling;
import io.tidemark.it.operator.FaultedCommand.Fault;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.config.ConfigOverride;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * {@code nodes add}, {@code nodes remove}, {@code config set} and {@code rolling-restart} under
 * load, with a fault at each step. They change shard 1, whose primary is not the home shard's.
 */
@Tag("long")
@Timeout(600)
class CommandFaultIT {
  private static final String OBSERVER_ID = "s1-d";

  private static LoadedCluster loaded;
  private static TestCluster cluster;
  private static int retentionDays = 10;

  /** The steps of {@code nodes add}, and of the {@code nodes remove} that follows it. */
  private enum ObserverStep {
    BEFORE_TOPOLOGY,
    IN_TOPOLOGY,
    /** The added observer copies the shard, and the removed one has stopped. */
    PROCESS_CHANGED
  }

  private enum ConfigStep {
    CHECKING,
    COMMITTED
  }

  private enum RestartStep {
    REPLICA_STOPS,
    REPLICA_STARTS,
    PRIMARY_HANDED_OVER
  }

  @BeforeAll
  static void startCluster() throws Exception {
    // An observer clones once the log no longer starts at the empty shard.
    loaded =
        LoadedCluster.start(
            TestCluster.builder().shardCount(2).setting("consensus.retention_age", "60s"), 2);
    cluster = loaded.cluster();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    loaded.close();
  }

  @AfterEach
  void verifyRecovery() throws Exception {
    loaded.verifyRecovery();
  }

  static Stream<Arguments> listObserverCases() {
    return FaultedCommand.listCases(ObserverStep.values());
  }

  static Stream<Arguments> listConfigCases() {
    return FaultedCommand.listCases(ConfigStep.values());
  }

  /** Both shards restart at once, so a fault of the home shard's leader is that of a primary. */
  static Stream<Arguments> listRestartCases() {
    return FaultedCommand.listCases(RestartStep.values())
        .filter(arguments -> !((Fault) arguments.get()[1]).hitsHomeLeader());
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("listObserverCases")
  void addsAndRemovesAnObserver(ObserverStep step, Fault fault) throws Exception {
    addObserver(step, fault);
    loaded.verifyRecovery();
    assertThat(listObserverIds()).containsExactly(OBSERVER_ID);
    assertThat(cluster.getConfig().shards().get(1).observers()).hasSize(1);
    Path dataDirectory = cluster.getConfig().getNode(OBSERVER_ID).dataDirectory();

    removeObserver(step, fault);

    assertThat(listObserverIds()).isEmpty();
    assertThat(cluster.getConfig().shards().get(1).observers()).isEmpty();
    assertThat(cluster.getClientConfigFile()).content().doesNotContain(OBSERVER_ID);
    assertThat(hasProcess(OBSERVER_ID)).isFalse();
    try (Stream<Path> directories = Files.list(dataDirectory.getParent())) {
      List<Path> retired =
          directories.filter(path -> path.toString().startsWith(dataDirectory.toString())).toList();
      assertThat(retired).singleElement().isNotEqualTo(dataDirectory);
      DurableFiles.deleteRecursively(retired.get(0));
    }
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("listConfigCases")
  void setsAValue(ConfigStep step, Fault fault) throws Exception {
    var expected = new ConfigOverride(null, "archive.retention", ++retentionDays + "d");
    String replicaId = cluster.getReplicas(1).get(0).id();
    try (var command =
        new FaultedCommand(
            cluster,
            "config-" + step + "-" + fault,
            "config",
            "set",
            expected.key() + "=" + expected.value())) {
      command.pauseAtStep(
          switch (step) {
            case CHECKING -> command::hasConnection;
            case COMMITTED ->
                () -> FaultedCommand.fetchTopology(cluster).overrides().contains(expected);
          });
      command.injectFault(fault, 1, replicaId);
      command.completeCommand();
    }

    loaded.verifyRecovery();
    assertThat(FaultedCommand.fetchTopology(cluster).overrides()).containsExactly(expected);
    assertThat(cluster.runCommand("config", "diff").assertSuccess().stdout())
        .contains(expected.value(), "Nodes that need a restart: 6");
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("listRestartCases")
  void restartsBothShardsOrStops(RestartStep step, Fault fault) throws Exception {
    List<Long> previousPids = cluster.getStatuses().stream().map(NodeStatus::pid).toList();
    NodeStatus subject =
        step == RestartStep.PRIMARY_HANDED_OVER
            ? cluster.waitForPrimary(1)
            : cluster.getReplicas(1).get(0);
    try (var command =
        new FaultedCommand(
            cluster,
            "restart-" + step + "-" + fault,
            "rolling-restart",
            "--parallel=2",
            "--timeout=120s")) {
      command.pauseAtStep(
          switch (step) {
            case REPLICA_STOPS -> () -> command.readOutput().contains("Restarting " + subject.id());
            case REPLICA_STARTS -> () -> hasOtherProcess(subject);
            case PRIMARY_HANDED_OVER ->
                () -> cluster.getStatus(subject.id()).role() != NodeRole.PRIMARY;
          });
      command.injectFault(fault, 1, subject.id());

      if (command.waitForSuccess()) {
        assertThat(cluster.getStatuses())
            .extracting(NodeStatus::pid)
            .doesNotContainAnyElementsOf(previousPids);
      } else if (fault != Fault.KILL_COMMAND) {
        assertThat(command.readOutput()).containsPattern("stopped before|exited;|did not answer");
      }
    }
    if (fault == Fault.KILL_COMMAND) {
      // The local command may have sent SIGTERM without starting the node again.
      Polling.Condition isRunning =
          () -> {
            for (NodeSpec node : cluster.getConfig().getNodes()) {
              cluster.startNode(node.id());
            }
            Thread.sleep(2000);
            return cluster.getStatuses().stream().allMatch(node -> node.role().isServing());
          };
      cluster.waitUntil("all nodes serve again", isRunning);
    }
  }

  private static void addObserver(ObserverStep step, Fault fault) throws Exception {
    Path pendingFile = cluster.getLocalCluster().getDirectory().getPendingObserverFile(1);
    try (var command =
        new FaultedCommand(cluster, "add-" + step + "-" + fault, "nodes", "add", "--shard=1")) {
      command.pauseAtStep(
          switch (step) {
            case BEFORE_TOPOLOGY -> () -> Files.exists(pendingFile);
            case IN_TOPOLOGY -> () -> !listObserverIds().isEmpty();
            case PROCESS_CHANGED -> CommandFaultIT::isObserverCopying;
          });
      // Before the observer has a process, the subject is its likely source.
      String subjectId = hasProcess(OBSERVER_ID) ? OBSERVER_ID : cluster.getReplicas(1).get(0).id();
      command.injectFault(fault, 1, subjectId);
      command.completeCommand();
    }
  }

  private static void removeObserver(ObserverStep step, Fault fault) throws Exception {
    try (var command =
        new FaultedCommand(
            cluster, "remove-" + step + "-" + fault, "nodes", "remove", OBSERVER_ID)) {
      command.pauseAtStep(
          switch (step) {
            case BEFORE_TOPOLOGY -> command::hasConnection;
            case IN_TOPOLOGY -> () -> listObserverIds().isEmpty();
            case PROCESS_CHANGED -> () -> !hasProcess(OBSERVER_ID);
          });
      command.injectFault(fault, 1, OBSERVER_ID);
      command.completeCommand();
    }
  }

  private static boolean isObserverCopying() throws IOException {
    return FaultedCommand.isListed(cluster, OBSERVER_ID)
        && FaultedCommand.createAdminClient(cluster)
            .fetchStatus(OBSERVER_ID)
            .detail()
            .matches("(cloning|comparing MySQL|applying the log).*");
  }

  private static List<String> listObserverIds() throws IOException, InterruptedException {
    return FaultedCommand.fetchTopology(cluster).shards().get(1).observers().stream()
        .map(TopologyNode::id)
        .toList();
  }

  private static boolean hasProcess(String nodeId) throws IOException {
    return cluster.getLocalCluster().findProcess(nodeId).isPresent();
  }

  private static boolean hasOtherProcess(NodeStatus node) throws IOException {
    return cluster
        .getLocalCluster()
        .findProcess(node.id())
        .filter(process -> !Objects.equals(process.pid(), node.pid()))
        .isPresent();
  }
}
