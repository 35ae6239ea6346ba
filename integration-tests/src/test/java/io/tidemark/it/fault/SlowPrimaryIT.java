package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.fault.FaultNode.SignalTarget;
import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.load.LoadSettings;
import java.util.List;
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
}
