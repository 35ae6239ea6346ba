package io.tidemark.kafka;

import java.util.Map;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.header.Headers;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/** The content of a record, before its offset is known. Not thread-safe. */
record TopicMessage(String topic, @Nullable Struct key, @Nullable Struct value, Headers headers) {
  SourceRecord toRecord(Map<String, ?> partition, Map<String, ?> offset) {
    return new SourceRecord(
        partition,
        offset,
        topic,
        null,
        key == null ? null : key.schema(),
        key,
        value == null ? null : value.schema(),
        value,
        null,
        headers);
  }
}
