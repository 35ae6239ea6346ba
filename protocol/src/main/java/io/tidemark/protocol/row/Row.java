package io.tidemark.protocol.row;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One row: a schema and the encoded values of its columns, decoded on access. Immutable.
 *
 * <p>Column indexes start at 0, and column names are case-insensitive. Getters of object types
 * return null for SQL NULL. A getter throws {@link IllegalArgumentException} for an unknown column,
 * for a value that its type cannot represent, and for NULL as a primitive. The {@code java.time}
 * getters throw {@link java.time.DateTimeException} for zero dates, which {@link #getString}
 * returns.
 */
public final class Row extends EncodedValues {
  private final TableSchema schema;
  private final @Nullable RowDelta delta;
  private volatile @Nullable ColumnOffsets columnOffsets;

  private Row(TableSchema schema, byte[] array, int offset, int length) {
    super(array, offset, length);
    this.schema = schema;
    this.delta = null;
  }

  Row(TableSchema schema, RowDelta delta, int length) {
    super(length);
    this.schema = schema;
    this.delta = delta;
  }

  /** Returns the row of {@code values}, each converted to the type of its column. */
  public static Row of(TableSchema schema, @Nullable Object... values) {
    RowWriter writer = new RowWriter();
    for (Object value : values) {
      writer.writeObject(value);
    }
    ValueReader reader = new ValueReader(writer.toByteArray());
    return ValueNormalizer.normalizeRow(schema.getColumns(), reader).toRow(schema);
  }

  /** Returns a row backed by {@code array}, without copying or validating it. */
  public static Row wrap(TableSchema schema, byte[] array) {
    return new Row(schema, array, 0, array.length);
  }

  /** Returns a row backed by a range of {@code array}, without copying or validating it. */
  public static Row wrap(TableSchema schema, byte[] array, int offset, int length) {
    return new Row(schema, array, offset, length);
  }

  /** Returns the schema that the table had when this row was written or read. */
  public TableSchema getSchema() {
    return schema;
  }

  @Nullable RowDelta getDelta() {
    return delta;
  }

  @Override
  byte[] loadArray() {
    return Objects.requireNonNull(delta).getRowBytes();
  }

  /** Returns an equal row that retains at most an eighth more memory than its own bytes. */
  public Row detach() {
    return getArray().length - getLength() <= getLength() / 8 ? this : wrap(schema, toByteArray());
  }

  /**
   * Returns a copy of the primary key values, or null if the table has no primary key or a
   * selection has omitted one of its columns.
   */
  public @Nullable Key getKey() {
    if (schema.getPrimaryKeyIndexes().isEmpty()) {
      return null;
    }
    RowWriter writer = new RowWriter();
    for (int keyIndex : schema.getPrimaryKeyIndexes()) {
      scanToColumn(keyIndex).copyValue(writer);
    }
    return Key.wrap(writer.toByteArray(), schema.getPrimaryKeyNames());
  }

  /** Returns a copy of the values of the columns {@code names}, which can contain NULL. */
  public Key selectColumns(List<String> names) {
    RowWriter writer = new RowWriter();
    for (String name : names) {
      scanToColumn(schema.getColumnIndex(name)).copyValue(writer);
    }
    return Key.wrap(writer.toByteArray(), names);
  }

  /** Returns the encoded value of column {@code index}, which shares this row's array. */
  public Key sliceValue(int index) {
    ValueReader reader = scanToColumn(index);
    return Key.wrap(
        getArray(), reader.getValueOffset(), reader.getValueEndOffset() - reader.getValueOffset());
  }

  /** Returns whether the columns from {@code index} on start with the bytes of {@code values}. */
  public boolean hasValuesAt(int index, Key values) {
    int start = scanToColumn(index).getValueOffset();
    int end = Math.min(start + values.getLength(), getOffset() + getLength());
    return Arrays.equals(
        getArray(),
        start,
        end,
        values.getArray(),
        values.getOffset(),
        values.getOffset() + values.getLength());
  }

  /** Returns where the bytes of {@code key} start in this row's, or -1 if they are not adjacent. */
  public int findKeyOffset(Key key) {
    List<Integer> keyIndexes = schema.getPrimaryKeyIndexes();
    return !keyIndexes.isEmpty() && hasValuesAt(keyIndexes.get(0), key)
        ? scanToColumn(keyIndexes.get(0)).getValueOffset() - getOffset()
        : -1;
  }

  /** Scans, because the offsets of {@link #seekColumn} would stay in memory with every row. */
  private ValueReader scanToColumn(int columnIndex) {
    ValueReader reader = openReader();
    for (int index = 0; index <= columnIndex; index++) {
      reader.next();
    }
    return reader;
  }

  /** Returns whether column {@code index} is SQL NULL. */
  public boolean isNull(int index) {
    return seekColumn(index).getKind() == ValueKind.NULL;
  }

  /** Returns whether column {@code name} is SQL NULL. */
  public boolean isNull(String name) {
    return isNull(schema.getColumnIndex(name));
  }

  /** Returns the integer in column {@code index}. */
  public long getLong(int index) {
    return getRequired(index).getLong();
  }

  /** Returns the integer in column {@code name}. */
  public long getLong(String name) {
    return getLong(schema.getColumnIndex(name));
  }

  /** Returns the integer in column {@code index}. */
  public int getInt(int index) {
    return getRequired(index).getInt();
  }

  /** Returns the integer in column {@code name}. */
  public int getInt(String name) {
    return getInt(schema.getColumnIndex(name));
  }

  /** Returns whether the integer in column {@code index} is not 0. */
  public boolean getBoolean(int index) {
    return getLong(index) != 0;
  }

  /** Returns whether the integer in column {@code name} is not 0. */
  public boolean getBoolean(String name) {
    return getBoolean(schema.getColumnIndex(name));
  }

  /** Returns the number in column {@code index}. */
  public double getDouble(int index) {
    return getRequired(index).getDouble();
  }

  /** Returns the number in column {@code name}. */
  public double getDouble(String name) {
    return getDouble(schema.getColumnIndex(name));
  }

  /** Returns the number in column {@code index}. */
  public @Nullable BigDecimal getBigDecimal(int index) {
    return convertValue(index, ValueReader::getBigDecimal);
  }

  /** Returns the number in column {@code name}. */
  public @Nullable BigDecimal getBigDecimal(String name) {
    return getBigDecimal(schema.getColumnIndex(name));
  }

  /** Returns the text of column {@code index}, which must not be binary. */
  public @Nullable String getString(int index) {
    return convertValue(index, ValueReader::getString);
  }

  /** Returns the text of column {@code name}, which must not be binary. */
  public @Nullable String getString(String name) {
    return getString(schema.getColumnIndex(name));
  }

  /** Returns a copy of the bytes of column {@code index}. */
  public byte @Nullable [] getBytes(int index) {
    return convertValue(index, ValueReader::getBytes);
  }

  /** Returns a copy of the bytes of column {@code name}. */
  public byte @Nullable [] getBytes(String name) {
    return getBytes(schema.getColumnIndex(name));
  }

  /** Returns the elements of the VECTOR in column {@code index}. */
  public float @Nullable [] getVector(int index) {
    return convertValue(
        index,
        reader -> {
          if (!schema.getColumn(index).isVector()) {
            throw new IllegalArgumentException(
                "column " + schema.getColumn(index).name() + " is not a VECTOR");
          }
          ByteBuffer bytes = ByteBuffer.wrap(reader.getBytes()).order(ByteOrder.LITTLE_ENDIAN);
          float[] elements = new float[bytes.remaining() / Float.BYTES];
          bytes.asFloatBuffer().get(elements);
          return elements;
        });
  }

  /** Returns the elements of the VECTOR in column {@code name}. */
  public float @Nullable [] getVector(String name) {
    return getVector(schema.getColumnIndex(name));
  }

  /** Returns the DATE in column {@code index}. */
  public @Nullable LocalDate getLocalDate(int index) {
    return convertValue(index, reader -> LocalDate.parse(reader.getString()));
  }

  /** Returns the DATE in column {@code name}. */
  public @Nullable LocalDate getLocalDate(String name) {
    return getLocalDate(schema.getColumnIndex(name));
  }

  /** Returns the DATETIME, or the TIMESTAMP in UTC, in column {@code index}. */
  public @Nullable LocalDateTime getLocalDateTime(int index) {
    return convertValue(index, reader -> TemporalText.parseDateTime(reader.getString()));
  }

  /** Returns the DATETIME, or the TIMESTAMP in UTC, in column {@code name}. */
  public @Nullable LocalDateTime getLocalDateTime(String name) {
    return getLocalDateTime(schema.getColumnIndex(name));
  }

  /** Returns the TIMESTAMP, or the DATETIME taken as UTC, in column {@code index}. */
  public @Nullable Instant getInstant(int index) {
    LocalDateTime value = getLocalDateTime(index);
    return value == null ? null : value.toInstant(ZoneOffset.UTC);
  }

  /** Returns the TIMESTAMP, or the DATETIME taken as UTC, in column {@code name}. */
  public @Nullable Instant getInstant(String name) {
    return getInstant(schema.getColumnIndex(name));
  }

  /** Returns the TIME in column {@code index}. */
  public @Nullable Duration getDuration(int index) {
    return convertValue(index, reader -> TemporalText.parseTime(reader.getString()));
  }

  /** Returns the TIME in column {@code name}. */
  public @Nullable Duration getDuration(String name) {
    return getDuration(schema.getColumnIndex(name));
  }

  /** Returns column {@code index} as {@link ValueReader#getObject} does. */
  public @Nullable Object getObject(int index) {
    return seekColumn(index).getObject();
  }

  /** Returns column {@code name} as {@link ValueReader#getObject} does. */
  public @Nullable Object getObject(String name) {
    return getObject(schema.getColumnIndex(name));
  }

  /** Returns a cursor whose current value is column {@code index}. */
  public ValueReader seekColumn(int index) {
    ColumnOffsets offsets = columnOffsets;
    if (offsets == null) {
      offsets = new ColumnOffsets(this);
      columnOffsets = offsets;
    }
    int offset = offsets.values[index];
    ValueReader reader = new ValueReader(getArray(), offset, getOffset() + getLength() - offset);
    reader.next();
    return reader;
  }

  private ValueReader getRequired(int index) {
    ValueReader reader = seekColumn(index);
    if (reader.getKind() == ValueKind.NULL) {
      throw new IllegalArgumentException(
          "column '" + schema.getColumn(index).name() + "' of " + schema.getTable() + " is NULL");
    }
    return reader;
  }

  private <T> @Nullable T convertValue(int index, Function<ValueReader, T> converter) {
    ValueReader reader = seekColumn(index);
    return reader.getKind() == ValueKind.NULL ? null : converter.apply(reader);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row row && hasEqualBytes(row) && schema.equals(row.schema);
  }

  @Override
  public int hashCode() {
    return hashBytes();
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", schema.getTable() + "{", "}");
    for (int index = 0; index < schema.getColumnCount(); index++) {
      text.add(schema.getColumn(index).name() + '=' + formatValue(getObject(index)));
    }
    return text.toString();
  }

  /** The array offset of each column's tag. */
  private static final class ColumnOffsets {
    final int[] values;

    ColumnOffsets(Row row) {
      values = new int[row.schema.getColumnCount()];
      ValueReader reader = row.openReader();
      for (int index = 0; index < values.length; index++) {
        reader.next();
        values[index] = reader.getValueOffset();
      }
    }
  }
}
