package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one connection's reads as READ_BATCH frames. Reads of one shard with consecutive ids
 * share a frame, and each states only how it differs from the previous one. The frame is complete
 * after every call. Not thread-safe.
 */
public final class ReadBatchWriter {
  /** A frame that has reached this size takes no further read. */
  public static final int TARGET_FRAME_BYTES = 2 << 10;

  // The flags of a read, for each field that follows.
  static final int HAS_TABLE_ID = 0x01;
  static final int HAS_FINGERPRINT = 0x02;
  static final int HAS_TIMEOUT = 0x04;
  static final int HAS_KEY_COUNT = 0x08;

  private static final int NO_FRAME = -1;

  private int frameIndex = NO_FRAME;
  private long historyId;
  private int shard;

  // The fields of the previous read, which are 0 at the start of a frame.
  private int id;
  private int tableId;
  private long fingerprint;
  private int timeoutMs;
  private long position;

  /** Ends the frame. Call it before anything else is written to the buffer, or it is sent. */
  public void endFrame() {
    frameIndex = NO_FRAME;
  }

  /**
   * Appends a read whose keys have passed {@link ReadRequestCodec#checkKeys}. It is a READ frame if
   * the versions of {@code heldRows} would exceed the largest frame.
   *
   * @param heldRows the result of {@link HeldRow#findHeldRows}
   */
  public void writeRead(
      ByteBuf output,
      int readId,
      Token token,
      int readTimeoutMs,
      int readTableId,
      List<Key> keys,
      List<@Nullable HeldRow> heldRows) {
    int readIndex = output.writerIndex();
    if (frameIndex == NO_FRAME
        || readId != id + 1
        || token.historyId() != historyId
        || token.shard() != shard
        || readIndex - frameIndex >= TARGET_FRAME_BYTES) {
      beginFrame(output, readId, token);
    }
    id = readId;
    writeHeader(output, token, readTimeoutMs, readTableId, keys.size(), selectSchema(heldRows));
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      writeKey(output, keys.get(keyIndex), HeldRow.findHeldRow(heldRows, keyIndex));
    }
    if (output.writerIndex() - frameIndex <= Frames.MAX_REQUEST_BYTES) {
      output.setInt(frameIndex, output.writerIndex() - frameIndex);
    } else {
      endFrame();
      ReadRequestCodec.writeRequest(
          output.writerIndex(readIndex), readId, token, readTimeoutMs, readTableId, keys);
    }
  }

  private void beginFrame(ByteBuf output, int firstId, Token token) {
    frameIndex = Frames.beginFrame(output, FrameType.READ_BATCH, firstId);
    historyId = token.historyId();
    shard = token.shard();
    Fields.writeVarint(output.writeLong(historyId), shard);
    tableId = 0;
    fingerprint = 0;
    timeoutMs = 0;
    position = 0;
  }

  /** Returns the fingerprint of the last held row, which is the most likely to be current. */
  private long selectSchema(List<@Nullable HeldRow> heldRows) {
    for (int keyIndex = heldRows.size() - 1; keyIndex >= 0; keyIndex--) {
      HeldRow held = heldRows.get(keyIndex);
      if (held != null) {
        return held.version().schemaFingerprint();
      }
    }
    return fingerprint;
  }

  private void writeHeader(
      ByteBuf output,
      Token token,
      int newTimeoutMs,
      int newTableId,
      int keyCount,
      long newFingerprint) {
    output.writeByte(
        (newTableId == tableId ? 0 : HAS_TABLE_ID)
            | (newFingerprint == fingerprint ? 0 : HAS_FINGERPRINT)
            | (newTimeoutMs == timeoutMs ? 0 : HAS_TIMEOUT)
            | (keyCount == 1 ? 0 : HAS_KEY_COUNT));
    if (newTableId != tableId) {
      Fields.writeVarint(output, newTableId);
    }
    if (newFingerprint != fingerprint) {
      output.writeLong(newFingerprint);
    }
    if (newTimeoutMs != timeoutMs) {
      Fields.writeSignedVarint(output, newTimeoutMs);
    }
    if (keyCount != 1) {
      Fields.writeVarint(output, keyCount);
    }
    Fields.writeSignedVarint(output, token.position() - position);
    tableId = newTableId;
    fingerprint = newFingerprint;
    timeoutMs = newTimeoutMs;
    position = token.position();
  }

  private void writeKey(ByteBuf output, Key key, @Nullable HeldRow held) {
    HeldRow.Version version =
        held != null && held.version().schemaFingerprint() == fingerprint ? held.version() : null;
    Fields.writeVarint(output, 2L * key.getLength() + (version == null ? 0 : 1))
        .writeBytes(key.getArray(), key.getOffset(), key.getLength());
    if (version != null) {
      Fields.writeSignedVarint(output, version.position() - position);
      Fields.writeVarint(output, version.eventIndex());
    }
  }
}
