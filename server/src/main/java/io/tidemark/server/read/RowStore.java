package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.stream.RowImage;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a {@link RowCache}: records in a {@link RecordRing} under a set-associative hash
 * index. The oldest write is evicted first, which suits read-backs of recent changes. A lookup
 * touches one index bucket and one record and writes nothing, and no object per row remains for the
 * garbage collector; journal/row-cache.md compares this with Caffeine.
 *
 * <p>One thread at a time may write while any number read. A record is immutable once the index
 * refers to it, and the cache's lock makes a group of writes atomic.
 */
final class RowStore {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  // A record is the table id, the key's length, the row's length, the key and the row.
  private static final int KEY_LENGTH_OFFSET = Long.BYTES;
  private static final int ROW_LENGTH_OFFSET = KEY_LENGTH_OFFSET + Integer.BYTES;
  private static final int HEADER_BYTES = ROW_LENGTH_OFFSET + Integer.BYTES;
  private static final int ABSENT_ROW_LENGTH = -1;

  // An index entry is a record's address followed by some bits of its hash, or 0 if it is empty.
  private static final int TAG_BITS = 8;
  private static final long TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int BUCKET_SIZE = 8;
  private static final int CAPACITY_BYTES_PER_BUCKET = 512;
  private static final int MAX_BUCKET_COUNT = 1 << 26;

  /** A table's definition. Its id is never reused, so removing it makes its rows unreachable. */
  private record CachedTable(long id, TableSchema schema, CachePolicy policy) {
    boolean hasDefinition(TableSchema otherSchema, CachePolicy otherPolicy) {
      return schema.getFingerprint() == otherSchema.getFingerprint() && policy == otherPolicy;
    }
  }

  private final Map<TableName, CachedTable> tables = new ConcurrentHashMap<>();
  private final int bucketCount;
  private final AtomicLongArray index;
  private final RecordRing records;
  private long nextTableId;

  RowStore(long capacityBytes) {
    bucketCount = (int) Math.min(MAX_BUCKET_COUNT, 1 + capacityBytes / CAPACITY_BYTES_PER_BUCKET);
    index = new AtomicLongArray(bucketCount * BUCKET_SIZE);
    records = new RecordRing(capacityBytes - getIndexBytes());
  }

  /** Returns the rows of {@code keys}, or null unless all of them are cached. */
  @Nullable RowSet findRows(TableName name, List<Key> keys, long position) {
    CachedTable table = tables.get(name);
    if (table == null) {
      return null;
    }
    @Nullable Row[] rows = new Row[keys.size()];
    var result = new CachedRow();
    for (int rowIndex = 0; rowIndex < rows.length; rowIndex++) {
      if (!findRecord(table, keys.get(rowIndex), result)) {
        return null;
      }
      rows[rowIndex] = result.getRow();
    }
    return new RowSet(table.schema(), table.policy(), rows, position);
  }

  /** Stores the state of {@code key} in {@code result}, or returns false if it is not cached. */
  boolean findRow(TableName name, Key key, CachedRow result) {
    CachedTable table = tables.get(name);
    return table != null && findRecord(table, key, result);
  }

  /** Records the table unless it is known, and returns whether it now has this definition. */
  boolean defineTable(TableSchema schema, CachePolicy policy) {
    return tables
        .computeIfAbsent(schema.getTable(), name -> new CachedTable(nextTableId++, schema, policy))
        .hasDefinition(schema, policy);
  }

  /** Makes {@code image} the state of its key, or removes the key if it cannot be cached. */
  void putImage(RowImage image) {
    TableSchema schema = image.schema();
    CachedTable table = tables.get(schema.getTable());
    if (image.cachePolicy() == CachePolicy.NONE) {
      if (table == null) {
        return;
      }
    } else if (table == null || !table.hasDefinition(schema, image.cachePolicy())) {
      table = new CachedTable(nextTableId++, schema, image.cachePolicy());
      tables.put(schema.getTable(), table);
    }
    Key key = image.key();
    Row row = image.row();
    long hash = computeHash(table, key);
    int slot = selectSlot(table, key, hash);
    long recordBytes = (long) HEADER_BYTES + key.getLength() + (row == null ? 0 : row.getLength());
    boolean isAllowed =
        image.cachePolicy() == CachePolicy.ROWS_AND_ABSENCE
            || (image.cachePolicy() == CachePolicy.ROWS && row != null);
    if (isAllowed && recordBytes <= records.getMaxRecordBytes()) {
      long address = records.allocateRecord((int) recordBytes);
      writeRecord(address, table, key, row);
      index.set(slot, (address << TAG_BITS) | (hash & TAG_MASK));
    } else if (findMatchingSegment(index.get(slot), table, key, hash) != null) {
      index.set(slot, 0);
    }
  }

