package io.tidemark.server.snapshot;

import io.tidemark.mysql.catalog.CatalogReader;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.query.RowStream;
import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.snapshot.TableCursor;
import java.lang.ref.SoftReference;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table without a primary key. A subscriber cannot recognize a repeated row of such a
 * table, so all of its rows are delivered exactly once, as of one log position, and its earlier
 * events are withheld. A later pass, or a resumed snapshot on any copy, restores that state by
 * undoing the log. Blocking and not thread-safe.
 */
final class KeylessTableScanner {
  /** Each range costs one pass over the whole table. */
  static final int MAX_RANGE_COUNT = 32;

  private static final int MAX_POSITION_ATTEMPTS = 20;
  private static final Duration MIN_HOLD_TIME = Duration.ofMillis(4);
  private static final Duration MAX_HOLD_TIME = Duration.ofMillis(2_048);
  private static final long NO_POSITION = -1;

  /** After a resume a range can be shorter, so {@code unskippedCount} delivered rows follow it. */
  private record LoadedRange(long position, RowMultiset rows, long unskippedCount) {}

  private final LogWindows windows;
  private final long rangeBytes;
  // Soft, so that subscribers that stop reading cannot exhaust the heap.
  private @Nullable SoftReference<LoadedRange> undeliveredRange;

  KeylessTableScanner(LogWindows windows, long rangeBytes) {
    this.windows = windows;
    this.rangeBytes = rangeBytes;
  }

  /** Returns the error for a snapshot that cannot deliver each row of {@code table} once. */
  static TidemarkException createRefusal(TableName table, String cause) {
    return TidemarkException.of(
        ErrorCode.INVALID_REQUEST,
        "the snapshot cannot continue, because table %s has no primary key and %s; add a primary key or exclude the table, and start a new snapshot"
            .formatted(table, cause));
  }

  /** Reads the first chunk of the current table, or returns null after a conflict. */
  @Nullable RowChunk startTable(
      Connection connection, TableDescription description, ScanState state)
      throws SQLException, InterruptedException {
    ScanState startState =
        hasInexactImages(connection, description)
            ? state.withCurrent(Objects.requireNonNull(state.current()).moveToHash(0, true))
            : state;
    LoadedRange range = loadRange(connection, description, startState, NO_POSITION);
    return range == null ? null : removeChunk(range, startState);
  }

  /** Like {@link #startTable}, for a table whose first rows were delivered at {@code position}. */
  @Nullable RowChunk continueTable(Connection connection, ScanState state, long position)
      throws SQLException, InterruptedException {
    LoadedRange range = undeliveredRange == null ? null : undeliveredRange.get();
    if (range == null) {
      TableName table = Objects.requireNonNull(state.current()).table();
      TableDescription description = TableReader.describeTable(connection, table);
      if (description == null) {
        throw createRefusal(table, "was dropped while it was being delivered");
      }
      range = loadRange(connection, description, state, position);
    }
    return range == null ? null : removeChunk(range, state);
  }

  private RowChunk removeChunk(LoadedRange range, ScanState state) {
    List<Row> rows = range.rows().removeChunk();
    ScanState nextState = state.moveByRows(rows.size(), null);
    undeliveredRange = range.rows().isEmpty() ? null : new SoftReference<>(range);
    if (undeliveredRange == null) {
      TableCursor cursor = Objects.requireNonNull(state.current());
      long endHash = range.rows().getEndHash();
      nextState =
          endHash == RowMultiset.HASH_LIMIT
              ? nextState.completeTable()
              : nextState.withCurrent(
                  cursor
                      .moveToHash(endHash, cursor.omitsVirtualColumns())
                      .moveByRows(range.unskippedCount(), null));
    }
    return new RowChunk(range.position(), rows, state, nextState);
  }

