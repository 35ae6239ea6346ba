package io.tidemark.protocol.snapshot;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueReader;
import org.jspecify.annotations.Nullable;

/**
 * The progress within one table: the start of a range of rows, and the delivered prefix of that
 * range. Immutable and thread-safe.
 *
 * @param orderFingerprint identifies the order of the primary key, or is {@link #NO_PRIMARY_KEY}
 * @param rangeStart the scan cursor before the range, or the value from {@link #moveToHash} if
 *     there is no primary key; null at the start of the table
 * @param deliveredCount the delivered rows of the range; negative while the moved rows that precede
 *     it in a chunk are delivered
 * @param lastKey the key of the last delivered row
 * @param movesPosition the rows of all cascades into the key through this position have been
 *     delivered
 */
public record TableCursor(
    TableName table,
    long orderFingerprint,
    @Nullable Key rangeStart,
    long deliveredCount,
    @Nullable Key lastKey,
    long movesPosition) {
  public static final long NO_PRIMARY_KEY = 0;

  public static TableCursor createAtStart(TableName table, long orderFingerprint) {
    return new TableCursor(table, orderFingerprint, null, 0, null, 0);
  }

  /** Returns whether rows of a table without a primary key have been delivered. */
  public boolean isInKeylessTable() {
    return orderFingerprint == NO_PRIMARY_KEY && (getStartHash() != 0 || deliveredCount != 0);
  }

  /** Returns whether the row hashes of a table without a primary key omit virtual columns. */
  public boolean omitsVirtualColumns() {
    return rangeStart != null && rangeStart.getValues().size() > 1;
  }

  /** Returns the lowest row hash of the range in a table without a primary key. */
  public long getStartHash() {
    return rangeStart == null ? 0 : rangeStart.getLong(omitsVirtualColumns() ? 1 : 0);
  }

  /** Returns the cursor at {@code startHash} of a table without a primary key. */
  public TableCursor moveToHash(long startHash, boolean omitsVirtualColumns) {
    // A release that always hashes whole rows fails at the text, instead of skipping other rows.
    return moveToRange(omitsVirtualColumns ? Key.of("stored", startHash) : Key.of(startHash));
  }

  public TableCursor moveToRange(@Nullable Key newRangeStart) {
    return new TableCursor(table, orderFingerprint, newRangeStart, 0, null, movesPosition);
  }

  public TableCursor moveByRows(long rowDelta, @Nullable Key newLastKey) {
    return new TableCursor(
        table, orderFingerprint, rangeStart, deliveredCount + rowDelta, newLastKey, movesPosition);
  }

  public TableCursor withMovesPosition(long position) {
    return new TableCursor(table, orderFingerprint, rangeStart, deliveredCount, lastKey, position);
  }

  void writeTo(RowWriter writer) {
    writer.writeLong(orderFingerprint);
    writeKey(writer, rangeStart);
    writer.writeLong(deliveredCount);
    writeKey(writer, lastKey);
    writer.writeLong(movesPosition);
  }

  static TableCursor readFrom(ValueReader reader, TableName table) {
    return new TableCursor(
        table,
        readLong(reader),
        readKey(reader),
        readLong(reader),
        readKey(reader),
        readLong(reader));
  }

  static long readLong(ValueReader reader) {
    reader.next();
    return reader.getLong();
  }

  private static void writeKey(RowWriter writer, @Nullable Key key) {
    writer.writeBytes(key == null ? new byte[0] : key.toByteArray());
  }

  private static @Nullable Key readKey(ValueReader reader) {
    byte[] bytes = reader.readBytes();
    return bytes.length == 0 ? null : Key.wrap(bytes);
  }
}
