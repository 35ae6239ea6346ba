package io.tidemark.kafka;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.header.ConnectHeaders;
import org.apache.kafka.connect.header.Headers;

/** Converts events to messages with Debezium's topics, keys and values. Not thread-safe. */
final class EventConverter {
  static final String TOKEN_HEADER = "tidemark.token";

  private static final String EMPTY_STATEMENT = "/* offset marker */";
  private static final int MAX_CACHED_FORMATS = 4096;

  private record FormatKey(TableSchema schema, RecordKind kind) {}

  private final TidemarkSourceConfig config;
  private final InstantSource clock;
  private final String topicPrefix;
  private final Map<FormatKey, TableFormat> formats = new HashMap<>();
  private final Map<TableName, TableFormat> lastRowFormats = new HashMap<>();

  EventConverter(TidemarkSourceConfig config, InstantSource clock) {
    this.config = config;
    this.clock = clock;
    this.topicPrefix = config.getString(TidemarkSourceConfig.TOPIC_PREFIX);
  }

  /** Appends the messages of {@code event}, from none to two, to {@code output}. */
  void convertEvent(ChangeEvent event, List<TopicMessage> output) {
    if (event.operation() == Operation.DDL) {
      if (config.getBoolean(TidemarkSourceConfig.INCLUDE_SCHEMA_CHANGES)) {
        output.add(createSchemaChange(event));
      }
    } else if (isIncluded(event.operation())) {
      TopicMessage message = convertDataChange(event);
      output.add(message);
      if (event.operation() == Operation.DELETE
          && message.key() != null
          && config.getBoolean(TidemarkSourceConfig.TOMBSTONES_ON_DELETE)) {
        output.add(
            new TopicMessage(message.topic(), message.key(), null, createHeaders(event.token())));
      }
    }
  }

  TopicMessage createHeartbeat(Token token) {
    return new TopicMessage(
        TopicNames.HEARTBEAT_PREFIX + topicPrefix,
        new Struct(CommonSchemas.HEARTBEAT_KEY).put("serverName", topicPrefix),
        new Struct(CommonSchemas.HEARTBEAT_VALUE).put("ts_ms", clock.millis()),
        createHeaders(token));
  }

  /** Returns a record for the DDL topic whose statement has no effect. */
  TopicMessage createEmptyStatement(Token token) {
    var transaction = new TransactionInfo("", clock.millis(), 0);
    return createSchemaChange(
        new ChangeEvent(
            token,
            Operation.DDL,
            new TableName("", ""),
            null,
            null,
            null,
            null,
            EMPTY_STATEMENT,
            transaction));
  }

  private boolean isIncluded(Operation operation) {
    return switch (operation) {
      case TRUNCATE -> config.includesTruncates();
      case CASCADE -> config.getBoolean(TidemarkSourceConfig.INCLUDE_CASCADES);
      default -> true;
    };
  }

  private TopicMessage convertDataChange(ChangeEvent event) {
    TableFormat format = getFormat(event);
    Headers headers = createHeaders(event.token());
    Struct value =
        new Struct(format.getEnvelopeSchema())
            .put("before", format.convertRow(event.before(), "before", headers))
            .put("after", format.convertRow(event.after(), "after", headers))
            .put("source", createSource(event))
            .put("op", event.operation().getJsonName())
            .put("ts_ms", clock.millis());
    if (event.operation() != Operation.READ) {
      value.put(
          "transaction",
          new Struct(CommonSchemas.TRANSACTION)
              .put("id", event.transaction().gtid())
              .put("total_order", event.token().index() + 1L)
              .put("event_count", (long) event.transaction().eventCount()));
    }
    Struct key =
        event.operation() == Operation.CASCADE
            ? new Struct(CommonSchemas.CASCADE_KEY).put("token", event.token().toString())
            : format.convertKey(event);
    return new TopicMessage(format.getTopic(), key, value, headers);
  }

  private TopicMessage createSchemaChange(ChangeEvent event) {
    String database = event.table().database();
    return new TopicMessage(
        topicPrefix,
        new Struct(CommonSchemas.SCHEMA_CHANGE_KEY).put("databaseName", database),
        new Struct(CommonSchemas.SCHEMA_CHANGE_VALUE)
            .put("source", createSource(event))
            .put("ts_ms", clock.millis())
            .put("databaseName", database)
            .put("ddl", event.ddl()),
        createHeaders(event.token()));
  }

  private TableFormat getFormat(ChangeEvent event) {
    RecordKind kind =
        switch (event.operation()) {
          case CASCADE -> RecordKind.CASCADE;
          case TRUNCATE ->
              config.hasOutboxRouter() ? RecordKind.UNROUTED_TRUNCATE : RecordKind.CHANGE;
          default -> RecordKind.CHANGE;
        };
    // A truncate has no columns, and reusing the table's envelope keeps the topic's schema stable.
    TableFormat lastFormat = lastRowFormats.get(event.table());
    if (event.operation() == Operation.TRUNCATE
        && kind == RecordKind.CHANGE
        && lastFormat != null) {
      return lastFormat;
    }
    if (formats.size() >= MAX_CACHED_FORMATS) {
      formats.clear();
      lastRowFormats.clear();
    }
    TableSchema schema =
        Objects.requireNonNullElseGet(
            event.schema(), () -> new TableSchema(event.table(), List.of(), List.of()));
    TableFormat format =
        formats.computeIfAbsent(
            new FormatKey(schema, kind), key -> new TableFormat(kind, schema, config));
    if (kind == RecordKind.CHANGE) {
      lastRowFormats.put(event.table(), format);
    }
    return format;
  }

  private Struct createSource(ChangeEvent event) {
    String gtid = event.transaction().gtid();
    String table = event.table().table();
    return new Struct(CommonSchemas.SOURCE)
        .put("version", TidemarkSourceConnector.VERSION)
        .put("connector", "mysql")
        .put("name", topicPrefix)
        .put("ts_ms", event.transaction().commitTimeMs())
        .put("snapshot", Boolean.toString(event.operation() == Operation.READ))
        .put("db", event.table().database())
        .put("table", table.isEmpty() ? null : table)
        .put("gtid", gtid.isEmpty() ? null : gtid)
        .put("shard", event.token().shard());
  }

  private static Headers createHeaders(Token token) {
    return new ConnectHeaders().addString(TOKEN_HEADER, token.toString());
  }
}
