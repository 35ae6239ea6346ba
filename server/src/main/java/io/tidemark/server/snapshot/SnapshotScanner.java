package io.tidemark.server.snapshot;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.mysql.query.SchemaChangedException;
import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.snapshot.TableCursor;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.snapshot.LogWindows.SchemaChange;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Produces the chunks of one snapshot: it selects each table, and adjusts the scan to the DDL that
 * is committed meanwhile. Blocking and not thread-safe.
 */
final class SnapshotScanner {
  private final LogWindows windows;
  private final Predicate<TableName> tableFilter;

  /** Throws if a table with this schema may not be scanned. */
  private final Consumer<TableSchema> schemaCheck;

  private final KeyedTableScanner keyedScanner;
  private final KeylessTableScanner keylessScanner;
  private final KeyRemovals keyRemovals;
  private final List<SchemaChange> currentTableChanges = new ArrayList<>();
  private final long selectionHash;
  private final long startHistoryId;
  private boolean isHistoryChecked;
  private ScanState state;
  private ScanState deliveredState;
  private long deliveredPosition;
  private boolean isEstimated;
  // The state reflects all DDL through this position.
  private long position;
  private long lastChunkPosition = -1;
  private @Nullable NavigableSet<TableName> cachedTables;
  private @Nullable TableDescription cachedDescription;

  SnapshotScanner(
      LogWindows windows,
      Predicate<TableName> tableFilter,
      Consumer<TableSchema> schemaCheck,
      long selectionHash,
      ScanState state,
      Token startToken,
      long keylessRangeBytes) {
    this.windows = windows;
    this.tableFilter = tableFilter;
    this.schemaCheck = schemaCheck;
    this.keyedScanner = new KeyedTableScanner(windows);
    this.keylessScanner = new KeylessTableScanner(windows, keylessRangeBytes);
    this.state = state;
    this.selectionHash = selectionHash;
    this.startHistoryId = startToken.historyId();
    this.position = startToken.position();
    this.deliveredState = state;
    this.deliveredPosition = position;
    this.keyRemovals = new KeyRemovals(windows, tableFilter, state, position);
  }

  /** Returns the next chunk, or null if a concurrent change requires another attempt. */
  @Nullable RowChunk scanChunk(Connection connection) throws SQLException, InterruptedException {
    long lowPosition = windows.awaitLowerBound(position);
    RowChunk chunk;
    try {
      applySelection(connection);
      if (!isHistoryChecked && !windows.awaitInHistory(startHistoryId, state.minEndPosition())) {
        rescanKeyedTables(connection);
      }
      isHistoryChecked = true;
      TableCursor cursor = state.current();
      chunk =
          cursor != null && cursor.isInKeylessTable()
              ? keylessScanner.continueTable(connection, state, position)
              : scanAtPosition(connection, lowPosition);
      windows.verifyUpperBounds(connection);
    } catch (SQLException e) {
      if (!(e instanceof SchemaChangedException)
          && e.getErrorCode() != MysqlErrorNumbers.ER_TABLE_DEF_CHANGED) {
        throw e;
      }
      cachedDescription = null;
      return null;
    }
    if (chunk != null) {
      keyRemovals.checkWithheldEvents(deliveredState, deliveredPosition, chunk);
      chunk = chunk.withAlteredTables(keyRemovals.getAlteredTableMask());
      state = Objects.requireNonNullElse(chunk.nextState(), state);
      position = chunk.position();
      lastChunkPosition = position;
      deliveredState = state;
      deliveredPosition = position;
    }
    return chunk;
  }

