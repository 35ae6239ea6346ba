package io.tidemark.server.consensus;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.server.log.PersistentLog;
import java.util.function.Supplier;

/** The metrics that voters and observers have of their state and log. Stateless. */
public final class ConsensusMetrics {
  private ConsensusMetrics() {}

  /** Registers the metrics of {@code consensus}, whose log is {@code log}. */
  public static void register(MeterRegistry registry, Consensus consensus, PersistentLog log) {
    registerGauge(
        registry, "raft.term", "Term of the last known leader", () -> consensus.getState().term());
    registerGauge(
        registry, "raft.leader", "1 on the leader", () -> consensus.getState().isLeader() ? 1 : 0);
    registerGauge(
        registry,
        "raft.recovering",
        "1 while the node recovers from an old or empty disk",
        () -> consensus.getState().isRecovering() ? 1 : 0);
    registerGauge(
        registry,
        "log.first.position",
        "First retained position",
        consensus.getLog()::getFirstPosition);
    registerGauge(registry, "log.size.bytes", "Size of the segment files", log::getSizeBytes);
    registerGauge(
        registry, "log.retained.seconds", "How far back the log reaches", log::getRetainedSeconds);
    registerGauge(
        registry,
        "log.half.retention.transactions",
        "Transactions within half of the retention limits",
        log::countTransactionsInHalfRetention);
    registry.counter("tidemark.raft.failures");
  }

  private static void registerGauge(
      MeterRegistry registry, String name, String description, Supplier<Number> value) {
    Gauge.builder("tidemark." + name, value).description(description).register(registry);
  }
}
