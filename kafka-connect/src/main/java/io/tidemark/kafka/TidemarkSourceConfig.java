package io.tidemark.kafka;

import io.tidemark.client.ClientConfigFile;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;

/** The settings of the connector and its tasks. Immutable and thread-safe. */
final class TidemarkSourceConfig extends AbstractConfig {
  static final String CLIENT_CONFIG = "tidemark.client.config";
  static final String TOPIC_PREFIX = "topic.prefix";
  static final String TABLES = "tables";
  static final String SELECT = "select";
  static final String REQUIRE_TABLES = "require.tables";
  static final String SNAPSHOT_MODE = "snapshot.mode";
  static final String ADDED_TABLES_MODE = "added.tables.mode";
  static final String KEY_INCLUDE_SHARD = "key.include.shard";
  static final String TOMBSTONES_ON_DELETE = "tombstones.on.delete";
  static final String INCLUDE_SCHEMA_CHANGES = "include.schema.changes";
  static final String INCLUDE_TRUNCATES = "include.truncates";
  static final String INCLUDE_CASCADES = "include.cascades";
  static final String TEMPORAL_AS_STRING = "temporal.as.string";
  static final String HEARTBEAT_INTERVAL_MS = "heartbeat.interval.ms";
  static final String BIGINT_UNSIGNED_MODE = "bigint.unsigned.handling.mode";
  static final String DECIMAL_MODE = "decimal.handling.mode";
  static final String BINARY_MODE = "binary.handling.mode";
  static final String TIME_PRECISION_MODE = "time.precision.mode";
  static final String SCHEMA_NAME_MODE = "schema.name.adjustment.mode";
  static final String FIELD_NAME_MODE = "field.name.adjustment.mode";
  static final String SKIPPED_OPERATIONS = "skipped.operations";

  /** The comma-separated shards of one task, which the connector sets. */
  static final String TASK_SHARDS = "tidemark.task.shards";

  /** An error that validation reports under the name of its setting. */
  static final class InvalidSettingException extends ConfigException {
    private static final long serialVersionUID = 1L;

    private final String settingName;

    InvalidSettingException(String settingName, String message) {
      super(message);
      this.settingName = settingName;
    }

