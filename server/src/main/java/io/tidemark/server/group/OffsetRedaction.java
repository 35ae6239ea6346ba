package io.tidemark.server.group;

import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.server.security.Principal;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Removes the names and key values of forbidden tables from group offsets. Stateless. */
final class OffsetRedaction {
  private OffsetRedaction() {}

  /**
   * Returns {@code offset}, or the start of a new snapshot if it is a cursor that names a table
   * that {@code principal} may not read, or was not issued under its column lists. Resuming from
   * the result omits no row.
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
    boolean isAllowed =
        Stream.concat(Stream.of(state.highestTable()), state.rescanTables().stream())
            .allMatch(table -> table.table().isEmpty() || principal.canRead(table));
    isAllowed &=
        state.current() == null
            || principal.markSelectionHash(state.selectionHash()) == state.selectionHash();
    return isAllowed ? offset : StartPosition.snapshotAfter(cursor.getLogToken()).toString();
  }
}
