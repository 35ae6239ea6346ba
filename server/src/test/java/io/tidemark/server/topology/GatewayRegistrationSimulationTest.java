package io.tidemark.server.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.RegisteredGateway;
import io.tidemark.server.config.NodeSpec;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the production registration of gateways against simulated nodes, in virtual time. */
class GatewayRegistrationSimulationTest {
  private static final Duration SPREAD_LIMIT = Duration.ofSeconds(4);
  private static final Duration LONG_TIME = Duration.ofSeconds(40);

  private SimulatedTopologyFleet fleet;

  private final class SimulatedGateway {
    final RegisteredGateway entry;
    final HeartbeatSender sender;
    Predicate<SimulatedMachine> canReach = machine -> true;
    boolean isRunning = true;

    SimulatedGateway(String id, String host) {
      entry =
          new RegisteredGateway(id, host + ":7400", true, null, "a", List.of(1), fleet.getTimeNs());
      sender =
          new HeartbeatSender(
              entry,
              () -> fleet.directory.shards().get(0).nodes().stream().map(NodeSpec::id).toList(),
              this::sendHeartbeat,
              task -> fleet.schedule(0, task),
              fleet.random);
      fleet.schedule(fleet.drawLatencyNs(), this::runStep);
    }

    private void runStep() {
      if (isRunning) {
        sender.renewLease(getTopology().gateways().contains(entry));
        fleet.schedule(GatewayHeartbeat.INTERVAL.toNanos(), this::runStep);
      }
    }

    private CompletableFuture<?> sendHeartbeat(String nodeId, GatewayHeartbeat heartbeat) {
      SimulatedMachine node = fleet.getMachine(nodeId);
      return fleet.sendRequest(
          () -> node.isResponsive() && canReach.test(node),
          () -> node.getAgent().handleHeartbeat(heartbeat));
    }
  }

  @Test
  void fleetRegistersInSecondsWithFewVersionsAndThenChangesNothing() {
    startFleet(48, 1);
    long version = getTopology().version();
    List<SimulatedGateway> gateways = startGateways(108);

    assertListedWithin(SPREAD_LIMIT, gateways);
    assertThat(getTopology().version()).isLessThanOrEqualTo(version + 3);
    assertUnchangedFor(LONG_TIME);
  }

  @Test
  void deadGatewaysLeaveAfterTheirLeaseAndStoppingOnesAtOnce() {
    startFleet(2, 2);
    List<SimulatedGateway> gateways = startGateways(6);
    assertListedWithin(SPREAD_LIMIT, gateways);

    gateways.get(5).isRunning = false;
    assertListedWithin(GatewayLeases.LEASE_TIME.plus(SPREAD_LIMIT), gateways.subList(0, 5));
    gateways.get(4).sender.leaveTopology();
    assertListedWithin(Duration.ofSeconds(3), gateways.subList(0, 4));
    assertUnchangedFor(LONG_TIME);
  }

  @Test
  void gatewaysStayWhileTheyCannotReachTheLeader() {
    startFleet(2, 3);
    List<SimulatedGateway> gateways = startGateways(6);
    assertListedWithin(SPREAD_LIMIT, gateways);

    gateways.forEach(gateway -> gateway.canReach = node -> !isLeader(node));
    assertUnchangedFor(LONG_TIME);
  }

  @Test
  void secondProcessGetsAnIdOnlyAfterItsHolderHasEnded() {
    startFleet(2, 4);
    var first = new SimulatedGateway("gateway", "host1");
    assertListedWithin(SPREAD_LIMIT, List.of(first));
    var second = new SimulatedGateway("gateway", "host2");
    assertUnchangedFor(LONG_TIME);

    first.isRunning = false;
    assertListedWithin(GatewayLeases.LEASE_TIME.plus(SPREAD_LIMIT), List.of(second));
    second.isRunning = false;
    assertListedWithin(SPREAD_LIMIT, List.of(new SimulatedGateway("gateway", "host2")));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void failuresOfTheHomeShardRemoveNoLiveGateway(long seed) {
    startFleet(2, seed);
    List<SimulatedGateway> gateways = startGateways(12);
    assertListedWithin(SPREAD_LIMIT, gateways);
    Set<RegisteredGateway> entries = Set.copyOf(getTopology().gateways());

    for (int round = 0; round < 10; round++) {
      List<SimulatedMachine> victims =
          fleet.shards.get(0).machines.stream()
              .filter(machine -> isLeader(machine) || fleet.random.nextBoolean())
              .toList();
      victims.forEach(
          fleet.random.nextBoolean() ? SimulatedMachine::kill : SimulatedMachine::pause);
      Duration outage = Duration.ofSeconds(1 + fleet.random.nextInt(25));
      assertThat(fleet.runUntil(() -> !isListed(entries), outage)).isFalse();
      victims.forEach(SimulatedMachine::recover);
      assertThat(fleet.runUntil(() -> !isListed(entries), Duration.ofSeconds(12))).isFalse();
    }
    gateways.get(11).isRunning = false;
    assertListedWithin(GatewayLeases.LEASE_TIME.plus(SPREAD_LIMIT), gateways.subList(0, 11));
  }

  private void startFleet(int shardCount, long seed) {
    fleet = new SimulatedTopologyFleet(shardCount, seed);
    fleet.runFor(Duration.ofSeconds(15));
    assertThat(getTopology().version()).isPositive();
  }

  private List<SimulatedGateway> startGateways(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new SimulatedGateway("g" + index, "host" + index))
        .toList();
  }

  /** Returns the topology of a node outside the home shard. */
  private Topology getTopology() {
    return fleet.getMachine("s1-a").getCache().getTopology();
  }

  private static boolean isLeader(SimulatedMachine machine) {
    return machine.getLeaderTerm() != CommandLog.NO_TERM;
  }

  private boolean isListed(Set<RegisteredGateway> entries) {
    return Set.copyOf(getTopology().gateways()).equals(entries);
  }

  private void assertListedWithin(Duration timeout, List<SimulatedGateway> gateways) {
    Set<RegisteredGateway> entries = Set.copyOf(gateways.stream().map(each -> each.entry).toList());
    fleet.runUntil(() -> isListed(entries), timeout);
    assertThat(getTopology().gateways()).containsExactlyInAnyOrderElementsOf(entries);
  }

  private void assertUnchangedFor(Duration duration) {
    Topology topology = getTopology();
    fleet.runFor(duration);
    assertThat(getTopology()).isEqualTo(topology);
  }
}
