package io.tidemark.server.snapshot;

import io.tidemark.protocol.BoundSelection;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.server.security.ColumnGuard;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The events of the rows of a {@link RowChunk} that pass a selection. Immutable.
 *
 * <p>A subscriber derives each row's cursor by counting back from the cursor of its batch. Omitted
 * rows raise that count. A table with a primary key depends only on the count's sign, which tells
 * moved rows from those of the range; one without depends on its exact value. So the events are
 * divided into segments within which the derived cursors are right, and each is one batch.
 *
 * @param segments in order; the last one ends with the chunk, and can be empty
 */
record SelectedRows(List<ChangeEvent> events, List<Segment> segments) {
  /** The events up to {@code endIndex}, exclusive, and the state after them. */
  record Segment(int endIndex, ScanState endState) {}

  /**
   * Applies {@code selection} and {@code guard}, or throws if one does not fit the chunk's table.
   */
  static SelectedRows of(
      RowChunk chunk, @Nullable Selection selection, @Nullable ColumnGuard guard, Token token) {
    List<Row> rows = chunk.rows();
    BoundSelection bound = null;
    if (!rows.isEmpty() && guard != null) {
      bound = guard.bindSelection(selection, rows.get(0).getSchema());
    } else if (!rows.isEmpty() && selection != null) {
      bound = selection.bindTo(rows.get(0).getSchema());
    }
    TransactionInfo transaction = TransactionInfo.forSnapshot(System.currentTimeMillis());
    List<ChangeEvent> events = new ArrayList<>(rows.size());
    List<Segment> segments = new ArrayList<>();
    int lastIndex = -1;
    for (int index = 0; index < rows.size(); index++) {
      ChangeEvent event = ChangeEvent.forSnapshot(token, rows.get(index), transaction);
      if (bound == null || bound.predicate().acceptsEvent(event)) {
        addSegmentBeforeGap(segments, chunk, events.size(), lastIndex, index);
        events.add(bound == null ? event : bound.projectEvent(event));
        lastIndex = index;
      }
    }
    addSegmentBeforeGap(segments, chunk, events.size(), lastIndex, rows.size());
    segments.add(new Segment(events.size(), chunk.getEndState()));
    return new SelectedRows(events, segments);
  }

  /** Ends a segment at row {@code lastIndex} if rows before {@code nextIndex} must be counted. */
  private static void addSegmentBeforeGap(
      List<Segment> segments, RowChunk chunk, int eventCount, int lastIndex, int nextIndex) {
    if (lastIndex < 0 || nextIndex == lastIndex + 1) {
      return;
    }
    Row lastRow = chunk.rows().get(lastIndex);
    ScanState state = chunk.startState().moveByRows(lastIndex + 1, lastRow.getKey());
    boolean hasMovedRows =
        Objects.requireNonNull(chunk.startState().current()).deliveredCount()
                + countRowsBefore(segments, chunk)
            < 0;
    if (!lastRow.getSchema().hasPrimaryKey() || hasMovedRows) {
      segments.add(new Segment(eventCount, state));
    }
  }

  /** Returns the number of the chunk's rows through the end of the last segment. */
  private static long countRowsBefore(List<Segment> segments, RowChunk chunk) {
    return segments.isEmpty()
        ? 0
        : segments.get(segments.size() - 1).endState().rowCount() - chunk.startState().rowCount();
  }
}
