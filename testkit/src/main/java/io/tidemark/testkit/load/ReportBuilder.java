package io.tidemark.testkit.load;

import io.tidemark.testkit.check.Violations;
import io.tidemark.testkit.check.WriteOutcomes;
import io.tidemark.testkit.load.Measurements.Counter;
import io.tidemark.testkit.load.Measurements.Timer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
          process.usage().cores(),
          Double::sum);
    }
    double serverCores =
        usage.coresByRole().values().stream().mapToDouble(Double::doubleValue).sum();
    Latencies readBacks = measurements.getLatencies(Timer.READ_BACK);
    var details =
        new BenchReport.Details(
            readBacks.byShard().summarizeEach(),
            summarizeWorkers(WorkerResult.ProcessReport::readBackMs),
            measurements.getLatencies(Timer.EVENT).byShard().summarizeEach(),
            summarizeWorkers(WorkerResult.ProcessReport::eventMs),
            readBacks.bySecond().summarizeEach(),
            readBacks.watchedBySecond().summarizeEach(),
            measurements.getLatencies(Timer.COMMIT).bySecond().summarizeEach(),
            measurements.getLatencies(Timer.COMMIT).byShard().summarizeEach(),
            total.readCountsByNode(),
            roundValues(usage.ratesPerSecond()),
            total.processes());
    return new BenchReport(
        measurements.summarizeTimer(Timer.READ_BACK),
        measurements.summarizeTimer(Timer.COMMIT),
        computeRate(Timer.READ_BACK),
        wrongCount,
        roundValue(serverCores),
        roundValue(
            total.processes().stream()
                .mapToDouble(process -> process.usage().stealCores())
                .max()
                .orElse(0)),
        computeRate(Timer.COMMIT),
        measurements.summarizeTimer(Timer.EVENT),
        measurements.summarizeTimer(Timer.COMMIT_SERVICE),
        measurements.summarizeTimer(Timer.COLD_READ),
        measurements.summarizeTimer(Timer.JOB_READ_BACK),
        measurements.summarizeTimer(Timer.REPLAY_READ_BACK),
        measurements.summarizeTimer(Timer.CATCH_UP),
        computeCatchUpRate(),
        computeHitRate(usage),
        computePerReadBack(MachineUsage::bytesPerS),
        computePerReadBack(MachineUsage::packetsPerS),
        roundValue(
            (double) measurements.getCount(Counter.CROSS_ZONE_BYTE)
                / Math.max(1, measurements.getCount(Counter.BYTE))),
        buildCounts(settings, copyCount, usage),
        roundValues(coresByRole),
        examples,
        settings,
        details);
  }

  private List<Percentiles> summarizeWorkers(
      Function<WorkerResult.ProcessReport, Percentiles> phase) {
    return total.processes().stream()
        .map(phase)
        .filter(percentiles -> percentiles.count() > 0)
        .toList();
  }

  /** Divides a rate of the consumers' machines, each counted once, by that of all read-backs. */
  private double computePerReadBack(ToDoubleFunction<MachineUsage> rate) {
    Map<String, Double> ratesByHost = new HashMap<>();
    total.processes().stream()
        .filter(process -> process.role() != WorkerRole.WRITER)
        .forEach(process -> ratesByHost.put(process.host(), rate.applyAsDouble(process.usage())));
    double readBacksPerS =
        Stream.of(Timer.READ_BACK, Timer.JOB_READ_BACK, Timer.REPLAY_READ_BACK)
            .mapToDouble(this::computeRate)
            .sum();
    return readBacksPerS == 0
        ? 0
        : roundValue(
            ratesByHost.values().stream().mapToDouble(Double::doubleValue).sum() / readBacksPerS);
  }

  private BenchReport.Counts buildCounts(
      LoadSettings settings, int copyCount, ServerMetrics.Usage usage) {
    Collection<WriteOutcomes> outcomes = total.outcomesByShard().values();
    long deliveredCount = measurements.getCount(Counter.EVENT);
    return new BenchReport.Counts(
        outcomes.stream().mapToLong(WriteOutcomes::countAcknowledged).sum(),
        outcomes.stream().mapToLong(WriteOutcomes::countUnknown).sum(),
        measurements.getCount(Counter.UNSENT_WRITE),
        measurements.getCount(Counter.WRITE_RETRY),
        deliveredCount,
        Math.max(0, countExpectedEvents(settings) - deliveredCount),
        measurements.getCount(Counter.FAILED_READ),
        usage.primaryReadCount(),
        measurements.getCount(Counter.INCOMPLETE_STREAM),
        copyCount,
        usage.nodeCount());
  }

  private long countExpectedEvents(LoadSettings settings) {
    long eventCount = 0;
    for (ConsumerKind kind : ConsumerKind.values()) {
      Map<Integer, Long> countsByShard = StreamDigest.getCountsByShard(total.streamDigests(), kind);
      for (var shard : total.outcomesByShard().entrySet()) {
        long consumerCount =
            IntStream.range(0, settings.consumerCount())
                .filter(index -> ConsumerKind.selectKind(settings, index, shard.getKey()) == kind)
                .count();
        // Without a complete stream, the acknowledged writes are an estimate.
        eventCount +=
            consumerCount
                * countsByShard.getOrDefault(
                    shard.getKey(), (long) shard.getValue().countAcknowledged());
      }
    }
    return eventCount;
  }

  /** Divides the resumed consumers' backlog by the time until the last one had caught up. */
  private double computeCatchUpRate() {
    double durationMs = measurements.summarizeTimer(Timer.CATCH_UP).max();
    return durationMs == 0
        ? 0
        : roundValue(1000.0 * measurements.getCount(Counter.BACKLOG_EVENT) / durationMs);
  }

  private static double computeHitRate(ServerMetrics.Usage usage) {
    double hits = usage.ratesPerSecond().getOrDefault("tidemark_reads_total{result=\"hit\"}", 0.0);
    double misses =
        usage.ratesPerSecond().getOrDefault("tidemark_reads_total{result=\"miss\"}", 0.0);
    return hits == 0 ? 0 : hits / (hits + misses);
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