  private @Nullable RowChunk scanAtPosition(Connection connection, long lowPosition)
      throws SQLException, InterruptedException {
    long forkPosition = findNextFork();
    for (SchemaChange statement :
        windows.readSchemaChanges(position, Math.min(lowPosition, forkPosition))) {
      // A chunk's state selects the preceding events of rows without a key, and a row move changes
      // which tables are complete. So one chunk ends before such a statement, and one ends at it.
      // The next table's selection depends on all DDL, which a fork can lose, so the cursors of
      // earlier events must not include it.
      if ((statement.mayMoveRows() || state.current() == null)
          && lastChunkPosition < statement.position() - 1) {
        return createEmptyChunk(statement.position() - 1);
      }
      applySchemaChange(statement);
      if (statement.mayMoveRows()) {
        return createEmptyChunk(statement.position());
      }
    }
    if (forkPosition <= lowPosition) {
      // The minEndPosition of a cursor must belong to the history of its token.
      return createEmptyChunk(forkPosition);
    }
    position = lowPosition;
    TableCursor cursor = state.current();
    TableName table = cursor != null ? cursor.table() : selectNextTable(connection);
    if (table == null && position < state.minEndPosition()) {
      windows.awaitLowerBound(state.minEndPosition());
      return null;
    }
    long selectionPosition = windows.awaitUpperBound();
    RowChunk chunk =
        table == null
            ? new RowChunk(position, List.of(), state, null)
            : scanTable(connection, table);
    if (chunk == null) {
      return null;
    }
    // Any DDL invalidates the list of tables, and a chunk must not pass unapplied DDL.
    long strictPosition = Math.max(chunk.position(), cursor == null ? selectionPosition : 0);
    for (SchemaChange statement : windows.readSchemaChanges(position, windows.awaitUpperBound())) {
      if (statement.position() <= strictPosition
          || (table != null && statement.affectsTable(table))) {
        return null;
      }
    }
    return chunk;
  }

  /** Returns the position of the first fork that no chunk has reached, or Long.MAX_VALUE. */
  private long findNextFork() {
    Lineage lineage = windows.getLineage();
    return lineage.getEndPosition(
        lastChunkPosition < 0 ? startHistoryId : lineage.getHistoryId(lastChunkPosition));
  }

  /** Repeats the tables from which a chunk can have dropped a row whose event a fork has lost. */
  private void rescanKeyedTables(Connection connection) throws SQLException, InterruptedException {
    List<TableName> keyedTables = new ArrayList<>();
    for (TableName table : listTables(connection).headSet(state.highestTable(), true)) {
      TableDescription description = TableReader.describeTable(connection, table);
      if (description != null && description.getSchema().hasPrimaryKey()) {
        keyedTables.add(table);
      }
    }
    // After DDL, the current definitions do not show which tables were scanned by key.
    for (SchemaChange statement : windows.readSchemaChanges(position, windows.awaitUpperBound())) {
      for (TableName table : statement.tables()) {
        if (tableFilter.test(table) && table.compareTo(state.highestTable()) <= 0) {
          throw TidemarkException.of(
              ErrorCode.INVALID_TOKEN,
              "the cursor depends on position %d, which a recovery lost, and DDL has changed table %s since; clear the copy and start a new snapshot"
                  .formatted(state.minEndPosition(), table));
        }
      }
    }
    state = state.addRescanTables(keyedTables).withEndPosition(position);
  }

  /** Returns a chunk without rows that delivers the log through {@code endPosition}. */
  private RowChunk createEmptyChunk(long endPosition) {
    position = endPosition;
    TableCursor cursor = state.current();
    if (cursor != null && !currentTableChanges.isEmpty()) {
      // These statements may have replaced the key, and a resumed scan does not read them again.
      state =
          state.withCurrent(
              TableCursor.createAtStart(cursor.table(), cursor.orderFingerprint())
                  .withMovesPosition(position));
    } else if (cursor != null) {
      // A cursor inside a range implies that the rows moved through its token were delivered.
      state = state.withCurrent(cursor.moveToRange(cursor.rangeStart()));
    }
    currentTableChanges.clear();
    return new RowChunk(position, List.of(), state, state);
  }

  /** A cursor that is resumed with other tables can have passed some that it never delivered. */
  private void applySelection(Connection connection) throws SQLException {
    if (state.current() != null && !tableFilter.test(state.current().table())) {
      state = state.completeTable();
    }
    if (state.hasOtherSelection(selectionHash)) {
      state =
          state.addRescanTables(
              state.isBackfill()
                  ? state.rescanTables()
                  : listTables(connection).headSet(state.highestTable(), true));
    }
    state = state.withSelection(selectionHash);
  }

