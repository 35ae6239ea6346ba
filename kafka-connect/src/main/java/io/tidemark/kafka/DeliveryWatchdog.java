package io.tidemark.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a task whose worker cannot send to a topic. The worker's producer waits forever for a topic
 * that does not exist, on the thread that polls, so only an interrupt can end that. A topic that
 * has accepted a record is not watched, so that a broker's outage fails no running task.
 * Thread-safe.
 */
final class DeliveryWatchdog {
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(DeliveryWatchdog.class);

  private final LongSupplier clockNs;
  private final Set<String> workingTopics = ConcurrentHashMap.newKeySet();
  private List<SourceRecord> unsentRecords = List.of();
  private @Nullable Thread sender;
  private long sendStartNs;

  DeliveryWatchdog(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  /** Notes that the calling thread now sends {@code records}, or none while it polls. */
  synchronized void setUnsentRecords(List<SourceRecord> records) {
    unsentRecords = records;
    sender = Thread.currentThread();
    sendStartNs = clockNs.getAsLong();
  }

  /** Notes that Kafka has acknowledged {@code record}, or the worker has dropped it. */
  void recordCommit(SourceRecord record) {
    workingTopics.add(record.topic());
  }

  /** Interrupts a stalled sender, and returns the topic that it waits for, or else null. */
  synchronized @Nullable String interruptIfStalled() {
    if (sender == null || clockNs.getAsLong() - sendStartNs < TIMEOUT.toNanos()) {
      return null;
    }
    String topic =
        unsentRecords.stream()
            .map(SourceRecord::topic)
            .filter(name -> !workingTopics.contains(name))
            .findFirst()
            .orElse(null);
    unsentRecords = List.of();
    if (topic != null) {
      LOGGER.error(
          "Failing the task: Kafka accepted no record for the topic {} (before transformations) within {} s. Create the topic or set topic.creation.default.*, and restart the task",
          topic,
          TIMEOUT.toSeconds());
      sender.interrupt();
    }
    return topic;
  }
}
