package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.protocol.wire.ReadRequestCodec;
import io.tidemark.server.cache.CacheLookup;
import java.util.List;

/**
 * A reusable cursor over a batch of consecutive READ frames with the same history, shard and table.
 * See journal/decisions/batched-reads.md. Not thread-safe.
 */
final class ReadFrames {
  /** About 50 single-key reads. A larger frame is a batch by itself. */
  static final int BATCH_BYTES = 2 << 10;

  /** The keys of all frames of the batch. */
  final CacheLookup lookup = new CacheLookup();

  private final byte[] bytes;
  private int frameIndex;
  private int endIndex;
  private int firstKeyIndex;

  ReadFrames(int capacityBytes) {
    bytes = new byte[capacityBytes];
  }

  /**
   * Copies the batch at the reader index, which must start with a complete READ frame of at most
   * {@code capacityBytes}, and moves to that frame. Throws if a frame is malformed.
   */
  void loadBatch(ByteBuf input) {
    int byteCount = Math.min(bytes.length, input.readableBytes());
    input.getBytes(input.readerIndex(), bytes, 0, byteCount);
    frameIndex = 0;
    endIndex = 0;
    firstKeyIndex = 0;
    int frameBytes = ReadRequestCodec.findFrame(bytes, 0, byteCount);
    while (frameBytes > 0
        && ReadRequestCodec.getHistoryId(bytes, endIndex) == getHistoryId()
        && ReadRequestCodec.getShard(bytes, endIndex) == getShard()
        && ReadRequestCodec.getTableId(bytes, endIndex) == getTableId()) {
      int keyIndex = endIndex + ReadRequestCodec.FIRST_KEY_OFFSET;
      endIndex += frameBytes;
      while (keyIndex < endIndex) {
        int keyBytes = ReadRequestCodec.getKeyBytes(bytes, keyIndex);
        lookup.addKey(bytes, keyIndex + ReadRequestCodec.KEY_HEADER_BYTES, keyBytes);
        keyIndex += ReadRequestCodec.KEY_HEADER_BYTES + keyBytes;
      }
      frameBytes = ReadRequestCodec.findFrame(bytes, endIndex, byteCount);
    }
  }

  /** Moves past the current frame, and returns whether the batch has another. */
  boolean consumeFrame() {
    firstKeyIndex += getKeyCount();
    frameIndex += ReadRequestCodec.getFrameBytes(bytes, frameIndex);
    return frameIndex < endIndex;
  }

  int getConsumedBytes() {
    return frameIndex;
  }

  /** Returns the index in {@link #lookup} of the current frame's first key. */
  int getFirstKeyIndex() {
    return firstKeyIndex;
  }

  long getHistoryId() {
    return ReadRequestCodec.getHistoryId(bytes, 0);
  }

  int getShard() {
    return ReadRequestCodec.getShard(bytes, 0);
  }

  int getTableId() {
    return ReadRequestCodec.getTableId(bytes, 0);
  }

  int getId() {
    return ReadRequestCodec.getId(bytes, frameIndex);
  }

  long getPosition() {
    return ReadRequestCodec.getPosition(bytes, frameIndex);
  }

  int getTimeoutMs() {
    return ReadRequestCodec.getTimeoutMs(bytes, frameIndex);
  }

  int getKeyCount() {
    return ReadRequestCodec.getKeyCount(bytes, frameIndex);
  }

  /** Returns the current frame in a form that outlives the batch. */
  MultiReadCodec.MultiRead copyRead(Message.DefineTable definition) {
    List<String> keyColumns = definition.keyColumns();
    List<Key> keys = ReadRequestCodec.copyKeys(bytes, frameIndex);
    keys.replaceAll(key -> key.withColumnNames(keyColumns));
    return new MultiReadCodec.MultiRead(
        Token.endOf(getHistoryId(), getShard(), getPosition()),
        getTimeoutMs(),
        List.of(new ReadRequest(definition.table(), keyColumns, keys, false)));
  }
}
