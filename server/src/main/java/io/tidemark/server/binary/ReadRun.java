package io.tidemark.server.binary;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.wire.HeldRow;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadBatchReader;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.CacheLookup;
import io.tidemark.server.cache.EncodedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over consecutive reads with the same history, shard and table, which share one
 * cache lookup. See journal/decisions/batched-reads.md. Once it has grown, it allocates nothing.
 * Not thread-safe.
 */
final class ReadRun implements HeldRows {
  /** More keys would leave the CPU's first-level cache before their rows are compared. */
  private static final int TARGET_KEY_COUNT = 64;

  private static final class Read {
    int id;
    long position;
    int timeoutMs;
    long heldFingerprint;
    int firstKeyIndex;
    int keyCount;
  }

  /** The keys of all reads. */
  final CacheLookup lookup = new CacheLookup();

  private final List<Read> reads = new ArrayList<>(List.of(new Read()));
  private long[] heldPositions = new long[TARGET_KEY_COUNT];
  private int[] heldEventIndexes = new int[TARGET_KEY_COUNT];
  private long historyId;
  private int shard;
  private int tableId;
  private int readCount;
  private int keyCount;
  private int consumedCount;
  private Read current = reads.get(0);

  /** Removes all reads, and the references that would retain evicted rows. */
  void clear() {
    lookup.clear();
    readCount = 0;
    keyCount = 0;
    consumedCount = 0;
    current = reads.get(0);
  }

  /** Returns whether a read belongs to this run. An empty run becomes that read's. */
  boolean trySelectTable(long readHistoryId, int readShard, int readTableId) {
    if (readCount == 0) {
      historyId = readHistoryId;
      shard = readShard;
      tableId = readTableId;
    }
    return Math.max(readCount, keyCount) < TARGET_KEY_COUNT
        && readHistoryId == historyId
        && readShard == shard
        && readTableId == tableId;
  }

  /** Adds a read, whose keys {@link #addKey} adds next. */
  void addRead(int id, long position, int timeoutMs, long heldFingerprint, int readKeyCount) {
    if (readCount == reads.size()) {
      reads.add(new Read());
    }
    Read read = reads.get(readCount++);
    read.id = id;
    read.position = position;
    read.timeoutMs = timeoutMs;
    read.heldFingerprint = heldFingerprint;
    read.firstKeyIndex = keyCount;
    read.keyCount = readKeyCount;
  }

  /** Adds a key; {@code heldPosition} can be {@link ReadBatchReader#NOT_HELD}. */
  void addKey(byte[] array, int offset, int length, long heldPosition, int heldEventIndex) {
    if (keyCount == heldPositions.length) {
      heldPositions = Arrays.copyOf(heldPositions, 2 * keyCount);
      heldEventIndexes = Arrays.copyOf(heldEventIndexes, 2 * keyCount);
    }
    heldPositions[keyCount] = heldPosition;
    heldEventIndexes[keyCount++] = heldEventIndex;
    lookup.addKey(array, offset, length);
  }

  /** Moves past the current read, and returns whether the run has another. */
  boolean consumeRead() {
    if (++consumedCount == readCount) {
      return false;
    }
    current = reads.get(consumedCount);
    return true;
  }

  int getConsumedCount() {
    return consumedCount;
  }

  boolean isConsumed() {
    return consumedCount == readCount;
  }

  long getHistoryId() {
    return historyId;
  }

  int getShard() {
    return shard;
  }

  int getTableId() {
    return tableId;
  }

  int getId() {
    return current.id;
  }

  long getPosition() {
    return current.position;
  }

  /** Returns the index in {@link #lookup} of the current read's first key. */
  int getFirstKeyIndex() {
    return current.firstKeyIndex;
  }

  int getKeyCount() {
    return current.keyCount;
  }

  /** Applies to the current read, whose history the caller has found to be current. */
  @Override
  public boolean isUnchanged(EncodedRows rows, int rowIndex) {
    int keyIndex = current.firstKeyIndex + rowIndex;
    return rows.isWrittenBy(
        rowIndex, current.heldFingerprint, heldPositions[keyIndex], heldEventIndexes[keyIndex]);
  }

  /** Returns the current read in a form that outlives the run. */
  MultiReadCodec.MultiRead copyRead(Message.DefineTable definition) {
    List<String> keyColumns = definition.keyColumns();
    List<Key> keys = new ArrayList<>(current.keyCount);
    List<HeldRow.@Nullable Version> heldVersions = new ArrayList<>();
    for (int index = current.firstKeyIndex; keys.size() < current.keyCount; index++) {
      keys.add(Key.wrap(lookup.copyKey(index), keyColumns));
      heldVersions.add(
          heldPositions[index] == ReadBatchReader.NOT_HELD
              ? null
              : new HeldRow.Version(
                  current.heldFingerprint, heldPositions[index], heldEventIndexes[index]));
    }
    return new MultiReadCodec.MultiRead(
        Token.endOf(historyId, shard, current.position),
        current.timeoutMs,
        List.of(new ReadRequest(definition.table(), keyColumns, keys, false, definition.columns())),
        heldVersions);
  }
}
