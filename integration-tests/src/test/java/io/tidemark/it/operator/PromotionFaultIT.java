package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.operator.FaultedCommand.Fault;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code nodes promote} of an observer of shard 1, with a fault at each step. */
@Tag("long")
@Timeout(600)
class PromotionFaultIT {
  private static LoadedCluster loaded;
  private static TestCluster cluster;

  private enum Step {
    /** The command has stopped the observer, and writes the certificates and files. */
    OBSERVER_STOPPED,
    /** The voter with the observer's data recovers, and forks the log. */
    VOTER_RECOVERS,
    /** An empty voter clones it. */
    VOTER_CLONES
  }

  @BeforeAll
  static void startCluster() throws Exception {
    loaded =
        LoadedCluster.start(
            TestCluster.builder().shardCount(2).setting("consensus.retention_age", "15s"), 1);
    cluster = loaded.cluster();
    // An empty voter needs no clone while the log starts at the empty shard.
    cluster.executeSql(1, "CREATE DATABASE shop");
    for (NodeSpec voter : cluster.getConfig().shards().get(1).nodes()) {
      cluster.waitUntil(
          "the first transaction has expired on " + voter.id(),
          () -> cluster.readMetric(voter.id(), "tidemark_log_first_position ") > 1);
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    loaded.close();
  }

  /** The shard has no primary before the last step ends, and no process at the first. */
  static Stream<Arguments> listCases() {
    return FaultedCommand.listCases(Step.values())
        .filter(
            arguments -> {
              var fault = (Fault) arguments.get()[1];
              return !fault.hitsPrimary()
                  && !(fault.hitsSubject() && arguments.get()[0] == Step.OBSERVER_STOPPED);
            });
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void keepsAllThatTheObserverHad(Step step, Fault fault) throws Exception {
    String table = step + "_" + fault;
    List<NodeSpec> lostVoters = cluster.getConfig().shards().get(1).nodes();
    int basePort = TestPorts.reserveRange(5);
    cluster.runCommand("nodes", "add", "--shard=1", "--base-port=" + basePort).assertSuccess();
    NodeSpec observer = cluster.getConfig().shards().get(1).observers().get(0);
    long version = writeAndEraseVoters(table, observer.id(), lostVoters);

    try (var command =
        new FaultedCommand(
            cluster,
            "promote-" + step + "-" + fault,
            "nodes",
            "promote",
            observer.id(),
            "--accept-data-loss",
            "--timeout=120s")) {
      command.pauseAtStep(() -> isAtStep(step, observer.id()));
      // Without a zone, the observer becomes the first voter.
      command.injectFault(fault, 1, "s1-a");
      if (fault == Fault.KILL_COMMAND && FaultedCommand.isListed(cluster, observer.id())) {
        cluster.startNode(observer.id());
        waitUntilResponding(observer.id());
      }
      command.completeCommand();
    }

    loaded.verifyRecovery();
    for (NodeStatus voter : FaultedCommand.createAdminClient(cluster).fetchStatuses(1)) {
      assertThat(cluster.queryRows(voter, "SELECT version >= " + version + " FROM shop." + table))
          .containsExactly("1");
    }
    assertThat(cluster.getConfig().shards().get(1).nodes())
        .extracting(NodeSpec::generation)
        .containsOnly(lostVoters.get(0).generation() + 1);
    cluster.waitUntil(
        "the topology has the new voters, and no observer",
        () -> {
          Topology.Shard shard = FaultedCommand.fetchTopology(cluster).shards().get(1);
          return shard.observers().isEmpty()
              && shard.nodes().stream()
                  .allMatch(node -> node.generation() > lostVoters.get(0).generation());
        });
  }

  /** Returns a version that the observer has, and erases the voters under the load. */
  private static long writeAndEraseVoters(String table, String observerId, List<NodeSpec> voters)
      throws Exception {
    try (var load = new ReadBackLoad(cluster, 1, table)) {
      long version = load.getVerifiedVersion();
      AdminClient client = FaultedCommand.createAdminClient(cluster);
      long position = client.getPrimary(1).durablePosition();
      cluster.waitUntil(
          "the observer has position " + position,
          () -> client.fetchStatus(observerId).durablePosition() >= position);
      for (NodeSpec voter : voters) {
        cluster.killNode(voter.id());
        DurableFiles.deleteRecursively(voter.dataDirectory());
      }
      return version;
    }
  }

  private static boolean isAtStep(Step step, String observerId)
      throws IOException, InterruptedException {
    if (step == Step.OBSERVER_STOPPED) {
      return cluster.getLocalCluster().findProcess(observerId).isEmpty();
    }
    if (FaultedCommand.isListed(cluster, observerId)) {
      return false;
    }
    List<NodeStatus> voters = FaultedCommand.createAdminClient(cluster).fetchStatuses(1);
    return step == Step.VOTER_RECOVERS
        ? voters.stream().noneMatch(voter -> voter.role() == NodeRole.DOWN)
        : voters.stream().anyMatch(voter -> voter.detail().startsWith("cloning"));
  }

  private static void waitUntilResponding(String nodeId) throws Exception {
    AdminClient client = FaultedCommand.createAdminClient(cluster);
    cluster.waitUntil(
        nodeId + " responds", () -> client.fetchStatus(nodeId).role() != NodeRole.DOWN);
  }
}
