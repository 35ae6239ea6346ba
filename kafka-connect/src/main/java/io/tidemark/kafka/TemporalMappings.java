package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Row;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** The mappings of dates and times for each {@code time.precision.mode}. */
final class TemporalMappings {
  private TemporalMappings() {}

  static ColumnMapping mapColumn(Column column, @Nullable String precisionMode) {
    boolean usesConnectTypes = "connect".equals(precisionMode);
    return switch (column.type()) {
      case DATE ->
          usesConnectTypes
              ? new ColumnMapping(
                  Date::builder,
                  (row, index, schema) -> Date.toLogical(schema, getEpochDay(row, index)))
              : new ColumnMapping(
                      SchemaBuilder::int32, (row, index, schema) -> getEpochDay(row, index))
                  .withName("io.debezium.time.Date");
      case TIME ->
          usesConnectTypes
              ? new ColumnMapping(Time::builder, TemporalMappings::convertTimeOfDay)
              : new ColumnMapping(
                      SchemaBuilder::int64,
                      (row, index, schema) ->
                          TimeUnit.MICROSECONDS.convert(requireNonNull(row.getDuration(index))))
                  .withName("io.debezium.time.MicroTime");
      case DATETIME ->
          usesConnectTypes
              ? new ColumnMapping(
                  Timestamp::builder,
                  (row, index, schema) ->
                      Timestamp.toLogical(
                          schema, requireNonNull(row.getInstant(index)).toEpochMilli()))
              : mapDateTime(column.scale());
      case TIMESTAMP ->
          mapTimestamp(
              precisionMode == null
                  ? DateTimeFormatter.ISO_INSTANT
                  : new DateTimeFormatterBuilder()
                      .appendInstant(column.scale())
                      .toFormatter(Locale.ROOT));
      default -> throw new IllegalArgumentException("column is not temporal: " + column);
    };
  }

  private static ColumnMapping mapDateTime(int scale) {
    TimeUnit unit = scale <= 3 ? TimeUnit.MILLISECONDS : TimeUnit.MICROSECONDS;
    return new ColumnMapping(
            SchemaBuilder::int64,
            (row, index, schema) ->
                unit.convert(
                    Duration.between(Instant.EPOCH, requireNonNull(row.getInstant(index)))))
        .withName(scale <= 3 ? "io.debezium.time.Timestamp" : "io.debezium.time.MicroTimestamp");
  }

  private static ColumnMapping mapTimestamp(DateTimeFormatter formatter) {
    return new ColumnMapping(
            SchemaBuilder::string,
            (row, index, schema) -> formatter.format(requireNonNull(row.getInstant(index))))
        .withName("io.debezium.time.ZonedTimestamp");
  }

  private static int getEpochDay(Row row, int index) {
    return (int) requireNonNull(row.getLocalDate(index)).toEpochDay();
  }

  private static Object convertTimeOfDay(Row row, int index, Schema schema) {
    Duration time = requireNonNull(row.getDuration(index));
    if (time.isNegative() || time.toDays() > 0) {
      throw new DataException(
          "is not a time of day; set %s=adaptive_time_microseconds"
              .formatted(TidemarkSourceConfig.TIME_PRECISION_MODE));
    }
    return Time.toLogical(schema, (int) time.toMillis());
  }
}
