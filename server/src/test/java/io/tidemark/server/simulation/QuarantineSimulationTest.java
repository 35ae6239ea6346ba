package io.tidemark.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.row.TableName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs a simulated shard whose log has transactions that appliers do not reproduce. */
class QuarantineSimulationTest {
  private static final long SECOND_US = 1_000_000;
  private static final int SEED_COUNT = 10;

  private Simulation simulation;
  private SimulatedNode primary;
  private long lastTransactionId;

  @Test
  void keepsInvariantsUnderFaults() {
    runSchedules(/* excusesFailedReplay= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "A crash rolls back a transaction on which every applier fails",
      withExceptions = AssertionError.class)
  void applierFailureNeedsNoOperatorAfterCrashOfPrimary() {
    runSchedules(/* excusesFailedReplay= */ false);
  }

  private static void runSchedules(boolean excusesFailedReplay) {
    Map<String, Long> totals =
        Schedules.runSchedules(
            300,
            (schedule, seed) -> {
              schedule.excusesFailedReplay = excusesFailedReplay;
              schedule.drawHazards();
            },
            schedule -> Map.of());
    assertThat(totals)
        .containsKeys(
            "applier crashes",
            "applier errors",
            "commits from a checkpoint",
            "queries of wrong rows",
            "repairs",
            "forced promotions");
  }

  @RepeatedTest(SEED_COUNT)
  void switchoverToQuarantinedReplicaMustBeForced(RepetitionInfo repetition) {
    startShard(repetition);
    commitTransaction(Hazard.INEXACT);
    CompletableFuture<String> result = primary.roleMachine.requestSwitchover(null);
    runForSeconds(15);
    assertThatThrownBy(() -> result.getNow("")).hasMessageContaining("quarantined tables");
    assertThat(listNodes(NodeRole.PRIMARY)).containsExactly(primary);

    SimulatedNode target = listNodes(NodeRole.REPLICA).get(0);
    primary.roleMachine.forceSwitchover(target.machine.id, Set.of(new TableName("other", "table")));
    runForSeconds(15);
    assertThat(listNodes(NodeRole.PRIMARY)).containsExactly(primary);

    target.hasForcedPromotion = true;
    primary.roleMachine.forceSwitchover(target.machine.id, Set.of(TableState.SCHEMA.getTable()));
    runForSeconds(15);
    assertThat(listNodes(NodeRole.PRIMARY)).containsExactly(target);
  }

  @RepeatedTest(SEED_COUNT)
  void onlyGoodCopyIsPrimaryAgainAfterItsMysqlRestarts(RepetitionInfo repetition) {
    startShard(repetition);
    commitTransaction(Hazard.INEXACT);
    Objects.requireNonNull(primary.database.server).kill();
    runForSeconds(10);
    assertThat(listNodes(NodeRole.PRIMARY)).containsExactly(primary);
  }

  @RepeatedTest(SEED_COUNT)
  void onlyOperatorPromotesAfterCrashingEntryAndLossOfPrimary(RepetitionInfo repetition) {
    startShard(repetition);
    commitTransaction(Hazard.CRASH);
    primary.machine.killNode();
    runForSeconds(120);
    assertThat(simulation.history.getLastPosition()).isEqualTo(1);
    assertThat(listNodes(NodeRole.PRIMARY)).isEmpty();

    SimulatedNode target = listNodes(NodeRole.REPLICA).get(repetition.getCurrentRepetition() % 2);
    target.forcePromote();
    runForSeconds(5);
    assertThat(listNodes(NodeRole.PRIMARY)).containsExactly(target);
  }

  @RepeatedTest(SEED_COUNT)
  void stoppingPrimaryNeverHandsOverToQuarantinedReplica(RepetitionInfo repetition) {
    startShard(repetition);
    commitTransaction(Hazard.INEXACT);

    CompletableFuture<String> result = primary.roleMachine.requestShutdownSwitchover();
    runForSeconds(60);
    assertThat(listNodes(NodeRole.PRIMARY)).containsExactly(primary);

    SimulatedNode target = listNodes(NodeRole.REPLICA).get(0);
    Objects.requireNonNull(target.database.server).repairTable();
    runForSeconds(5);
    assertThat(result).isCompletedWithValue(target.machine.id);
  }

  @RepeatedTest(SEED_COUNT)
  void replicasCloneInTurnAndWithBackoff(RepetitionInfo repetition) {
    startShard(repetition);
    for (int index = 0; index < 1000; index++) {
      commitTransaction(index % 10 == 0 ? Hazard.ERROR : Hazard.NONE);
      assertThat(simulation.machines)
          .filteredOn(machine -> machine.toString().contains("cloning"))
          .hasSizeLessThan(2);
    }
    // In 300 s, each replica clones at once, 15 s later and 60 s after that.
    assertThat(simulation.history.counts).containsEntry("clones", 6L);
  }

  private void startShard(RepetitionInfo repetition) {
    simulation = new Simulation(repetition.getCurrentRepetition());
    simulation.machines.forEach(Machine::startNode);
    runForSeconds(20);
    simulation.history.counts.clear();
    primary = listNodes(NodeRole.PRIMARY).get(0);
  }

  private void commitTransaction(Hazard hazard) {
    long id = ++lastTransactionId;
    simulation.history.hazardsById.put(id, hazard);
    for (SimulatedNode node : listNodes(NodeRole.PRIMARY)) {
      Objects.requireNonNull(node.database.server)
          .beginCommit(gtid -> new Transaction(id, gtid, List.of(1), false, false));
    }
    simulation.scheduler.runFor(300_000);
  }

  private void runForSeconds(int seconds) {
    simulation.scheduler.runFor(seconds * SECOND_US);
  }

  private List<SimulatedNode> listNodes(NodeRole role) {
    return simulation.machines.stream()
        .map(machine -> machine.node)
        .filter(node -> node != null && node.servingState.getRole() == role)
        .toList();
  }
}
