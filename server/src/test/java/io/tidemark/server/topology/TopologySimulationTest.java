package io.tidemark.server.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.TopologyVersion;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.topology.Topology.ShardState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The property {@code topology.seedCount} sets the number of random fault schedules. */
class TopologySimulationTest {
  private static final Duration SPREAD_LIMIT = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private SimulatedTopologyFleet fleet;

  @Test
  void changeReachesEveryNodeOf200ShardsWithin5SecondsAtConstantIdleTraffic() {
    startFleet(2, 1);
    double[] smallTraffic = measureIdleTraffic();
    startFleet(200, 1);
    double[] largeTraffic = measureIdleTraffic();
    assertThat(largeTraffic[0]).isBetween(0.9, 1.1).isLessThan(1.05 * smallTraffic[0]);
    assertThat(largeTraffic[1]).isLessThan(1.1 * smallTraffic[1]);

    // A zone is down, so the poll before the first change of a term waits for its timeout.
    List<SimulatedMachine> running = new ArrayList<>(fleet.listMachines());
    String lostZone = getHomeLeader().spec.zone().equals("a") ? "b" : "a";
    running.stream().filter(m -> m.spec.zone().equals(lostZone)).forEach(SimulatedMachine::kill);
    running.removeIf(machine -> !machine.isResponsive());
    electHomeLeader();
    long version = getHomeLeader().getCache().getTopology().version();
    long startNs = fleet.getTimeNs();
    proposeShard(fleet.createShardSpec(200));

    assertThat(
            fleet.runUntil(
                () -> running.stream().allMatch(m -> m.getCache().getVersion().number() > version),
                SPREAD_LIMIT))
        .isTrue();
    System.out.printf(
        "200 shards: spread in %d ms; idle per node and second: %.2f requests, %.0f bytes (2 shards: %.2f, %.0f)%n",
        (fleet.getTimeNs() - startNs) / 1_000_000,
        largeTraffic[0],
        largeTraffic[1],
        smallTraffic[0],
        smallTraffic[1]);
  }

  @Test
  void acceptsOneOfTwoChangesOfOneVersion() {
    startFleet(2, 2);
    ShardSpec first = fleet.createShardSpec(2);
    var accepted = proposeShard(first);
    var refused = proposeShard(fleet.createShardSpec(2));

    assertThat(awaitErrorCode(accepted)).isNull();
    assertThat(awaitErrorCode(refused)).isEqualTo(ErrorCode.VERSION_CONFLICT);
    fleet.runFor(SPREAD_LIMIT);
    Topology topology = fleet.getMachine("s1-c").getCache().getTopology();
    assertThat(topology.shards().get(2)).isEqualTo(Topology.Shard.of(first, ShardState.PENDING));
    assertThat(topology.listClientShards()).hasSize(2);
  }

  @Test
  void restoredHomeShardAdoptsTheHighestVersionBeforeItsFirstChange() {
    startFleet(20, 3);
    Topology imported = getHomeLeader().getCache().getTopology();
    assertThat(awaitErrorCode(proposeShard(fleet.createShardSpec(20)))).isNull();
    fleet.runFor(SPREAD_LIMIT);
    SimulatedMachine witness = fleet.getMachine("s13-b");
    Topology expected = witness.getCache().getTopology();
    // Only one node still has that version, and its own exchanges are too rare to be relied on.
    fleet.listMachines().stream().filter(m -> !m.equals(witness)).forEach(this::eraseMachine);
    fleet.shards.get(0).truncateLog(0);
    witness.side = 1;
    fleet.listMachines().stream().filter(m -> !m.equals(witness)).forEach(SimulatedMachine::start);
    assertThat(fleet.runUntil(() -> getHomeLeader() != null, TIMEOUT)).isTrue();
    fleet.runFor(SPREAD_LIMIT);
    electHomeLeader();
    witness.side = 0;

    Topology proposed =
        imported.withShard(Topology.Shard.of(fleet.createShardSpec(20), ShardState.PENDING));
    assertThat(awaitErrorCode(getHomeLeader().getAgent().changeTopology(proposed)))
        .isEqualTo(ErrorCode.VERSION_CONFLICT);
    assertThat(getHomeLeader().getCache().getTopology()).isEqualTo(expected);
  }

