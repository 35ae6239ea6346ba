package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.wire.ReadBatchReader;
import io.tidemark.protocol.wire.ReadBatchWriter;
import io.tidemark.protocol.wire.ReadRequestCodec;

/**
 * Decodes a copy of READ frames, or of one READ_BATCH frame, into one {@link ReadRun} at a time.
 * Its methods throw if a frame is malformed. Reusable, and not thread-safe.
 */
final class ReadFrames {
  /** Holds a READ_BATCH frame unless its last read is large. A larger frame needs its own copy. */
  static final int CAPACITY_BYTES = 2 * ReadBatchWriter.TARGET_FRAME_BYTES;

  /** About 50 READ frames of one key. */
  private static final int READ_FRAMES_BYTES = 2 << 10;

  final ReadRun run = new ReadRun();

  private final ReadBatchReader batch = new ReadBatchReader();
  private final byte[] bytes;
  private boolean hasBatchRead;

  ReadFrames(int capacityBytes) {
    bytes = new byte[capacityBytes];
  }

  /** Loads the run that starts with the complete READ frame at the reader index. */
  void loadReadFrames(ByteBuf input, int firstFrameBytes) {
    int byteCount = Math.min(Math.max(firstFrameBytes, READ_FRAMES_BYTES), input.readableBytes());
    input.getBytes(input.readerIndex(), bytes, 0, byteCount);
    int frameIndex = 0;
    int frameBytes;
    while ((frameBytes = ReadRequestCodec.findFrame(bytes, frameIndex, byteCount)) > 0
        && run.trySelectTable(
            ReadRequestCodec.getHistoryId(bytes, frameIndex),
            ReadRequestCodec.getShard(bytes, frameIndex),
            ReadRequestCodec.getTableId(bytes, frameIndex))) {
      run.addRead(
          ReadRequestCodec.getId(bytes, frameIndex),
          ReadRequestCodec.getPosition(bytes, frameIndex),
          ReadRequestCodec.getTimeoutMs(bytes, frameIndex),
          /* heldFingerprint= */ 0,
          ReadRequestCodec.getKeyCount(bytes, frameIndex));
      int keyIndex = frameIndex + ReadRequestCodec.FIRST_KEY_OFFSET;
      frameIndex += frameBytes;
      while (keyIndex < frameIndex) {
        int keyBytes = ReadRequestCodec.getKeyBytes(bytes, keyIndex);
        keyIndex += ReadRequestCodec.KEY_HEADER_BYTES;
        run.addKey(bytes, keyIndex, keyBytes, ReadBatchReader.NOT_HELD, 0);
        keyIndex += keyBytes;
      }
    }
  }

  /** Returns the total length of the READ frames that the run has consumed. */
  int countConsumedBytes() {
    int byteCount = 0;
    for (int count = run.getConsumedCount(); count > 0; count--) {
      byteCount += ReadRequestCodec.getFrameBytes(bytes, byteCount);
    }
    return byteCount;
  }

  /** Opens the complete READ_BATCH frame at the reader index, after {@code skippedCount} reads. */
  void openBatch(ByteBuf input, int frameBytes, int skippedCount) {
    input.getBytes(input.readerIndex(), bytes, 0, frameBytes);
    batch.openFrame(bytes, frameBytes);
    hasBatchRead = batch.nextRead();
    for (int count = skippedCount; count > 0; count--) {
      for (int keyCount = batch.getKeyCount(); keyCount > 0; keyCount--) {
        batch.nextKey();
      }
      hasBatchRead = batch.nextRead();
    }
  }

  /** Returns whether the open frame has a read that is not consumed. */
  boolean hasRemainingReads() {
    return hasBatchRead || !run.isConsumed();
  }

  /** Replaces the consumed run by the open frame's next one. */
  void loadBatchRun() {
    run.clear();
    while (hasBatchRead
        && run.trySelectTable(batch.getHistoryId(), batch.getShard(), batch.getTableId())) {
      run.addRead(
          batch.getId(),
          batch.getPosition(),
          batch.getTimeoutMs(),
          batch.getHeldFingerprint(),
          batch.getKeyCount());
      for (int keyCount = batch.getKeyCount(); keyCount > 0; keyCount--) {
        batch.nextKey();
        run.addKey(
            bytes,
            batch.getKeyOffset(),
            batch.getKeyLength(),
            batch.getHeldPosition(),
            batch.getHeldEventIndex());
      }
      hasBatchRead = batch.nextRead();
    }
  }
}
