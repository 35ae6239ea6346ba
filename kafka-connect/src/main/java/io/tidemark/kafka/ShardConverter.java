package io.tidemark.kafka;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * Converts one shard's batches to records with offsets. Only a batch's last record advances the
 * offset, so a restart can repeat part of a batch but never skips a record. Not thread-safe.
 */
final class ShardConverter {
  private static final String POSITION_FIELD = "position";

  private final Map<String, String> partition;
  private final EventConverter events;
  private final InstantSource clock;
  private final long heartbeatIntervalMs;
  private Map<String, String> offset;
  private long nextHeartbeatTimeMs = Long.MIN_VALUE;
  private boolean isInSnapshot;

  ShardConverter(
      int shard, TidemarkSourceConfig config, EventConverter events, InstantSource clock) {
    // Connect compares partitions by their serialized form, and Map.of has no stable order.
    this.partition =
        new TreeMap<>(
            Map.of(
                "server",
                config.getString(TidemarkSourceConfig.TOPIC_PREFIX),
                "shard",
                Integer.toString(shard)));
    this.events = events;
    this.clock = clock;
    this.heartbeatIntervalMs = config.getLong(TidemarkSourceConfig.HEARTBEAT_INTERVAL_MS);
    this.offset = createOffset(config.getInitialPosition());
  }

  /** Returns the shard's stored token or cursor, or null if it has none. */
  @Nullable StartPosition restorePosition(OffsetStorageReader storage) {
    Map<String, Object> stored = storage.offset(partition);
    if (stored == null) {
      return null;
    }
    StartPosition position = StartPosition.parse(String.valueOf(stored.get(POSITION_FIELD)));
    offset = createOffset(position);
    return position.getLogToken() == null ? null : position;
  }

  List<SourceRecord> convertBatch(EventBatch batch) {
    List<TopicMessage> messages = new ArrayList<>();
    batch.events().forEach(event -> events.convertEvent(event, messages));
    Map<String, String> endOffset = createOffset(batch.getResumePosition());
    boolean endsSnapshot = isInSnapshot && batch.snapshot() == null;
    isInSnapshot = batch.snapshot() != null;
    if (messages.isEmpty()) {
      if (endOffset.equals(offset) || (!endsSnapshot && clock.millis() < nextHeartbeatTimeMs)) {
        return List.of();
      }
      messages.add(events.createHeartbeat(batch.resumeToken()));
    }
    List<SourceRecord> records = new ArrayList<>(messages.size());
    for (TopicMessage message : messages) {
      records.add(
          message.toRecord(partition, records.size() == messages.size() - 1 ? endOffset : offset));
    }
    offset = endOffset;
    nextHeartbeatTimeMs = clock.millis() + heartbeatIntervalMs;
    return records;
  }

  private static Map<String, String> createOffset(StartPosition position) {
    return Map.of(POSITION_FIELD, position.toString());
  }
}
