package io.tidemark.server.cache;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one table from one committed state. Thread-safe, because nothing modifies {@code rows}.
 *
 * @param rows one element per requested key, null where the row is absent
 * @param position an upper bound of the state's position
 * @param sequences the {@link Sequence} number of each row's cache record, or null if the rows are
 *     not all from the cache
 */
public record RowSet(
    TableSchema schema,
    CachePolicy cachePolicy,
    @Nullable Row[] rows,
    long position,
    long @Nullable [] sequences)
    implements EncodedRows {
  /** Creates rows of which no event is known. */
  public RowSet(TableSchema schema, CachePolicy cachePolicy, @Nullable Row[] rows, long position) {
    this(schema, cachePolicy, rows, position, null);
  }

  @Override
  public boolean isWrittenBy(
      int rowIndex, long schemaFingerprint, long eventPosition, int eventIndex) {
    return sequences != null
        && rows[rowIndex] != null
        && Sequence.isEffect(sequences[rowIndex], eventPosition, eventIndex)
        && schema.getFingerprint() == schemaFingerprint;
  }

  @Override
  public int getRowCount() {
    return rows.length;
  }

  @Override
  public byte @Nullable [] getArray(int rowIndex) {
    Row row = rows[rowIndex];
    return row == null ? null : row.getArray();
  }

  @Override
  public int getOffset(int rowIndex) {
    Row row = rows[rowIndex];
    return row == null ? 0 : row.getOffset();
  }

  @Override
  public int getLength(int rowIndex) {
    Row row = rows[rowIndex];
    return row == null ? 0 : row.getLength();
  }

  /** Returns the total encoded size of {@code results}. */
  public static long countBytes(List<RowSet> results) {
    long byteCount = 0;
    for (RowSet rows : results) {
      byteCount += rows.countBytes();
    }
    return byteCount;
  }
}
