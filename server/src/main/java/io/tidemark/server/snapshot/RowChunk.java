package io.tidemark.server.snapshot;

import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.snapshot.ScanState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reconciled rows of one table, to be delivered right after the events of one log position.
 * Immutable and thread-safe.
 *
 * @param position the rows are as of this position, through which the log is delivered before them
 * @param startState the state before the rows, which also applies to the preceding log events
 * @param nextState the state from which the next chunk is scanned, or null at the snapshot's end
 */
record RowChunk(
    long position, List<Row> rows, ScanState startState, @Nullable ScanState nextState) {
  static final int MAX_ROWS = 4096;
  static final int TARGET_BYTES = 512 << 10;

  long countBytes() {
    return rows.stream().mapToLong(Row::getLength).sum();
  }

  RowChunk withAlteredTables(long mask) {
    return new RowChunk(
        position,
        rows,
        startState.withAlteredTables(mask),
        nextState == null ? null : nextState.withAlteredTables(mask));
  }

  /** Returns the state just after the last row. */
  ScanState getEndState() {
    return rows.isEmpty()
        ? startState
        : startState.moveByRows(rows.size(), rows.get(rows.size() - 1).getKey());
  }
}
