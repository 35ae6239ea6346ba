package io.tidemark.protocol;

import io.tidemark.protocol.row.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of several reads, all from one committed state at or after the request's token.
 * Immutable and thread-safe.
 *
 * @param results one element per read, in order
 * @param token a read with this token, on any copy, returns this state or a newer one
 * @param nodeId the node that answered
 */
public record MultiReadResult(List<ReadResult> results, Token token, String nodeId) {
  /** Returns the rows of the read at {@code readIndex}, without the nulls of absent keys. */
  public List<Row> getRows(int readIndex) {
    List<Row> rows = new ArrayList<>(results.get(readIndex).rows().size());
    for (Row row : results.get(readIndex).rows()) {
      if (row != null) {
        rows.add(row);
      }
    }
    return rows;
  }

  /** Returns {@link ReadResult#getFirstRow} of the read at {@code readIndex}. */
  public @Nullable Row getFirstRow(int readIndex) {
    return results.get(readIndex).getFirstRow();
  }
}
