package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes READ frames and reads their fields in place, without allocation. Call {@link #checkFrame}
 * before any getter. Stateless and thread-safe.
 */
public final class ReadRequestCodec {
  /** The size of the length that precedes each key. */
  public static final int KEY_HEADER_BYTES = 2;

  private static final int HISTORY_ID_OFFSET = Frames.HEADER_BYTES;
  private static final int SHARD_OFFSET = HISTORY_ID_OFFSET + Long.BYTES;
  private static final int POSITION_OFFSET = SHARD_OFFSET + Short.BYTES;
  private static final int TIMEOUT_OFFSET = POSITION_OFFSET + Long.BYTES;
  static final int TABLE_ID_OFFSET = TIMEOUT_OFFSET + Integer.BYTES;
  private static final int KEY_COUNT_OFFSET = TABLE_ID_OFFSET + Short.BYTES;
  static final int MAX_UNSIGNED_SHORT = 0xffff;

  /** The offset of the first key's header from the start of the frame. */
  public static final int FIRST_KEY_OFFSET = KEY_COUNT_OFFSET + Short.BYTES;

  private static final VarHandle UNSIGNED_SHORT =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private ReadRequestCodec() {}

  /** Throws {@link ErrorCode#REQUEST_TOO_LARGE} unless {@code keys} fit in one frame. */
  public static void checkKeys(List<Key> keys) {
    measureKeys(TABLE_ID_OFFSET, keys);
  }

  /**
   * Checks the limits, and returns the size of a frame of {@code usedBytes} after {@link
   * #writeKeys}.
   */
  static long measureKeys(long usedBytes, List<Key> keys) {
    long frameBytes = usedBytes + FIRST_KEY_OFFSET - TABLE_ID_OFFSET;
    int largestKeyBytes = 0;
    for (Key key : keys) {
      frameBytes += KEY_HEADER_BYTES + key.getLength();
      largestKeyBytes = Math.max(largestKeyBytes, key.getLength());
    }
    if (frameBytes > Frames.MAX_REQUEST_BYTES
        || Math.max(keys.size(), largestKeyBytes) > MAX_UNSIGNED_SHORT) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "read of %d keys in %d bytes exceeds a limit: %d keys, %d bytes per key, %d bytes in all"
              .formatted(
                  keys.size(),
                  frameBytes,
                  MAX_UNSIGNED_SHORT,
                  MAX_UNSIGNED_SHORT,
                  Frames.MAX_REQUEST_BYTES));
    }
    return frameBytes;
  }

  /** Appends one complete frame. {@code keys} must have passed {@link #checkKeys}. */
  public static void writeRequest(
      ByteBuf output, int id, Token token, int timeoutMs, int tableId, List<Key> keys) {
    int frameIndex = Frames.beginFrame(output, FrameType.READ, id);
    writeTarget(output, token, timeoutMs);
    writeKeys(output, tableId, keys);
    Frames.endFrame(output, frameIndex);
  }

  static void writeTarget(ByteBuf output, Token token, int timeoutMs) {
    output.writeLong(token.historyId()).writeShort(token.shard()).writeLong(token.position());
    output.writeInt(timeoutMs);
  }

  static void writeKeys(ByteBuf output, int tableId, List<Key> keys) {
    output.writeShort(tableId).writeShort(keys.size());
    for (Key key : keys) {
      output
          .writeShort(key.getLength())
          .writeBytes(key.getArray(), key.getOffset(), key.getLength());
    }
  }

  /**
   * Throws {@link ErrorCode#INVALID_REQUEST} unless the frame's fields and keys fill it exactly.
   */
  public static void checkFrame(byte[] input, int frameIndex, int frameBytes) {
    if (frameBytes < FIRST_KEY_OFFSET || getPosition(input, frameIndex) < 0) {
      throw Fields.createMalformedError("READ is truncated or has a negative position");
    }
    int endIndex = frameIndex + frameBytes;
    int keyIndex = frameIndex + FIRST_KEY_OFFSET;
    int remainingKeyCount = getKeyCount(input, frameIndex);
    while (remainingKeyCount > 0 && keyIndex + KEY_HEADER_BYTES <= endIndex) {
      keyIndex += KEY_HEADER_BYTES + getKeyBytes(input, keyIndex);
      remainingKeyCount--;
    }
    if (remainingKeyCount != 0 || keyIndex != endIndex) {
      throw Fields.createMalformedError("the keys of a READ do not match its length");
    }
  }

  /**
   * Returns the length of the READ frame at {@code frameIndex}, after {@link #checkFrame}. Returns
   * 0 if the frame has another type or extends beyond {@code endIndex}.
   */
  public static int findFrame(byte[] input, int frameIndex, int endIndex) {
    if (endIndex - frameIndex < Frames.HEADER_BYTES
        || input[frameIndex + Frames.TYPE_OFFSET] != FrameType.READ) {
      return 0;
    }
    int frameBytes = getFrameBytes(input, frameIndex);
    if (Integer.toUnsignedLong(frameBytes) > endIndex - frameIndex) {
      return 0;
    }
    checkFrame(input, frameIndex, frameBytes);
    return frameBytes;
  }

  /** Returns the frame's length. */
  public static int getFrameBytes(byte[] input, int frameIndex) {
    return (int) INT.get(input, frameIndex);
  }

  /** Returns the request's id. */
  public static int getId(byte[] input, int frameIndex) {
    return (int) INT.get(input, frameIndex + Frames.ID_OFFSET);
  }

  /** Returns the history id of the request's token. */
  public static long getHistoryId(byte[] input, int frameIndex) {
    return (long) LONG.get(input, frameIndex + HISTORY_ID_OFFSET);
  }

  /** Returns the shard of the request's token. */
  public static int getShard(byte[] input, int frameIndex) {
    return (char) UNSIGNED_SHORT.get(input, frameIndex + SHARD_OFFSET);
  }

  /** Returns the position of the request's token. */
  public static long getPosition(byte[] input, int frameIndex) {
    return (long) LONG.get(input, frameIndex + POSITION_OFFSET);
  }

  /** Returns how long the request may wait for its position to become visible. */
  public static int getTimeoutMs(byte[] input, int frameIndex) {
    return (int) INT.get(input, frameIndex + TIMEOUT_OFFSET);
  }

  /** Returns the id that a {@link Message.DefineTable} bound. The caller validates it. */
  public static int getTableId(byte[] input, int frameIndex) {
    return (char) UNSIGNED_SHORT.get(input, frameIndex + TABLE_ID_OFFSET);
  }

  /** Returns the number of keys. */
  public static int getKeyCount(byte[] input, int frameIndex) {
    return (char) UNSIGNED_SHORT.get(input, frameIndex + KEY_COUNT_OFFSET);
  }

  /** Returns the length of the key whose header is at {@code keyIndex}. */
  public static int getKeyBytes(byte[] input, int keyIndex) {
    return (char) UNSIGNED_SHORT.get(input, keyIndex);
  }

  /** Copies the keys out of the frame. Their contents are untrusted and not validated. */
  public static List<Key> copyKeys(byte[] input, int frameIndex) {
    int keyCount = getKeyCount(input, frameIndex);
    List<Key> keys = new ArrayList<>(keyCount);
    int keyIndex = frameIndex + FIRST_KEY_OFFSET;
    for (int i = 0; i < keyCount; i++) {
      byte[] bytes = new byte[getKeyBytes(input, keyIndex)];
      System.arraycopy(input, keyIndex + KEY_HEADER_BYTES, bytes, 0, bytes.length);
      keys.add(Key.wrap(bytes, 0, bytes.length));
      keyIndex += KEY_HEADER_BYTES + bytes.length;
    }
    return keys;
  }
}
