package io.tidemark.mysql.binlog.row;

import io.tidemark.mysql.binlog.BinlogEvent;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The table maps of one transaction. They outlive their statement, because under {@code LOCK
 * TABLES} MySQL omits the maps of a statement that follows a savepoint. Not thread-safe.
 */
public final class TransactionTableMaps {
  /** A table map, parsed and as it was logged. */
  public record Entry(TableMap tableMap, BinlogEvent event) {}

  /**
   * Exceeds the tables of any statement. Without a bound, ids of evicted definitions accumulate.
   */
  private static final int MAX_ENTRY_COUNT = 4096;

  private final TableMapCache cache;
  private final Map<Long, Entry> entriesById =
      new LinkedHashMap<>(4, 0.75f, /* accessOrder= */ true);

  public TransactionTableMaps(TableMapCache cache) {
    this.cache = cache;
  }

  /** Adds a table map event and returns its parsed form. */
  public TableMap addTableMap(BinlogEvent event) {
    TableMap tableMap = cache.getTableMap(event);
    entriesById.put(tableMap.id(), new Entry(tableMap, event));
    if (entriesById.size() > MAX_ENTRY_COUNT) {
      entriesById.remove(entriesById.keySet().iterator().next());
    }
    return tableMap;
  }

  /**
   * Returns the table map of {@code rowsEvent}, or null if a {@code ROLLBACK TO} under {@code LOCK
   * TABLES} has removed its only one from the binlog.
   */
  public @Nullable Entry findEntry(BinlogEvent rowsEvent) {
    return entriesById.get(new ByteCursor(rowsEvent).readLittleEndian(TableMap.ID_BYTES));
  }
}
