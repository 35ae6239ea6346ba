package io.tidemark.server.read;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one table from one committed state. Thread-safe, because nothing modifies {@code rows}.
 *
 * @param rows one element per requested key, null where the row is absent
 * @param position an upper bound of the state's position
 */
public record RowSet(
    TableSchema schema, CachePolicy cachePolicy, @Nullable Row[] rows, long position) {
  /** Returns whether the table's events describe every change to its rows. */
  public boolean isCacheable() {
    return cachePolicy != CachePolicy.NONE;
  }

  /** Returns the total encoded size of the rows. */
  public long countBytes() {
    long byteCount = 0;
    for (Row row : rows) {
      byteCount += row == null ? 0 : row.getLength();
    }
    return byteCount;
  }

  /** Throws {@code REQUEST_TOO_LARGE} if several rows together exceed {@code maxBytes}. */
  void checkSize(long maxBytes) {
    if (countBytes() > maxBytes && Arrays.stream(rows).filter(Objects::nonNull).count() > 1) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "result of %d bytes exceeds max_result_bytes=%d; read fewer keys"
              .formatted(countBytes(), maxBytes));
    }
  }
}
