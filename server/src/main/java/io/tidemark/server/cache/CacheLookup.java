package io.tidemark.server.cache;

import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one cache lookup, and their hits and misses at one position. The keys may be those of
 * several reads; as {@link EncodedRows} it is the range selected last. Once it has grown, reusing
 * it allocates nothing. Not thread-safe.
 */
public final class CacheLookup implements EncodedRows {
  /** One key and its result. */
  static final class Probe {
    byte[] keyArray = NO_BYTES;
    int keyOffset;
    int keyLength;
    long hash;

    /** The record's number. After a miss it is the entry of the {@link LastChangeIndex}. */
    long sequence;

    /** After a miss: whether that entry, if it is this key's, has the current row. */
    boolean isLastChangeCurrent;

    boolean isHit;
    byte @Nullable [] segment;
    int rowOffset;
    int rowLength;

    void setKey(byte[] array, int offset, int length) {
      keyArray = array;
      keyOffset = offset;
      keyLength = length;
    }
  }

  /** Decides which rows the client of a read already has. */
  public interface HeldRowCheck {
    HeldRowCheck NO_ROWS = (rows, rowIndex) -> false;

    /** Returns whether the client holds the event that wrote this row, with the same columns. */
    boolean isUnchanged(EncodedRows rows, int rowIndex);
  }

  private static final byte[] NO_BYTES = {};

  Probe[] probes = {};
  int keyCount;

  /** Null if the table's definition is not cached, in which case every read misses. */
  @Nullable TableSchema schema;

  CachePolicy cachePolicy = CachePolicy.NONE;
  long position;

  /** The sum of the prefetched values. Storing it keeps the compiler from removing the loads. */
  long prefetchChecksum;

  List<String> keyColumns = List.of();

  private int firstSelectedIndex;
  private int selectedCount;

  /** Returns the lookup of {@code keys}, which all have the same column names. */
  public static CacheLookup of(List<Key> keys) {
    CacheLookup lookup = new CacheLookup();
    if (!keys.isEmpty()) {
      lookup.setKeyColumns(keys.get(0).getColumnNames());
    }
    keys.forEach(key -> lookup.addKey(key.getArray(), key.getOffset(), key.getLength()));
    return lookup;
  }

  /** Sets the keys' column names. Every key misses unless they match the cached primary key. */
  public void setKeyColumns(List<String> keyColumns) {
    this.keyColumns = keyColumns;
  }

  public List<String> getKeyColumns() {
    return keyColumns;
  }

  /** Adds an encoded key, which must not change until {@link #clear}. */
  public void addKey(byte[] array, int offset, int length) {
    if (keyCount == probes.length) {
      probes = Arrays.copyOf(probes, 2 * keyCount + 1);
    }
    if (probes[keyCount] == null) {
      probes[keyCount] = new Probe();
    }
    probes[keyCount++].setKey(array, offset, length);
  }

  /** Returns a copy of the key that was added at {@code keyIndex}. */
  public byte[] copyKey(int keyIndex) {
    Probe probe = probes[keyIndex];
    return Arrays.copyOfRange(probe.keyArray, probe.keyOffset, probe.keyOffset + probe.keyLength);
  }

  /** Removes the keys, and the references that would retain evicted segments. */
  public void clear() {
    while (keyCount > 0) {
      probes[--keyCount].segment = null;
    }
    schema = null;
  }

  /** Selects a range of keys, unless one is a miss or the state precedes {@code minPosition}. */
  public boolean trySelect(int firstKeyIndex, int rowCount, long minPosition) {
    return trySelect(firstKeyIndex, rowCount, minPosition, HeldRowCheck.NO_ROWS);
  }

  /**
   * Like {@link #trySelect(int, int, long)}, but accepts an evicted row that the client holds. Such
   * a row has no bytes, so the answer must say that it is unchanged.
   */
  public boolean trySelect(int firstKeyIndex, int rowCount, long minPosition, HeldRowCheck held) {
    firstSelectedIndex = firstKeyIndex;
    selectedCount = rowCount;
    boolean isHit = schema != null && position >= minPosition;
    for (int rowIndex = 0; isHit && rowIndex < rowCount; rowIndex++) {
      isHit = probes[firstKeyIndex + rowIndex].isHit || held.isUnchanged(this, rowIndex);
    }
    return isHit;
  }

  /** Returns the selected rows in a form that stays valid after this object is reused. */
  public RowSet toRowSet() {
    @Nullable Row[] rows = new Row[selectedCount];
    long[] sequences = new long[selectedCount];
    for (int index = 0; index < rows.length; index++) {
      sequences[index] = probes[firstSelectedIndex + index].sequence;
      byte[] array = getArray(index);
      rows[index] =
          array == null ? null : Row.wrap(schema(), array, getOffset(index), getLength(index));
    }
    return new RowSet(schema(), cachePolicy, rows, position, sequences);
  }

  @Override
  public boolean isWrittenBy(
      int rowIndex, long schemaFingerprint, long eventPosition, int eventIndex) {
    Probe probe = probes[firstSelectedIndex + rowIndex];
    return (probe.isHit ? probe.segment != null : probe.isLastChangeCurrent)
        && Sequence.isEffect(probe.sequence, eventPosition, eventIndex)
        && schema().getFingerprint() == schemaFingerprint;
  }

  @Override
  public TableSchema schema() {
    return requireNonNull(schema);
  }

  @Override
  public CachePolicy cachePolicy() {
    return cachePolicy;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public int getRowCount() {
    return selectedCount;
  }

  @Override
  public byte @Nullable [] getArray(int rowIndex) {
    Probe probe = probes[firstSelectedIndex + rowIndex];
    if (!probe.isHit) {
      throw new IllegalStateException(
          "row " + rowIndex + " is evicted, and only the client has it");
    }
    return probe.segment;
  }

  @Override
  public int getOffset(int rowIndex) {
    return probes[firstSelectedIndex + rowIndex].rowOffset;
  }

  @Override
  public int getLength(int rowIndex) {
    return probes[firstSelectedIndex + rowIndex].rowLength;
  }
}
