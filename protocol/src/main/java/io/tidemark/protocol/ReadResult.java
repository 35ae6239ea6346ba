package io.tidemark.protocol;

import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a read, from one committed state at or after the request's token. Immutable and
 * thread-safe.
 *
 * @param rows one element per key, in order; null where the row is absent. For a {@code where}, all
 *     matching rows
 * @param schema the table's columns in that state; a read of zero keys returns only this
 * @param token a read with this token, on any copy, returns this state or a newer one
 * @param nodeId the node that answered
 * @param cacheable whether the table's row events alone determine its rows
 */
public record ReadResult(
    List<@Nullable Row> rows, TableSchema schema, Token token, String nodeId, boolean cacheable) {
  /** Returns the row of the first key or the first match, or null if there is none. */
  public @Nullable Row getFirstRow() {
    return rows.isEmpty() ? null : rows.get(0);
  }
}
