package io.tidemark.mysql.query;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;

/**
 * Counts the rows that the queries of one read receive, and throws {@code REQUEST_TOO_LARGE} once
 * they exceed a limit. Not thread-safe.
 */
public final class ResultLimit {
  private final long maxBytes;
  private long byteCount;
  private int matchCount;

  /** Allows {@code maxBytes} in total, or a single row of any size. */
  public ResultLimit(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Counts a row that was selected by its key. */
  public void addRow(Row row) {
    byteCount += row.getLength();
    if (byteCount > Math.max(maxBytes, row.getLength())) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "the result with the rows of %s exceeds max_result_bytes=%d; read fewer keys or rows at a time"
              .formatted(row.getSchema().getTable(), maxBytes));
    }
  }

  /** Counts a row that was selected by a {@code where}. */
  public void addMatch(Row row) {
    addRow(row);
    if (++matchCount > ReadRequest.MAX_WHERE_ROW_COUNT) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "the 'where' results with the rows of %s exceed the limit of %d rows"
              .formatted(row.getSchema().getTable(), ReadRequest.MAX_WHERE_ROW_COUNT));
    }
  }

  void removeMatch(Row row) {
    byteCount -= row.getLength();
    matchCount--;
  }
}
