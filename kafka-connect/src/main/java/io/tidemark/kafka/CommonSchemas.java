package io.tidemark.kafka;

import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;

/** The schemas that are the same for every table, under the names that Debezium gives them. */
final class CommonSchemas {
  static final Schema SOURCE =
      SchemaBuilder.struct()
          .name("io.debezium.connector.mysql.Source")
          .field("version", Schema.STRING_SCHEMA)
          .field("connector", Schema.STRING_SCHEMA)
          .field("name", Schema.STRING_SCHEMA)
          .field("ts_ms", Schema.INT64_SCHEMA)
          .field("snapshot", Schema.OPTIONAL_STRING_SCHEMA)
          .field("db", Schema.STRING_SCHEMA)
          .field("table", Schema.OPTIONAL_STRING_SCHEMA)
          .field("gtid", Schema.OPTIONAL_STRING_SCHEMA)
          .field("shard", Schema.OPTIONAL_INT32_SCHEMA)
          .build();

  static final Schema TRANSACTION =
      SchemaBuilder.struct()
          .name("event.block")
          .optional()
          .field("id", Schema.STRING_SCHEMA)
          .field("total_order", Schema.INT64_SCHEMA)
          .field("event_count", Schema.OPTIONAL_INT64_SCHEMA)
          .build();

  static final Schema SCHEMA_CHANGE_KEY =
      SchemaBuilder.struct()
          .name("io.debezium.connector.mysql.SchemaChangeKey")
          .field("databaseName", Schema.STRING_SCHEMA)
          .build();

  static final Schema SCHEMA_CHANGE_VALUE =
      SchemaBuilder.struct()
          .name("io.debezium.connector.mysql.SchemaChangeValue")
          .field("source", SOURCE)
          .field("ts_ms", Schema.OPTIONAL_INT64_SCHEMA)
          .field("databaseName", Schema.OPTIONAL_STRING_SCHEMA)
          .field("ddl", Schema.OPTIONAL_STRING_SCHEMA)
          .build();

  /** Unique, so that a compacted topic accepts a cascade and keeps it. */
  static final Schema CASCADE_KEY =
      SchemaBuilder.struct()
          .name("io.tidemark.kafka.CascadeKey")
          .field("token", Schema.STRING_SCHEMA)
          .build();

  static final Schema HEARTBEAT_KEY =
      SchemaBuilder.struct()
          .name("io.debezium.connector.common.ServerNameKey")
          .field("serverName", Schema.STRING_SCHEMA)
          .build();

  static final Schema HEARTBEAT_VALUE =
      SchemaBuilder.struct()
          .name("io.debezium.connector.common.Heartbeat")
          .field("ts_ms", Schema.INT64_SCHEMA)
          .build();

  private CommonSchemas() {}
}
