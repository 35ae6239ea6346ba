package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.check.Promise;
import io.tidemark.testkit.load.LoadSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The short set: one fault for each recovery mechanism. */
class FaultIT {
  @Test
  void keepsPromisesThroughFaults() throws Exception {
    List<Scenario> scenarios =
        Scenarios.findByNames(
            "kill-with-unsaved-commits",
            "stop-mysql-replica",
            "switchover",
            "partition-primary",
            "empty-disk-without-leader");
    try (FaultCluster cluster =
        new FaultCluster(ArchiveCheck.enableArchive(TestCluster.builder()))) {
      var run =
          new FaultRun(
              cluster,
              LoadSettings.createSmall(1, 100, 2, FaultRun.MAX_DURATION, 1),
              /* hasSchemaChanges= */ false);
      run.enableArchiveCheck();

      FaultRun.Result result = run.runScenarios(scenarios);

      assertThat(result.counts()).containsKey("restored_tables");

      assertThat(result.outcomes().get(0).isFailover()).isTrue();
      assertThat(result.verdict().promises())
          .filteredOn(promise -> promise.promise() != Promise.SHARD_ISOLATION)
          .allMatch(promise -> promise.checkedCount() > 0);
    }
  }
}
