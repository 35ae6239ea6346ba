package io.tidemark.server.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.placement.PlacementSettings;
import io.tidemark.server.placement.PrimaryPlacement;
import io.tidemark.server.placement.PrimaryPlacementTest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs simulated shards, in which each machine's id is its zone. */
class PlacementSimulationTest {
  private static final long SECOND_US = 1_000_000;
  private static final int SEED_COUNT = 3;
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final String MOVE_TRACE = "because it is the preferred primary";
  private static final Map<String, String> ZONE_B =
      Map.of("primary_zones", "b", "balance_after", "10s", "switchover_hold", "2m");

  private Simulation simulation;
  private Workload workload;

  /** Shards share only the clock, so each runs alone. All at once would exceed the test's heap. */
  @ParameterizedTest
  @ValueSource(ints = {48, 200})
  void spreadsPrimariesAgainAfterALostZone(int shardCount) {
    List<String> zones = new ArrayList<>();
    List<Long> timesUs = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      startShard(shard, shardCount, shard, Map.of("balance_after", "10s"));
      String initialZone = getPrimaryZone();
      zones.add(initialZone);

      getMachine("a").killNode();
      runForSeconds(15);
      assertThat(getPrimaryZone()).isIn("b", "c");

      getMachine("a").startNode();
      runForSeconds(9);
      assertThat(listMoveTimesUs()).as("moves while a node is new, down or cold").isEmpty();
      // Writes on every shard, and the whole cycle, would multiply the test's time.
      workload.isWriting = shard < 24;
      runForSeconds(5);
      int endSecond = 20 + 2 * (shardCount + 2) / 3;
      for (int second = 0;
          second < endSecond && !listPrimaryZones().contains(initialZone);
          second++) {
        runForSeconds(1);
      }
      assertThat(getPrimaryZone()).isEqualTo(initialZone);
      assertThat(listMoveTimesUs()).hasSize(initialZone.equals("a") ? 1 : 0);
      timesUs.addAll(listMoveTimesUs());
    }

