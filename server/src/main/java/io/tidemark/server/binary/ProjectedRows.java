package io.tidemark.server.binary;

import io.tidemark.protocol.row.Projection;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.limit.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits results to the {@code columns} of their reads, just before they are sent. The read path
 * and its caches have only whole rows. A held row counts as unchanged only if it has exactly the
 * read's columns, because the projected schema has another fingerprint. Stateless.
 */
final class ProjectedRows {
  private ProjectedRows() {}

  /** Returns {@code results} with the columns of {@code requests}. */
  static List<RowSet> projectResults(
      List<ReadRequest> requests, List<RowSet> results, MemoryBudget memory) {
    if (!ReadRequest.hasColumns(requests)) {
      return results;
    }
    List<RowSet> projected = new ArrayList<>(results.size());
    for (int index = 0; index < results.size(); index++) {
      projected.add(projectRows(results.get(index), requests.get(index).columns(), memory));
    }
    return projected;
  }

  static RowSet projectRows(RowSet rows, List<String> columns, MemoryBudget memory) {
    Projection projection = ReadRequest.bindColumns(rows.schema(), columns);
    @Nullable Row[] projected = new Row[rows.getRowCount()];
    for (int index = 0; index < projected.length; index++) {
      projected[index] =
          projection.projectRow(rows.rows()[index], memory.getLargeRows()::allocateEncoding);
    }
    return new RowSet(
        projection.getSchema(), rows.cachePolicy(), projected, rows.position(), rows.sequences());
  }
}