  @Test
  void shardReplacesAVoterWhileTheHomeShardIsDown() {
    startFleet(2, 4);
    fleet.shards.get(0).machines.forEach(SimulatedMachine::kill);
    SimulatedMachine previous = fleet.getMachine("s1-a");
    NodeSpec replacement = fleet.createReplacement("s1-a");

    assertThat(awaitErrorCode(replaceVoter("s1-b", replacement))).isNull();
    SimulatedMachine successor = fleet.installMachine(replacement);
    fleet.runFor(SPREAD_LIMIT);

    assertThat(successor.isConnectedTo(fleet.getMachine("s1-c"))).isTrue();
    assertThat(previous.getCache().getView().successor()).isEqualTo(TopologyNode.of(replacement));
    assertThat(fleet.getMachine("s1-c").getCache().getTopology().listNodes())
        .contains(TopologyNode.of(replacement));
    assertRecovery();
  }

  @Test
  void logGivesAGenerationToOneOfTwoMachines() {
    startFleet(1, 5);
    var first = replaceVoter("s0-b", fleet.createReplacement("s0-a"));
    var second = replaceVoter("s0-c", fleet.createReplacement("s0-a"));

    assertThat(new ErrorCode[] {awaitErrorCode(first), awaitErrorCode(second)})
        .containsExactlyInAnyOrder(null, ErrorCode.INVALID_REQUEST);
  }

  @Test
  void shardWithoutALeaderAcceptsAReplacementOnlyOnceItIsStored() {
    startFleet(1, 6);
    fleet.getMachine("s0-a").kill();
    fleet.getMachine("s0-c").kill();
    fleet.runFor(SPREAD_LIMIT);
    NodeSpec replacement = fleet.createReplacement("s0-a");
    SimulatedMachine peer = fleet.getMachine("s0-b");
    peer.isDiskFull = true;
    assertThat(awaitErrorCode(replaceVoter("s0-b", replacement))).isEqualTo(ErrorCode.UNAVAILABLE);

    peer.isDiskFull = false;
    assertThat(awaitErrorCode(replaceVoter("s0-b", replacement))).isNull();
    peer.start();

    assertThat(peer.getCache().getView().cluster().getNode("s0-a")).isEqualTo(replacement);
    fleet.installMachine(replacement);
    assertRecovery();
  }

