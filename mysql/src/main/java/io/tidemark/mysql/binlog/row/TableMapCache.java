package io.tidemark.mysql.binlog.row;

import io.tidemark.mysql.binlog.BinlogEvent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of parsed table maps. MySQL reuses table ids after a restart and on other
 * servers, so a hit requires that the whole event body is equal. Not thread-safe.
 */
public final class TableMapCache {
  private static final int SLOT_COUNT = 1024;

  private record Entry(byte[] body, TableMap tableMap) {}

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

  public TableMap getTableMap(BinlogEvent event) {
    byte[] array = event.getArray();
    int offset = event.getBodyOffset();
    int limit = offset + event.getBodyLength();
    int slot = (int) (new ByteCursor(event).readLittleEndian(TableMap.ID_BYTES) % SLOT_COUNT);
    Entry entry = entries[slot];
    if (entry == null || !Arrays.equals(entry.body, 0, entry.body.length, array, offset, limit)) {
      TableMap tableMap = TableMapParser.parseTableMap(new ByteCursor(event));
      entry = new Entry(Arrays.copyOfRange(array, offset, limit), tableMap);
      entries[slot] = entry;
    }
    return entry.tableMap;
  }
}
