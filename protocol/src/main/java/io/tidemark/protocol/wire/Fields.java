package io.tidemark.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.ByteReader;
import io.tidemark.protocol.row.EncodedValues;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;

/** The encodings of the field types that several frames share. */
final class Fields {
  private Fields() {}

  static void writeToken(ByteBuf output, Token token) {
    output
        .writeLong(token.historyId())
        .writeShort(token.shard())
        .writeLong(token.position())
        .writeInt(token.index());
  }

  static Token readToken(ByteBuf input) {
    return new Token(
        input.readLong(), input.readUnsignedShort(), input.readLong(), input.readInt());
  }

  static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[checkLength(input, input.readInt())];
    input.readBytes(bytes);
    return bytes;
  }

  static ByteBuf writeVarint(ByteBuf output, long value) {
    long remainingBits = value;
    for (; (remainingBits & ~0x7fL) != 0; remainingBits >>>= 7) {
      output.writeByte((int) remainingBits | 0x80);
    }
    return output.writeByte((int) remainingBits);
  }

  static void writeSignedVarint(ByteBuf output, long value) {
    writeVarint(output, (value << 1) ^ (value >> 63));
  }

  /** Writes a varint length and the bytes. */
  static void writeValues(ByteBuf output, EncodedValues values) {
    writeVarint(output, values.getLength())
        .writeBytes(values.getArray(), values.getOffset(), values.getLength());
  }

  /** Points {@code reader} at the readable bytes of a heap buffer, and returns it. */
  static ByteReader openReadableBytes(ByteReader reader, ByteBuf input) {
    return reader.setRange(
        input.array(), input.arrayOffset() + input.readerIndex(), input.readableBytes());
  }

  static void writeString(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(UTF_8));
  }

  static String readString(ByteBuf input) {
    return input.readCharSequence(checkLength(input, input.readInt()), UTF_8).toString();
  }

  static void writeTable(ByteBuf output, TableName table) {
    writeString(output, table.database());
    writeString(output, table.table());
  }

  static TableName readTable(ByteBuf input) {
    return new TableName(readString(input), readString(input));
  }

  /** Copies the key, because consumers keep keys in maps and a slice would retain its frame. */
  static Key readKey(ByteBuf input, TableSchema schema) {
    return Key.wrap(readBytes(input), schema.getPrimaryKeyNames());
  }

  static Row sliceRow(ByteBuf input, TableSchema schema, int length) {
    int offset = input.arrayOffset() + input.readerIndex();
    input.skipBytes(checkLength(input, length));
    return Row.wrap(schema, input.array(), offset, length);
  }

  /** Returns {@code length} if that many bytes remain, so no allocation can exceed its frame. */
  static int checkLength(ByteBuf input, int length) {
    if (length < 0 || length > input.readableBytes()) {
      throw createMalformedError(
          "field length " + length + " with " + input.readableBytes() + " bytes remaining");
    }
    return length;
  }

  static void checkConsumed(ByteBuf input) {
    if (input.isReadable()) {
      throw createMalformedError(input.readableBytes() + " trailing bytes");
    }
  }

  static TidemarkException createMalformedError(String reason) {
    return TidemarkException.of(ErrorCode.INVALID_REQUEST, "malformed frame: " + reason);
  }

  static TidemarkException createMalformedError(RuntimeException cause) {
    return TidemarkException.of(
        ErrorCode.INVALID_REQUEST, "malformed frame: " + cause.getMessage(), cause);
  }
}
