package io.tidemark.protocol;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * An order-preserving text format: a prefix that names the type and its version, then the payload
 * and its CRC-32C in lower-case hexadecimal.
 */
record ChecksummedText(String prefix, String typeName) {
  String encode(int payloadBytes, Consumer<ByteBuffer> payloadWriter) {
    ByteBuffer buffer = ByteBuffer.wrap(new byte[payloadBytes + Integer.BYTES]);
    payloadWriter.accept(buffer);
    buffer.putInt(computeChecksum(buffer.array(), payloadBytes));
    return prefix + HexFormat.of().formatHex(buffer.array());
  }

  <T> T decode(String text, Function<ByteBuffer, T> payloadReader) {
    if (!text.startsWith(prefix)) {
      throw createError("it does not start with '" + prefix + "'");
    }
    if (!text.equals(text.toLowerCase(Locale.ROOT))) {
      throw createError("it contains upper-case characters");
    }
    try {
      byte[] bytes = HexFormat.of().parseHex(text, prefix.length(), text.length());
      int payloadBytes = bytes.length - Integer.BYTES;
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      if (payloadBytes < 0 || buffer.getInt(payloadBytes) != computeChecksum(bytes, payloadBytes)) {
        throw createError("its checksum does not match");
      }
      T value = payloadReader.apply(buffer.limit(payloadBytes));
      if (buffer.hasRemaining()) {
        throw createError("it has " + buffer.remaining() + " trailing bytes");
      }
      return value;
    } catch (IllegalArgumentException | BufferUnderflowException e) {
      throw createError("it is truncated or contains invalid characters");
    }
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private TidemarkException createError(String reason) {
    return TidemarkException.of(ErrorCode.INVALID_TOKEN, "malformed " + typeName + ": " + reason);
  }
}
