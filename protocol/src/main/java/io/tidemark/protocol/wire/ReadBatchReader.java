package io.tidemark.protocol.wire;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.ByteReader;

/**
 * A reusable cursor over the reads of a READ_BATCH frame and over their keys. It allocates nothing.
 * A malformed frame throws {@code INVALID_REQUEST}. Not thread-safe.
 */
public final class ReadBatchReader {
  /** The {@link #getHeldPosition} of a key whose row the client does not hold. */
  public static final long NOT_HELD = -1;

  private final ByteReader input = new ByteReader();
  private long historyId;
  private int shard;

  private int id;
  private int tableId;
  private long heldFingerprint;
  private int timeoutMs;
  private long position;
  private int keyCount;

  private int keyOffset;
  private int keyLength;
  private long heldPosition;
  private int heldEventIndex;

  /** Moves before the first read of the frame that is the first {@code frameBytes} of the array. */
  public void openFrame(byte[] frame, int frameBytes) {
    try {
      input.setRange(frame, 0, frameBytes).skipBytes(Frames.HEADER_BYTES);
      historyId = input.readLong();
      shard = input.readBoundedVarint(Token.MAX_SHARD);
    } catch (IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
    id = ReadRequestCodec.getId(frame, 0) - 1;
    tableId = 0;
    heldFingerprint = 0;
    timeoutMs = 0;
    position = 0;
  }

  /** Moves to the next read, if there is one. All keys of the current one must have been read. */
  public boolean nextRead() {
    if (input.getRemainingBytes() == 0) {
      return false;
    }
    try {
      if (input.getOffset() >= ReadBatchWriter.TARGET_FRAME_BYTES) {
        throw new IllegalArgumentException("a read starts at offset " + input.getOffset());
      }
      readHeader(input.readByte());
    } catch (IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
    id++;
    return true;
  }

  /** Moves to the next of the current read's {@link #getKeyCount} keys. */
  public void nextKey() {
    try {
      int header = input.readBoundedVarint(2 * ReadRequestCodec.MAX_UNSIGNED_SHORT + 1);
      keyLength = header >>> 1;
      keyOffset = input.skipBytes(keyLength);
      boolean isHeld = (header & 1) != 0;
      heldPosition = isHeld ? checkPosition(position + input.readSignedVarint()) : NOT_HELD;
      heldEventIndex = isHeld ? input.readBoundedVarint(Token.END_INDEX) : 0;
    } catch (IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
  }

  /** Returns the history id of all reads. */
  public long getHistoryId() {
    return historyId;
  }

  /** Returns the shard of all reads. */
  public int getShard() {
    return shard;
  }

  /** Returns the read's id. */
  public int getId() {
    return id;
  }

  /** Returns the id that a {@link Message.DefineTable} bound. The caller validates it. */
  public int getTableId() {
    return tableId;
  }

  /** Returns the schema of the rows that the client holds for the read. */
  public long getHeldFingerprint() {
    return heldFingerprint;
  }

  /** Returns how long the read may wait for its position to become visible. */
  public int getTimeoutMs() {
    return timeoutMs;
  }

  /** Returns the position of the read's token. */
  public long getPosition() {
    return position;
  }

  /** Returns the read's number of keys. */
  public int getKeyCount() {
    return keyCount;
  }

  /** Returns the key's offset in the frame. */
  public int getKeyOffset() {
    return keyOffset;
  }

  /** Returns the key's size. */
  public int getKeyLength() {
    return keyLength;
  }

  /** Returns the position of the event whose row the client holds for the key, or NOT_HELD. */
  public long getHeldPosition() {
    return heldPosition;
  }

  /** Returns the index of that event. */
  public int getHeldEventIndex() {
    return heldEventIndex;
  }

  private void readHeader(int flags) {
    if (flags >= 2 * ReadBatchWriter.HAS_KEY_COUNT) {
      throw new IllegalArgumentException("unknown read flags " + flags);
    }
    if ((flags & ReadBatchWriter.HAS_TABLE_ID) != 0) {
      tableId = input.readBoundedVarint(ReadRequestCodec.MAX_UNSIGNED_SHORT);
    }
    if ((flags & ReadBatchWriter.HAS_FINGERPRINT) != 0) {
      heldFingerprint = input.readLong();
    }
    if ((flags & ReadBatchWriter.HAS_TIMEOUT) != 0) {
      timeoutMs = (int) input.readSignedVarint();
    }
    keyCount =
        (flags & ReadBatchWriter.HAS_KEY_COUNT) == 0
            ? 1
            : input.readBoundedVarint(ReadRequestCodec.MAX_UNSIGNED_SHORT);
    position = checkPosition(position + input.readSignedVarint());
  }

  private static long checkPosition(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("position " + value + " is negative");
    }
    return value;
  }
}
