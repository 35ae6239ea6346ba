package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.routing.NodeSelector.NodeState;
import io.tidemark.client.internal.routing.SimulatedFleet.ClientModel;
import io.tidemark.client.internal.routing.SimulatedFleet.Interval;
import io.tidemark.client.internal.routing.SimulatedFleet.ServerModel;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates 300 clients. {@code -Dtidemark.routing.seed} selects another seed. */
class NodeHealthTest {
  private static final int CLIENT_COUNT = 300;
  private static final long SEED = Long.getLong("tidemark.routing.seed", 1);

  @SuppressWarnings("ImmutableEnumChecker")
  enum Fault {
    STOPPED_60_OF_100_MS(server -> server.setDutyCycle(60, 100)),
    STOPPED_200_OF_400_MS(server -> server.setDutyCycle(200, 400)),
    LAG_OF_100_MS(server -> server.lagNs = MILLISECONDS.toNanos(100)),
    LAG_OF_2_S(server -> server.lagNs = MILLISECONDS.toNanos(2000)),
    LINK_FOR_A_QUARTER_OF_THE_CLIENTS(server -> server.clientCapacity = CLIENT_COUNT / 4.0);

    final Consumer<ServerModel> injector;

    Fault(Consumer<ServerModel> injector) {
      this.injector = injector;
    }
  }

  @ParameterizedTest
  @EnumSource
  void clientsLeaveASlowServerWithin5SecondsAndDoNotOscillate(Fault fault) {
    SimulatedFleet fleet = startFleet(2);
    fault.injector.accept(fleet.servers.get(0));
    fleet.run(5);

    Interval interval = fleet.run(115);

    assertThat(interval.slowFraction()).isLessThan(0.01);
    assertThat(interval.moveCount()).isLessThan(CLIENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.8})
  void equalServersCauseNoMovesAndFewProbes(double roundTripSigma) {
    SimulatedFleet fleet = startFleet(2);
    for (ServerModel server : fleet.servers) {
      server.medianRoundTripNs = 11e6;
      server.roundTripSigma = roundTripSigma;
    }

    Interval interval = fleet.run(60);

    assertThat(interval.moveCount()).isLessThan(CLIENT_COUNT / 10);
    assertThat(interval.probesPerClientSecond()).isLessThan(2.5);
  }

  @Test
  void isolatedPausesCauseNoMoves() {
    SimulatedFleet fleet = startFleet(2);
    fleet.servers.get(0).setDutyCycle(200, 10_000);
    assertThat(fleet.run(60).moveCount()).isLessThan(CLIENT_COUNT / 20);
  }

  @Test
  void equallyOverloadedServersCauseNoMoves() {
    SimulatedFleet fleet = startFleet(2);
    fleet.servers.forEach(server -> server.clientCapacity = 100);
    assertThat(fleet.run(60).moveCount()).isLessThan(CLIENT_COUNT / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, CLIENT_COUNT})
  void clientsWithASlowLinkOfTheirOwnStay(int slowClientCount) {
    SimulatedFleet fleet = startFleet(2);
    List<ClientModel> slowClients = fleet.clients.subList(0, slowClientCount);
    slowClients.forEach(client -> client.ownQueueNs = MILLISECONDS.toNanos(500));

    assertThat(fleet.run(50).moveCount()).isLessThan(CLIENT_COUNT / 20);
    fleet.run(150);
    assertThat(slowClients).allSatisfy(client -> assertThat(client.moveCount).isLessThan(5));
  }

  @Test
  void starvedClientsFollowTheOthersAwayFromASlowServer() {
    SimulatedFleet fleet = startFleet(2);
    fleet
        .clients
        .subList(0, 60)
        .forEach(client -> client.eventLoopDelayNs = MILLISECONDS.toNanos(200));
    fleet.servers.get(0).setDutyCycle(60, 100);
    fleet.run(10);
    assertThat(fleet.countClients(0)).isLessThan(3);
  }

  @Test
  void onlyClientWithASlowLinkTriesTheOtherServerOnce() {
    var fleet = new SimulatedFleet(SEED, 2, 1);
    fleet.connectAll();
    fleet.clients.get(0).ownQueueNs = MILLISECONDS.toNanos(500);
    assertThat(fleet.run(55).moveCount()).isOne();
  }

  @Test
  void returningServerGetsItsShareGradually() {
    SimulatedFleet fleet = startFleet(2);
    fleet.setState(0, NodeState.UNUSABLE);
    fleet.run(10);
    fleet.setState(0, NodeState.REPLICA);

    for (int second = 0; second < 40; second++) {
      assertThat(fleet.run(1).moveCount()).isLessThan(CLIENT_COUNT / 10);
    }
    assertThat(fleet.countClients(0)).isBetween(135, 160);
  }

  @Test
  void clientsReturnOnlyWhenTheServerIsAsGood() {
    SimulatedFleet fleet = startFleet(2);
    fleet.servers.get(0).lagNs = MILLISECONDS.toNanos(20);
    fleet.run(5);
    assertThat(fleet.run(60).maxClientCounts()[0]).isLessThan(3);

    fleet.servers.get(0).lagNs = 0;
    fleet.run(60);
    assertThat(fleet.countClients(0)).isBetween(135, 160);
  }