  @Test
  void machineWithAnEmptyDiskAndItsFirstFileFindsBothReplacedPeers() {
    startFleet(1, 7);
    for (String nodeId : List.of("s0-b", "s0-c")) {
      NodeSpec replacement = fleet.createReplacement(nodeId);
      fleet.getMachine(nodeId).kill();
      fleet.runFor(SPREAD_LIMIT);
      assertThat(awaitErrorCode(replaceVoter("s0-a", replacement))).isNull();
      fleet.installMachine(replacement);
      fleet.runFor(SPREAD_LIMIT);
    }
    SimulatedMachine machine = fleet.getMachine("s0-a");
    eraseMachine(machine);
    machine.start();

    assertThat(fleet.runUntil(() -> machine.isConnectedTo(fleet.getMachine("s0-c")), SPREAD_LIMIT))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void shardRestoredOnOtherMachinesTakesOverOnlyWithHigherGenerations(
      int shard, boolean raisesGenerations) {
    startFleet(3, 8);
    SimulatedShard original = fleet.shards.get(shard);
    original.genesisId = "original";
    original.machines.forEach(SimulatedMachine::start);
    fleet.runFor(SPREAD_LIMIT);
    List<NodeSpec> originalNodes = fleet.directory.shards().get(shard).nodes();
    original.machines.forEach(machine -> machine.side = 1);
    fleet.restoreShard(shard, raisesGenerations);
    fleet.runFor(TIMEOUT);

    original.machines.forEach(SimulatedMachine::recover);
    fleet.runFor(SPREAD_LIMIT);

    TopologyCache cache = fleet.getMachine("s2-a").getCache();
    TopologyVersion version = cache.getVersion();
    fleet.runFor(TIMEOUT);
    assertThat(cache.getVersion()).isEqualTo(version);
    assertThat(cache.getTopology().shards().get(shard).toShardSpec().nodes())
        .isEqualTo(raisesGenerations ? fleet.directory.shards().get(shard).nodes() : originalNodes);
    assertThat(original.getLeader() == null).isEqualTo(raisesGenerations);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1-a", "s1-b", "s1-c"})
  void generationThatOnlyAFileHasCanBeUndone(String editedNodeId) {
    startFleet(2, 9);
    NodeSpec mistaken = fleet.createReplacement("s1-a");
    SimulatedMachine machine = fleet.getMachine(editedNodeId);
    Topology expected = machine.getCache().getTopology();

    machine.getAgent().setFile(fleet.directory.mapNodes(n -> n.id().equals("s1-a") ? mistaken : n));
    fleet.runFor(TIMEOUT);
    assertThat(machine.getCache().getTopology()).isEqualTo(expected);
    machine.getAgent().setFile(fleet.directory);

    assertRecovery();
  }

  @Test
  void replacedMachinesThatKnowOnlyEachOtherAreToldOfTheirSuccessors() {
    startFleet(1, 10);
    List<SimulatedMachine> firstMachines = fleet.listMachines();
    for (SimulatedMachine machine : firstMachines) {
      machine.kill();
      fleet.runFor(SPREAD_LIMIT);
      NodeSpec replacement = fleet.createReplacement(machine.spec.id());
      String peerId = machine.spec.id().equals("s0-a") ? "s0-b" : "s0-a";
      assertThat(awaitErrorCode(replaceVoter(peerId, replacement))).isNull();
      fleet.installMachine(replacement);
      fleet.runFor(SPREAD_LIMIT);
    }

    firstMachines.forEach(this::eraseMachine);
    firstMachines.forEach(SimulatedMachine::start);
    fleet.runFor(TIMEOUT);

    assertThat(firstMachines).allMatch(machine -> machine.getCache().getView().successor() != null);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("topology.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void changesSurviveRandomFaults(long seed) {
    startFleet(1 + (int) (seed % 4), seed);
    fleet.lossProbability = 0.05;
    Map<SimulatedMachine, byte[]> oldDisks = new HashMap<>();
    for (int step = 0; step < 12; step++) {
      // Faults strike at random times during the operator's change.
      for (int count = fleet.random.nextInt(4); count > 0; count--) {
        fleet.schedule(fleet.random.nextLong(1_500_000_000L), () -> injectFault(oldDisks));
      }
      if (fleet.random.nextInt(4) == 0) {
        addShard();
      } else {
        replaceRandomNode();
      }
      fleet.runFor(Duration.ofMillis(fleet.random.nextInt(3000)));
    }
    fleet.runFor(TIMEOUT);
    assertRecovery();
  }

  private void injectFault(Map<SimulatedMachine, byte[]> oldDisks) {
    List<SimulatedMachine> machines = fleet.listMachines();
    SimulatedMachine machine = machines.get(fleet.random.nextInt(machines.size()));
    switch (fleet.random.nextInt(7)) {
      case 0 -> machine.kill();
      case 1 -> machine.pause();
      case 2 -> machines.forEach(each -> each.side = fleet.random.nextInt(3) / 2);
      case 3 -> machine.isDiskFull = true;
      case 4 -> {
        byte[] currentDisk = machine.disk;
        machine.kill();
        machine.disk = oldDisks.put(machine, currentDisk);
      }
      default -> {
        SimulatedShard home = fleet.shards.get(0);
        boolean isRestore = fleet.random.nextBoolean();
        home.machines.forEach(isRestore ? this::eraseMachine : SimulatedMachine::kill);
        home.truncateLog(isRestore ? 0 : fleet.random.nextInt(home.commands.size() + 1));
      }
    }
    fleet.schedule(
        fleet.random.nextLong(6_000_000_000L),
        () -> fleet.listMachines().forEach(SimulatedMachine::recover));
  }

  /** Repeats the request until it is confirmed, as {@code add-shard} does. */
  private void addShard() {
    ShardSpec spec = fleet.createShardSpec(fleet.shards.size());
    for (int attempt = 0; !tryAddShard(spec); attempt++) {
      assertThat(attempt).as("attempts to add shard %d", spec.shard()).isLessThan(200);
      fleet.runFor(Duration.ofMillis(200));
    }
    fleet.installShard(spec);
  }

  private boolean tryAddShard(ShardSpec spec) {
    SimulatedMachine leader = getHomeLeader();
    if (leader == null) {
      return false;
    }
    int shardCount = leader.getCache().getTopology().shards().size();
    return shardCount > spec.shard()
        || (shardCount == spec.shard() && awaitErrorCode(proposeShard(spec)) == null);
  }

  /** Repeats the request until it is confirmed, as {@code replace-node} does. */
  private void replaceRandomNode() {
    List<NodeSpec> nodes = fleet.directory.getNodes();
    NodeSpec replacement =
        fleet.createReplacement(nodes.get(fleet.random.nextInt(nodes.size())).id());
    List<NodeSpec> peers =
        new ArrayList<>(fleet.directory.shards().get(replacement.shard()).nodes());
    peers.removeIf(peer -> peer.id().equals(replacement.id()));
    for (int attempt = 0; ; attempt++) {
      ErrorCode code = awaitErrorCode(replaceVoter(peers.get(attempt % 2).id(), replacement));
      if (code == null) {
        break;
      }
      assertThat(code).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(attempt).as("attempts to replace %s", replacement.id()).isLessThan(200);
      fleet.runFor(Duration.ofMillis(200));
    }
    fleet.installMachine(replacement);
  }

  /** Ends all faults, and asserts that every machine then knows the operator's changes. */
  private void assertRecovery() {
    fleet.listMachines().forEach(SimulatedMachine::recover);
    fleet.runUntil(() -> findDivergence() == null, TIMEOUT);
    assertThat(findDivergence()).isNull();
    TopologyVersion version = fleet.getMachine("s0-a").getCache().getVersion();
    fleet.runFor(Duration.ofSeconds(10));
    assertThat(fleet.getMachine("s0-a").getCache().getVersion()).isEqualTo(version);
  }

  private @Nullable String findDivergence() {
    List<SimulatedMachine> current = fleet.listCurrentMachines();
    var expectedShards = Topology.of(SimulatedTopologyFleet.CLUSTER_ID, fleet.directory).shards();
    for (SimulatedMachine machine : fleet.listMachines()) {
      TopologyCache.View view = machine.getCache().getView();
      if (!current.contains(machine)) {
        if (view.successor() == null && canReachCurrentMachine(machine)) {
          return machine + " does not know that it was replaced";
        }
      } else if (view.document() == null
          || !view.document().version().equals(current.get(0).getCache().getVersion())
          || !view.document().topology().shards().equals(expectedShards)
          || !view.cluster().shards().equals(fleet.directory.shards())
          || !machine.acceptsCommands()) {
        return machine + " has " + view.document();
      }
    }
    return null;
  }

  /** A machine whose every known address is outdated cannot learn anything. */
  private boolean canReachCurrentMachine(SimulatedMachine machine) {
    return machine.getCache().getView().cluster().getNodes().stream()
        .anyMatch(fleet.directory.getNodes()::contains);
  }

  private void startFleet(int shardCount, long seed) {
    fleet = new SimulatedTopologyFleet(shardCount, seed);
    List<SimulatedMachine> machines = fleet.listMachines();
    assertThat(
            fleet.runUntil(
                () -> machines.stream().allMatch(m -> m.getCache().getVersion().number() == 1),
                TIMEOUT))
        .isTrue();
    fleet.runFor(Duration.ofSeconds(2));
  }

  /** Returns the requests and the bytes per node and second. */
  private double[] measureIdleTraffic() {
    int seconds = 30;
    long initialCount = fleet.requestCount;
    fleet.countsBytes = true;
    fleet.runFor(Duration.ofSeconds(seconds));
    fleet.countsBytes = false;
    double divisor = (double) seconds * fleet.listMachines().size();
    return new double[] {
      (fleet.requestCount - initialCount) / divisor, fleet.transferredBytes / divisor
    };
  }

  private void electHomeLeader() {
    SimulatedShard home = fleet.shards.get(0);
    home.truncateLog(home.commands.size());
    assertThat(fleet.runUntil(() -> getHomeLeader() != null, TIMEOUT)).isTrue();
  }

  private void eraseMachine(SimulatedMachine machine) {
    machine.kill();
    machine.disk = null;
  }

  private @Nullable SimulatedMachine getHomeLeader() {
    return fleet.shards.get(Topology.HOME_SHARD).getLeader();
  }

  private CompletableFuture<Topology> proposeShard(ShardSpec spec) {
    SimulatedMachine leader = getHomeLeader();
    Topology topology = leader.getCache().getTopology();
    return leader
        .getAgent()
        .changeTopology(topology.withShard(Topology.Shard.of(spec, ShardState.PENDING)));
  }

  private CompletableFuture<TopologyNode> replaceVoter(String peerId, NodeSpec replacement) {
    return fleet.getMachine(peerId).getAgent().replaceVoter(TopologyNode.of(replacement));
  }

  /** Returns null for a success, and {@code UNAVAILABLE} also if no response arrives. */
  private @Nullable ErrorCode awaitErrorCode(CompletableFuture<?> response) {
    if (!fleet.runUntil(response::isDone, SPREAD_LIMIT)) {
      return ErrorCode.UNAVAILABLE;
    }
    return response
        .handle(
            (result, failure) ->
                failure == null
                    ? null
                    : ((TidemarkException) TidemarkException.unwrapFailure(failure)).getCode())
        .join();
  }
}
