package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.load.LoadSettings;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Checks the history of a shard whose observer is at a round trip of 80 ms. */
class ObserverFaultIT {
  @Test
  void keepsPromisesOnADistantObserver() throws Exception {
    Set<String> names =
        Set.of("partition-observer-with-primary", "failover-without-observer", "kill-observer");
    List<Scenario> scenarios =
        ObserverScenarios.listAll().stream()
            .filter(scenario -> names.contains(scenario.name()))
            .toList();

    try (FaultCluster cluster =
        new FaultCluster(TestCluster.builder().configure(ObserverScenarios::addObservers))) {
      FaultRun.Result result =
          new FaultRun(
                  cluster,
                  LoadSettings.createSmall(1, 100, 2, FaultRun.MAX_DURATION, 1),
                  /* hasSchemaChanges= */ false)
              .runScenarios(scenarios);

      assertThat(result.outcomes())
          .filteredOn(FaultRun.Outcome::isFailover)
          .hasSizeGreaterThanOrEqualTo(2);
      assertThat(cluster.getCluster().readMetric("s0-d", "tidemark_node_is_voter")).isZero();
    }
  }
}