  @Test
  void returningServerRelievesASaturatedOneWithoutAHerd() {
    SimulatedFleet fleet = startFleet(2);
    fleet.servers.forEach(server -> server.clientCapacity = 180);
    fleet.setState(0, NodeState.UNUSABLE);
    fleet.run(10);
    fleet.setState(0, NodeState.REPLICA);

    assertThat(fleet.run(70).maxClientCounts()[0]).isLessThan(230);
    Interval steadyState = fleet.run(30);
    assertThat(steadyState.slowFraction()).isZero();
    assertThat(steadyState.moveCount()).isLessThan(CLIENT_COUNT / 5);
  }

  @Test
  void clientsDivideBetweenServersOfWhichNeitherCanServeAll() {
    SimulatedFleet fleet = startFleet(2);
    fleet.servers.get(0).clientCapacity = 75;
    fleet.servers.get(1).clientCapacity = 250;
    fleet.run(60);

    Interval interval = fleet.run(120);

    assertThat(interval.slowFraction()).isLessThan(0.03);
    assertThat(interval.moveCount()).isLessThan(CLIENT_COUNT);
  }

  @Test
  void busyServerGetsClientsMoreSlowly() {
    int[] movedCounts = new int[2];
    for (int index = 0; index < movedCounts.length; index++) {
      SimulatedFleet fleet = startFleet(2);
      fleet.servers.get(1).busyPercent = 95 * index;
      fleet.servers.get(0).lagNs = MILLISECONDS.toNanos(20);
      movedCounts[index] = fleet.run(2).moveCount();
    }
    assertThat(movedCounts[1]).isPositive().isLessThan(movedCounts[0] / 2);
  }

  @Test
  void clientsPreferTheReplicaOfTheirZoneOnlyWhileTheLoadIsEven() {
    SimulatedFleet fleet = startFleet(2);
    for (int index = 0; index < 200; index++) {
      fleet.clients.get(index).health.setRemoteReplica(1 - index % 2, true);
    }
    fleet.run(400);
    assertThat(
            IntStream.range(0, 200)
                .filter(index -> fleet.clients.get(index).selector.getActiveNode() == index % 2)
                .count())
        .isGreaterThan(185);
    assertThat(fleet.countClients(0)).isBetween(135, 165);

    for (ClientModel client : fleet.clients) {
      client.health.setRemoteReplica(0, false);
      client.health.setRemoteReplica(1, true);
    }
    fleet.run(100);
    assertThat(fleet.countClients(0)).isBetween(150, 175);
  }

  @Test
  void clientsUseAnotherZonesGatewayOnlyWhileTheirOwnIsSlow() {
    var fleet = new SimulatedFleet(SEED, 2, CLIENT_COUNT);
    fleet.clients.forEach(client -> client.selector.setLowerTier(1, true));
    fleet.connectAll();
    assertThat(fleet.run(20).maxClientCounts()[1]).isZero();

    fleet.servers.get(0).lagNs = MILLISECONDS.toNanos(100);
    fleet.run(30);
    assertThat(fleet.countClients(0)).isZero();

    fleet.servers.get(0).lagNs = 0;
    fleet.run(90);
    assertThat(fleet.countClients(1)).isZero();
  }

  @Test
  void clientsOfTwoGatewaysEachReplaceASlowOneAndSpreadAgain() {
    SimulatedFleet fleet = startFleet(3);
    fleet.clients.forEach(client -> client.health.setRedundantStreams(true));
    fleet.servers.get(0).lagNs = MILLISECONDS.toNanos(100);
    fleet.run(30);
    assertThat(fleet.countClients(0)).isZero();
    assertThat(fleet.countClients(1)).isEqualTo(CLIENT_COUNT);

    fleet.servers.get(0).lagNs = 0;
    fleet.run(120);
    assertThat(IntStream.range(0, 3).map(fleet::countClients))
        .allSatisfy(count -> assertThat(count).isBetween(185, 215));
  }

  @Test
  void clientThatCannotCarryTwoStreamsFollowsOneGatewayForAWhile() {
    SimulatedFleet fleet = startFleet(3);
    fleet.clients.forEach(client -> client.health.setRedundantStreams(true));
    ClientModel slowLink = fleet.clients.get(0);
    ClientModel saturated = fleet.clients.get(1);
    ClientModel pausedOnce = fleet.clients.get(2);
    slowLink.ownQueueNs = MILLISECONDS.toNanos(200);
    pausedOnce.health.recordLateness(MILLISECONDS.toNanos(5000));
    for (int index = 0; index < 80; index++) {
      saturated.health.recordLateness(MILLISECONDS.toNanos(150));
      fleet.run(0.1);
    }
    assertThat(fleet.clients)
        .filteredOn(client -> client.selector.getSecondNode() == NodeSelector.NO_NODE)
        .containsExactly(slowLink, saturated);

    slowLink.ownQueueNs = 0;
    fleet.run(35);
    assertThat(fleet.clients)
        .noneMatch(client -> client.selector.getSecondNode() == NodeSelector.NO_NODE);
  }

  private static SimulatedFleet startFleet(int serverCount) {
    var fleet = new SimulatedFleet(SEED, serverCount, CLIENT_COUNT);
    fleet.connectAll();
    fleet.run(15);
    return fleet;
  }
}
