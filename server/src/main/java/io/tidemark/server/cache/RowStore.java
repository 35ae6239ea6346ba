package io.tidemark.server.cache;

import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.EncodedValues;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.cache.CacheLookup.Probe;
import io.tidemark.server.change.CacheEffect.PutRow;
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

  private static final int CACHE_LINE_BYTES = 64;
  private static final int PREFETCH_BYTES = 6 * CACHE_LINE_BYTES;

  /** A table's definition. Its id is never reused, so removing it makes its rows unreachable. */
  private record CachedTable(long id, TableSchema schema, CachePolicy policy) {
    boolean hasDefinition(TableSchema otherSchema, CachePolicy otherPolicy) {
      return schema.getFingerprint() == otherSchema.getFingerprint() && policy.equals(otherPolicy);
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

  /** Replaces the results in {@code lookup} with the current state of its keys. */
  void lookUpKeys(TableName name, CacheLookup lookup) {
    CachedTable table = tables.get(name);
    if (table == null) {
      lookup.schema = null;
      return;
    }
    lookup.schema = table.schema();
    lookup.cachePolicy = table.policy();
    Probe[] probes = lookup.probes;
    int keyCount = lookup.keyCount;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      computeHash(table, probes[keyIndex]);
    }
    if (keyCount > 1) {
      lookup.prefetchChecksum =
          prefetchBuckets(probes, keyCount) + prefetchRecords(probes, keyCount);
    }
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      probes[keyIndex].isHit = findRecord(table, probes[keyIndex]);
    }
  }

  /** Records the table unless it is known, and returns whether it now has this definition. */
  boolean defineTable(TableSchema schema, CachePolicy policy) {
    return tables
        .computeIfAbsent(schema.getTable(), name -> new CachedTable(nextTableId++, schema, policy))
        .hasDefinition(schema, policy);
  }

  /** Removes all rows of {@code name}. An uncacheable table has none, and keeps its definition. */
  void invalidateTable(TableName name) {
    tables.computeIfPresent(name, (unused, table) -> table.policy().isCacheable() ? null : table);
  }

  /** Makes {@code image} the state of its key, or removes the key if it cannot be cached. */
  void putImage(PutRow image, boolean isExact) {
    TableSchema schema = image.schema();
    CachedTable table = tables.get(schema.getTable());
    if (table == null || !table.hasDefinition(schema, image.policy())) {
      table = new CachedTable(nextTableId++, schema, image.policy());
      tables.put(schema.getTable(), table);
    }
    Key key = image.key();
    Row row = image.after();
    Probe probe = new Probe();
    probe.setKey(key.getArray(), key.getOffset(), key.getLength());
    computeHash(table, probe);
    int slot = selectSlot(table, probe);
    long recordBytes = (long) HEADER_BYTES + key.getLength() + (row == null ? 0 : row.getLength());
    boolean isAllowed =
        isExact && (row != null || image.policy().comparesByBytes(schema, List.of()));
    if (isAllowed && recordBytes <= records.getMaxRecordBytes()) {
      long address = records.allocateRecord((int) recordBytes);
      writeRecord(address, table, key, row);
      index.set(slot, (address << TAG_BITS) | (probe.hash & TAG_MASK));
    } else if (findMatchingSegment(index.get(slot), table, probe) != null) {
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

  /**
   * Loads each key's bucket into the CPU's cache. No branch depends on the loaded values, so the
   * memory accesses of different keys overlap.
   */
  private long prefetchBuckets(Probe[] probes, int keyCount) {
    long checksum = 0;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      checksum += index.getPlain(getFirstSlot(probes[keyIndex].hash));
    }
    return checksum;
  }

  /**
   * Like {@link #prefetchBuckets}, for the start of each key's probable record. The loads have a
   * loop of their own, because the CPU overlaps only as many as fit in its instruction window.
   */
  private long prefetchRecords(Probe[] probes, int keyCount) {
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      locateCandidate(probes[keyIndex]);
    }
    long checksum = 0;
    for (int offset = 0; offset < PREFETCH_BYTES; offset += 2 * CACHE_LINE_BYTES) {
      for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
        byte[] segment = probes[keyIndex].segment;
        if (segment != null) {
          int lineOffset = probes[keyIndex].rowOffset + offset;
          checksum += segment[lineOffset & (segment.length - 1)];
          checksum += segment[(lineOffset + CACHE_LINE_BYTES) & (segment.length - 1)];
        }
      }
    }
    return checksum;
  }

  /** Points {@code probe} at the first record with its tag, which may be another key's. */
  private void locateCandidate(Probe probe) {
    int firstSlot = getFirstSlot(probe.hash);
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      long entry = index.getPlain(slot);
      if (hasTag(entry, probe.hash)) {
        probe.segment = records.findSegment(entry >>> TAG_BITS);
        probe.rowOffset = records.getOffset(entry >>> TAG_BITS);
        return;
      }
    }
  }

  private boolean findRecord(CachedTable table, Probe probe) {
    int firstSlot = getFirstSlot(probe.hash);
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      long entry = index.get(slot);
      byte[] segment = findMatchingSegment(entry, table, probe);
      if (segment != null) {
        int offset = records.getOffset(entry >>> TAG_BITS);
        int length = (int) INT.get(segment, offset + ROW_LENGTH_OFFSET);
        probe.segment = length == ABSENT_ROW_LENGTH ? null : segment;
        probe.rowOffset = offset + HEADER_BYTES + probe.keyLength;
        probe.rowLength = Math.max(0, length);
        return true;
      }
    }
    return false;
  }

  /** Returns the key's slot if it has one, and otherwise the oldest slot of its bucket. */
  private int selectSlot(CachedTable table, Probe probe) {
    int firstSlot = getFirstSlot(probe.hash);
    int oldestSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      long entry = index.get(slot);
      if (findMatchingSegment(entry, table, probe) != null) {
        return slot;
      }
      if (entry < index.get(oldestSlot)) {
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  /** Returns the segment of the entry's record if that is a record of {@code key}. */
  private byte @Nullable [] findMatchingSegment(long entry, CachedTable table, Probe probe) {
    if (!hasTag(entry, probe.hash)) {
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
                probe.keyArray,
                probe.keyOffset,
                probe.keyOffset + probe.keyLength);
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

  private static boolean hasTag(long entry, long hash) {
    return ((entry ^ hash) & TAG_MASK) == 0;
  }

  /** Multiplicative hashing with 2^64 divided by the golden ratio. */
  private static void computeHash(CachedTable table, Probe probe) {
    int keyHash = EncodedValues.hashBytes(probe.keyArray, probe.keyOffset, probe.keyLength);
    probe.hash = ((table.id() << 32) ^ keyHash) * 0x9E3779B97F4A7C15L;
  }
}
