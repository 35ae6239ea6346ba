package io.tidemark.protocol.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a snapshot's scan, which its cursor carries. Tables are scanned in name order,
 * after any tables that must be scanned again. Immutable and thread-safe.
 *
 * @param selectionHash identifies the subscribed tables, or is {@link #UNKNOWN_SELECTION}
 * @param startPosition the log position at which the snapshot started
 * @param alteredTableMask the {@link #getTableBit bits} of the tables that DDL can have renamed or
 *     left without their primary key since {@code startPosition}
 * @param minEndPosition the last position whose event can replace a row that the scan dropped
 * @param rowCount the rows delivered so far
 * @param estimatedRowCount MySQL's estimate of the total
 * @param highestTable the highest table that the scan in name order has reached
 * @param rescanTables tables whose rows were moved by DDL, so the subscriber may have only some
 * @param current the table in progress, or null between two tables
 */
public record ScanState(
    long selectionHash,
    long startPosition,
    long alteredTableMask,
    long minEndPosition,
    long rowCount,
    long estimatedRowCount,
    TableName highestTable,
    List<TableName> rescanTables,
    @Nullable TableCursor current) {
  public static final long ALL_TABLES_MASK = -1;

  private static final int FORMAT_VERSION = 1;
  private static final int MASK_BIT_COUNT = 61; // A prime, so that all bits of a hash count.
  private static final long UNKNOWN_SELECTION = 0;
  private static final TableName BEFORE_ALL_TABLES = new TableName("", "");
  private static final TableName AFTER_ALL_TABLES = new TableName("\uffff", "");

  public static ScanState createInitial(long startPosition) {
    return new ScanState(
        UNKNOWN_SELECTION,
        startPosition,
        0,
        startPosition,
        0,
        0,
        BEFORE_ALL_TABLES,
        List.of(),
        null);
  }

  /**
   * Returns the position that continues {@code start}, a token or a cursor, and also scans {@code
   * table}.
   */
  public static StartPosition addBackfill(StartPosition start, TableName table) {
    Token token = Objects.requireNonNull(start.getLogToken());
    long position = token.position();
    ScanState state =
        start instanceof StartPosition.AfterCursor resume
            ? fromCursor(resume.cursor())
            : new ScanState(
                UNKNOWN_SELECTION, position, 0, position, 0, 0, AFTER_ALL_TABLES, List.of(), null);
    return state.isUnstarted(table)
        ? start
        : StartPosition.after(state.addRescanTables(List.of(table)).toProgress(token).cursor());
  }

  /** Returns the progress at {@code offset}, or null if no snapshot is unfinished there. */
  public static GroupStatus.@Nullable Snapshot findProgress(@Nullable String offset) {
    if (offset == null
        || !(StartPosition.parse(offset) instanceof StartPosition.AfterCursor resume)) {
      return null;
    }
    try {
      ScanState state = fromCursor(resume.cursor());
      return new GroupStatus.Snapshot(state.rowCount(), state.estimatedRowCount());
    } catch (TidemarkException malformed) {
      return new GroupStatus.Snapshot(
          0, 0); // One member's offset must not fail the list of all groups.
    }
  }

  /** Returns whether only the {@link #rescanTables} are scanned. */
  public boolean isBackfill() {
    return highestTable.equals(AFTER_ALL_TABLES);
  }

  public boolean isInitial() {
    return highestTable.equals(BEFORE_ALL_TABLES) && current == null;
  }

  /** Returns whether the subscriber has received every row of {@code table}. */
  public boolean isComplete(TableName table) {
    return table.compareTo(highestTable) <= 0 && !isCurrent(table) && !rescanTables.contains(table);
  }

  public ScanState withSelection(long hash) {
    return new ScanState(
        hash,
        startPosition,
        alteredTableMask,
        minEndPosition,
        rowCount,
        estimatedRowCount,
        highestTable,
        rescanTables,
        current);
  }

  /** Returns whether the scan so far was of another set of tables than {@code hash} identifies. */
  public boolean hasOtherSelection(long hash) {
    return selectionHash != UNKNOWN_SELECTION && selectionHash != hash;
  }

  /** Returns the nonzero hash of a subscription's {@code tables}. */
  public static long hashSelection(Collection<TableName> tables) {
    return hashSelection(new TreeSet<>(tables).toString());
  }

  /** Returns the hash of the canonical {@code text} of a subscription's tables or selection. */
  public static long hashSelection(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getMostSignificantBits();
  }

  /**
   * Returns the bit of {@code table} in {@link #alteredTableMask}, which other tables can share.
   */
  public static long getTableBit(TableName table) {
    return 1L << Math.floorMod((table.database() + "." + table.table()).hashCode(), MASK_BIT_COUNT);
  }

  public ScanState withAlteredTables(long mask) {
    return new ScanState(
        selectionHash,
        startPosition,
        mask,
        minEndPosition,
        rowCount,
        estimatedRowCount,
        highestTable,
        rescanTables,
        current);
  }

  public ScanState withEstimate(long value) {
    return new ScanState(
        selectionHash,
        startPosition,
        alteredTableMask,
        minEndPosition,
        rowCount,
        value,
        highestTable,
        rescanTables,
        current);
  }

  public ScanState extendEndPosition(long position) {
    return withEndPosition(Math.max(minEndPosition, position));
  }

  public ScanState withEndPosition(long position) {
    return new ScanState(
        selectionHash,
        startPosition,
        alteredTableMask,
        position,
        rowCount,
        estimatedRowCount,
        highestTable,
        rescanTables,
        current);
  }

  public ScanState withCurrent(TableCursor cursor) {
    TableName table = cursor.table();
    boolean isInNameOrder = table.compareTo(highestTable) > 0;
    return new ScanState(
        selectionHash,
        startPosition,
        alteredTableMask,
        minEndPosition,
        rowCount,
        estimatedRowCount,
        isInNameOrder ? table : highestTable,
        rescanTables,
        cursor);
  }

  /** Returns the state after the last row of the current table. */
  public ScanState completeTable() {
    List<TableName> remaining = rescanTables.stream().filter(table -> !isCurrent(table)).toList();
    return new ScanState(
        selectionHash,
        startPosition,
        alteredTableMask,
        minEndPosition,
        rowCount,
        estimatedRowCount,
        highestTable,
        remaining,
        null);
  }

  /** Moves by {@code rowDelta} rows of the current chunk, to just after {@code lastKey}. */
  public ScanState moveByRows(int rowDelta, @Nullable Key lastKey) {
    return new ScanState(
        selectionHash,
        startPosition,
        alteredTableMask,
        minEndPosition,
        rowCount + rowDelta,
        estimatedRowCount,
        highestTable,
        rescanTables,
        current == null ? null : current.moveByRows(rowDelta, lastKey));
  }

  /**
   * Returns the state after a statement that moved rows between {@code tables}. The subscriber has
   * no row of a table that {@code isSelected} rejects.
   */
  public ScanState applyRowMove(Collection<TableName> tables, Predicate<TableName> isSelected) {
    List<TableName> selected = tables.stream().filter(isSelected).toList();
    if (tables.stream().allMatch(isSelected.and(this::isComplete))
        || selected.stream().allMatch(this::isUnstarted)) {
      return this;
    }
    return addRescanTables(selected);
  }

  /** Returns the state in which {@code tables} are scanned from their start. */
  public ScanState addRescanTables(Collection<TableName> tables) {
    SortedSet<TableName> merged = new TreeSet<>(rescanTables);
    merged.addAll(tables);
    return new ScanState(
        selectionHash,
        startPosition,
        alteredTableMask,
        minEndPosition,
        rowCount,
        estimatedRowCount,
        highestTable,
        List.copyOf(merged),
        tables.stream().anyMatch(this::isCurrent) ? null : current);
  }

  public SnapshotProgress toProgress(Token logToken) {
    if (current == null && selectionHash != UNKNOWN_SELECTION) {
      // The selection follows a table cursor. Earlier releases complete this one without a row.
      return addRescanTables(List.of(BEFORE_ALL_TABLES))
          .withCurrent(TableCursor.createAtStart(BEFORE_ALL_TABLES, TableCursor.NO_PRIMARY_KEY))
          .toProgress(logToken);
    }
    RowWriter writer = new RowWriter();
    writer.writeLong(FORMAT_VERSION);
    writer.writeLong(startPosition);
    writer.writeLong(minEndPosition);
    writer.writeLong(rowCount);
    writer.writeLong(estimatedRowCount);
    writeTable(writer, highestTable);
    writer.writeLong(rescanTables.size());
    rescanTables.forEach(table -> writeTable(writer, table));
    if (current != null) {
      writer.writeLong(rescanTables.indexOf(current.table()));
      current.writeTo(writer);
      writer.writeLong(selectionHash); // Optional: readers ignore what follows the table cursor.
      writer.writeLong(alteredTableMask);
    }
    return new SnapshotProgress(
        new SnapshotCursor(logToken, writer.toByteArray()), rowCount, estimatedRowCount);
  }

  /**
   * Returns {@code progress}, or if keys make its cursor longer than {@code maxLength} characters,
   * one that repeats the current range or else the current table.
   */
  public static SnapshotProgress limitCursor(SnapshotProgress progress, int maxLength) {
    SnapshotCursor cursor = progress.cursor();
    if (2L * cursor.getScanState().length <= maxLength) {
      return progress;
    }
    ScanState state = fromCursor(cursor);
    TableCursor current = state.current;
    if (current == null
        || (current.lastKey() == null && current.rangeStart() == null)
        || current.orderFingerprint() == TableCursor.NO_PRIMARY_KEY) {
      return progress;
    }
    TableCursor earlier =
        current.moveToRange(current.lastKey() == null ? null : current.rangeStart());
    return limitCursor(state.withCurrent(earlier).toProgress(cursor.getLogToken()), maxLength);
  }

  /** Returns the state from which a scan continues after {@code cursor}. */
  public static ScanState resumeFrom(SnapshotCursor cursor) {
    ScanState state = fromCursor(cursor);
    TableCursor current = state.current;
    if (current == null) {
      return state;
    }
    // A chunk's moved rows precede its range, and are repeated unless the range has started.
    return state.withCurrent(
        current.deliveredCount() > 0
            ? current.withMovesPosition(cursor.getLogToken().position())
            : current.moveToRange(current.rangeStart()));
  }

  /** Decodes the state of {@code cursor}, or throws {@link ErrorCode#INVALID_TOKEN}. */
  public static ScanState fromCursor(SnapshotCursor cursor) {
    if (cursor.getScanState().length == 0) {
      return createInitial(cursor.getLogToken().position());
    }
    try {
      ValueReader reader = new ValueReader(cursor.getScanState());
      reader.checkFormatVersion("cursor", FORMAT_VERSION);
      long startPosition = TableCursor.readLong(reader);
      long minEndPosition = TableCursor.readLong(reader);
      long rowCount = TableCursor.readLong(reader);
      long estimatedRowCount = TableCursor.readLong(reader);
      TableName highestTable = readTable(reader);
      List<TableName> rescanTables = new ArrayList<>();
      for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
        rescanTables.add(readTable(reader));
      }
      TableCursor current = null;
      if (reader.hasNext()) {
        int index = reader.readInt();
        current = TableCursor.readFrom(reader, index < 0 ? highestTable : rescanTables.get(index));
      }
      long selectionHash = reader.hasNext() ? TableCursor.readLong(reader) : UNKNOWN_SELECTION;
      long alteredTableMask = reader.hasNext() ? TableCursor.readLong(reader) : ALL_TABLES_MASK;
      var state =
          new ScanState(
              selectionHash,
              startPosition,
              alteredTableMask,
              minEndPosition,
              rowCount,
              estimatedRowCount,
              highestTable,
              rescanTables,
              current);
      return state.isCurrent(BEFORE_ALL_TABLES) ? state.completeTable() : state;
    } catch (IllegalArgumentException | IndexOutOfBoundsException | ArithmeticException e) {
      throw TidemarkException.of(
          ErrorCode.INVALID_TOKEN, "malformed snapshot cursor: " + e.getMessage());
    }
  }

  private boolean isCurrent(TableName table) {
    return current != null && current.table().equals(table);
  }

  private boolean isUnstarted(TableName table) {
    return table.compareTo(highestTable) > 0 && !rescanTables.contains(table);
  }

  private static void writeTable(RowWriter writer, TableName table) {
    writer.writeString(table.database());
    writer.writeString(table.table());
  }

  private static TableName readTable(ValueReader reader) {
    return new TableName(reader.readString(), reader.readString());
  }
}
