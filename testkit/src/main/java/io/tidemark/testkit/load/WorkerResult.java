package io.tidemark.testkit.load;

import io.tidemark.testkit.check.LogSummary;
import io.tidemark.testkit.check.WriteOutcomes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one worker measured and checked. Not thread-safe.
 *
 * @param outcomesByShard the outcomes of the shards that it wrote to
 * @param logSummaries the summaries of the shards that its consumers audited
 */
public record WorkerResult(
    Measurements measurements,
    Map<Integer, WriteOutcomes> outcomesByShard,
    List<LogSummary> logSummaries,
    List<StreamDigest> streamDigests,
    Map<String, Long> readCountsByNode,
    List<ProcessReport> processes) {

  /**
   * One load-generating process.
   *
   * @param usage covers the measured time
   * @param examples the first of its {@code wrongCount} violations
   */
  public record ProcessReport(
      String host,
      WorkerRole role,
      MachineUsage usage,
      Percentiles eventMs,
      Percentiles readBackMs,
      long wrongCount,
      List<String> examples) {}

  /** Returns the result of a consumer worker that failed: all of its streams are incomplete. */
  public static WorkerResult createIncomplete(Assignment assignment) {
    WorkerResult result = createEmpty();
    result.measurements.addCount(
        Measurements.Counter.INCOMPLETE_STREAM,
        (long) assignment.consumerIndexes().size() * assignment.settings().countShards());
    return result;
  }

  static WorkerResult createEmpty() {
    return new WorkerResult(
        Measurements.createEmpty(),
        new TreeMap<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new TreeMap<>(),
        new ArrayList<>());
  }

  void addResult(WorkerResult other) {
    measurements.addMeasurements(other.measurements);
    outcomesByShard.putAll(other.outcomesByShard);
    logSummaries.addAll(other.logSummaries);
    streamDigests.addAll(other.streamDigests);
    other.readCountsByNode.forEach((node, count) -> readCountsByNode.merge(node, count, Long::sum));
    processes.addAll(other.processes);
  }
}
