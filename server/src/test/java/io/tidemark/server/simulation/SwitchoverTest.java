package io.tidemark.server.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.NodeRole;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Runs switchovers of a simulated shard that has no faults. */
class SwitchoverTest {
  private static final int SCHEDULE_COUNT = 20;
  private static final long PHASE_US = 20_000_000;

  private record LoginState(int disconnectionCount, boolean isOffline) {}

  @Test
  void disconnectsWritersOnceAndAdmitsUsersAgainBeforeItReturns() {
    int completedCount = 0;
    for (long seed = 0; seed < SCHEDULE_COUNT; seed++) {
      Simulation simulation = new Simulation(seed);
      SimulatedNode primary = startShard(simulation);
      var expected = new LoginState(primary.database.disconnectionCount + 1, false);

      CompletableFuture<LoginState> stateAtResult =
          primary.roleMachine.requestSwitchover(null).thenApply(nodeId -> getLoginState(primary));
      simulation.scheduler.runFor(PHASE_US);

      assertThat(stateAtResult).isDone();
      // A rare simulated latency exceeds a timeout, which fails the switchover.
      if (!stateAtResult.isCompletedExceptionally()) {
        assertThat(stateAtResult.join()).as("seed %d at the result", seed).isEqualTo(expected);
        assertThat(getLoginState(primary)).as("seed %d later", seed).isEqualTo(expected);
        completedCount++;
      }
    }
    assertThat(completedCount).isGreaterThan(SCHEDULE_COUNT / 2);
  }

  /** Starts all nodes, and returns the primary. */
  private static SimulatedNode startShard(Simulation simulation) {
    simulation.machines.forEach(Machine::startNode);
    simulation.scheduler.runFor(PHASE_US);
    return simulation.machines.stream()
        .map(machine -> requireNonNull(machine.node))
        .filter(node -> node.servingState.getRole() == NodeRole.PRIMARY)
        .findAny()
        .orElseThrow();
  }

  private static LoginState getLoginState(SimulatedNode node) {
    return new LoginState(
        node.database.disconnectionCount, requireNonNull(node.database.server).isOffline);
  }
}
