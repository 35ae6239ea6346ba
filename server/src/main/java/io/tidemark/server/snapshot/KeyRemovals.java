package io.tidemark.server.snapshot;

import io.tidemark.mysql.decode.Change;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.snapshot.TableCursor;
import io.tidemark.server.snapshot.LogWindows.SchemaChange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Finds the tables whose rows had events with a primary key earlier in a snapshot, under any of
 * their names. Blocking and not thread-safe.
 */
final class KeyRemovals {
  /** The names of a table so far, and the last statement that can have removed its key, or 0. */
  private record TableHistory(Set<TableName> names, long removalPosition) {}

  private final LogWindows windows;
  private final Predicate<TableName> tableFilter;
  private final long startPosition;
  private final long resumePosition;
  private final long resumeTableMask;
  private final Map<TableName, TableHistory> histories = new HashMap<>();
  private final Set<TableHistory> historiesWithoutKeyedEvent = new HashSet<>();
  private long searchedPosition;
  // The tables that an expired statement, which was not searched, can have altered.
  private long unknownTableMask;

  KeyRemovals(
      LogWindows windows, Predicate<TableName> tableFilter, ScanState state, long resumePosition) {
    this.windows = windows;
    this.tableFilter = tableFilter;
    this.startPosition = state.startPosition();
    this.resumePosition = resumePosition;
    this.resumeTableMask = state.alteredTableMask();
    this.searchedPosition = startPosition;
  }

  /** Returns whether {@code table}, which has no key at {@code position}, had such an event. */
  boolean hasKeyedEvent(TableName table, long position) {
    updateHistories(position);
    if (hasUnknownHistory(table)) {
      throw createExpiryError();
    }
    return hasKeyedEventUnderAnyName(getHistory(table), position);
  }

  /**
   * Refuses a chunk that withholds the update or delete of a row that the subscriber may have.
   * Events without a key are withheld until their table is complete, and a scan removes no row.
   *
   * @param delivered the state after the previous chunk, which ended at {@code afterPosition}
   */
  void checkWithheldEvents(ScanState delivered, long afterPosition, RowChunk chunk) {
    updateHistories(chunk.position());
    histories.forEach(
        (table, history) -> {
          if (history.removalPosition() > startPosition
              && tableFilter.test(table)
              && !chunk.startState().isComplete(table)
              && windows.hasChange(
                  table, afterPosition, chunk.position(), KeyRemovals::removesKeylessRow)
              && (isPartlyDelivered(delivered, table)
                  || hasKeyedEventUnderAnyName(history, afterPosition)
                  || removesRowAfterKeyedEvent(table, afterPosition, chunk.position()))) {
            throw TidemarkException.of(
                ErrorCode.INVALID_REQUEST,
                "the snapshot cannot continue, because rows of table %s changed while it had no primary key; clear the copy and start a new snapshot"
                    .formatted(table));
          }
        });
    // An expired statement can have removed the key of a table that had events.
    if (unknownTableMask != 0) {
      windows.forEachChange(
          afterPosition,
          chunk.position(),
          change -> {
            if (removesKeylessRow(change)
                && hasUnknownHistory(change.table())
                && tableFilter.test(change.table())
                && !chunk.startState().isComplete(change.table())
                && !isInKeylessScan(delivered, change.table())) {
              throw createExpiryError();
            }
          });
    }
  }

  /** Returns the {@link ScanState#alteredTableMask} through the last checked chunk. */
  long getAlteredTableMask() {
    return histories.entrySet().stream()
        .filter(entry -> entry.getValue().names().stream().anyMatch(tableFilter))
        .mapToLong(entry -> ScanState.getTableBit(entry.getKey()))
        .reduce(unknownTableMask, (mask, bit) -> mask | bit);
  }

  private boolean hasUnknownHistory(TableName table) {
    return (unknownTableMask & ScanState.getTableBit(table)) != 0;
  }

  private TidemarkException createExpiryError() {
    return TidemarkException.of(
        ErrorCode.POSITION_EXPIRED,
        "the snapshot's start position " + startPosition + " is no longer retained");
  }

  /** Such a scan has found no earlier keyed event, and checks its table's changes itself. */
  private static boolean isInKeylessScan(ScanState state, TableName table) {
    TableCursor cursor = state.current();
    return cursor != null
        && cursor.table().equals(table)
        && cursor.orderFingerprint() == TableCursor.NO_PRIMARY_KEY;
  }

  private static boolean isPartlyDelivered(ScanState state, TableName table) {
    TableCursor cursor = state.current();
    return state.rescanTables().contains(table)
        || (cursor != null
            && cursor.table().equals(table)
            && cursor.orderFingerprint() != TableCursor.NO_PRIMARY_KEY);
  }

  private static boolean removesKeylessRow(Change change) {
    return change.key() == null
        && (change.operation() == Operation.UPDATE || change.operation() == Operation.DELETE);
  }

  private boolean removesRowAfterKeyedEvent(
      TableName table, long afterPosition, long lastPosition) {
    var hasSeenKey = new AtomicBoolean();
    return windows.hasChange(
        table,
        afterPosition,
        lastPosition,
        change -> {
          hasSeenKey.compareAndSet(false, change.key() != null);
          return hasSeenKey.get() && removesKeylessRow(change);
        });
  }

  private boolean hasKeyedEventUnderAnyName(TableHistory history, long position) {
    long lastPosition = Math.min(position, history.removalPosition());
    if (lastPosition <= startPosition || historiesWithoutKeyedEvent.contains(history)) {
      return false;
    }
    boolean hasEvent =
        history.names().stream()
            .filter(tableFilter)
            .anyMatch(
                name ->
                    windows.hasChange(
                        name, startPosition, lastPosition, change -> change.key() != null));
    if (!hasEvent && lastPosition == history.removalPosition()) {
      historiesWithoutKeyedEvent.add(history);
    }
    return hasEvent;
  }

  private void updateHistories(long position) {
    long afterPosition = Math.max(searchedPosition, windows.getBasePosition());
    if (afterPosition > searchedPosition) {
      unknownTableMask |=
          afterPosition <= resumePosition ? resumeTableMask : ScanState.ALL_TABLES_MASK;
    }
    windows.readSchemaChanges(afterPosition, position).forEach(this::applySchemaChange);
    searchedPosition = Math.max(afterPosition, position);
  }

  private void applySchemaChange(SchemaChange statement) {
    if (statement.mayMoveRows()) {
      Set<TableName> names = new HashSet<>();
      long removalPosition = 0;
      for (TableName table : statement.tables()) {
        names.addAll(getHistory(table).names());
        removalPosition = Math.max(removalPosition, getHistory(table).removalPosition());
      }
      var merged = new TableHistory(names, removalPosition);
      statement.tables().forEach(table -> histories.put(table, merged));
      if (statement.tables().stream().anyMatch(this::hasUnknownHistory)) {
        statement.tables().forEach(table -> unknownTableMask |= ScanState.getTableBit(table));
      }
    }
    if (statement.mayRedefineColumns()) {
      for (TableName table : statement.tables()) {
        histories.put(table, new TableHistory(getHistory(table).names(), statement.position()));
      }
    }
  }

  private TableHistory getHistory(TableName table) {
    return histories.getOrDefault(table, new TableHistory(Set.of(table), 0));
  }
}