  private void applySchemaChange(SchemaChange statement) {
    if (state.current() != null && statement.affectsTable(state.current().table())) {
      currentTableChanges.add(statement);
    }
    cachedTables = null;
    cachedDescription = null;
    if (statement.mayMoveRows()) {
      state = state.applyRowMove(statement.tables(), tableFilter);
    }
  }

  /** Returns the selected base tables. */
  private NavigableSet<TableName> listTables(Connection connection) throws SQLException {
    NavigableSet<TableName> tables = cachedTables;
    if (tables == null) {
      tables = new TreeSet<>(TableReader.listTables(connection));
      tables.removeIf(tableFilter.negate());
      cachedTables = tables;
    }
    return tables;
  }

  private @Nullable TableName selectNextTable(Connection connection) throws SQLException {
    NavigableSet<TableName> tables = listTables(connection);
    if (state.isInitial() && !isEstimated) {
      state = state.withEstimate(estimateRowCount(connection, tables));
      isEstimated = true;
    }
    return state.rescanTables().stream()
        .filter(tableFilter)
        .filter(table -> table.compareTo(state.highestTable()) <= 0)
        .findFirst()
        .orElse(tables.higher(state.highestTable()));
  }

  private @Nullable RowChunk scanTable(Connection connection, TableName table)
      throws SQLException, InterruptedException {
    ScanState startState =
        state.current() != null
            ? state
            : state.withCurrent(TableCursor.createAtStart(table, TableCursor.NO_PRIMARY_KEY));
    if (cachedDescription == null || !cachedDescription.getSchema().getTable().equals(table)) {
      // A name from the cursor or from a statement can be that of a view.
      cachedDescription =
          listTables(connection).contains(table)
              ? TableReader.describeTable(connection, table)
              : null;
    }
    TableDescription description = cachedDescription;
    if (description == null) {
      return new RowChunk(position, List.of(), startState, startState.completeTable());
    }
    schemaCheck.accept(description.getSchema());
    if (description.getSchema().hasPrimaryKey()) {
      List<String> keyNames = description.getSchema().getPrimaryKeyNames();
      if (currentTableChanges.stream().anyMatch(statement -> statement.mayReplaceKey(keyNames))) {
        startState =
            state.withCurrent(
                TableCursor.createAtStart(table, description.getScanOrderFingerprint())
                    .withMovesPosition(position));
        // Stored now, because a conflict discards the chunk.
        state = state.current() == null ? state : startState;
      }
      currentTableChanges.clear();
      return keyedScanner.scanChunk(connection, description, startState, position);
    }
    checkNoRowDelivered(table);
    var cursor = TableCursor.createAtStart(table, TableCursor.NO_PRIMARY_KEY);
    return keylessScanner.startTable(connection, description, state.withCurrent(cursor));
  }

  /** Refuses a table without a primary key if the subscriber may already have some of its rows. */
  private void checkNoRowDelivered(TableName table) {
    if (state.rescanTables().contains(table)) {
      throw KeylessTableScanner.createRefusal(
          table, "was renamed during the snapshot, or the snapshot was resumed with other tables");
    }
    TableCursor cursor = state.current();
    if ((cursor != null && cursor.orderFingerprint() != TableCursor.NO_PRIMARY_KEY)
        || keyRemovals.hasKeyedEvent(table, position)) {
      throw KeylessTableScanner.createRefusal(table, "had one earlier in the snapshot");
    }
  }

  private static long estimateRowCount(Connection connection, NavigableSet<TableName> tables)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET SESSION information_schema_stats_expiry = 0");
    }
    long rowCount = 0;
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT TABLE_ROWS FROM information_schema.TABLES"
                + " WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?")) {
      for (TableName table : tables) {
        query.setString(1, table.database());
        query.setString(2, table.table());
        try (ResultSet result = query.executeQuery()) {
          rowCount += result.next() ? result.getLong(1) : 0;
        }
      }
    }
    return rowCount;
  }
}