  private @Nullable LoadedRange loadRange(
      Connection connection, TableDescription description, ScanState state, long fixedPosition)
      throws SQLException, InterruptedException {
    TableCursor cursor = Objects.requireNonNull(state.current());
    TableName table = cursor.table();
    var rows =
        new RowMultiset(
            cursor.getStartHash(),
            rangeBytes,
            cursor.omitsVirtualColumns()
                ? row -> row.selectColumns(description.getStoredColumnNames())
                : row -> row);
    boolean hasInexactHashes =
        !cursor.omitsVirtualColumns() && hasInexactImages(connection, description);
    // After a failure, the connection pool ends the transaction.
    connection.setAutoCommit(false);
    long viewPosition = openReadView(connection, table);
    if (viewPosition != NO_POSITION) {
      readTable(connection, description, rows);
    }
    connection.setAutoCommit(true);
    if (viewPosition == NO_POSITION
        || windows.readSchemaChanges(viewPosition, windows.awaitUpperBound()).stream()
            .anyMatch(statement -> statement.affectsTable(table))) {
      return null;
    }
    long position = fixedPosition == NO_POSITION ? viewPosition : fixedPosition;
    // Images from before DDL can lack the columns of the description.
    windows.forEachChange(
        position,
        viewPosition,
        change -> {
          if (change.table().equals(table)) {
            checkUndoable(change, hasInexactHashes);
          }
        });
    windows.forEachWholeChange(table, position, viewPosition, change -> undoChange(change, rows));
    return new LoadedRange(position, rows, rows.skipRows(cursor.deliveredCount()));
  }

  /** Starts a transaction, and returns the position whose state of {@code table} it sees. */
  private long openReadView(Connection connection, TableName table)
      throws SQLException, InterruptedException {
    long position = NO_POSITION;
    for (int attempt = 0; position == NO_POSITION && attempt < MAX_POSITION_ATTEMPTS; attempt++) {
      position = tryOpenReadView(connection, table);
    }
    // The table is never idle, so MySQL receives nothing new until it has caught up.
    for (Duration timeout = MIN_HOLD_TIME;
        position == NO_POSITION && timeout.compareTo(MAX_HOLD_TIME) <= 0;
        timeout = timeout.multipliedBy(2)) {
      windows.awaitLowerBound(windows.awaitUpperBound());
      try (var unused = windows.tryHoldUpperBound(timeout)) {
        position = tryOpenReadView(connection, table);
      }
    }
    return position;
  }

  private long tryOpenReadView(Connection connection, TableName table)
      throws SQLException, InterruptedException {
    long lowPosition = windows.awaitLowerBound(windows.awaitUpperBound());
    try (Statement statement = connection.createStatement()) {
      statement.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY");
    }
    return windows.hasChange(table, lowPosition, windows.awaitUpperBound(), change -> true)
        ? NO_POSITION
        : lowPosition;
  }

  private void readTable(Connection connection, TableDescription description, RowMultiset rows)
      throws SQLException {
    long maxTableBytes = MAX_RANGE_COUNT * rangeBytes;
    long tableBytes = 0;
    try (RowStream stream = TableReader.openRows(connection, description)) {
      for (Row row = stream.next(); row != null; row = stream.next()) {
        tableBytes += RowMultiset.getEntryBytes(row);
        if (tableBytes > maxTableBytes) {
          connection.abort(Runnable::run);
          throw createRefusal(
              description.getSchema().getTable(),
              "exceeds the limit of %d bytes for such a table, which is %d times snapshot.keyless_range_bytes"
                  .formatted(maxTableBytes, MAX_RANGE_COUNT));
        }
        rows.addRow(row, 1);
      }
    }
  }

  /** Returns whether a virtual column can differ between a logged row and a selected one. */
  private static boolean hasInexactImages(Connection connection, TableDescription description)
      throws SQLException {
    List<String> storedNames = description.getStoredColumnNames();
    return storedNames.size() < description.getSchema().getColumnCount()
        && !storedNames.containsAll(
            CatalogReader.readDefinition(connection, description.getSchema().getTable())
                .sessionDependentColumns());
  }

  private static void checkUndoable(Change change, boolean hasInexactHashes) {
    boolean isUndoable =
        switch (change.operation()) {
          case CREATE, UPDATE, DELETE -> !hasInexactHashes;
          default -> false;
        };
    if (!isUndoable) {
      throw createRefusal(
          change.table(), "was changed by " + change.operation() + " while it was being delivered");
    }
  }

  private static void undoChange(Change change, RowMultiset rows) {
    if (change.after() != null) {
      rows.addRow(change.after(), -1);
    }
    if (change.before() != null) {
      rows.addRow(change.before(), 1);
    }
  }
}
