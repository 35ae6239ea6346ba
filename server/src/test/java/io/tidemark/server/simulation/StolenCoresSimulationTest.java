package io.tidemark.server.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Runs the role machines of shards whose hosts withhold cores, with a {@link CommitQueueModel}. */
class StolenCoresSimulationTest {
  private static final long SECOND_US = 1_000_000;
  private static final int SEED_COUNT = 5;

  /** Has a line per machine of 48 shards, with the steal share of each second in a fleet's run. */
  private static final String RECORDING = "/simulation/steal-percentages.csv";

  private static final int RECORDED_WARMUP_SECONDS = 40;

  private record Replay(double lateSeconds, double maxBacklogSeconds, int primaryChangeCount) {}

  @Test
  void keepsTheBacklogsOfARecordedFleetShort() throws IOException {
    List<int[]> series = readRecording();
    List<Replay> replays =
        IntStream.range(0, series.size() / 3)
            .parallel()
            .mapToObj(shard -> replayShard(shard, series.subList(3 * shard, 3 * shard + 3)))
            .toList();

    double lateSeconds = replays.stream().mapToDouble(Replay::lateSeconds).sum();
    int changeCount = replays.stream().mapToInt(Replay::primaryChangeCount).sum();
    System.out.printf(
        "%.0f late shard-seconds, %d primary changes, longest backlog %.2f s%n",
        lateSeconds,
        changeCount,
        replays.stream().mapToDouble(Replay::maxBacklogSeconds).max().orElseThrow());
    // Without handovers it is 652, and at least 170 if each waits 5 s.
    assertThat(lateSeconds).isLessThan(120);
    assertThat(changeCount).isBetween(1, 96);
  }

  @RepeatedTest(SEED_COUNT)
  void starvedPrimaryHandsOverToTheBetterReplicaWithinTwoSeconds(RepetitionInfo repetition) {
    Simulation simulation = startShard(repetition.getCurrentRepetition());
    Machine primary = findPrimary(simulation);
    Machine better = primary.links.get(repetition.getCurrentRepetition() % 2).target;
    var queue =
        new CommitQueueModel(
            simulation,
            (machine, second) ->
                machine.equals(better) ? 0 : machine.equals(primary) && second >= 5 ? 0.7 : 0.2);
    simulation.scheduler.runFor(7 * SECOND_US);
    assertThat(isPrimary(primary)).isFalse();

    simulation.scheduler.runFor(5 * SECOND_US);
    assertThat(findPrimary(simulation)).isEqualTo(better);
    assertThat(queue.primaryChangeCount).isEqualTo(1);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsThePrimaryAmongMachinesThatAreAboutAsStarved(RepetitionInfo repetition) {
    Simulation simulation = startShard(repetition.getCurrentRepetition());
    Machine primary = findPrimary(simulation);
    var queue =
        new CommitQueueModel(simulation, (machine, second) -> machine.equals(primary) ? 0.6 : 0.45);
    simulation.scheduler.runFor(60 * SECOND_US);

    assertThat(queue.primaryChangeCount).isZero();
  }

  @Test
  void backsOffIfTheStealTimeFollowsTheRole() {
    Simulation simulation = startShard(1);
    var queue = new CommitQueueModel(simulation, (machine, second) -> isPrimary(machine) ? 0.6 : 0);
    simulation.scheduler.runFor(300 * SECOND_US);

    assertThat(queue.primaryChangeCount).isBetween(3, 9);
  }

  private static Replay replayShard(int shard, List<int[]> series) {
    Simulation simulation = startShard(shard);
    int lastSecond = series.get(0).length - 1;
    ToDoubleBiFunction<Machine, Integer> stealShares =
        (machine, second) ->
            series.get(simulation.machines.indexOf(machine))[Math.min(second, lastSecond)] / 100.0;
    var queue = new CommitQueueModel(simulation, stealShares);
    simulation.scheduler.runFor(RECORDED_WARMUP_SECONDS * SECOND_US);
    queue.lateSeconds = 0;
    queue.maxBacklogSeconds = 0;
    queue.primaryChangeCount = 0;
    simulation.scheduler.runFor((lastSecond + 1 - RECORDED_WARMUP_SECONDS) * SECOND_US);
    return new Replay(queue.lateSeconds, queue.maxBacklogSeconds, queue.primaryChangeCount);
  }

  private static Simulation startShard(long seed) {
    var simulation = new Simulation(seed);
    simulation.machines.forEach(Machine::startNode);
    var unused = new Workload(simulation.scheduler, simulation.history, simulation.machines);
    simulation.scheduler.runFor(20 * SECOND_US);
    return simulation;
  }

  private static Machine findPrimary(Simulation simulation) {
    return simulation.machines.stream()
        .filter(StolenCoresSimulationTest::isPrimary)
        .findAny()
        .orElseThrow();
  }

  private static boolean isPrimary(Machine machine) {
    return requireNonNull(machine.node).servingState.getRole() == NodeRole.PRIMARY;
  }

  private static List<int[]> readRecording() throws IOException {
    try (InputStream input = StolenCoresSimulationTest.class.getResourceAsStream(RECORDING)) {
      return new String(requireNonNull(input).readAllBytes(), UTF_8)
          .lines()
          .map(line -> Stream.of(line.split(",", -1)).mapToInt(Integer::parseInt).toArray())
          .toList();
    }
  }
}
