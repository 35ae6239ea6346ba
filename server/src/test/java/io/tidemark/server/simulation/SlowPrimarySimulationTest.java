package io.tidemark.server.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.HandoverStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Runs a simulated shard with slow machines. The model's election timeout is 600 ms. */
class SlowPrimarySimulationTest {
  private static final long SECOND_US = 1_000_000;
  private static final int SEED_COUNT = 10;

  private Simulation simulation;
  private SimulatedNode primary;

  @Test
  void keepsInvariantsUnderFurtherFaults() {
    Map<String, Long> totals =
        Schedules.runSchedules(
            300,
            (schedule, seed) -> {
              schedule.drawSlowPrimary();
              if (seed % 2 == 0) {
                schedule.drawHazards();
              }
            },
            schedule ->
                Map.of(
                    "handovers",
                    (long) requireNonNull(schedule.machines.get(0).node).listHandovers().size()));
    assertThat(totals.get("handovers")).isPositive();
    assertThat(totals)
        .containsKeys("elections against slow primaries", "flushes of deposed primaries");
  }

  @RepeatedTest(SEED_COUNT)
  void slowPrimaryHandsOverWithoutAnElectionAgainstIt(RepetitionInfo repetition) {
    startShard(repetition);
    primary.machine.startStalling(70_000, 100_000, Long.MAX_VALUE);
    runForSeconds(15);

    assertThat(listPrimaries()).hasSize(1).doesNotContain(primary);
    assertThat(simulation.history.counts).doesNotContainKey("elections against slow primaries");
    assertThat(simulation.machines)
        .allSatisfy(
            machine ->
                assertThat(requireNonNull(machine.node).listHandovers())
                    .extracting(HandoverStatus.Handover::nodeId)
                    .containsExactly(primary.machine.id));
  }

  @RepeatedTest(SEED_COUNT)
  void slowPrimaryHandsOverToTheOnlyReplica(RepetitionInfo repetition) {
    startShard(repetition);
    primary.machine.links.get(repetition.getCurrentRepetition() % 2).target.killNode();
    primary.machine.startStalling(70_000, 100_000, Long.MAX_VALUE);
    runForSeconds(15);

    assertThat(listPrimaries()).hasSize(1).doesNotContain(primary);
    assertThat(simulation.history.counts).doesNotContainKey("elections against slow primaries");
  }

  @RepeatedTest(SEED_COUNT)
  void primaryThatHardlyRunsIsReplaced(RepetitionInfo repetition) {
    startShard(repetition);
    primary.machine.startStalling(450_000, 500_000, Long.MAX_VALUE);
    runForSeconds(15);

    assertThat(listPrimaries()).hasSize(1).doesNotContain(primary);
  }

  @RepeatedTest(SEED_COUNT)
  void deposedPrimaryKeepsItsCommits(RepetitionInfo repetition) {
    startShard(repetition);
    // It cannot respond to the request.
    primary.isRoleThreadBlocked = true;
    primary.machine.startStalling(450_000, 500_000, Long.MAX_VALUE);
    runForSeconds(15);
    assertThat(simulation.history.counts).containsKey("elections against slow primaries");
    int visiblePosition = requireNonNull(primary.machine.mysqlData).getPosition();

    primary.isRoleThreadBlocked = false;
    runForSeconds(15);

    assertThat(listPrimaries()).hasSize(1).doesNotContain(primary);
    assertThat(requireNonNull(primary.machine.mysqlData).syncedPosition)
        .isGreaterThanOrEqualTo(visiblePosition);
  }

  @RepeatedTest(SEED_COUNT)
  void distantPrimaryHandsOver(RepetitionInfo repetition) {
    startShard(repetition);
    primary.machine.links.forEach(link -> link.addedDelayUs = 40_000);
    runForSeconds(15);

    assertThat(listPrimaries()).hasSize(1).doesNotContain(primary);
  }