    String getSettingName() {
      return settingName;
    }
  }

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(
              CLIENT_CONFIG,
              ConfigDef.Type.STRING,
              Importance.HIGH,
              "The path of client.json on every worker.")
          .define(
              TOPIC_PREFIX,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              TidemarkSourceConfig::checkTopicPrefix,
              Importance.HIGH,
              "A table's topic is PREFIX.DATABASE.TABLE. Offsets are stored under this prefix.")
          .define(
              TABLES,
              ConfigDef.Type.LIST,
              "",
              (name, value) -> parseTables((List<?>) value),
              Importance.HIGH,
              "The tables, as DATABASE.TABLE. Default: all that the API key may read.")
          .define(
              SELECT,
              ConfigDef.Type.STRING,
              "",
              (name, value) -> parseSelection((String) value),
              Importance.MEDIUM,
              "In place of 'tables', a JSON array with the rows and columns of each table.")
          .define(
              REQUIRE_TABLES,
              ConfigDef.Type.BOOLEAN,
              true,
              Importance.LOW,
              "Whether a task fails if no shard has a table that is new in 'tables'.")
          .define(
              SNAPSHOT_MODE,
              ConfigDef.Type.STRING,
              "initial",
              ValidString.in("initial", "no_data", "never"),
              Importance.HIGH,
              "Without an offset: send the existing rows first (initial), or start at the end (no_data) or at the start (never) of the retained log.")
          .define(
              ADDED_TABLES_MODE,
              ConfigDef.Type.STRING,
              "fail",
              ValidString.in("fail", "snapshot", "no_data"),
              Importance.MEDIUM,
              "When 'tables', or without it the API key, has grown since the stored offset, or 'select' has changed: fail, send the rows of all tables again (snapshot), or send only later changes (no_data).")
          .define(
              KEY_INCLUDE_SHARD,
              ConfigDef.Type.BOOLEAN,
              null,
              Importance.HIGH,
              "Whether record keys have the field __shard. Required with more than one shard: true if two shards can hold the same primary key.")
          .define(
              TOMBSTONES_ON_DELETE,
              ConfigDef.Type.BOOLEAN,
              true,
              Importance.MEDIUM,
              "Whether a tombstone follows each delete.")
          .define(
              INCLUDE_SCHEMA_CHANGES,
              ConfigDef.Type.BOOLEAN,
              true,
              Importance.MEDIUM,
              "Whether DDL is sent to the topic PREFIX.")
          .define(
              INCLUDE_TRUNCATES,
              ConfigDef.Type.BOOLEAN,
              true,
              Importance.MEDIUM,
              "Whether TRUNCATE is sent. Its record has no key, which a compacted topic refuses.")
          .define(
              INCLUDE_CASCADES,
              ConfigDef.Type.BOOLEAN,
              true,
              Importance.MEDIUM,
              "Whether foreign key cascades are sent, to topics that Debezium does not use.")
          .define(
              TEMPORAL_AS_STRING,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether dates and times are MySQL's text instead of Debezium's types.")
          .define(
              HEARTBEAT_INTERVAL_MS,
              ConfigDef.Type.LONG,
              10_000L,
              Range.atLeast(0),
              Importance.LOW,
              "The interval of the heartbeats that advance an idle shard's offset. With 0, a record in the topic PREFIX does so each minute.")
          .define(
              BIGINT_UNSIGNED_MODE,
              ConfigDef.Type.STRING,
              "precise",
              ValidString.in("precise", "long"),
              Importance.MEDIUM,
              "BIGINT UNSIGNED as Decimal (precise) or INT64 (long), where a value above 2^63-1 is an error.")
          .define(
              DECIMAL_MODE,
              ConfigDef.Type.STRING,
              "precise",
              ValidString.in("precise", "double", "string"),
              Importance.MEDIUM,
              "DECIMAL as Decimal (precise), the nearest FLOAT64 (double) or STRING.")
          .define(
              BINARY_MODE,
              ConfigDef.Type.STRING,
              "bytes",
              ValidString.in("bytes", "base64", "base64-url-safe", "hex"),
              Importance.MEDIUM,
              "Binary strings as BYTES, or as STRING in the given encoding.")
          .define(
              TIME_PRECISION_MODE,
              ConfigDef.Type.STRING,
              null,
              ValidString.in(null, "adaptive_time_microseconds", "connect"),
              Importance.MEDIUM,
              "Dates and times as in Debezium's mode of that name. If unset, their fields are always optional.")
          .define(
              SCHEMA_NAME_MODE,
              ConfigDef.Type.STRING,
              "none",
              ValidString.in("none", "avro", "avro_unicode"),
              Importance.MEDIUM,
              "How characters that Avro forbids are replaced in schema names.")
          .define(
              FIELD_NAME_MODE,
              ConfigDef.Type.STRING,
              "none",
              ValidString.in("none", "avro", "avro_unicode"),
              Importance.MEDIUM,
              "How characters that Avro forbids are replaced in field names.")
          .define(
              SKIPPED_OPERATIONS,
              ConfigDef.Type.STRING,
              null,
              ValidString.in(null, "t", "none"),
              Importance.MEDIUM,
              "Debezium's form of include.truncates: t is false, and none is true.");

  TidemarkSourceConfig(Map<String, String> properties) {
    super(DEFINITION, properties, false);
    Map<String, String> errors = SettingChecks.findErrors(properties);
    if (!errors.isEmpty()) {
      throw new ConfigException(String.join(". ", errors.values()));
    }
  }

  /** Reads {@code client.json}, and checks the settings that depend on the cluster. */
  ClientConfigFile loadClientConfig() {
    ClientConfigFile configFile;
    try {
      configFile = ClientConfigFile.load(Path.of(getString(CLIENT_CONFIG)));
    } catch (IOException | IllegalArgumentException e) {
      throw new InvalidSettingException(
          CLIENT_CONFIG,
          "Cannot load %s=%s: %s".formatted(CLIENT_CONFIG, getString(CLIENT_CONFIG), e));
    }
    checkShardCount(configFile.get().shards().size());
    return configFile;
  }

  /** Connects to the cluster of {@code tidemark.client.config}. */
  TidemarkClient connectClient() {
    return TidemarkClient.connect(
        loadClientConfig(), ClientOptions.DEFAULTS.withClientName("kafka-connect"));
  }

  /** Throws if the settings do not suffice for a cluster of {@code shardCount} shards. */
  void checkShardCount(int shardCount) {
    if (shardCount > 1 && getBoolean(KEY_INCLUDE_SHARD) == null) {
      throw new InvalidSettingException(
          KEY_INCLUDE_SHARD,
          "The cluster has %d shards, so set %s: true if two shards can hold the same primary key, otherwise false"
              .formatted(shardCount, KEY_INCLUDE_SHARD));
    }
  }

  boolean includesTruncates() {
    return getBoolean(INCLUDE_TRUNCATES) && !"t".equals(getString(SKIPPED_OPERATIONS));
  }

  /**
   * Returns whether the worker surely commits each poll's records and offset in one transaction.
   */
  boolean requiresExactlyOnce() {
    return "required"
        .equalsIgnoreCase(String.valueOf(originals().get("exactly.once.support")).trim());
  }

  /** Returns whether one of the connector's transformations is Debezium's outbox router. */
  boolean hasOutboxRouter() {
    return originalsWithPrefix("transforms.").entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey().endsWith(".type")
                    && String.valueOf(entry.getValue()).trim().endsWith("EventRouter"));
  }

