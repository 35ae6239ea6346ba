package io.tidemark.server.cache;

import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.EncodedValues;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.cache.CacheLookup.Probe;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a {@link RowCache}: records in a {@link RecordRing} under a set-associative hash
 * index. The oldest write is evicted first, which suits read-backs of recent changes. A lookup
 * touches one index bucket and one record and writes nothing, and no object per row remains for the
 * garbage collector; journal/decisions/row-cache.md compares this with Caffeine.
 *
 * <p>The results of replays' reads have a ring of their own and the lowest rank in the index, so
 * they evict no other record.
 *
 * <p>One thread may write while any number read. A record is immutable once the index refers to it,
 * and the cache's lock makes a group of writes atomic.
 */
final class RowStore {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  // A record is a header, the key, the slots of its dependencies and the row.
  private static final int SEQUENCE_OFFSET = Long.BYTES;
  private static final int KEY_LENGTH_OFFSET = SEQUENCE_OFFSET + Long.BYTES;
  private static final int SLOT_COUNT_OFFSET = KEY_LENGTH_OFFSET + Integer.BYTES;
  private static final int ROW_LENGTH_OFFSET = SLOT_COUNT_OFFSET + Integer.BYTES;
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

  /** The live ring's addresses start here, above the replay ring's. */
  private static final long LIVE_BASE_ADDRESS = 1L << 54;

  private static final int REPLAY_SHARE_DIVISOR = 8;

  /** The ends of both rings and of the log at one time. */
  private record AgeMark(long liveAddress, long replayAddress, long position) {}

  private final Queue<AgeMark> ageMarks = new ArrayDeque<>();
  private final Map<TableName, CachedTable> tables = new ConcurrentHashMap<>();
  private final int bucketCount;
  private final AtomicLongArray index;
  private final RecordRing liveRecords;
  private final RecordRing replayRecords;
  private final LastChangeIndex lastChanges;
  private final DependencyVersions versions;
  private long nextId;
  private long ageStep;

  /** The last changes up to this position are too old to be served. */
  private long expiredPosition = -1;

  RowStore(long capacityBytes) {
    bucketCount = (int) Math.min(MAX_BUCKET_COUNT, 1 + capacityBytes / CAPACITY_BYTES_PER_BUCKET);
    index = new AtomicLongArray(bucketCount * BUCKET_SIZE);
    versions = new DependencyVersions(bucketCount);
    long ringBytes = capacityBytes - getIndexBytes();
    replayRecords = new RecordRing(ringBytes / REPLAY_SHARE_DIVISOR, 0);
    liveRecords = new RecordRing(ringBytes - ringBytes / REPLAY_SHARE_DIVISOR, LIVE_BASE_ADDRESS);
    lastChanges = new LastChangeIndex(RowCache.countIndexedChanges(capacityBytes));
  }