  /** Makes every row unreachable, in a time that does not depend on their number. */
  void clear() {
    tables.clear();
  }

  long getSizeBytes() {
    return getIndexBytes() + records.getSizeBytes();
  }

  private long getIndexBytes() {
    return (long) index.length() * Long.BYTES;
  }

  private boolean findRecord(CachedTable table, Key key, CachedRow result) {
    long hash = computeHash(table, key);
    int firstSlot = getFirstSlot(hash);
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      long entry = index.get(slot);
      byte[] segment = findMatchingSegment(entry, table, key, hash);
      if (segment != null) {
        int offset = records.getOffset(entry >>> TAG_BITS);
        result.schema = table.schema();
        result.isCacheable = table.policy() != CachePolicy.NONE;
        result.length = (int) INT.get(segment, offset + ROW_LENGTH_OFFSET);
        result.array = result.length == ABSENT_ROW_LENGTH ? null : segment;
        result.offset = offset + HEADER_BYTES + key.getLength();
        return true;
      }
    }
    return false;
  }

  /** Returns the key's slot if it has one, and otherwise the oldest slot of its bucket. */
  private int selectSlot(CachedTable table, Key key, long hash) {
    int firstSlot = getFirstSlot(hash);
    int oldestSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      long entry = index.get(slot);
      if (findMatchingSegment(entry, table, key, hash) != null) {
        return slot;
      }
      if (entry < index.get(oldestSlot)) {
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  /** Returns the segment of the entry's record if that is a record of {@code key}. */
  private byte @Nullable [] findMatchingSegment(long entry, CachedTable table, Key key, long hash) {
    if (((entry ^ hash) & TAG_MASK) != 0) {
      return null;
    }
    byte[] segment = records.findSegment(entry >>> TAG_BITS);
    int offset = records.getOffset(entry >>> TAG_BITS);
    boolean isMatch =
        segment != null
            && (long) LONG.get(segment, offset) == table.id()
            && Arrays.equals(
                segment,
                offset + HEADER_BYTES,
                offset + HEADER_BYTES + (int) INT.get(segment, offset + KEY_LENGTH_OFFSET),
                key.getArray(),
                key.getOffset(),
                key.getOffset() + key.getLength());
    return isMatch ? segment : null;
  }

  private void writeRecord(long address, CachedTable table, Key key, @Nullable Row row) {
    byte[] segment = requireNonNull(records.findSegment(address));
    int offset = records.getOffset(address);
    LONG.set(segment, offset, table.id());
    INT.set(segment, offset + KEY_LENGTH_OFFSET, key.getLength());
    int rowLength = row == null ? ABSENT_ROW_LENGTH : row.getLength();
    INT.set(segment, offset + ROW_LENGTH_OFFSET, rowLength);
    offset += HEADER_BYTES;
    System.arraycopy(key.getArray(), key.getOffset(), segment, offset, key.getLength());
    if (row != null) {
      System.arraycopy(
          row.getArray(), row.getOffset(), segment, offset + key.getLength(), rowLength);
    }
  }

  private int getFirstSlot(long hash) {
    return (int) (((hash >>> 32) * bucketCount) >>> 32) * BUCKET_SIZE;
  }

  /** Multiplicative hashing with 2^64 divided by the golden ratio. */
  private static long computeHash(CachedTable table, Key key) {
    return ((table.id() << 32) ^ key.hashCode()) * 0x9E3779B97F4A7C15L;
  }
}
