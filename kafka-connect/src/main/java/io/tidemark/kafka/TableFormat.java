package io.tidemark.kafka;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

  /** The key's own columns if a selection has omitted one of them from the rows, otherwise null. */
  private final @Nullable TableSchema separateKey;

  /** The indexes of the key's columns in {@link #separateKey}, or else in the rows. */
  private final List<Integer> keyIndexes;

  private final List<ColumnMapping> keyMappings = new ArrayList<>();
  private final Schema keySchema;
  private final Schema rowSchema;
  private final Schema envelopeSchema;

  TableFormat(RecordKind kind, TableSchema table, TidemarkSourceConfig config) {
    String prefix = config.getString(TidemarkSourceConfig.TOPIC_PREFIX);
    String namespace =
        config
            .getNameAdjustment(TidemarkSourceConfig.SCHEMA_NAME_MODE)
            .adjustQualifiedName(kind.formatNamespace(prefix, table.getTable()));
    this.topic = kind.formatTopic(prefix, table.getTable());
    this.table = table;
    this.hasShardInKey =
        Boolean.TRUE.equals(config.getBoolean(TidemarkSourceConfig.KEY_INCLUDE_SHARD));
    boolean hasOptionalTemporals =
        !config.getBoolean(TidemarkSourceConfig.TEMPORAL_AS_STRING)
            && config.getString(TidemarkSourceConfig.TIME_PRECISION_MODE) == null;
    NameAdjustment fieldAdjustment = config.getNameAdjustment(TidemarkSourceConfig.FIELD_NAME_MODE);
    SchemaBuilder row = SchemaBuilder.struct().name(namespace + ".Value").optional();
    for (Column column : table.getColumns()) {
      ColumnMapping mapping = ColumnMapping.of(column, config);
      mappings.add(mapping);
      // A zero date has no representation and becomes null. A cascade has its parent's values.
      boolean isOptional =
          column.nullable()
              || kind == RecordKind.CASCADE
              || (column.type().isTemporal() && hasOptionalTemporals);
      String fieldName = fieldAdjustment.adjustName(column.name());
      if (row.field(fieldName) != null) {
        throw new DataException(
            "Columns %s and %s of %s have the same field name %s; set %s=avro_unicode"
                .formatted(
                    table.getColumn(row.field(fieldName).index()).name(),
                    column.name(),
                    table.getTable(),
                    fieldName,
                    TidemarkSourceConfig.FIELD_NAME_MODE));
      }
      row.field(fieldName, mapping.buildSchema(isOptional));
    }
    SchemaBuilder key = SchemaBuilder.struct().name(namespace + ".Key");
    List<Column> keyColumns = table.getPrimaryKeyColumns();
    for (Column column : keyColumns) {
      ColumnMapping mapping = ColumnMapping.of(column, config);
      keyMappings.add(mapping);
      key.field(fieldAdjustment.adjustName(column.name()), mapping.buildSchema(false));
    }
    boolean isKeyInRows = table.getPrimaryKeyIndexes().size() == keyColumns.size();
    this.keyIndexes =
        isKeyInRows
            ? table.getPrimaryKeyIndexes()
            : IntStream.range(0, keyColumns.size()).boxed().toList();
    this.separateKey =
        isKeyInRows ? null : new TableSchema(table.getTable(), keyColumns, keyIndexes);
    this.keySchema = (hasShardInKey ? key.field(SHARD_FIELD, Schema.INT32_SCHEMA) : key).build();
    this.rowSchema = row.build();
    this.envelopeSchema =
        SchemaBuilder.struct()
            .name(namespace + "." + kind.getValueName())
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
        struct.put(
            field, convertValue(row, field.index(), mappings.get(field.index()), field.schema()));
      } catch (DateTimeException e) {
        if (!field.schema().isOptional()) {
          throw createInvalidDateError(row, field.index(), e);
        }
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
    if (separateKey != null) {
      row = Row.wrap(separateKey, event.key().toByteArray());
    }
    Struct key = new Struct(keySchema);
    for (int keyIndex = 0; keyIndex < keyIndexes.size(); keyIndex++) {
      int index = keyIndexes.get(keyIndex);
      Field field = keySchema.fields().get(keyIndex);
      try {
        key.put(field, convertValue(row, index, keyMappings.get(keyIndex), field.schema()));
      } catch (DateTimeException e) {
        throw createInvalidDateError(row, index, e);
      }
    }
    return hasShardInKey ? key.put(SHARD_FIELD, event.token().shard()) : key;
  }

  private @Nullable Object convertValue(Row row, int index, ColumnMapping mapping, Schema schema) {
    try {
      return row.isNull(index) ? null : mapping.converter().convertValue(row, index, schema);
    } catch (DataException e) {
      throw new DataException(describeValue(row, index) + " " + e.getMessage(), e);
    }
  }

  private DataException createInvalidDateError(Row row, int index, DateTimeException cause) {
    return new DataException(
        "%s is an invalid date in a required field; set %s=true, without %s"
            .formatted(
                describeValue(row, index),
                TidemarkSourceConfig.TEMPORAL_AS_STRING,
                TidemarkSourceConfig.TIME_PRECISION_MODE),
        cause);
  }

  private String describeValue(Row row, int index) {
    return "The value '%s' in column %s of %s"
        .formatted(row.getString(index), row.getSchema().getColumn(index).name(), table.getTable());
  }
}
