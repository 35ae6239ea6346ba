package io.tidemark.kafka;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * Converts one shard's batches to records with offsets. Only a batch's last record advances the
 * offset, so a restart can repeat part of a batch but never skips a record.
 *
 * <p>The worker stores only the offsets of records that reach Kafka. While there are none, a marker
 * carries the offset: a heartbeat, or an empty statement in the DDL topic, which unlike the
 * heartbeat topic exists for a default Debezium connector. Not thread-safe, except {@link
 * #recordDrop}.
 */
final class ShardConverter {
  private static final long DEFAULT_MARKER_INTERVAL_MS = 60_000;

  private final ShardOffsets offsets;
  private final Map<String, String> partition;
  private final EventConverter events;
  private final InstantSource clock;
  private final String topicPrefix;
  private final long markerIntervalMs;
  private final boolean isTransactional;
  private Map<String, String> offset;
  private @Nullable Token token;
  private long nextMarkerTimeMs = Long.MIN_VALUE;
  private boolean isInSnapshot;
  private volatile boolean usesHeartbeats;
  private volatile boolean hasDropSinceMarker;
  private volatile boolean isHeartbeatDropped;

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
    this.offset = offsets.createOffset(start);
    topicPrefix = config.getString(TidemarkSourceConfig.TOPIC_PREFIX);
    isTransactional = config.requiresExactlyOnce();
    long intervalMs = config.getLong(TidemarkSourceConfig.HEARTBEAT_INTERVAL_MS);
    markerIntervalMs = intervalMs > 0 ? intervalMs : DEFAULT_MARKER_INTERVAL_MS;
    usesHeartbeats =
        intervalMs > 0 || !config.getBoolean(TidemarkSourceConfig.INCLUDE_SCHEMA_CHANGES);
  }

  List<SourceRecord> convertBatch(EventBatch batch) {
    offsets.checkStart(batch);
    List<TopicMessage> messages = new ArrayList<>();
    batch.events().forEach(event -> events.convertEvent(event, messages));
    Map<String, String> endOffset = offsets.createOffset(batch.getResumePosition());
    boolean endsSnapshot = isInSnapshot && batch.snapshot() == null;
    isInSnapshot = batch.snapshot() != null;
    token = batch.resumeToken();
    boolean needsMarker = hasDropSinceMarker || (messages.isEmpty() && !endOffset.equals(offset));
    if (needsMarker && (endsSnapshot || clock.millis() >= nextMarkerTimeMs)) {
      messages.add(createMarker(token));
    } else if (messages.isEmpty()) {
      return List.of();
    }
    List<SourceRecord> records = new ArrayList<>(messages.size());
    for (TopicMessage message : messages) {
      // In a transaction, the kept records must not be repeated if the last one is dropped.
      boolean hasEndOffset = isTransactional || records.size() == messages.size() - 1;
      records.add(message.toRecord(partition, hasEndOffset ? endOffset : offset));
    }
    offset = endOffset;
    if (!hasDropSinceMarker) {
      nextMarkerTimeMs = clock.millis() + markerIntervalMs;
    }
    return records;
  }

  /** Notes that the worker dropped {@code record}, whose offset it then does not store. */
  void recordDrop(SourceRecord record) {
    if (!partition.equals(record.sourcePartition())) {
      return;
    }
    if (record.topic().equals(topicPrefix)) {
      usesHeartbeats = true;
    } else if (record.topic().equals(TopicNames.HEARTBEAT_PREFIX + topicPrefix)) {
      isHeartbeatDropped = true;
    }
    hasDropSinceMarker = true;
  }

  /** Returns another marker of the shard's first offset if the last one was dropped, or null. */
  @Nullable List<SourceRecord> repeatFirstMarker() {
    if (!hasDropSinceMarker || token == null) {
      return null;
    }
    if (isHeartbeatDropped) {
      throw new ConnectException(
          "the first offset cannot be stored, because the worker dropped its heartbeat record; transformations must pass the topic "
              + TopicNames.HEARTBEAT_PREFIX
              + topicPrefix);
    }
    return List.of(createMarker(token).toRecord(partition, offset));
  }

  private TopicMessage createMarker(Token markerToken) {
    hasDropSinceMarker = false;
    return usesHeartbeats
        ? events.createHeartbeat(markerToken)
        : events.createEmptyStatement(markerToken);
  }
}
