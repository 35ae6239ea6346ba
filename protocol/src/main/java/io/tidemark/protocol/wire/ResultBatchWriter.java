package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one connection's small read results as RESULT_BATCH frames. Each result states only how
 * it differs from the previous one, so an unchanged row usually takes one byte. Not thread-safe.
 */
public final class ResultBatchWriter {
  /** A larger result needs a READ_RESULT frame, which a client can refuse by itself. */
  public static final int MAX_RESULT_BYTES = 8 << 10;

  /** A frame that has reached this size takes no further result. */
  private static final int TARGET_FRAME_BYTES = 8 << 10;

  static final int IS_CACHEABLE = 0x01;
  static final int HAS_ID = 0x02;
  static final int HAS_POSITION = 0x04;
  static final int HAS_ROWS = 0x08;
  static final int HAS_FINGERPRINT = 0x10;

  // The header of a row is one of the markers, or its length plus FIRST_LENGTH.
  static final int ABSENT_ROW = 0;
  static final int UNCHANGED_ROW = 1;
  static final int FIRST_LENGTH = 2;

  private static final int NO_FRAME = -1;

  private int frameIndex;
  private int frameEndIndex = NO_FRAME;

  // The fields of the previous result.
  private int id;
  private long position;
  private long fingerprint;

  /** Ends the frame. Call it before anything else is written to the connection. */
  public void endFrame() {
    frameEndIndex = NO_FRAME;
  }

  /** Appends the complete result of a read of one key, whose held row is current. */
  public void writeUnchangedResult(
      ByteBuf output, int resultId, long resultPosition, boolean isCacheable) {
    continueFrame(output, resultId);
    writeHeader(output, isCacheable ? IS_CACHEABLE : 0, resultId, resultPosition);
    endResult(output);
  }

  /** Starts a result, which continues with {@code rowCount} rows and {@link #endResult}. */
  public void beginResult(
      ByteBuf output,
      int resultId,
      long resultPosition,
      long schemaFingerprint,
      boolean isCacheable,
      int rowCount) {
    continueFrame(output, resultId);
    boolean isNewSchema = schemaFingerprint != fingerprint;
    int flags = HAS_ROWS | (isCacheable ? IS_CACHEABLE : 0) | (isNewSchema ? HAS_FINGERPRINT : 0);
    writeHeader(output, flags, resultId, resultPosition);
    if (isNewSchema) {
      output.writeLong(schemaFingerprint);
      fingerprint = schemaFingerprint;
    }
    Fields.writeVarint(output, rowCount);
  }

  /** Appends a row from its canonical bytes, or the marker of an absent row for null. */
  public static void writeRow(ByteBuf output, byte @Nullable [] array, int offset, int length) {
    if (array == null) {
      output.writeByte(ABSENT_ROW);
    } else {
      Fields.writeVarint(output, (long) FIRST_LENGTH + length).writeBytes(array, offset, length);
    }
  }

  /** Appends the marker of a row that the client holds. */
  public static void writeUnchangedRow(ByteBuf output) {
    output.writeByte(UNCHANGED_ROW);
  }

  /** Completes the frame, which the next result can still extend. */
  public void endResult(ByteBuf output) {
    frameEndIndex = output.writerIndex();
    output.setInt(frameIndex, frameEndIndex - frameIndex);
  }

  private void continueFrame(ByteBuf output, int resultId) {
    // The buffer is a new one after the connection has sent the frame.
    if (output.writerIndex() != frameEndIndex || frameEndIndex - frameIndex >= TARGET_FRAME_BYTES) {
      frameIndex = Frames.beginFrame(output, FrameType.RESULT_BATCH, resultId);
      id = resultId - 1;
      position = 0;
      fingerprint = 0;
    }
  }

  private void writeHeader(ByteBuf output, int flags, int resultId, long resultPosition) {
    int idGap = resultId - id - 1;
    output.writeByte(
        flags | (idGap == 0 ? 0 : HAS_ID) | (resultPosition == position ? 0 : HAS_POSITION));
    if (idGap != 0) {
      Fields.writeSignedVarint(output, idGap);
    }
    if (resultPosition != position) {
      Fields.writeSignedVarint(output, resultPosition - position);
    }
    id = resultId;
    position = resultPosition;
  }
}
