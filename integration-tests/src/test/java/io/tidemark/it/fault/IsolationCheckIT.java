package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.load.LoadSettings;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shows that {@link FaultRun} detects a stall of a single node in the shard without a fault. */
@Tag("long")
class IsolationCheckIT {
  private static final long STALL_MS = 5500;

  @Test
  void rejectsStallInOtherShard() throws Exception {
    try (FaultCluster cluster = new FaultCluster(TestCluster.builder().shardCount(2))) {
      Scenario scenario =
          new Scenario(
              "stall-other-shard",
              roles -> {
                int otherShard = 1 - roles.primary().config().self().shard();
                cluster
                    .getNode(cluster.getCluster().getReplicas(otherShard).get(0).id())
                    .applySignal(FaultNode.SignalTarget.NODE, "STOP", STALL_MS);
              });
      LoadSettings load = LoadSettings.createSmall(2, 200, 3, FaultRun.MAX_DURATION, 1);
      FaultRun run = new FaultRun(cluster, load, /* hasSchemaChanges= */ false);

      assertThatThrownBy(() -> run.runScenarios(List.of(scenario)))
          .hasMessageFindingMatch("Event\\[consumer=http-[^\\n]* during another shard's fault");
    }
  }
}
