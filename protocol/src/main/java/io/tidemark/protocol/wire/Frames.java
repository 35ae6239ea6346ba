package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;

/**
 * The frame header: a 32-bit length that includes the header, a {@link FrameType} byte, and the
 * 32-bit id of a request or subscription. Integers are big-endian. Frames are independent, and a
 * batch is any number of them in one socket write. Stateless and thread-safe.
 */
public final class Frames {
  /** The version of the binary protocol. */
  public static final int PROTOCOL_VERSION = 1;

  /** The size of the header. */
  public static final int HEADER_BYTES = 9;

  /** The id of frames that concern the whole connection. */
  public static final int CONNECTION_ID = 0;

  /** The largest frame that a server accepts before authentication. */
  public static final int MAX_HELLO_BYTES = 4096;

  /** The largest frame that a server accepts. */
  public static final int MAX_REQUEST_BYTES = 1 << 20;

  /** The largest frame that a client accepts. It equals MySQL's largest packet. */
  public static final int MAX_RESPONSE_BYTES = 1 << 30;

  static final int TYPE_OFFSET = Integer.BYTES;
  static final int ID_OFFSET = TYPE_OFFSET + 1;

  private Frames() {}

  /** Writes a header without its length and returns the index to pass to {@link #endFrame}. */
  public static int beginFrame(ByteBuf output, byte type, int id) {
    int frameIndex = output.writerIndex();
    output.writeInt(0).writeByte(type).writeInt(id);
    return frameIndex;
  }

  /** Sets the length of a frame that ends at the writer index. */
  public static void endFrame(ByteBuf output, int frameIndex) {
    endFrame(output, frameIndex, 0);
  }

  /** Sets the length of a frame whose last {@code externalBytes} follow in other buffers. */
  public static void endFrame(ByteBuf output, int frameIndex, int externalBytes) {
    long frameBytes = (long) output.writerIndex() - frameIndex + externalBytes;
    checkMaximum(frameBytes, MAX_RESPONSE_BYTES);
    output.setInt(frameIndex, (int) frameBytes);
  }

  /**
   * Returns the length of the frame at {@code frameIndex}, whose header must be readable.
   *
   * @throws TidemarkException if it is less than the header or more than {@code maxFrameBytes}
   */
  public static int getFrameBytes(ByteBuf input, int frameIndex, int maxFrameBytes) {
    long frameBytes = input.getUnsignedInt(frameIndex);
    if (frameBytes < HEADER_BYTES) {
      throw Fields.createMalformedError("length " + frameBytes + " is less than the header");
    }
    checkMaximum(frameBytes, maxFrameBytes);
    return (int) frameBytes;
  }

  /** Returns the {@link FrameType} of the frame at {@code frameIndex}. */
  public static byte getType(ByteBuf input, int frameIndex) {
    return input.getByte(frameIndex + TYPE_OFFSET);
  }

  /** Returns the request or subscription id of the frame at {@code frameIndex}. */
  public static int getId(ByteBuf input, int frameIndex) {
    return input.getInt(frameIndex + ID_OFFSET);
  }

  static void checkMaximum(long frameBytes, int maxFrameBytes) {
    if (frameBytes > maxFrameBytes) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "frame of " + frameBytes + " bytes exceeds the limit of " + maxFrameBytes + " bytes");
    }
  }
}
