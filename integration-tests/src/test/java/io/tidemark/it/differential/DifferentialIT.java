package io.tidemark.it.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that copies, token reads, snapshots and events equal the primary under random SQL. The
 * properties {@code differential.seed} and {@code differential.statements} select a longer run.
 */
class DifferentialIT {
  private static final Logger LOGGER = LoggerFactory.getLogger(DifferentialIT.class);

  @Test
  void everyViewEqualsThePrimary() throws Exception {
    long statementCount = Long.getLong("differential.statements", 6000);
    try (TestCluster cluster = TestCluster.start(1);
        DifferentialRun run = new DifferentialRun(cluster, 0)) {
      Counters counters = run.getCounters();
      for (long seed = Long.getLong("differential.seed", 1);
          counters.get(Counters.STATEMENTS) < statementCount;
          seed++) {
        run.runRound(seed);
        LOGGER.info("Seed {} ended after {} statements", seed, counters.get(Counters.STATEMENTS));
      }
      run.countFallbacks();
      LOGGER.info("{} violations in\n{}", run.getViolations().size(), counters);

      assertThat(run.getViolations()).isEmpty();
    }
  }
}
