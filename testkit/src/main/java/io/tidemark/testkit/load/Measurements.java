package io.tidemark.testkit.load;

import java.util.EnumMap;
import java.util.Map;

/** Latencies and counters, which can be merged across threads and machines. Not thread-safe. */
public record Measurements(
    Map<Timer, Latencies> latencies,
    Map<Timer, long[]> completedCounts,
    Map<Counter, Long> counts) {
  /** A timed operation. Each is timed from the scheduled time of its write, except the last two. */
  public enum Timer {
    /** Until the writer receives the acknowledgment. */
    COMMIT,
    /** Until a consumer receives the event. */
    EVENT,
    /** Until a consumer receives the event's row from a token read. */
    READ_BACK,
    /** Until a consumer receives the customer row that it reads for the event. */
    COLD_READ,
    /** {@link #READ_BACK} for the consumers that also subscribe to the jobs' tables. */
    JOB_READ_BACK,

    /** {@link #READ_BACK} for the replaying consumer. */
    REPLAY_READ_BACK,
    /** From a consumer's resumption until a shard's first event that was committed after it. */
    CATCH_UP,

    /** From sending the transaction until the acknowledgment. */
    COMMIT_SERVICE
  }

  /** An occurrence that is counted over the whole run, the warm-up included. */
  public enum Counter {
    /** A transaction was refused and sent again. */
    WRITE_RETRY,
    /** A scheduled transaction was not accepted before the run ended. */
    UNSENT_WRITE,
    /** A job wrote a row. */
    JOB_ROW,

    /** A consumer received an event. */
    EVENT,
    /** A resumed consumer received an event before it had caught up. */
    BACKLOG_EVENT,
    /** A consumer's Java client sent or received a byte. */
    BYTE,
    /** Such a byte came from another zone, or went there. */
    CROSS_ZONE_BYTE,
    /** A read ended with an error, after the client's own retries. */
    FAILED_READ,
    /** A consumer did not reach the end of a shard's stream with every read decided. */
    INCOMPLETE_STREAM
  }

  static Measurements createEmpty() {
    return new Measurements(
        new EnumMap<>(Timer.class), new EnumMap<>(Timer.class), new EnumMap<>(Counter.class));
  }

  Latencies getLatencies(Timer timer) {
    return latencies.computeIfAbsent(timer, key -> Latencies.createEmpty());
  }

  Percentiles summarizeTimer(Timer timer) {
    return getLatencies(timer).byShard().summarizeTotal();
  }

  /** Adds to the operations that completed within the measured time, and returns their number. */
  long addCompleted(Timer timer, long count) {
    long[] total = completedCounts.computeIfAbsent(timer, key -> new long[1]);
    total[0] += count;
    return total[0];
  }

  long getCompletedCount(Timer timer) {
    return addCompleted(timer, 0);
  }

  void addCount(Counter counter, long count) {
    counts.merge(counter, count, Long::sum);
  }

  long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }

  void addMeasurements(Measurements other) {
    other.latencies.forEach((timer, values) -> getLatencies(timer).addLatencies(values));
    other.completedCounts.forEach((timer, count) -> addCompleted(timer, count[0]));
    other.counts.forEach(this::addCount);
  }
}
