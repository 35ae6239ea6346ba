package io.tidemark.server.read;

import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import java.util.List;

/**
 * The rows of {@code request} in one state between {@code lowerBound} and the position of {@code
 * rows}. Immutable and thread-safe.
 */
public record QueryResult(ReadRequest request, RowSet rows, long lowerBound) {
  /** Returns the result for {@code rows} that are the state at exactly their position. */
  public static QueryResult ofExactState(ReadRequest request, RowSet rows) {
    return new QueryResult(request, rows, rows.position());
  }

  /** Returns whether {@code results} are of one state at or after {@code minPosition}. */
  public static boolean isOneState(List<QueryResult> results, long minPosition) {
    long position = results.size() == 1 ? minPosition : findUpperBound(results, minPosition);
    for (QueryResult result : results) {
      if (result.lowerBound < position) {
        return false;
      }
    }
    return true;
  }

  static long findUpperBound(List<QueryResult> results, long minPosition) {
    long position = minPosition;
    for (QueryResult result : results) {
      position = Math.max(position, result.rows.position());
    }
    return position;
  }
}
