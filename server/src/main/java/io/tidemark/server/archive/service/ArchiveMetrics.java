package io.tidemark.server.archive.service;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The counters of a node's archiving. Thread-safe. */
record ArchiveMetrics(
    Counter uploadedBytes, Counter gaps, Failures logFailures, Failures backupFailures) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveMetrics.class);

  static ArchiveMetrics register(MeterRegistry registry) {
    return new ArchiveMetrics(
        Counter.builder("tidemark.archive.log.bytes")
            .description("Compressed bytes of the log that this node has archived")
            .register(registry),
        Counter.builder("tidemark.archive.gaps")
            .description("Parts of the log that expired before this node could archive them")
            .register(registry),
        new Failures("log", registry),
        new Failures("backup", registry));
  }

  /** Counts the failures of one task, and logs a series of them once a minute. For one thread. */
  static final class Failures {
    private final String task;
    private final Counter counter;
    private long nextLogTimeNs = System.nanoTime();

    private Failures(String task, MeterRegistry registry) {
      this.task = task;
      counter =
          Counter.builder("tidemark.archive.failures")
              .description("Failed attempts to archive the log or a backup")
              .tag("task", task)
              .register(registry);
    }

    void recordFailure(Exception failure) {
      counter.increment();
      if (System.nanoTime() - nextLogTimeNs >= 0) {
        nextLogTimeNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        LOGGER.warn("Archiving the {} failed, and is retried: {}", task, failure.toString());
        LOGGER.debug("The stack trace of that failure", failure);
      }
    }

    void recordSuccess() {
      nextLogTimeNs = System.nanoTime();
    }
  }
}
