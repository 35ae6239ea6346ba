package io.tidemark.testkit.load;

import io.tidemark.testkit.check.Violations;
import io.tidemark.testkit.check.WriteOutcomes;
import io.tidemark.testkit.load.Measurements.Counter;
import io.tidemark.testkit.load.Measurements.Timer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Turns the merged results of all workers into a {@link BenchReport}. Not thread-safe. */
final class ReportBuilder {
  private final WorkerResult total;
  private final Measurements measurements;
  private final long measuredUs;

  ReportBuilder(WorkerResult total, long measuredUs) {
    this.total = total;
    this.measuredUs = measuredUs;
    measurements = total.measurements();
  }

  BenchReport buildReport(
      LoadSettings settings, ServerMetrics.Usage usage, Violations violations, int copyCount) {
    long wrongCount = violations.getTotalCount();
    List<String> examples = new ArrayList<>(violations.getExamples());
    Map<String, Double> coresByRole = new TreeMap<>(usage.coresByRole());
    for (WorkerResult.ProcessReport process : total.processes()) {
      wrongCount += process.wrongCount();
      examples.addAll(process.examples());
      coresByRole.merge(
          process.role() == WorkerRole.BOTH ? "load_generator" : process.role().toString(),
          process.cores(),
          Double::sum);
    }
    double serverCores =
        usage.coresByRole().values().stream().mapToDouble(Double::doubleValue).sum();
    Latencies readBacks = measurements.getLatencies(Timer.READ_BACK);
    var details =
        new BenchReport.Details(
            readBacks.byShard().summarizeEach(),
            total.processes().stream()
                .map(WorkerResult.ProcessReport::readBackMs)
                .filter(percentiles -> percentiles.count() > 0)
                .toList(),
            readBacks.bySecond().summarizeEach(),
            readBacks.watchedBySecond().summarizeEach(),
            measurements.getLatencies(Timer.COMMIT).bySecond().summarizeEach(),
            measurements.getLatencies(Timer.COMMIT).byShard().summarizeEach(),
            total.readCountsByNode(),
            roundValues(usage.ratesPerSecond()));
    return new BenchReport(
        measurements.summarizeTimer(Timer.READ_BACK),
        measurements.summarizeTimer(Timer.COMMIT),
        computeRate(Timer.READ_BACK),
        wrongCount,
        roundValue(serverCores),
        roundValue(
            total.processes().stream()
                .mapToDouble(WorkerResult.ProcessReport::stealCores)
                .max()
                .orElse(0)),
        computeRate(Timer.COMMIT),
        measurements.summarizeTimer(Timer.EVENT),
        measurements.summarizeTimer(Timer.COMMIT_SERVICE),
        measurements.summarizeTimer(Timer.COLD_READ),
        buildCounts(settings, copyCount, usage.nodeCount()),
        roundValues(coresByRole),
        examples,
        settings,
        details);
  }

  private BenchReport.Counts buildCounts(LoadSettings settings, int copyCount, int nodeCount) {
    Collection<WriteOutcomes> outcomes = total.outcomesByShard().values();
    // Without a complete stream of a shard, its acknowledged writes are a lower bound.
    long[] eventCountsByShard =
        outcomes.stream().mapToLong(WriteOutcomes::countAcknowledged).toArray();
    total
        .streamDigests()
        .forEach(digest -> eventCountsByShard[digest.shard()] = digest.eventCount());
    long deliveredCount = measurements.getCount(Counter.EVENT);
    return new BenchReport.Counts(
        outcomes.stream().mapToLong(WriteOutcomes::countAcknowledged).sum(),
        outcomes.stream().mapToLong(WriteOutcomes::countUnknown).sum(),
        measurements.getCount(Counter.UNSENT_WRITE),
        measurements.getCount(Counter.WRITE_RETRY),
        deliveredCount,
        Math.max(
            0, LongStream.of(eventCountsByShard).sum() * settings.consumerCount() - deliveredCount),
        measurements.getCount(Counter.FAILED_READ),
        measurements.getCount(Counter.INCOMPLETE_STREAM),
        copyCount,
        nodeCount);
  }

  private double computeRate(Timer timer) {
    return roundValue(
        (double) measurements.getCompletedCount(timer) * RunClock.SECOND_US / measuredUs);
  }

  private static Map<String, Double> roundValues(Map<String, Double> values) {
    Map<String, Double> rounded = new TreeMap<>(values);
    rounded.replaceAll((name, value) -> roundValue(value));
    return rounded;
  }

  private static double roundValue(double value) {
    return Math.rint(value * 1000) / 1000;
  }
}
