package io.tidemark.testkit.load;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The result of a run. Latencies and rates cover the measured time; counts and checks cover the
 * whole run. docs/benchmarking.md defines each field. Immutable.
 */
public record BenchReport(
    Percentiles readBackMs,
    Percentiles commitMs,
    double readBacksPerS,
    long wrongCount,
    double serverCores,
    double stealCores,
    double commitsPerS,
    Percentiles eventMs,
    Percentiles commitServiceMs,
    Percentiles coldReadMs,
    Counts counts,
    Map<String, Double> coresByRole,
    List<String> violations,
    LoadSettings settings,
    Details details) {

  /** Totals over the whole run. */
  public record Counts(
      long acknowledgedWrites,
      long unknownWrites,
      long unsentWrites,
      long writeRetries,
      long events,
      long undeliveredEvents,
      long failedReads,
      long incompleteStreams,
      int comparedCopies,
      int measuredNodes) {}

  /** Breakdowns by shard, worker, second and node. */
  public record Details(
      List<Percentiles> readBackMsByShard,
      List<Percentiles> readBackMsByWorker,
      List<Percentiles> readBackMsBySecond,
      List<Percentiles> watchedReadBackMsBySecond,
      List<Percentiles> commitMsBySecond,
      List<Percentiles> commitMsByShard,
      Map<String, Long> readBacksByNode,
      Map<String, Double> serverRatesPerS) {}

  /** Returns whether every consumer received every event and no answer was wrong. */
  public boolean hasPassed() {
    return wrongCount == 0 && counts.incompleteStreams() == 0;
  }

  /** Returns the main figures as lines of text. */
  public String formatText() {
    return String.format(
            Locale.ROOT,
            """
        commit        %s (%,.0f/s)
        event         %s
        read-back     %s (%,.0f/s)
        worst shard   read-back p99 %.2f ms
        server cores  %.2f %s; %.2f cores of CPU steal
        writes        %,d acknowledged, %,d unknown, %,d unsent, %,d retries
        events        %,d delivered, %,d undelivered, %,d incomplete streams, %,d failed reads
        wrong answers %,d (%d copies compared)
        """,
            commitMs,
            commitsPerS,
            eventMs,
            readBackMs,
            readBacksPerS,
            details.readBackMsByShard().stream().mapToDouble(Percentiles::p99).max().orElse(0),
            serverCores,
            coresByRole,
            stealCores,
            counts.acknowledgedWrites(),
            counts.unknownWrites(),
            counts.unsentWrites(),
            counts.writeRetries(),
            counts.events(),
            counts.undeliveredEvents(),
            counts.incompleteStreams(),
            counts.failedReads(),
            wrongCount,
            counts.comparedCopies())
        + violations.stream()
            .map(violation -> "  " + violation + "\n")
            .collect(Collectors.joining());
  }
}
