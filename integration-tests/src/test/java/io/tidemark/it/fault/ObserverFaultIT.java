package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.load.LoadSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks the history of a shard whose observer is at a round trip of 80 ms. */
class ObserverFaultIT {
  private static final String NAME_PATTERN =
      System.getProperty(
          "fault.names", "partition-observer-with-primary|failover-without-observer|kill-observer");

  @Test
  void keepsPromisesOnADistantObserver() throws Exception {
    List<Scenario> scenarios = FaultProfile.OBSERVERS.listScenarios();
    scenarios.removeIf(scenario -> !scenario.name().matches(NAME_PATTERN));

    try (FaultCluster cluster =
        new FaultCluster(TestCluster.builder().configure(ObserverScenarios::addObservers))) {
      FaultRun.Result result =
          new FaultRun(
                  cluster,
                  LoadSettings.createSmall(1, 100, 2, FaultRun.MAX_DURATION, 1),
                  /* hasSchemaChanges= */ true)
              .runScenarios(scenarios);

      assertThat(result.outcomes()).hasSameSizeAs(scenarios).isNotEmpty();
      assertThat(cluster.getCluster().readMetric("s0-d", "tidemark_node_is_voter")).isZero();
    }
  }
}
