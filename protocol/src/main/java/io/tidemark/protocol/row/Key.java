package io.tidemark.protocol.row;

import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The values of a table's primary key columns. The key of an event or row also has the names of its
 * columns, so it identifies the same row after the primary key has changed. A key without names
 * follows the order of the primary key at the time of the read. Keys compare by their encoded bytes
 * only. Immutable.
 */
public final class Key extends EncodedValues {
  private final int hash;

  private final List<String> columnNames;

  /** A hint that no other method depends on. A thread that sees none reads the whole row. */
  @Nullable RowOrigin origin;

  private Key(byte[] array, int offset, int length, List<String> columnNames) {
    super(array, offset, length);
    this.columnNames = columnNames;
    hash = hashBytes();
  }

  /** Returns the key of {@code values}, whose types {@link RowWriter#writeObject} lists. */
  public static Key of(Object... values) {
    RowWriter writer = new RowWriter();
    for (Object value : values) {
      writer.writeObject(value);
    }
    return writer.toKey();
  }

  /** Returns the key of {@code columns}, with {@code values} converted to their types. */
  public static Key fromValues(
      List<Column> columns, Collection<? extends @Nullable Object> values) {
    RowWriter writer = new RowWriter();
    values.forEach(writer::writeObject);
    return wrap(
        ValueNormalizer.normalizeValues(columns, writer.toKey().openReader()).toByteArray(),
        columns.stream().map(Column::name).toList());
  }

  /** Returns a key backed by {@code array}, without copying or validating it. */
  public static Key wrap(byte[] array) {
    return new Key(array, 0, array.length, List.of());
  }

  /** Like {@link #wrap(byte[])}, for the values of {@code columnNames}. */
  public static Key wrap(byte[] array, List<String> columnNames) {
    return new Key(array, 0, array.length, List.copyOf(columnNames));
  }

  /** Returns a key backed by a range of {@code array}, without copying or validating it. */
  public static Key wrap(byte[] array, int offset, int length) {
    return new Key(array, offset, length, List.of());
  }

  /** Returns the same values as a key of the columns {@code names}. */
  public Key withColumnNames(List<String> names) {
    return names.equals(columnNames)
        ? this
        : new Key(getArray(), getOffset(), getLength(), List.copyOf(names));
  }

  /** Returns the column of each value, or an empty list if the key has no names. */
  public List<String> getColumnNames() {
    return columnNames;
  }

  /**
   * Returns this key in the order of {@code names}, or null unless it has exactly those columns.
   */
  public @Nullable Key reorderColumns(List<String> names) {
    if (names.equals(columnNames)) {
      return this;
    }
    if (names.size() != columnNames.size() || names.size() != getValues().size()) {
      return null;
    }
    RowWriter writer = new RowWriter();
    for (String name : names) {
      ValueReader reader = openReader();
      int index = 0;
      do {
        if (index == columnNames.size()) {
          return null;
        }
        reader.next();
      } while (!columnNames.get(index++).equalsIgnoreCase(name));
      reader.copyValue(writer);
    }
    return wrap(writer.toByteArray(), names);
  }

  /** Returns the integer at {@code index} of the key. */
  public long getLong(int index) {
    ValueReader reader = openReader();
    for (int skippedCount = 0; skippedCount <= index; skippedCount++) {
      reader.next();
    }
    return reader.getLong();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && hash == key.hash && hasEqualBytes(key);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "(", ")");
    for (Object value : getValues()) {
      text.add(formatValue(value));
    }
    return text.toString();
  }
}
