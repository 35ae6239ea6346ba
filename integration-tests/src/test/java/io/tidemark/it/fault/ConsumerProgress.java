package io.tidemark.it.fault;

import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.load.LoadSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Follows a history to tell when the load's Java consumers have warmed up. Thread-safe. */
final class ConsumerProgress {
  private record StreamId(String consumer, int shard) {}

  private final Map<Integer, Long> newestPositions = new ConcurrentHashMap<>();
  private final Map<StreamId, Long> readPositions = new ConcurrentHashMap<>();
  private volatile boolean isStopped;

  void addRecord(HistoryRecord record) {
    if (isStopped) {
      return;
    }
    if (record instanceof HistoryRecord.Event event) {
      newestPositions.merge(event.shard(), event.position(), Math::max);
    } else if (record instanceof HistoryRecord.Read read) {
      readPositions.replace(new StreamId(read.consumer(), read.shard()), read.position());
    } else if (record instanceof HistoryRecord.Subscribe start
        && start.consumer().startsWith(HistoryRecord.JAVA_CONSUMER_PREFIX)) {
      readPositions.put(new StreamId(start.consumer(), start.shard()), 0L);
    }
  }

  /** Returns whether every consumer's read-backs are within {@code maxLag} of {@code load}. */
  boolean isCaughtUp(LoadSettings load, Duration maxLag) {
    return readPositions.entrySet().stream()
        .allMatch(
            entry -> {
              int shard = entry.getKey().shard();
              return newestPositions.getOrDefault(shard, Long.MAX_VALUE) - entry.getValue()
                  <= load.ratesPerSecond().get(shard) * maxLag.toMillis() / 1000;
            });
  }

  void stopTracking() {
    isStopped = true;
  }
}
