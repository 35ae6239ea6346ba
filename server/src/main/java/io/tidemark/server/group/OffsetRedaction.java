package io.tidemark.server.group;

import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.snapshot.TableCursor;
import io.tidemark.server.security.Principal;
import org.jspecify.annotations.Nullable;

/** Removes the primary key values of forbidden tables from group offsets. Stateless. */
final class OffsetRedaction {
  private OffsetRedaction() {}

  /**
   * Returns {@code offset}, or a cursor at the start of its table if it is inside the snapshot of a
   * table that {@code principal} may not read. Resuming from the result omits no row.
   */
  static @Nullable String redactOffset(@Nullable String offset, Principal principal) {
    if (offset == null
        || principal.canReadAllTables()
        || !(StartPosition.parse(offset) instanceof StartPosition.AfterCursor resume)) {
      return offset;
    }
    SnapshotCursor cursor = resume.cursor();
    ScanState state;
    try {
      state = ScanState.fromCursor(cursor);
    } catch (TidemarkException malformed) {
      return offset; // No node has issued it, and it must not fail the list of all groups.
    }
    TableCursor current = state.current();
    return current == null || principal.canRead(current.table())
        ? offset
        : ScanState.limitCursor(state.toProgress(cursor.getLogToken()), 0).cursor().toString();
  }
}
