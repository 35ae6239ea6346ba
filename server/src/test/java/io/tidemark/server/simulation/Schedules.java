package io.tidemark.server.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** Runs seeded schedules that a test has configured. Stateless. */
final class Schedules {
  private Schedules() {}

  /**
   * Runs {@code -Dsimulation.count} schedules from {@code -Dsimulation.seed} on in parallel, and
   * returns the sums of their histories' counts. A failure has the seed and the trace.
   *
   * @param configure receives each schedule and its seed before the run
   * @param getFurtherCounts returns further counts of a finished schedule
   */
  static Map<String, Long> runSchedules(
      long defaultCount,
      ObjLongConsumer<Simulation> configure,
      Function<Simulation, Map<String, Long>> getFurtherCounts) {
    long firstSeed = Long.getLong("simulation.seed", 0);
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.count", defaultCount))
        .parallel()
        .forEach(
            seed -> {
              Simulation schedule = new Simulation(seed);
              configure.accept(schedule, seed);
              assertThatCode(schedule::run)
                  .as(
                      () ->
                          "seed " + seed + "\n" + String.join("\n", schedule.scheduler.getTrace()))
                  .doesNotThrowAnyException();
              schedule.history.counts.forEach(
                  (name, count) -> totals.merge(name, count, Long::sum));
              getFurtherCounts
                  .apply(schedule)
                  .forEach((name, count) -> totals.merge(name, count, Long::sum));
            });
    System.out.println(totals);
    return totals;
  }
}
