package io.tidemark.server.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the production agent, guard and store through moves in shard 1, on a model of Raft and of
 * the recovery rule. The property {@code move.seedCount} sets the number of fault schedules.
 */
class MoveSimulationTest {
  private static final int SHARD = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private final Map<TopologyAgent, MoveGuard> guards = new HashMap<>();
  private SimulatedTopologyFleet fleet;
  private SimulatedShard shard;

  @Test
  void logCommitsOnlyOneOfTwoMovesThatTheGuardHasPermitted() {
    startFleet(1);
    List<MoveRequest> moves = listFollowerIds().stream().map(this::addObserver).toList();
    fleet.runFor(Duration.ofSeconds(5));
    sendMove(moves.get(0));
    fleet.runFor(Duration.ofSeconds(1));

    SimulatedMachine primary = shard.getLeader();
    var results = moves.stream().map(this::sendMove).toList();
    waitUntil(() -> results.stream().allMatch(CompletableFuture::isDone));

    assertThat(shard.commands).hasSize(2);
    assertThat(primary.getCache().getView().voters())
        .extracting(TopologyNode::generation)
        .containsExactlyInAnyOrder(1, 1, 2);
    assertThat(results).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    assertThat(runMoves(moves)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void refusesTheSecondMoveOfOneVoterOrToOneObserver(boolean isSameVoter) {
    startFleet(2);
    List<String> followerIds = listFollowerIds();
    MoveRequest first = addObserver(followerIds.get(0));
    MoveRequest second =
        isSameVoter
            ? addObserver(first.nodeId())
            : new MoveRequest(followerIds.get(1), 1, first.observerId(), 0);
    assertThat(runMoves(List.of(first))).hasSize(1);

    assertThat(runMoves(List.of(second))).isEmpty();
    assertThat(runMoves(List.of(first))).extracting(TopologyNode::generation).containsExactly(2);
  }

  @Test
  void newMachineDoesNotVoteWhileAPeerCouldForgetIt() {
    startFleet(3);
    List<String> followerIds = listFollowerIds();
    SimulatedMachine peer = fleet.getMachine(followerIds.get(1));
    MoveRequest move = addObserver(followerIds.get(0));
    peer.isDiskFull = true;

    var result = sendMove(move);
    while (result.isCompletedExceptionally() || !result.isDone()) {
      result = result.isDone() ? sendMove(move) : result;
      fleet.runFor(Duration.ofMillis(100));
    }
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(findMachine(move.observerId()).isRecovering).isTrue();
    peer.isDiskFull = false;
    waitUntil(() -> !findMachine(move.observerId()).isRecovering);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("move.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void concurrentMovesSurviveRandomFaults(long seed) {
    startFleet(seed);
    fleet.lossProbability = 0.05;
    for (int round = 0; round < 6; round++) {
      List<String> voterIds = new ArrayList<>(List.of("s1-a", "s1-b", "s1-c"));
      Collections.shuffle(voterIds, fleet.random);
      List<MoveRequest> moves =
          voterIds.stream().limit(1 + round % 2).map(this::addObserver).toList();
      // A move takes about a second, so these hit each of its steps.
      for (int count = 1 + fleet.random.nextInt(6); count > 0; count--) {
        fleet.schedule(fleet.random.nextLong(2_000_000_000L), this::injectFault);
      }
      assertThat(runMoves(moves)).hasSameSizeAs(moves);
    }
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(fleet.getMachine("s0-a").getCache().getTopology().shards().get(SHARD).toShardSpec())
        .isEqualTo(fleet.directory.shards().get(SHARD));
  }

  private void injectFault() {
    SimulatedMachine machine =
        shard.machines.get(
            shard.machines.size() - 1 - fleet.random.nextInt(Math.min(6, shard.machines.size())));
    machine =
        shard.getLeader() != null && fleet.random.nextInt(4) == 0 ? shard.getLeader() : machine;
    switch (fleet.random.nextInt(6)) {
      case 0 -> machine.kill();
      case 1 -> machine.start();
      case 2 -> machine.pause();
      case 3 -> machine.isDiskFull = true;
      case 4 -> machine.side = 1;
      default -> fleet.listMachines().forEach(each -> each.side = fleet.random.nextInt(2));
    }
    fleet.schedule(
        fleet.random.nextLong(6_000_000_000L),
        () -> fleet.listMachines().forEach(SimulatedMachine::recover));
  }

  /** Repeats each request as {@code nodes move} does, and returns the voters of those accepted. */
  private List<TopologyNode> runMoves(List<MoveRequest> moves) {
    List<CompletableFuture<TopologyNode>> results = new ArrayList<>();
    for (MoveRequest move : moves) {
      results.add(new CompletableFuture<>());
      repeatMove(move, results.get(results.size() - 1));
    }
    waitUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
    List<TopologyNode> voters =
        results.stream()
            .filter(result -> !result.isCompletedExceptionally())
            .map(CompletableFuture::join)
            .toList();
    for (TopologyNode voter : voters) {
      SimulatedMachine machine = findMachine(voter.machine());
      waitUntil(() -> machine.isVoter() && !machine.isRecovering);
      ShardSpec listed = fleet.directory.shards().get(SHARD);
      fleet.directory =
          fleet.directory.withShard(
              listed.withVoters(
                  listed.nodes().stream()
                      .map(node -> node.id().equals(voter.id()) ? voter.toNodeSpec(SHARD) : node)
                      .toList()));
    }
    return voters;
  }

  private void repeatMove(MoveRequest move, CompletableFuture<TopologyNode> result) {
    if (result.isDone()) {
      return;
    }
    fleet.schedule(fleet.random.nextLong(400_000_000L), () -> repeatMove(move, result));
    SimulatedMachine leader = shard.getLeader();
    if (leader == null) {
      return;
    } else if (leader.spec.id().equals(move.nodeId())
        && leader.spec.generation() == move.generation()) {
      shard.truncateLog(shard.commands.size()); // The switchover.
      return;
    }
    sendMove(move)
        .whenComplete(
            (voter, failure) -> {
              if (failure == null) {
                result.complete(voter);
              } else if (!((TidemarkException) TidemarkException.unwrapFailure(failure))
                  .isRetryable()) {
                result.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<TopologyNode> sendMove(MoveRequest move) {
    SimulatedMachine leader = shard.getLeader();
    return leader
        .getAgent()
        .moveVoter(move, guards.computeIfAbsent(leader.getAgent(), agent -> createGuard(leader)));
  }

  private MoveGuard createGuard(SimulatedMachine local) {
    return new MoveGuard(
        local.spec.id(),
        () ->
            MemberReports.createState(
                local.equals(shard.getLeader()) ? NodeRole.PRIMARY : NodeRole.REPLICA, 0, false),
        () ->
            new ShardMembers(
                shard.machines.stream()
                    .filter(local::isConnectedTo)
                    .map(MoveSimulationTest::createReport)
                    .toList()),
        id ->
            Stream.of(findMachine(id))
                .filter(
                    observer ->
                        !observer.isVoter() && observer.isResponsive() && local.canReach(observer))
                .map(MoveSimulationTest::createReport)
                .findAny(),
        fleet::getTimeNs);
  }

  private static PeerStatus createReport(SimulatedMachine machine) {
    return MemberReports.createReport(
        machine.spec.id(), machine.isRecovering ? NodeRole.RECOVERING : NodeRole.REPLICA);
  }

  /** Lists and starts a new observer, and returns the request that moves {@code voterId} to it. */
  private MoveRequest addObserver(String voterId) {
    NodeSpec voter = fleet.directory.getNode(voterId);
    String id = "spare-" + shard.machines.size();
    NodeSpec observer =
        new NodeSpec(
                id,
                SHARD,
                fleet.createHostName(),
                "0.0.0.0",
                Ports.DEFAULTS,
                Path.of("/data", id),
                Map.of())
            .withZone(voter.zone());
    waitUntil(() -> tryListObserver(TopologyNode.of(observer)));
    ShardSpec listed = fleet.directory.shards().get(SHARD);
    fleet.directory =
        fleet.directory.withShard(
            listed.withObservers(
                Stream.concat(listed.observers().stream(), Stream.of(observer)).toList()));
    fleet.installMachine(observer);
    return new MoveRequest(voterId, voter.generation(), id, MemberReports.POSITION);
  }

  private boolean tryListObserver(TopologyNode observer) {
    SimulatedMachine leader = fleet.shards.get(Topology.HOME_SHARD).getLeader();
    if (leader == null) {
      return false;
    }
    Topology topology = leader.getCache().getTopology();
    Topology.Shard known = topology.shards().get(SHARD);
    if (known.observers().contains(observer)) {
      return true;
    }
    leader
        .getAgent()
        .changeTopology(
            topology.withShard(
                known.withObservers(
                    Stream.concat(known.observers().stream(), Stream.of(observer)).toList())));
    return false;
  }

  private void checkInvariants() {
    fleet.schedule(fleet.drawLatencyNs(), this::checkInvariants);
    List<List<SimulatedMachine>> quorums = new ArrayList<>();
    for (SimulatedMachine first : shard.machines) {
      shard.machines.stream()
          .filter(first::formsQuorumWith)
          .forEach(second -> quorums.add(List.of(first, second)));
    }
    assertThat(quorums)
        .as("all quorums intersect")
        .allMatch(
            first -> quorums.stream().noneMatch(second -> Collections.disjoint(first, second)));
    assertThat(shard.machines.stream().filter(machine -> machine.isRecovering))
        .as("two recovering voters would fork the log")
        .hasSizeLessThan(2);
  }

  private List<String> listFollowerIds() {
    return shard.machines.stream()
        .filter(machine -> !machine.equals(shard.getLeader()))
        .map(machine -> machine.spec.id())
        .toList();
  }

  private SimulatedMachine findMachine(String machineId) {
    return shard.machines.stream()
        .filter(machine -> machine.spec.getMachineId().equals(machineId))
        .findAny()
        .orElseThrow();
  }

  private void startFleet(long seed) {
    fleet = new SimulatedTopologyFleet(2, seed);
    shard = fleet.shards.get(SHARD);
    checkInvariants();
    waitUntil(
        () ->
            shard.getLeader() != null
                && fleet.listMachines().stream()
                    .allMatch(machine -> machine.getCache().getVersion().number() == 1));
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(fleet.runUntil(condition, TIMEOUT)).isTrue();
  }
}
