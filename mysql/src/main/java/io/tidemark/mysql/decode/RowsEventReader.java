package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.rewrite.SuspectTracker;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Decodes the rows of one write, update or delete event into changes. Not thread-safe. */
final class RowsEventReader {
  private static final BitSet NO_COLUMNS = new BitSet();

  private final RowCursor rows;
  private final TableMap tableMap;
  private final Catalog catalog;
  private final SuspectTracker suspects;
  private final RecentCascades recentCascades;
  private final CachePolicy cachePolicy;
  private final @Nullable RowImage beforeImage;
  private final @Nullable RowImage afterImage;
  private final boolean mayCascade;
  private BitSet omittedBeforeColumns = NO_COLUMNS;
  private BitSet omittedAfterColumns = NO_COLUMNS;

  /** The foreign key through which a cascade can have changed the current row, if any. */
  private @Nullable ForeignKey suspectKey;

  /** The cascades that can have updated the current row after MySQL read it. */
  private List<RecentCascades.Update> precedingUpdates = List.of();

  /** Creates a reader that presents {@code rows} as changes of the table of {@code tableMap}. */
  RowsEventReader(
      RowCursor rows,
      TableMap tableMap,
      CachePolicy cachePolicy,
      Catalog catalog,
      SuspectTracker suspects,
      RecentCascades recentCascades) {
    this.rows = rows;
    this.tableMap = tableMap;
    this.catalog = catalog;
    this.suspects = suspects;
    this.recentCascades = recentCascades;
    beforeImage = rows.getBeforeImage();
    afterImage = rows.getAfterImage();
    mayCascade = suspects.mayCascade(rows);
    this.cachePolicy = cachePolicy;
  }

  /** Returns the change which tells that unknown rows of a table can have changed. */
  static Change createUndeterminedCascade(TableSchema columns) {
    return new Change(Operation.CASCADE, columns, null, null, null, null, CachePolicy.NONE);
  }

  void selectColumns(ColumnSelection selection) {
    omittedBeforeColumns = selection.findOmittedColumns(tableMap.schema(), catalog);
    omittedAfterColumns = selection.includesAfterImages() ? NO_COLUMNS : omittedBeforeColumns;
  }

  TableName getTable() {
    return tableMap.schema().getTable();
  }

  /**
   * Moves to the next row, if there is one. Rows of system tables are not returned.
   *
   * @param maxRowBytes the stored size above which a streamed image is not loaded
   */
  boolean nextRow(long maxRowBytes) {
    if (tableMap.isSystemTable() || !rows.nextRow(maxRowBytes)) {
      return false;
    }
    suspectKey = suspects.findSuspectKey(rows);
    precedingUpdates = recentCascades.takeUpdates(rows.getTable());
    if (mayCascade) {
      suspects.addRow(rows);
    }
    return true;
  }

  /** Returns true only if the current row is known to give exactly one change. */
  boolean isSingleChange() {
    return !mayCascade && suspectKey == null && !rows.isKeyChanged();
  }

  /**
   * Adds the changes of the current row to {@code changes}, followed by its cascades.
   *
   * @return the reason if the row is too large; its changes then lack their large objects
   */
  @Nullable String decodeChanges(ValueDecoder decoder, Queue<Change> changes) {
    try {
      rows.checkRowLoaded();
      addChanges(decoder, changes);
      return null;
    } catch (TidemarkException e) {
      if (e.isRetryable()) {
        throw e;
      }
      omitLargeObjects();
      addChanges(decoder, changes);
      return e.getMessage();
    } finally {
      if (rows.isStreamed()) {
        omitLargeObjects();
      }
    }
  }

  private void omitLargeObjects() {
    for (RowImage image : Arrays.asList(beforeImage, afterImage)) {
      if (image != null) {
        image.omitLargeObjects(tableMap.schema().getPrimaryKeyIndexes());
      }
    }
  }

  private void addChanges(ValueDecoder decoder, Queue<Change> changes) {
    Row before =
        beforeImage == null
            ? null
            : decoder.decodeRow(tableMap, beforeImage, null, omittedBeforeColumns);
    // Frees the stored values early, unless the after image of a partial update modifies them.
    if (beforeImage != null
        && rows.isStreamed()
        && rows.getType() != EventType.PARTIAL_UPDATE_ROWS) {
      beforeImage.omitLargeObjects(tableMap.schema().getPrimaryKeyIndexes());
    }
    Row after =
        afterImage == null
            ? null
            : decoder.decodeRow(tableMap, afterImage, beforeImage, omittedAfterColumns);
    RecentCascades.Images images =
        before == null || precedingUpdates.isEmpty()
            ? new RecentCascades.Images(before, after)
            : recentCascades.correctImages(tableMap, before, after, precedingUpdates);
    if (before != null && after != null && !rows.isKeyChanged()) {
      changes.add(createChange(Operation.UPDATE, after, images));
    } else {
      if (before != null) {
        changes.add(createChange(Operation.DELETE, before, images));
      }
      if (after != null) {
        changes.add(createChange(Operation.CREATE, after, images));
      }
    }
    // A version 1 catalog marks a log whose event indexes earlier releases share.
    if (suspectKey != null && catalog.hasTableDefinitions()) {
      changes.add(createUndeterminedCascade(suspectKey.childColumns()));
    }
    if (mayCascade && before != null) {
      changes.addAll(CascadeResolver.resolveCascades(catalog, before, after, recentCascades));
    }
  }

  private Change createChange(Operation operation, Row keyRow, RecentCascades.Images images) {
    return new Change(
        operation,
        tableMap.schema(),
        keyRow.getKey(),
        operation == Operation.CREATE ? null : images.before(),
        operation == Operation.DELETE ? null : images.after(),
        null,
        suspectKey == null ? cachePolicy : CachePolicy.NONE);
  }
}
