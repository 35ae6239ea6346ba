package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.differential.DifferentialRun;
import io.tidemark.it.support.TestCluster;
import java.util.Map;

/** Runs the differential test's random SQL and checks on the shard of each fault. Stateless. */
final class RandomSqlFaults implements FaultWrapper {
  static final String DATABASE_PATTERN = "seed\\d+_\\d+";

  @Override
  public Map<String, Long> runFault(Scenario scenario, Scenario.Roles roles, Injector injector)
      throws Exception {
    TestCluster cluster = roles.primary().cluster();
    try (DifferentialRun run = new DifferentialRun(cluster, roles.getShard())) {
      run.runRoundDuringFault(
          roles.random().nextLong(Integer.MAX_VALUE),
          scenario.name().matches("(empty|old)-disk-primary"),
          () -> {
            injector.injectFault();
            return null;
          });
      assertThat(run.getViolations()).isEmpty();
      return run.getCounts();
    }
  }
}
