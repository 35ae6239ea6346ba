package io.tidemark.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs {@code -Dsimulation.count} schedules from {@code -Dsimulation.seed} on, and checks every
 * {@link Invariant} in each.
 */
class SimulationTest {
  private static final long DEFAULT_SCHEDULE_COUNT = 2000;
  private static final int MAX_LISTED_FAILURES = 20;

  @Test
  void keepsInvariants() {
    long firstSeed = Long.getLong("simulation.seed", 0);
    long scheduleCount = Long.getLong("simulation.count", DEFAULT_SCHEDULE_COUNT);
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    NavigableMap<Long, AssertionError> failuresBySeed = new ConcurrentSkipListMap<>();
    LongStream.range(firstSeed, firstSeed + scheduleCount)
        .parallel()
        .forEach(
            seed -> {
              try {
                runSchedule(seed)
                    .history
                    .counts
                    .forEach((name, count) -> totals.merge(name, count, Long::sum));
              } catch (AssertionError e) {
                failuresBySeed.put(seed, e);
              }
            });
    if (!failuresBySeed.isEmpty()) {
      failuresBySeed.entrySet().stream()
          .limit(MAX_LISTED_FAILURES)
          .forEach(
              failure ->
                  System.out.println(
                      "seed " + failure.getKey() + ": " + failure.getValue().getCause()));
      throw new AssertionError(
          failuresBySeed.size() + " of " + scheduleCount + " schedules failed",
          failuresBySeed.firstEntry().getValue());
    }

    System.out.println(scheduleCount + " schedules: " + totals);
    if (scheduleCount >= DEFAULT_SCHEDULE_COUNT) {
      assertThat(totals)
          .containsKeys(
              "clones",
              "kills within a role step",
              "lost disks",
              "misses answered ahead of MySQL",
              "queries",
              "reads ahead of MySQL",
              "refusals",
              "rewinds",
              "snapshots",
              "step-downs without restart");
    }
  }

  @Test
  void replaysScheduleFromItsSeed() {
    for (long seed = 0; seed < 10; seed++) {
      Simulation first = runSchedule(seed);
      Simulation second = runSchedule(seed);
      assertThat(second.scheduler.getTrace()).isEqualTo(first.scheduler.getTrace());
      assertThat(second.history.counts).isEqualTo(first.history.counts);
    }
  }

  private static Simulation runSchedule(long seed) {
    Simulation simulation = new Simulation(seed);
    try {
      simulation.run();
      return simulation;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "%s%nReplay with -Dtest=SimulationTest -Dsimulation.seed=%d -Dsimulation.count=1%n%s"
              .formatted(e, seed, String.join("\n", simulation.scheduler.getTrace())),
          e);
    }
  }
}
