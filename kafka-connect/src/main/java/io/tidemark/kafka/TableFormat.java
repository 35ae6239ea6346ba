package io.tidemark.kafka;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.header.Headers;
import org.jspecify.annotations.Nullable;

/** The topic and the Connect schemas of one version of a table. Immutable and thread-safe. */
final class TableFormat {
  private static final String SHARD_FIELD = "__shard";

  private final String topic;
  private final TableSchema table;
  private final List<ColumnMapping> mappings = new ArrayList<>();
  private final boolean hasShardInKey;
  private final Schema keySchema;
  private final Schema rowSchema;
  private final Schema envelopeSchema;

  TableFormat(String topic, TableSchema table, TidemarkSourceConfig config) {
    this.topic = topic;
    this.table = table;
    this.hasShardInKey =
        Boolean.TRUE.equals(config.getBoolean(TidemarkSourceConfig.KEY_INCLUDE_SHARD));
    boolean isTemporalAsString = config.getBoolean(TidemarkSourceConfig.TEMPORAL_AS_STRING);
    SchemaBuilder row = SchemaBuilder.struct().name(topic + ".Value").optional();
    for (Column column : table.getColumns()) {
      ColumnMapping mapping = ColumnMapping.of(column, isTemporalAsString);
      mappings.add(mapping);
      // A zero date has no representation and becomes null.
      boolean isOptional = column.nullable() || (column.type().isTemporal() && !isTemporalAsString);
      row.field(column.name(), mapping.buildSchema(isOptional));
    }
    SchemaBuilder key = SchemaBuilder.struct().name(topic + ".Key");
    for (int index : table.getPrimaryKeyIndexes()) {
      key.field(table.getColumn(index).name(), mappings.get(index).buildSchema(false));
    }
    this.keySchema = (hasShardInKey ? key.field(SHARD_FIELD, Schema.INT32_SCHEMA) : key).build();
    this.rowSchema = row.build();
    this.envelopeSchema =
        SchemaBuilder.struct()
            .name(topic + ".Envelope")
            .field("before", rowSchema)
            .field("after", rowSchema)
            .field("source", CommonSchemas.SOURCE)
            .field("transaction", CommonSchemas.TRANSACTION)
            .field("op", Schema.STRING_SCHEMA)
            .field("ts_ms", Schema.OPTIONAL_INT64_SCHEMA)
            .build();
  }

  String getTopic() {
    return topic;
  }

  Schema getEnvelopeSchema() {
    return envelopeSchema;
  }

  /** Converts a row, and adds the text of each date that is not in the calendar to the headers. */
  @Nullable Struct convertRow(@Nullable Row row, String imageName, Headers headers) {
    if (row == null) {
      return null;
    }
    Struct struct = new Struct(rowSchema);
    for (Field field : rowSchema.fields()) {
      try {
        struct.put(field, convertValue(row, field.index(), field.schema()));
      } catch (DateTimeException e) {
        headers.addString(
            "tidemark." + imageName + "." + field.name(), row.getString(field.index()));
      }
    }
    return struct;
  }

  @Nullable Struct convertKey(ChangeEvent event) {
    Row row = event.after() != null ? event.after() : event.before();
    if (row == null || event.key() == null) {
      return null;
    }
    Struct key = new Struct(keySchema);
    for (int index : table.getPrimaryKeyIndexes()) {
      Field field = keySchema.field(table.getColumn(index).name());
      try {
        key.put(field, convertValue(row, index, field.schema()));
      } catch (DateTimeException e) {
        throw new DataException(
            "Key column %s of %s has the invalid date '%s'; set %s=true"
                .formatted(
                    field.name(),
                    table.getTable(),
                    row.getString(index),
                    TidemarkSourceConfig.TEMPORAL_AS_STRING),
            e);
      }
    }
    return hasShardInKey ? key.put(SHARD_FIELD, event.token().shard()) : key;
  }

  private @Nullable Object convertValue(Row row, int index, Schema schema) {
    return row.isNull(index)
        ? null
        : mappings.get(index).converter().convertValue(row, index, schema);
  }
}
