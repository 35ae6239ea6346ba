package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * The result of a cache hit for one key. Each lookup overwrites it, so that a read-back allocates
 * no result. Not thread-safe.
 */
public final class CachedRow {
  @Nullable TableSchema schema;
  boolean isCacheable;
  long position;
  byte @Nullable [] array;
  int offset;
  int length;

  public TableSchema getSchema() {
    return requireNonNull(schema);
  }

  /** See {@link RowSet#isCacheable}. */
  public boolean isCacheable() {
    return isCacheable;
  }

  /** Returns the position of the cache's state. */
  public long getPosition() {
    return position;
  }

  /** Returns the array that holds the row and is never modified, or null if the row is absent. */
  public byte @Nullable [] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  /** Returns the row's encoded size, or 0 if it is absent. */
  public int getLength() {
    return array == null ? 0 : length;
  }

  @Nullable Row getRow() {
    return array == null ? null : Row.wrap(getSchema(), array, offset, length);
  }
}