  /** Replaces the results in {@code lookup} with the current state of its keys. */
  void lookUpKeys(TableName name, CacheLookup lookup) {
    CachedTable table = tables.get(name);
    if (table == null) {
      lookup.schema = null;
      return;
    }
    lookup.schema = table.schema;
    lookup.cachePolicy = table.policy;
    Probe[] probes = lookup.probes;
    int keyCount = lookup.keyCount;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      computeHash(table.id, probes[keyIndex]);
    }
    if (keyCount > 1) {
      lookup.prefetchChecksum =
          prefetchBuckets(probes, keyCount) + prefetchRecords(probes, keyCount);
    }
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      Probe probe = probes[keyIndex];
      probe.isHit =
          tryReadRecord(table.id, probe)
              && (probe.segment != null || probe.sequence > table.absenceSequence);
      if (!probe.isHit) {
        findLastChange(table, probe, lookup.position);
      }
    }
  }

  private void findLastChange(CachedTable table, Probe probe, long cachePosition) {
    long sequence = lastChanges.findLastChange(probe.hash);
    long position = Sequence.getPosition(sequence);
    // An earlier entry is that of another definition, and effects after it can be unrecorded.
    // A later one remains from before the cache's position fell, as it does at a fork.
    boolean isRecorded =
        position > Math.max(expiredPosition, Sequence.getPosition(table.startSequence))
            && position <= cachePosition;
    probe.segment = null;
    probe.rowLength = 0;
    probe.sequence = isRecorded ? sequence : LastChangeIndex.NO_SEQUENCE;
    probe.isLastChangeCurrent =
        isRecorded && table.policy.hasExactImages() && sequence > table.cascadeSequence;
  }

  /** Notes that the effect with {@code sequence} has written or deleted {@code key}. */
  void recordChange(CachedTable table, Key key, long sequence) {
    lastChanges.recordChange(createProbe(table.id, key).hash, sequence);
  }

  /** Returns whether a record with these arguments of {@link #putRow} would still be valid. */
  boolean isCurrent(CachedTable table, Key key, @Nullable Row row, long sequence) {
    for (int slot : versions.listSlots(table, key, row)) {
      if (!versions.isCurrent(slot, sequence)) {
        return false;
      }
    }
    return row != null || sequence > table.absenceSequence;
  }

  /** Returns the valid record of {@code key} among those with {@code id}, or null on a miss. */
  @Nullable Probe findRecord(long id, Key key) {
    Probe probe = createProbe(id, key);
    return tryReadRecord(id, probe) ? probe : null;
  }

  @Nullable CachedTable findTable(TableName name) {
    return tables.get(name);
  }

  /** Replaces the table of {@code schema} by one without records. */
  CachedTable defineTable(TableSchema schema, CachePolicy policy, long sequence) {
    CachedTable table = new CachedTable(allocateId(), schema, policy, sequence);
    tables.put(schema.getTable(), table);
    return table;
  }

  void removeTable(TableName name) {
    tables.remove(name);
  }

  /** Returns an id that no record has. */
  long allocateId() {
    return nextId++;
  }

  DependencyVersions getVersions() {
    return versions;
  }

  /** Stores {@code row}, or the absence of {@code key}, as of {@code sequence}. */
  void putRow(CachedTable table, Key key, @Nullable Row row, long sequence) {
    putRecord(
        table.id, key, row, sequence, versions.listSlots(table, key, row), /* isLive= */ true);
  }

  /**
   * Like {@link #putRow}, for a query's result. An equal, valid record keeps its sequence, so that
   * a related read that misses another row does not end the "unchanged" results of this one.
   */
  void putLoadedRow(CachedTable table, Key key, @Nullable Row row, long sequence, boolean isLive) {
    Probe cached = row == null ? null : findRecord(table.id, key);
    byte[] segment = cached == null ? null : cached.segment;
    long storedSequence = sequence;
    if (cached != null
        && segment != null
        && Row.wrap(table.schema, segment, cached.rowOffset, cached.rowLength).equals(row)) {
      if (!isLive) {
        return;
      }
      storedSequence = cached.sequence;
    }
    putRecord(table.id, key, row, storedSequence, versions.listSlots(table, key, row), isLive);
  }

  /** Replaces the record of {@code key}, or removes it if the new one is too large. */
  void putRecord(
      long id,
      Key key,
      @Nullable EncodedValues value,
      long sequence,
      int[] dependencies,
      boolean isLive) {
    RecordRing records = isLive ? liveRecords : replayRecords;
    long recordBytes =
        (long) HEADER_BYTES
            + key.getLength()
            + (long) Integer.BYTES * dependencies.length
            + (value == null ? 0 : value.getLength());
    if (recordBytes > records.getMaxRecordBytes()) {
      removeRecord(id, key);
      return;
    }
    Probe probe = createProbe(id, key);
    int slot = selectSlot(id, probe);
    if (!isLive
        && getRank(index.get(slot)) >= LIVE_BASE_ADDRESS
        && findMatchingSegment(index.get(slot), id, probe) == null) {
      return;
    }
    long address = records.allocateRecord((int) recordBytes);
    byte[] segment = requireNonNull(records.findSegment(address));
    int offset = records.getOffset(address);
    LONG.set(segment, offset, id);
    LONG.set(segment, offset + SEQUENCE_OFFSET, sequence);
    writeContents(segment, offset, key, dependencies, value);
    index.set(slot, (address << TAG_BITS) | (probe.hash & TAG_MASK));
  }

  void removeRecord(long id, Key key) {
    Probe probe = createProbe(id, key);
    int slot = selectSlot(id, probe);
    if (findMatchingSegment(index.get(slot), id, probe) != null) {
      index.set(slot, 0);
    }
  }

  /** Ends what was stored {@link RowCache#AGE_STEP_COUNT} calls ago, counting this one. */
  void advanceAge(long position) {
    ageStep++;
    ageMarks.add(new AgeMark(liveRecords.getEndAddress(), replayRecords.getEndAddress(), position));
    if (ageMarks.size() == RowCache.AGE_STEP_COUNT) {
      AgeMark oldest = ageMarks.remove();
      liveRecords.dropRecords(oldest.liveAddress());
      replayRecords.dropRecords(oldest.replayAddress());
      expiredPosition = oldest.position();
    }
  }

  /** Returns the number of calls of {@link #advanceAge}. */
  long getAgeStep() {
    return ageStep;
  }

  /** Makes every row unreachable, in a time that does not depend on their number. */
  void clear() {
    tables.clear();
  }

  long getSizeBytes() {
    return getIndexBytes() + liveRecords.getSizeBytes() + replayRecords.getSizeBytes();
  }

  private long getIndexBytes() {
    return (long) index.length() * Long.BYTES + versions.getSizeBytes();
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
        probe.segment = findSegment(entry);
        probe.rowOffset = getOffset(entry);
        return;
      }
    }
  }

  private boolean tryReadRecord(long id, Probe probe) {
    int firstSlot = getFirstSlot(probe.hash);
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      long entry = index.get(slot);
      byte[] segment = findMatchingSegment(entry, id, probe);
      if (segment != null) {
        int offset = getOffset(entry);
        int length = (int) INT.get(segment, offset + ROW_LENGTH_OFFSET);
        probe.segment = length == ABSENT_ROW_LENGTH ? null : segment;
        probe.rowOffset = offset + HEADER_BYTES + probe.keyLength;
        probe.rowLength = Math.max(0, length);
        probe.sequence = (long) LONG.get(segment, offset + SEQUENCE_OFFSET);
        for (int count = (int) INT.get(segment, offset + SLOT_COUNT_OFFSET); count > 0; count--) {
          if (!versions.isCurrent((int) INT.get(segment, probe.rowOffset), probe.sequence)) {
            return false;
          }
          probe.rowOffset += Integer.BYTES;
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the key's slot if it has one, and otherwise the one of the lowest rank in its bucket.
   */
  private int selectSlot(long id, Probe probe) {
    int firstSlot = getFirstSlot(probe.hash);
    int oldestSlot = firstSlot;
    long lowestRank = Long.MAX_VALUE;
    for (int slot = firstSlot; slot < firstSlot + BUCKET_SIZE; slot++) {
      long entry = index.get(slot);
      if (findMatchingSegment(entry, id, probe) != null) {
        return slot;
      }
      long rank = getRank(entry);
      if (rank < lowestRank) {
        lowestRank = rank;
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  /** Orders evicted records first, then those of replays, and each ring's by age. */
  private long getRank(long entry) {
    return findSegment(entry) == null ? 0 : entry >>> TAG_BITS;
  }

  private byte @Nullable [] findSegment(long entry) {
    return selectRing(entry).findSegment(entry >>> TAG_BITS);
  }

  private int getOffset(long entry) {
    return selectRing(entry).getOffset(entry >>> TAG_BITS);
  }

  private RecordRing selectRing(long entry) {
    return entry >>> TAG_BITS >= LIVE_BASE_ADDRESS ? liveRecords : replayRecords;
  }

  /** Returns the segment of the entry's record if that is a record of {@code key}. */
  private byte @Nullable [] findMatchingSegment(long entry, long id, Probe probe) {
    if (!hasTag(entry, probe.hash)) {
      return null;
    }
    byte[] segment = findSegment(entry);
    int offset = getOffset(entry);
    boolean isMatch =
        segment != null
            && (long) LONG.get(segment, offset) == id
            && Arrays.equals(
                segment,
                offset + HEADER_BYTES,
                offset + HEADER_BYTES + (int) INT.get(segment, offset + KEY_LENGTH_OFFSET),
                probe.keyArray,
                probe.keyOffset,
                probe.keyOffset + probe.keyLength);
    return isMatch ? segment : null;
  }

  private static void writeContents(
      byte[] segment,
      int recordOffset,
      Key key,
      int[] dependencies,
      @Nullable EncodedValues value) {
    INT.set(segment, recordOffset + KEY_LENGTH_OFFSET, key.getLength());
    INT.set(segment, recordOffset + SLOT_COUNT_OFFSET, dependencies.length);
    int valueLength = value == null ? ABSENT_ROW_LENGTH : value.getLength();
    INT.set(segment, recordOffset + ROW_LENGTH_OFFSET, valueLength);
    int offset = recordOffset + HEADER_BYTES;
    System.arraycopy(key.getArray(), key.getOffset(), segment, offset, key.getLength());
    offset += key.getLength();
    for (int dependency : dependencies) {
      INT.set(segment, offset, dependency);
      offset += Integer.BYTES;
    }
    if (value != null) {
      System.arraycopy(value.getArray(), value.getOffset(), segment, offset, valueLength);
    }
  }

  private int getFirstSlot(long hash) {
    return reduceHash(hash, bucketCount) * BUCKET_SIZE;
  }

  private static boolean hasTag(long entry, long hash) {
    return ((entry ^ hash) & TAG_MASK) == 0;
  }

  private static Probe createProbe(long id, Key key) {
    Probe probe = new Probe();
    probe.setKey(key.getArray(), key.getOffset(), key.getLength());
    computeHash(id, probe);
    return probe;
  }

  private static void computeHash(long id, Probe probe) {
    probe.hash =
        mixHash(id, EncodedValues.hashBytes(probe.keyArray, probe.keyOffset, probe.keyLength));
  }

  /** Multiplicative hashing with 2^64 divided by the golden ratio. */
  static long mixHash(long scope, int keyHash) {
    return ((scope << 32) ^ keyHash) * 0x9E3779B97F4A7C15L;
  }

  /** Maps the high bits of {@code hash} to a number below {@code bound}. */
  static int reduceHash(long hash, int bound) {
    return (int) (((hash >>> 32) * bound) >>> 32);
  }
}
