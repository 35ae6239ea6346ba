package io.tidemark.server.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.placement.PlacementSettings;
import io.tidemark.server.placement.PrimaryPlacement;
import io.tidemark.server.placement.PrimaryPlacementTest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs simulated shards on one virtual clock. They have no connection to each other, and each
 * machine's id is its zone.
 */
class PlacementSimulationTest {
  private static final long SECOND_US = 1_000_000;
  private static final int SEED_COUNT = 3;
  private static final String MOVE_TRACE = "because it is the preferred primary";
  private static final Map<String, String> ZONE_B =
      Map.of("primary_zones", "b", "balance_after", "10s", "switchover_hold", "2m");

  private final List<Simulation> shards = new ArrayList<>();
  private final List<Workload> workloads = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {48, 200})
  void spreadsPrimariesAgainAfterALostZoneWhileShardZeroIsDown(int shardCount) {
    startShards(shardCount, 0, Map.of("balance_after", "10s"));
    Map<String, Long> initialCounts = countPrimariesByZone();
    assertThat(initialCounts.values())
        .hasSize(3)
        .allSatisfy(count -> assertThat(count).isBetween(shardCount / 3L, shardCount / 3L + 1));
    assertThat(listMoveTimesUs()).as("new shards start in their zones").isEmpty();

    // Shard 0 stores the topology, and prefers zone b.
    shards.remove(0).machines.forEach(Machine::killNode);
    initialCounts.merge("b", -1L, Long::sum);
    forEachMachineOf("a", Machine::killNode);
    runForSeconds(15);
    assertThat(countPrimariesByZone()).containsOnlyKeys("b", "c");
    assertThat(listMoveTimesUs()).isEmpty();

    forEachMachineOf("a", Machine::startNode);
    runForSeconds(9);
    assertThat(listMoveTimesUs()).as("the returned nodes are cold").isEmpty();
    // Writes on every shard would double the test's time.
    workloads.stream().skip(24).forEach(workload -> workload.isWriting = false);
    runForSeconds(25 + 2 * (shardCount + 2) / 3);

    assertThat(countPrimariesByZone()).isEqualTo(initialCounts);
    List<Long> timesUs = listMoveTimesUs();
    assertThat(timesUs).hasSize(requireNonNull(initialCounts.get("a")).intValue());
    for (int index = 3; index < timesUs.size(); index++) {
      assertThat(timesUs.get(index) - timesUs.get(index - 3)).isGreaterThan(SECOND_US / 2);
    }
  }

  @Test
  void keepsInvariantsUnderFurtherFaults() {
    long firstSeed = Long.getLong("simulation.seed", 0);
    long moveCount =
        LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.count", 150))
            .parallel()
            .map(PlacementSimulationTest::countMovesUnderFaults)
            .sum();
    assertThat(moveCount).isGreaterThan(50);
  }

  private static long countMovesUnderFaults(long seed) {
    Simulation schedule = new Simulation(seed);
    schedule.drawPlacements();
    if (seed % 2 == 0) {
      schedule.drawHazards();
    }
    assertThatCode(schedule::run)
        .as(() -> "seed " + seed + "\n" + String.join("\n", schedule.scheduler.getTrace()))
        .doesNotThrowAnyException();
    return schedule.scheduler.getTrace().stream().filter(line -> line.contains(MOVE_TRACE)).count();
  }

  @RepeatedTest(SEED_COUNT)
  void leavesAnOperatorsTargetInPlaceUntilTheHoldEnds(RepetitionInfo repetition) {
    startShards(1, repetition.getCurrentRepetition(), ZONE_B);
    getNode("b").roleMachine.requestSwitchover("c");
    runForSeconds(5);
    restartNode("b");
    runForSeconds(100);
    assertThat(countPrimariesByZone()).containsOnlyKeys("c");
    assertThat(getNode("c").describe()).contains("waits for placement.switchover_hold");

    runForSeconds(30);
    assertThat(countPrimariesByZone()).containsOnlyKeys("b");
  }

  @RepeatedTest(SEED_COUNT)
  void returnsOnlyAfterTheRestartOfTheNodeThatAnOperatorHasLeft(RepetitionInfo repetition) {
    startShards(1, repetition.getCurrentRepetition(), ZONE_B);
    getNode("b").roleMachine.requestSwitchover(null);
    runForSeconds(60);
    assertThat(countPrimariesByZone()).doesNotContainKey("b");

    // A rolling restart, with pauses below balance_after.
    for (String zone : List.of("b", countPrimariesByZone().containsKey("a") ? "c" : "a", "b")) {
      restartNode(zone);
      runForSeconds(8);
      assertThat(listMoveTimesUs()).isEmpty();
    }
    runForSeconds(20);
    assertThat(countPrimariesByZone()).containsOnlyKeys("b");
  }

  @RepeatedTest(SEED_COUNT)
  void doesNotReturnToAMachineThatWasLeftForBeingSlow(RepetitionInfo repetition) {
    startShards(1, repetition.getCurrentRepetition(), ZONE_B);
    stallMachine("b", 20);
    runForSeconds(60);
    restartNode("b");
    runForSeconds(120);

    assertThat(countPrimariesByZone()).doesNotContainKey("b");
    assertThat(listMoveTimesUs()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsWhileThePreferredMachineIsSlower(RepetitionInfo repetition) {
    startShards(1, repetition.getCurrentRepetition(), ZONE_B);
    restartNode("b");
    stallMachine("b", 60);
    runForSeconds(60);
    assertThat(listMoveTimesUs()).isEmpty();

    runForSeconds(30);
    assertThat(countPrimariesByZone()).containsOnlyKeys("b");
  }

  @RepeatedTest(SEED_COUNT)
  void waitsForALongTransaction(RepetitionInfo repetition) {
    startShards(1, repetition.getCurrentRepetition(), ZONE_B);
    restartNode("b");
    List.of("a", "c").forEach(zone -> getNode(zone).database.hasLongSession = true);
    runForSeconds(60);
    assertThat(listMoveTimesUs()).isEmpty();

    List.of("a", "c").forEach(zone -> getNode(zone).database.hasLongSession = false);
    runForSeconds(10);
    assertThat(countPrimariesByZone()).containsOnlyKeys("b");
  }

  @RepeatedTest(SEED_COUNT)
  void keepsThePrimaryRunningIfItCannotListSessions(RepetitionInfo repetition) {
    startShards(1, repetition.getCurrentRepetition(), ZONE_B);
    restartNode("b");
    List.of("a", "c").forEach(zone -> getNode(zone).database.failsToListSessions = true);
    runForSeconds(60);

    assertThat(shards.get(0).scheduler.getTrace()).noneMatch(line -> line.contains("utf8mb3"));
    assertThat(listMoveTimesUs()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void staysWhileNodesDisagreeOnThePreferredZone(RepetitionInfo repetition) {
    startShards(1, repetition.getCurrentRepetition(), ZONE_B);
    Machine primary = getNode("b").machine;
    primary.placement =
        new PrimaryPlacement(
            primary.placement.settings(), "c", 0, 1, primary.placement.wallClock());
    runForSeconds(60);

    assertThat(listMoveTimesUs()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void backsOffFromANodeThatFailsAsThePrimary(RepetitionInfo repetition) {
    startShards(1, repetition.getCurrentRepetition(), ZONE_B);
    workloads.get(0).isWriting = false;
    for (int second = 0; second < 600; second++) {
      if (countPrimariesByZone().containsKey("b")) {
        restartNode("b");
      }
      runForSeconds(1);
    }

    // Without the backoff there would be about 35.
    assertThat(listMoveTimesUs()).hasSizeBetween(4, 10);
  }

  private void startShards(int count, long seed, Map<String, String> settings) {
    List<ShardSpec> specs =
        PrimaryPlacementTest.createShards(count, shard -> List.of("a", "b", "c"));
    for (int shard = 0; shard < count; shard++) {
      // An adopted shard would start on its seed.
      Simulation simulation =
          LongStream.iterate(1000 * seed + shard, next -> next + 1_000_000)
              .mapToObj(Simulation::new)
              .filter(candidate -> candidate.machines.get(0).mysqlData == null)
              .findFirst()
              .orElseThrow();
      PrimaryPlacement placement =
          PrimaryPlacement.of(
              shard,
              specs,
              SettingsBinder.bind(settings, PlacementSettings.class),
              simulation.scheduler::getInstant);
      simulation.machines.forEach(machine -> machine.placement = placement);
      simulation.machines.forEach(Machine::startNode);
      workloads.add(new Workload(simulation.scheduler, simulation.history, simulation.machines));
      shards.add(simulation);
    }
    runForSeconds(9);
  }

  private void runForSeconds(int seconds) {
    shards.parallelStream().forEach(shard -> shard.scheduler.runFor(seconds * SECOND_US));
  }

  private void forEachMachineOf(String zone, Consumer<Machine> action) {
    shards.forEach(shard -> action.accept(shard.machines.get(zone.charAt(0) - 'a')));
  }

  private SimulatedNode getNode(String zone) {
    return requireNonNull(shards.get(0).machines.get(zone.charAt(0) - 'a').node);
  }

  private void restartNode(String zone) {
    forEachMachineOf(zone, Machine::killNode);
    runForSeconds(3);
    forEachMachineOf(zone, Machine::startNode);
  }

  private void stallMachine(String zone, int seconds) {
    long endUs = shards.get(0).scheduler.getTimeUs() + seconds * SECOND_US;
    forEachMachineOf(zone, machine -> machine.startStalling(70_000, 100_000, endUs));
  }

  private Map<String, Long> countPrimariesByZone() {
    return shards.stream()
        .flatMap(shard -> shard.machines.stream())
        .filter(
            machine ->
                machine.node != null && machine.node.servingState.getRole() == NodeRole.PRIMARY)
        .collect(Collectors.groupingBy(machine -> machine.id, Collectors.counting()));
  }

  private List<Long> listMoveTimesUs() {
    return shards.stream()
        .flatMap(shard -> shard.scheduler.getTrace().stream())
        .filter(line -> line.contains(MOVE_TRACE))
        .map(line -> Long.parseLong(line.substring(0, line.indexOf(' '))))
        .sorted()
        .toList();
  }
}