    for (String zone : ZONES) {
      assertThat(Collections.frequency(zones, zone))
          .isBetween(shardCount / 3, (shardCount + 2) / 3);
    }
    Collections.sort(timesUs);
    for (int index = 3; index < timesUs.size(); index++) {
      assertThat(timesUs.get(index) - timesUs.get(index - 3)).isGreaterThan(SECOND_US / 2);
    }
  }

  @Test
  void keepsInvariantsUnderFurtherFaults() {
    Map<String, Long> totals =
        Schedules.runSchedules(
            150,
            (schedule, seed) -> {
              schedule.drawPlacements();
              if (seed % 2 == 0) {
                schedule.drawHazards();
              }
            },
            schedule -> Map.of("moves", countMoves(schedule)));
    assertThat(totals.get("moves")).isGreaterThan(50);
  }

  private static long countMoves(Simulation schedule) {
    return schedule.scheduler.getTrace().stream().filter(line -> line.contains(MOVE_TRACE)).count();
  }

  @RepeatedTest(SEED_COUNT)
  void leavesAnOperatorsTargetInPlaceUntilTheHoldEnds(RepetitionInfo repetition) {
    startShard(0, 1, repetition.getCurrentRepetition(), ZONE_B);
    getNode("b").roleMachine.requestSwitchover("c");
    runForSeconds(5);
    restartNode("b");
    runForSeconds(100);
    assertThat(getPrimaryZone()).isEqualTo("c");
    assertThat(getNode("c").describe()).contains("waits for placement.switchover_hold");

    runForSeconds(30);
    assertThat(getPrimaryZone()).isEqualTo("b");
  }

  @RepeatedTest(SEED_COUNT)
  void returnsOnlyAfterTheRestartOfTheNodeThatAnOperatorHasLeft(RepetitionInfo repetition) {
    startShard(0, 1, repetition.getCurrentRepetition(), ZONE_B);
    getNode("b").roleMachine.requestSwitchover(null);
    runForSeconds(60);
    assertThat(getPrimaryZone()).isNotEqualTo("b");

    // A rolling restart, with pauses below balance_after.
    for (String zone : List.of("b", listPrimaryZones().contains("a") ? "c" : "a", "b")) {
      restartNode(zone);
      runForSeconds(8);
      assertThat(listMoveTimesUs()).isEmpty();
    }
    runForSeconds(20);
    assertThat(getPrimaryZone()).isEqualTo("b");
  }

  @RepeatedTest(SEED_COUNT)
  void doesNotReturnToAMachineThatWasLeftForBeingSlow(RepetitionInfo repetition) {
    startShard(0, 1, repetition.getCurrentRepetition(), ZONE_B);
    stallMachine("b", 20);
    runForSeconds(60);
    restartNode("b");
    runForSeconds(120);

    assertThat(getPrimaryZone()).isNotEqualTo("b");
    assertThat(listMoveTimesUs()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsWhileThePreferredMachineIsSlower(RepetitionInfo repetition) {
    startShard(0, 1, repetition.getCurrentRepetition(), ZONE_B);
    restartNode("b");
    stallMachine("b", 60);
    runForSeconds(60);
    assertThat(listMoveTimesUs()).isEmpty();

    runForSeconds(30);
    assertThat(getPrimaryZone()).isEqualTo("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void busyShardMovesOnceItsLoadFallsOrMuchLater(boolean isLoadFalling) {
    startShard(
        0, 1, 1, Map.of("primary_zones", "b", "balance_after", "3s", "busy_commit_rate", "5"));
    restartNode("b");
    runForSeconds(80);
    assertThat(listMoveTimesUs()).isEmpty();
    assertThat(getNode(getPrimaryZone()).describe()).contains("while the shard is busy");

    workload.isWriting = !isLoadFalling;
    runForSeconds(isLoadFalling ? 12 : 30);
    assertThat(getPrimaryZone()).isEqualTo("b");
  }

  @RepeatedTest(SEED_COUNT)
  void waitsForALongTransaction(RepetitionInfo repetition) {
    startShard(0, 1, repetition.getCurrentRepetition(), ZONE_B);
    restartNode("b");
    List.of("a", "c").forEach(zone -> getNode(zone).database.hasLongSession = true);
    runForSeconds(60);
    assertThat(listMoveTimesUs()).isEmpty();

    List.of("a", "c").forEach(zone -> getNode(zone).database.hasLongSession = false);
    runForSeconds(10);
    assertThat(getPrimaryZone()).isEqualTo("b");
  }

  @RepeatedTest(SEED_COUNT)
  void keepsThePrimaryRunningIfItCannotListSessions(RepetitionInfo repetition) {
    startShard(0, 1, repetition.getCurrentRepetition(), ZONE_B);
    restartNode("b");
    List.of("a", "c").forEach(zone -> getNode(zone).database.failsToListSessions = true);
    runForSeconds(60);

    assertThat(simulation.scheduler.getTrace()).noneMatch(line -> line.contains("utf8mb3"));
    assertThat(listMoveTimesUs()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void switchoverToTheCurrentPrimaryHoldsIt(RepetitionInfo repetition) {
    startShard(0, 1, repetition.getCurrentRepetition(), ZONE_B);
    restartNode("b");
    runForSeconds(3);
    String zone = getPrimaryZone();
    getNode(zone).roleMachine.requestSwitchover(zone);
    runForSeconds(100);
    assertThat(getPrimaryZone()).isEqualTo(zone).isNotEqualTo("b");

    runForSeconds(30);
    assertThat(getPrimaryZone()).isEqualTo("b");
  }

  @RepeatedTest(SEED_COUNT)
  void staysWhileNodesDisagreeOnThePreferredZone(RepetitionInfo repetition) {
    startShard(0, 1, repetition.getCurrentRepetition(), ZONE_B);
    Machine primary = getNode("b").machine;
    primary.placement =
        new PrimaryPlacement(
            primary.placement.settings(), "c", 0, 1, primary.placement.wallClock());
    runForSeconds(60);

    assertThat(listMoveTimesUs()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void backsOffFromANodeThatFailsAsThePrimary(RepetitionInfo repetition) {
    startShard(0, 1, repetition.getCurrentRepetition(), ZONE_B);
    workload.isWriting = false;
    for (int second = 0; second < 600; second++) {
      if (listPrimaryZones().contains("b")) {
        restartNode("b");
      }
      runForSeconds(1);
    }

    // Without the backoff there would be about 35.
    assertThat(listMoveTimesUs()).hasSizeBetween(4, 10);
  }

  private void startShard(int shard, int shardCount, long seed, Map<String, String> settings) {
    // An adopted shard would start on its seed node.
    simulation =
        LongStream.iterate(seed, next -> next + 1_000_000)
            .mapToObj(Simulation::new)
            .filter(candidate -> candidate.machines.get(0).mysqlData == null)
            .findFirst()
            .orElseThrow();
    PrimaryPlacement placement =
        PrimaryPlacement.of(
            shard,
            PrimaryPlacementTest.createShards(shardCount, unused -> ZONES),
            SettingsBinder.bind(settings, PlacementSettings.class),
            simulation.scheduler::getInstant);
    simulation.machines.forEach(machine -> machine.placement = placement);
    simulation.machines.forEach(Machine::startNode);
    workload = new Workload(simulation.scheduler, simulation.history, simulation.machines);
    runForSeconds(9);
  }

  private void runForSeconds(int seconds) {
    simulation.scheduler.runFor(seconds * SECOND_US);
  }

  private Machine getMachine(String zone) {
    return simulation.machines.get(ZONES.indexOf(zone));
  }

  private SimulatedNode getNode(String zone) {
    return requireNonNull(getMachine(zone).node);
  }

  private void restartNode(String zone) {
    getMachine(zone).killNode();
    runForSeconds(3);
    getMachine(zone).startNode();
  }

  private void stallMachine(String zone, int seconds) {
    long endUs = simulation.scheduler.getTimeUs() + seconds * SECOND_US;
    getMachine(zone).startStalling(70_000, 100_000, endUs);
  }

  private List<String> listPrimaryZones() {
    return simulation.machines.stream()
        .filter(
            machine ->
                machine.node != null && machine.node.servingState.getRole() == NodeRole.PRIMARY)
        .map(machine -> machine.id)
        .toList();
  }

  private String getPrimaryZone() {
    assertThat(listPrimaryZones()).hasSize(1);
    return listPrimaryZones().get(0);
  }

  private List<Long> listMoveTimesUs() {
    return simulation.scheduler.getTrace().stream()
        .filter(line -> line.contains(MOVE_TRACE))
        .map(line -> Long.parseLong(line.substring(0, line.indexOf(' '))))
        .toList();
  }
}
