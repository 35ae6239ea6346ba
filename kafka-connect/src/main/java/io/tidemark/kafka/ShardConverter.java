package io.tidemark.kafka;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.source.SourceRecord;

/**
 * Converts one shard's batches to records with offsets. Only a batch's last record advances the
 * offset, so a restart can repeat part of a batch but never skips a record. Not thread-safe.
 */
final class ShardConverter {
  private final ShardOffsets offsets;

  private final Map<String, String> partition;
  private final EventConverter events;
  private final InstantSource clock;
  private final long heartbeatIntervalMs;
  private Map<String, String> offset;
  private long nextHeartbeatTimeMs = Long.MIN_VALUE;
  private boolean isInSnapshot;

  ShardConverter(
      ShardOffsets offsets,
      StartPosition start,
      TidemarkSourceConfig config,
      EventConverter events,
      InstantSource clock) {
    this.offsets = offsets;
    this.partition = offsets.getPartition();
    this.events = events;
    this.clock = clock;
    this.heartbeatIntervalMs = config.getLong(TidemarkSourceConfig.HEARTBEAT_INTERVAL_MS);
    this.offset = offsets.createOffset(start);
  }

  List<SourceRecord> convertBatch(EventBatch batch) {
    offsets.checkStart(batch);
    List<TopicMessage> messages = new ArrayList<>();
    batch.events().forEach(event -> events.convertEvent(event, messages));
    Map<String, String> endOffset = offsets.createOffset(batch.getResumePosition());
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
}
