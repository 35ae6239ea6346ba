package io.tidemark.server.cache;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a read as one byte range per key, all from one committed state of one table. Each
 * implementation states its thread safety.
 */
public interface EncodedRows {
  TableSchema schema();

  CachePolicy cachePolicy();

  /** Returns an upper bound of the state's position. */
  long position();

  /** Returns the number of rows, absent ones included. */
  int getRowCount();

  /** Returns the array that holds a row and is never modified, or null if the row is absent. */
  byte @Nullable [] getArray(int rowIndex);

  int getOffset(int rowIndex);

  /** Returns a row's encoded size, or 0 if it is absent. */
  int getLength(int rowIndex);

  /**
   * Returns true only if a row is known to be the new row of this event of the current history,
   * with this schema. A row that a query has loaded never is.
   */
  boolean isWrittenBy(int rowIndex, long schemaFingerprint, long eventPosition, int eventIndex);

  /** Returns whether the table's row events alone determine its rows. */
  default boolean isCacheable() {
    return cachePolicy().hasExactImages() && cachePolicy().cascadeColumns().isEmpty();
  }

  /**
   * Returns whether a key has no row, or a read that names {@code keyColumns}, as a {@code where}
   * does, has none at all.
   */
  default boolean hasAbsence(List<String> keyColumns) {
    for (int rowIndex = 0; rowIndex < getRowCount(); rowIndex++) {
      if (getArray(rowIndex) == null) {
        return true;
      }
    }
    return getRowCount() == 0 && !keyColumns.isEmpty();
  }

  /** Returns false for a read that only fetches the schema. */
  default boolean dependsOnKeys(List<String> keyColumns) {
    return getRowCount() > 0 || !keyColumns.isEmpty();
  }

  /** Returns the columns by which a read that names {@code keyColumns} has selected the rows. */
  default List<String> resolveKeyNames(List<String> keyColumns) {
    return keyColumns.isEmpty() ? schema().getPrimaryKeyNames() : keyColumns;
  }

  /** Returns the total encoded size of the rows. */
  default long countBytes() {
    long byteCount = 0;
    for (int rowIndex = 0; rowIndex < getRowCount(); rowIndex++) {
      byteCount += getLength(rowIndex);
    }
    return byteCount;
  }

  /** Throws {@code REQUEST_TOO_LARGE} if several rows together exceed {@code maxBytes}. */
  default void checkSize(long maxBytes) {
    if (countBytes() > maxBytes
        && IntStream.range(0, getRowCount()).filter(index -> getLength(index) > 0).count() > 1) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "result of %d bytes exceeds max_result_bytes=%d; read fewer keys"
              .formatted(countBytes(), maxBytes));
    }
  }
}
