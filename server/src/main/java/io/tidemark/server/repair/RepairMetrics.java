package io.tidemark.server.repair;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.protocol.ComparisonStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The metrics and the status of comparisons and repairs. Only a primary changes them. Thread-safe.
 */
final class RepairMetrics {
  private final Counter comparedRows;
  private final Counter differences;
  private final Counter repairedKeys;
  private final Counter clones;
  private volatile Instant startTime = Instant.now();
  private volatile @Nullable Instant comparedTime;
  private volatile List<String> undecidedTables = List.of();

  RepairMetrics(MeterRegistry registry) {
    comparedRows =
        registerCounter(registry, "tidemark.comparison.rows", "Rows compared among the copies");
    differences =
        registerCounter(
            registry,
            "tidemark.comparison.differences",
            "Tables of a replica in which only a comparison found a difference");
    repairedKeys =
        registerCounter(registry, "tidemark.repair.keys", "Keys repaired from the primary");
    clones =
        registerCounter(
            registry, "tidemark.repair.clones", "Clones requested for what keys cannot repair");
    Gauge.builder("tidemark.repair.undecided.tables", () -> undecidedTables.size())
        .description("Tables that differ and wait for the repair command")
        .register(registry);
    Gauge.builder("tidemark.comparison.age", this::getAgeSeconds)
        .description("On a primary, the time since all tables were compared or it took over")
        .baseUnit("seconds")
        .register(registry);
  }

  private RepairMetrics(RepairMetrics voterMetrics) {
    comparedRows = voterMetrics.comparedRows;
    differences = voterMetrics.differences;
    repairedKeys = voterMetrics.repairedKeys;
    clones = voterMetrics.clones;
  }

  /**
   * Returns metrics that share the counters, but leave the time of the voters' comparison alone.
   */
  RepairMetrics createObserverMetrics() {
    return new RepairMetrics(this);
  }

  ComparisonStatus getStatus() {
    Instant time = comparedTime;
    return new ComparisonStatus(
        time == null ? null : time.truncatedTo(ChronoUnit.MILLIS).toString(), undecidedTables);
  }

  void countComparedRows(long rowCount) {
    comparedRows.increment((double) rowCount);
  }

  void countDifference() {
    differences.increment();
  }

  void countRepairedKeys(int keyCount) {
    repairedKeys.increment(keyCount);
  }

  void countClone() {
    clones.increment();
  }

  /** Records that every table has been compared on all copies since {@code time}. */
  synchronized void recordComparison(Instant time) {
    Instant previousTime = comparedTime;
    if (previousTime == null || time.isAfter(previousTime)) {
      comparedTime = time;
    }
  }

  void setUndecidedTables(List<String> tables) {
    undecidedTables = tables;
  }

  /** Forgets the comparisons. Call it repeatedly while the node is not the primary. */
  void resetComparison() {
    startTime = Instant.now();
    comparedTime = null;
  }

  private long getAgeSeconds() {
    return Duration.between(Objects.requireNonNullElse(comparedTime, startTime), Instant.now())
        .toSeconds();
  }

  private static Counter registerCounter(MeterRegistry registry, String name, String description) {
    return Counter.builder(name).description(description).register(registry);
  }
}
