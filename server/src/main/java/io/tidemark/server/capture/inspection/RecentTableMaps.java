package io.tidemark.server.capture.inspection;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.protocol.row.TableName;
import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The table maps that one MySQL process has logged, from which it restores those that MySQL omits
 * after a savepoint under LOCK TABLES. An id never has two definitions. Not thread-safe.
 */
public final class RecentTableMaps {
  private static final int MAX_TOTAL_BYTES = 4 << 20;
  private static final long TABLE_ID_MASK = (1L << 48) - 1;

  private record Entry(TableName table, byte[] eventBytes) {}

  private final Map<Long, Entry> entriesById = new HashMap<>();
  private int totalBytes;

  /** Returns the table id of a table map or rows event. */
  public static long readTableId(BinlogEvent event) {
    return event.getBody().getLong() & TABLE_ID_MASK;
  }

  /** Keeps a table map, unless {@code prefix} can be only its start. */
  void addTableMap(TableName table, BinlogEvent prefix) {
    if (entriesById.containsKey(readTableId(prefix))
        || prefix.getBodyLength() >= EventStream.MAX_PREFIX_BYTES) {
      return;
    }
    byte[] bytes = BinlogEvent.encodeEvent(prefix.copyHeader(), prefix.getBody());
    if (totalBytes > MAX_TOTAL_BYTES) {
      entriesById.clear();
      totalBytes = 0;
    }
    totalBytes += bytes.length;
    entriesById.put(readTableId(prefix), new Entry(table, bytes));
  }

  @Nullable TableName findTable(long tableId) {
    Entry entry = entriesById.get(tableId);
    return entry == null ? null : entry.table;
  }

  /**
   * Returns a whole {@code transaction} with the maps of {@code tableIds} before its first rows.
   */
  public BinlogTransaction restoreTableMaps(
      BinlogTransaction transaction, Collection<Long> tableIds) {
    byte[] bytes = transaction.bytes();
    int offset = 0;
    for (BinlogEvent event = BinlogEvent.wrap(bytes, 0, bytes.length);
        !EventType.isRows(event.getType());
        event = BinlogEvent.wrap(bytes, offset, bytes.length)) {
      if (event.getType() == EventType.TRANSACTION_PAYLOAD) {
        return transaction;
      }
      offset += BinlogEvent.HEADER_BYTES + event.getBodyLength() + BinlogEvent.CHECKSUM_BYTES;
    }
    ByteArrayOutputStream restored = new ByteArrayOutputStream();
    restored.write(bytes, 0, offset);
    tableIds.stream()
        .map(entriesById::get)
        .filter(Objects::nonNull)
        .forEach(entry -> restored.writeBytes(entry.eventBytes));
    restored.write(bytes, offset, bytes.length - offset);
    TransactionMetadata info = transaction.info();
    return new BinlogTransaction(
        new TransactionMetadata(
            info.gtid(), info.kind(), info.xid(), info.commitTimeMicros(), restored.size()),
        restored.toByteArray());
  }
}