  @RepeatedTest(SEED_COUNT)
  void equallySlowNodesKeepTheirRoles(RepetitionInfo repetition) {
    startShard(repetition);
    for (Machine machine : simulation.machines) {
      machine.startStalling(70_000, 100_000, Long.MAX_VALUE);
      machine.links.forEach(link -> link.addedDelayUs = 20_000);
    }
    runForSeconds(120);

    assertThat(primary.listHandovers()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void onlyCopyWithoutMarksStaysPrimaryUntilARepair(RepetitionInfo repetition) {
    Workload workload = startShard(repetition);
    simulation.history.hazardsById.put(simulation.history.getLastPosition() + 20L, Hazard.INEXACT);
    runForSeconds(5);
    workload.isWriting = false;
    primary.isRoleThreadBlocked = true;
    primary.machine.startStalling(300_000, 330_000, Long.MAX_VALUE);
    runForSeconds(60);
    assertThat(simulation.history.counts)
        .doesNotContainKeys("elections against slow primaries", "transfers");

    primary.isRoleThreadBlocked = false;
    SimulatedNode repaired = requireNonNull(primary.machine.links.get(1).target.node);
    requireNonNull(repaired.database.server).repairTable();
    runForSeconds(15);
    assertThat(listPrimaries()).containsExactly(repaired);
  }

  @RepeatedTest(SEED_COUNT)
  void switchoverOutlastsStallsOfThePrimary(RepetitionInfo repetition) {
    startShard(repetition);
    // No poll is in flight, so the replicas' reports are older than 500 ms after the stall.
    simulation.scheduler.runFor(50_000);
    primary.machine.startStalling(
        510_000, 570_000, simulation.scheduler.getTimeUs() + 4 * SECOND_US);
    CompletableFuture<String> result = primary.roleMachine.requestSwitchover(null);
    runForSeconds(15);

    assertThat(listPrimaries()).hasSize(1).doesNotContain(primary);
    assertThat(result).isCompletedWithValue(listPrimaries().get(0).machine.id);
  }

  @RepeatedTest(SEED_COUNT)
  void switchoverDoesNotCountStallsAsLagOfItsTarget(RepetitionInfo repetition) {
    Workload workload = startShard(repetition);
    workload.isWriting = false;
    runForSeconds(1);
    CompletableFuture<String> result = primary.roleMachine.requestSwitchover(null);
    // The role thread runs every 1.2 s, each time just after a commit that no report has yet.
    for (long id = 1_000_000; id < 1_000_003 && listPrimaries().contains(primary); id++) {
      long transactionId = id;
      primary.isRoleThreadBlocked = true;
      simulation.scheduler.runFor(1_200_000);
      long position = primary.consensus.getLog().getLastPosition();
      requireNonNull(primary.database.server)
          .beginCommit(gtid -> new Transaction(transactionId, gtid, List.of(1), false, false));
      while (primary.consensus.getLog().getLastPosition() == position) {
        simulation.scheduler.runFor(100);
      }
      primary.roleMachine.runStep();
    }
    assertThat(listPrimaries()).doesNotContain(primary);
    primary.isRoleThreadBlocked = false;
    runForSeconds(5);

    assertThat(result).isCompleted();
  }

  private Workload startShard(RepetitionInfo repetition) {
    simulation = new Simulation(repetition.getCurrentRepetition());
    simulation.machines.forEach(Machine::startNode);
    var workload = new Workload(simulation.scheduler, simulation.history, simulation.machines);
    runForSeconds(20);
    simulation.history.counts.clear();
    primary = listPrimaries().get(0);
    return workload;
  }

  private void runForSeconds(int seconds) {
    simulation.scheduler.runFor(seconds * SECOND_US);
  }

  private List<SimulatedNode> listPrimaries() {
    return simulation.machines.stream()
        .flatMap(machine -> Stream.ofNullable(machine.node))
        .filter(node -> node.servingState.getRole() == NodeRole.PRIMARY)
        .toList();
  }
}
