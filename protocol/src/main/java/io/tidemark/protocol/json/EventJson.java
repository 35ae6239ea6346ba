package io.tidemark.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.Token;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes events with the field names of Debezium's envelope. Stateless and thread-safe. */
public final class EventJson {
  private EventJson() {}

  /**
   * Writes one event as an object.
   *
   * @param snapshot adds the fields {@code cursor} and {@code progress} unless it is null
   */
  public static void writeEvent(
      JsonGenerator generator,
      ChangeEvent event,
      @Nullable SnapshotProgress snapshot,
      boolean int64AsString)
      throws IOException {
    writeFieldsBeforeRows(generator, event, snapshot, int64AsString);
    generator.writeFieldName("before");
    RowJson.writeRow(generator, event.before(), int64AsString);
    generator.writeFieldName("after");
    RowJson.writeRow(generator, event.after(), int64AsString);
    writeFieldsAfterRows(generator, event);
  }

  static void writeFieldsBeforeRows(
      JsonGenerator generator,
      ChangeEvent event,
      @Nullable SnapshotProgress snapshot,
      boolean int64AsString)
      throws IOException {
    writeHeader(generator, event.token(), event.operation().getJsonName(), snapshot);
    generator.writeFieldName("key");
    if (event.schema() == null) {
      generator.writeNull();
    } else {
      RowJson.writeKey(generator, event.schema(), event.key(), int64AsString);
    }
  }

  static void writeFieldsAfterRows(JsonGenerator generator, ChangeEvent event) throws IOException {
    if (event.ddl() != null) {
      generator.writeStringField("ddl", event.ddl());
    }
    writeSource(generator, event);
    writeTransaction(generator, event);
    generator.writeEndObject();
  }

  /** Writes a heartbeat as an object. */
  public static void writeHeartbeat(
      JsonGenerator generator, Token resumeToken, @Nullable SnapshotProgress snapshot)
      throws IOException {
    writeHeader(generator, resumeToken, "heartbeat", snapshot);
    generator.writeObjectFieldStart("source");
    generator.writeNumberField("shard", resumeToken.shard());
    generator.writeEndObject();
    generator.writeEndObject();
  }

  private static void writeHeader(
      JsonGenerator generator, Token token, String operation, @Nullable SnapshotProgress snapshot)
      throws IOException {
    generator.writeStartObject();
    generator.writeStringField("token", token.toString());
    generator.writeStringField("op", operation);
    if (snapshot != null) {
      generator.writeStringField("cursor", snapshot.cursor().toString());
      generator.writeObjectFieldStart("progress");
      generator.writeNumberField("row_count", snapshot.rowCount());
      generator.writeNumberField("estimated_row_count", snapshot.estimatedRowCount());
      generator.writeEndObject();
    }
  }

  private static void writeSource(JsonGenerator generator, ChangeEvent event) throws IOException {
    generator.writeObjectFieldStart("source");
    generator.writeNumberField("shard", event.token().shard());
    writeNullIfEmpty(generator, "db", event.table().database());
    writeNullIfEmpty(generator, "table", event.table().table());
    writeNullIfEmpty(generator, "gtid", event.transaction().gtid());
    generator.writeNumberField("ts_ms", event.transaction().commitTimeMs());
    generator.writeEndObject();
  }

  private static void writeTransaction(JsonGenerator generator, ChangeEvent event)
      throws IOException {
    if (event.operation() == Operation.READ) {
      generator.writeNullField("transaction");
      return;
    }
    generator.writeObjectFieldStart("transaction");
    generator.writeStringField("id", event.transaction().gtid());
    generator.writeNumberField("total_order", event.token().index() + 1L);
    generator.writeNumberField("event_count", event.transaction().eventCount());
    generator.writeEndObject();
  }

  private static void writeNullIfEmpty(JsonGenerator generator, String name, String value)
      throws IOException {
    generator.writeStringField(name, value.isEmpty() ? null : value);
  }
}
