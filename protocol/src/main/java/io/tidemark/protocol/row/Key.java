package io.tidemark.protocol.row;

import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The values of a table's primary key columns, in the order of the primary key. Keys compare by
 * their encoded bytes. Immutable.
 */
public final class Key extends EncodedValues {
  private final int hash;

  private Key(byte[] array, int offset, int length) {
    super(array, offset, length);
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

  /** Returns a key backed by {@code array}, without copying or validating it. */
  public static Key wrap(byte[] array) {
    return new Key(array, 0, array.length);
  }

  /** Returns a key backed by a range of {@code array}, without copying or validating it. */
  public static Key wrap(byte[] array, int offset, int length) {
    return new Key(array, offset, length);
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