  NameAdjustment getNameAdjustment(String settingName) {
    return NameAdjustment.valueOf(getString(settingName).toUpperCase(Locale.ROOT));
  }

  List<TableName> getTables() {
    Selection selection = parseSelection(getString(SELECT));
    return selection == null ? parseTables(getList(TABLES)) : selection.getTables();
  }

  /** Returns a request for the events of {@code tables} or {@code select}. */
  SubscriptionRequest.Builder createRequest() {
    SubscriptionRequest.Builder request = SubscriptionRequest.builder();
    parseTables(getList(TABLES)).forEach(request::table);
    Selection selection = parseSelection(getString(SELECT));
    return selection == null ? request : request.select(selection);
  }

  StartPosition getInitialPosition() {
    return switch (getString(SNAPSHOT_MODE)) {
      case "no_data" -> StartPosition.latest();
      case "never" -> StartPosition.earliest();
      default -> StartPosition.snapshot();
    };
  }

  private static @Nullable Selection parseSelection(@Nullable String json) {
    try {
      return json == null || json.isEmpty() ? null : Selection.parse(json);
    } catch (TidemarkException e) {
      throw new ConfigException(SELECT, json, e.getMessage());
    }
  }

  private static List<TableName> parseTables(List<?> names) {
    try {
      return names.stream().map(name -> TableName.parse(name.toString())).toList();
    } catch (IllegalArgumentException e) {
      throw new ConfigException(TABLES, names, e.getMessage());
    }
  }

  private static void checkTopicPrefix(String name, @Nullable Object value) {
    if (value == null || !value.toString().matches("[\\w.-]+")) {
      throw new ConfigException(name, value, "expected ASCII letters, digits, '.', '_' and '-'");
    }
    int maxLength = TopicNames.MAX_LENGTH - TopicNames.HEARTBEAT_PREFIX.length();
    if (value.toString().length() > maxLength) {
      throw new ConfigException(name, value, "expected at most " + maxLength + " characters");
    }
  }
}
