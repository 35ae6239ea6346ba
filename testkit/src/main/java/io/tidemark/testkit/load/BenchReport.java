package io.tidemark.testkit.load;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The result of a run. Latencies and rates cover the measured time; counts and checks cover the
 * whole run. docs/benchmarking.md defines each field. Immutable.
 */
@JsonPropertyOrder("warning")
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
    Percentiles jobReadBackMs,
    Percentiles replayReadBackMs,
    Percentiles catchUpMs,
    double catchUpEventsPerS,
    double hitRate,
    double bytesPerReadBack,
    double packetsPerReadBack,
    double crossZoneShare,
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
      long primaryReads,
      long incompleteStreams,
      int comparedCopies,
      int measuredNodes) {}

  /** Breakdowns by shard, worker, second and node. */
  public record Details(
      List<Percentiles> readBackMsByShard,
      List<Percentiles> readBackMsByWorker,
      List<Percentiles> eventMsByShard,
      List<Percentiles> eventMsByWorker,
      List<Percentiles> readBackMsBySecond,
      List<Percentiles> watchedReadBackMsBySecond,
      List<Percentiles> commitMsBySecond,
      List<Percentiles> commitMsByShard,
      Map<String, Long> readBacksByNode,
      Map<String, Double> serverRatesPerS,
      List<WorkerResult.ProcessReport> workers) {}

  /** Returns whether every consumer received every event and no answer was wrong. */
  public boolean hasPassed() {
    return wrongCount == 0 && counts.incompleteStreams() == 0;
  }

  /** Returns why the figures do not describe a healthy cluster, or the empty string. */
  @JsonProperty("warning")
  public String getWarning() {
    return counts.failedReads() + counts.unsentWrites() + counts.primaryReads() == 0
        ? ""
        : "%d reads failed, %d writes were not sent and a primary answered %d reads"
            .formatted(counts.failedReads(), counts.unsentWrites(), counts.primaryReads());
  }

  /** Returns the main figures as lines of text. */
  public String formatText() {
    return (getWarning().isEmpty() ? "" : "WARNING       " + getWarning() + "\n")
        + String.format(
            Locale.ROOT,
            """
        commit        %s (%,.0f/s)
        event         %s
        read-back     %s (%,.0f/s)
        %sworst shard   read-back p99 %.2f ms
        cache hits    %.2f%% of the nodes' reads
        network       %.0f bytes and %.2f packets per read-back, on the consumers' machines; %.1f%% cross zones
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
            formatOptionalLine("cold read", coldReadMs)
                + formatOptionalLine("with jobs", jobReadBackMs)
                + formatOptionalLine("replaying", replayReadBackMs)
                + formatCatchUpLine(),
            details.readBackMsByShard().stream().mapToDouble(Percentiles::p99).max().orElse(0),
            hitRate * 100,
            bytesPerReadBack,
            packetsPerReadBack,
            crossZoneShare * 100,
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

  private String formatCatchUpLine() {
    return catchUpMs.count() == 0
        ? ""
        : String.format(Locale.ROOT, "catch-up      %s (%,.0f/s)\n", catchUpMs, catchUpEventsPerS);
  }

  private static String formatOptionalLine(String label, Percentiles latencies) {
    return latencies.count() == 0 ? "" : "%-14s%s\n".formatted(label, latencies);
  }
}
