package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.fault.FaultNode.SignalTarget;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeRole;
import io.tidemark.testkit.load.LoadSettings;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Replaces a primary whose stalls are too short for an election timeout. */
class SlowPrimaryIT {
  @Test
  void keepsPromisesThroughTheHandover() throws Exception {
    try (FaultCluster cluster =
        new FaultCluster(TestCluster.builder().setting("consensus.election_timeout", "3s"))) {
      FaultRun.Outcome outcome =
          new FaultRun(
                  cluster,
                  LoadSettings.createSmall(1, 100, 2, FaultRun.MAX_DURATION, 1),
                  /* hasSchemaChanges= */ false)
              .runScenarios(
                  List.of(Scenarios.createSlowPrimary("slow-primary", SignalTarget.BOTH, 450, 500)))
              .outcomes()
              .get(0);

      assertThat(outcome.isFailover()).isTrue();
      assertThat(
              cluster
                  .getCluster()
                  .readMetric(outcome.oldPrimaryId(), "tidemark_slow_primary_handovers "))
          .isEqualTo(1);
      assertThat(
              cluster
                  .getCluster()
                  .readMetric(outcome.oldPrimaryId(), "tidemark_commit_latency_seconds_sum "))
          .isPositive();
    }
  }

  @Test
  @Tag("long")
  void handsOverWhileTheThirdNodeIsDown() throws Exception {
    try (FaultCluster cluster =
        new FaultCluster(TestCluster.builder().setting("consensus.election_timeout", "3s"))) {
      new FaultRun(
              cluster,
              LoadSettings.createSmall(1, 100, 2, FaultRun.MAX_DURATION, 1),
              /* hasSchemaChanges= */ false)
          .runScenarios(
              List.of(new Scenario("slow-primary-of-two", SlowPrimaryIT::stallPrimaryOfTwo)));
    }
  }

  private static void stallPrimaryOfTwo(Scenario.Roles roles) throws Exception {
    TestCluster cluster = roles.primary().cluster();
    FaultNode successor = roles.replica();
    roles.otherReplica().killProcesses();
    AutoCloseable stalls = roles.primary().startStalling(SignalTarget.BOTH, 70, 100);
    try (stalls) {
      cluster.waitUntil(
          "the replica is the primary", () -> successor.getStatus().role() == NodeRole.PRIMARY);
      long position = successor.getStatus().durablePosition();
      cluster.waitUntil(
          "the new primary has committed 100 transactions",
          () -> successor.getStatus().durablePosition() >= position + 100);
      assertThat(cluster.readMetric(roles.primary().getId(), "tidemark_slow_primary_handovers "))
          .isEqualTo(1);
    }
  }
}
