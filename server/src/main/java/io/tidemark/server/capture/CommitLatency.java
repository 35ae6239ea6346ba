package io.tidemark.server.capture;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.tidemark.mysql.binlog.TransactionMetadata;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Measures each commit from MySQL's write to the binlog to its acknowledgment. That includes flow
 * control and stalls of this node. Both times come from this machine's clock. Thread-safe.
 */
public final class CommitLatency {
  public static final String METRIC_NAME = "tidemark.commit.latency";

  private final Timer timer;

  CommitLatency(MeterRegistry registry) {
    timer =
        Timer.builder(METRIC_NAME)
            .description("Time from a transaction's binlog write to its acknowledgment")
            .serviceLevelObjectives(
                LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1_000, 5_000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(registry);
  }

  void recordAcknowledgment(List<TransactionMetadata> transactions) {
    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    for (TransactionMetadata transaction : transactions) {
      timer.record(Math.max(0, nowMicros - transaction.commitTimeMicros()), TimeUnit.MICROSECONDS);
    }
  }
}
