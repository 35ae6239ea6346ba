package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Row;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** How a MySQL column is represented, following Debezium's types. Immutable and thread-safe. */
record ColumnMapping(Supplier<SchemaBuilder> schemaFactory, ValueConverter converter) {
  /**
   * Converts the value at {@code index}, which is not NULL, to an instance of {@code schema}. If
   * there is none, throws a {@link DataException} whose message continues "the value ...".
   */
  @FunctionalInterface
  interface ValueConverter {
    @Nullable Object convertValue(Row row, int index, Schema schema);
  }

  private static final ColumnMapping INT16 =
      new ColumnMapping(SchemaBuilder::int16, (row, index, schema) -> (short) row.getInt(index));
  private static final ColumnMapping INT32 =
      new ColumnMapping(SchemaBuilder::int32, (row, index, schema) -> row.getInt(index));
  private static final ColumnMapping INT64 =
      new ColumnMapping(SchemaBuilder::int64, (row, index, schema) -> row.getLong(index));
  private static final ColumnMapping FLOAT =
      new ColumnMapping(
          SchemaBuilder::float32, (row, index, schema) -> (float) row.getDouble(index));
  private static final ColumnMapping DOUBLE =
      new ColumnMapping(SchemaBuilder::float64, (row, index, schema) -> row.getDouble(index));
  private static final ColumnMapping BOOLEAN =
      new ColumnMapping(SchemaBuilder::bool, (row, index, schema) -> row.getBoolean(index));
  private static final ColumnMapping STRING =
      new ColumnMapping(SchemaBuilder::string, (row, index, schema) -> row.getString(index));
  private static final ColumnMapping BYTES =
      new ColumnMapping(SchemaBuilder::bytes, (row, index, schema) -> row.getBytes(index));
  private static final ColumnMapping GEOMETRY =
      new ColumnMapping(
          () ->
              SchemaBuilder.struct()
                  .field("wkb", Schema.BYTES_SCHEMA)
                  .field("srid", Schema.OPTIONAL_INT32_SCHEMA),
          ColumnMapping::convertGeometry);
  private static final ColumnMapping VECTOR =
      new ColumnMapping(
          () -> SchemaBuilder.array(Schema.FLOAT32_SCHEMA), ColumnMapping::convertVector);

  static ColumnMapping of(Column column, TidemarkSourceConfig config) {
    return switch (column.type()) {
      case TINYINT -> INT16;
      case SMALLINT -> column.unsigned() ? INT32 : INT16;
      case MEDIUMINT -> INT32;
      case INT -> column.unsigned() ? INT64 : INT32;
      case BIGINT ->
          column.unsigned()
              ? mapUnsignedBigint(config.getString(TidemarkSourceConfig.BIGINT_UNSIGNED_MODE))
              : INT64;
      case YEAR -> INT32.withName("io.debezium.time.Year");
      case BIT -> column.precision() == 1 ? BOOLEAN : mapBits(column.precision());
      case FLOAT -> FLOAT;
      case DOUBLE -> DOUBLE;
      case DECIMAL ->
          switch (config.getString(TidemarkSourceConfig.DECIMAL_MODE)) {
            case "double" ->
                new ColumnMapping(
                    SchemaBuilder::float64,
                    (row, index, schema) -> requireNonNull(row.getBigDecimal(index)).doubleValue());
            case "string" ->
                new ColumnMapping(
                    SchemaBuilder::string,
                    (row, index, schema) ->
                        requireNonNull(row.getBigDecimal(index)).toPlainString());
            default -> mapDecimal(column.precision(), column.scale());
          };
      case CHAR, VARCHAR, TEXT, ENUM, SET -> STRING;
      case JSON -> STRING.withName("io.debezium.data.Json");
      case DATE, TIME, DATETIME, TIMESTAMP ->
          config.getBoolean(TidemarkSourceConfig.TEMPORAL_AS_STRING)
              ? STRING
              : TemporalMappings.mapColumn(
                  column, config.getString(TidemarkSourceConfig.TIME_PRECISION_MODE));
      case BINARY, VARBINARY, BLOB ->
          column.isVector()
              ? VECTOR.withName("io.debezium.data.FloatVector")
              : mapBinary(config.getString(TidemarkSourceConfig.BINARY_MODE));
      case GEOMETRY -> GEOMETRY.withName("io.debezium.data.geometry.Geometry");
    };
  }

  Schema buildSchema(boolean isOptional) {
    SchemaBuilder builder = schemaFactory.get();
    return (isOptional ? builder.optional() : builder).build();
  }

  ColumnMapping withName(String name) {
    return new ColumnMapping(() -> schemaFactory.get().name(name).version(1), converter);
  }

  private static ColumnMapping mapDecimal(int precision, int scale) {
    return new ColumnMapping(
        () ->
            Decimal.builder(scale)
                .parameter("connect.decimal.precision", Integer.toString(precision)),
        (row, index, schema) -> row.getBigDecimal(index));
  }

  private static ColumnMapping mapBits(int bitCount) {
    return new ColumnMapping(
            () -> SchemaBuilder.bytes().parameter("length", Integer.toString(bitCount)),
            (row, index, schema) -> {
              byte[] bytes = new byte[Long.BYTES];
              wrapLittleEndian(bytes).putLong(requireNonNull(row.getBigDecimal(index)).longValue());
              return Arrays.copyOf(bytes, (bitCount + Byte.SIZE - 1) / Byte.SIZE);
            })
        .withName("io.debezium.data.Bits");
  }

  private static ColumnMapping mapUnsignedBigint(String mode) {
    return mode.equals("long")
        ? new ColumnMapping(SchemaBuilder::int64, ColumnMapping::convertUnsignedBigint)
        : mapDecimal(20, 0);
  }

  private static long convertUnsignedBigint(Row row, int index, Schema schema) {
    long value = requireNonNull(row.getBigDecimal(index)).longValue();
    if (value < 0) {
      throw new DataException(
          "exceeds INT64; set %s=precise".formatted(TidemarkSourceConfig.BIGINT_UNSIGNED_MODE));
    }
    return value;
  }

  private static ColumnMapping mapBinary(String mode) {
    return switch (mode) {
      case "base64" -> mapEncodedBinary(Base64.getEncoder()::encodeToString);
      case "base64-url-safe" -> mapEncodedBinary(Base64.getUrlEncoder()::encodeToString);
      case "hex" -> mapEncodedBinary(HexFormat.of()::formatHex);
      default -> BYTES;
    };
  }

  private static ColumnMapping mapEncodedBinary(Function<byte[], String> encoder) {
    return new ColumnMapping(
        SchemaBuilder::string,
        (row, index, schema) -> encoder.apply(requireNonNull(row.getBytes(index))));
  }

  /** MySQL stores a geometry as a little-endian SRID followed by its well-known binary form. */
  private static Struct convertGeometry(Row row, int index, Schema schema) {
    byte[] bytes = requireNonNull(row.getBytes(index));
    int srid = wrapLittleEndian(bytes).getInt();
    return new Struct(schema)
        .put("wkb", Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length))
        .put("srid", srid == 0 ? null : srid);
  }

  private static List<Float> convertVector(Row row, int index, Schema schema) {
    float[] elements = requireNonNull(row.getVector(index));
    return IntStream.range(0, elements.length)
        .mapToObj(elementIndex -> elements[elementIndex])
        .toList();
  }

  private static ByteBuffer wrapLittleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
