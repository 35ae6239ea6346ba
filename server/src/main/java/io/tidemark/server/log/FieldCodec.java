package io.tidemark.server.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.mysql.binlog.TransactionAttributes;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;

/** The encodings of the fields that entries and checkpoints share. */
final class FieldCodec {
  /** The stored code of a kind is its index here, so this list may only be appended to. */
  private static final List<TransactionKind> KINDS =
      List.of(
          TransactionKind.ROWS,
          TransactionKind.DDL,
          TransactionKind.XA_PREPARE,
          TransactionKind.XA_COMMIT,
          TransactionKind.XA_ROLLBACK);

  /** Set in the code of a kind if attributes follow the metadata, which needs format version 2. */
  private static final int HAS_ATTRIBUTES_FLAG = 0x80;

  private FieldCodec() {}

  static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  static byte[] readBytes(ByteBuf input) {
    return ByteBufUtil.getBytes(input.readSlice(input.readInt()));
  }

  static void writeName(ByteBuf output, String name) {
    output.writeShort(ByteBufUtil.utf8Bytes(name)).writeCharSequence(name, UTF_8);
  }

  static String readName(ByteBuf input) {
    return input.readCharSequence(input.readUnsignedShort(), UTF_8).toString();
  }

  static void writeGtidSet(ByteBuf output, GtidSet gtidSet) {
    writeBytes(output, gtidSet.encode());
  }

  static GtidSet readGtidSet(ByteBuf input) {
    return GtidSet.decode(ByteBuffer.wrap(readBytes(input)));
  }

  static void writeGtid(ByteBuf output, Gtid gtid) {
    output.writeLong(gtid.uuid().getMostSignificantBits());
    output.writeLong(gtid.uuid().getLeastSignificantBits());
    writeName(output, gtid.tag());
    output.writeLong(gtid.number());
  }

  static Gtid readGtid(ByteBuf input) {
    return new Gtid(
        new UUID(input.readLong(), input.readLong()), readName(input), input.readLong());
  }

  static boolean hasAttributes(TransactionMetadata info) {
    return !info.attributes().equals(TransactionAttributes.NONE);
  }

  static void writeInfo(ByteBuf output, TransactionMetadata info) {
    writeGtid(output, info.gtid());
    output.writeByte(KINDS.indexOf(info.kind()) | (hasAttributes(info) ? HAS_ATTRIBUTES_FLAG : 0));
    writeName(output, Objects.requireNonNullElse(info.xid(), ""));
    output.writeLong(info.commitTimeMicros()).writeLong(info.sizeBytes());
    if (hasAttributes(info)) {
      AttributeCodec.writeAttributes(output, info.attributes());
    }
  }

  static TransactionMetadata readInfo(ByteBuf input) {
    Gtid gtid = readGtid(input);
    int kindCode = input.readUnsignedByte();
    String xid = readName(input);
    return new TransactionMetadata(
        gtid,
        KINDS.get(kindCode & ~HAS_ATTRIBUTES_FLAG),
        xid.isEmpty() ? null : xid,
        input.readLong(),
        input.readLong(),
        (kindCode & HAS_ATTRIBUTES_FLAG) == 0
            ? TransactionAttributes.NONE
            : AttributeCodec.readAttributes(input));
  }

  static void writeGenesis(ByteBuf output, Genesis genesis) {
    output.writeLong(genesis.historyId());
    writeGtidSet(output, genesis.baseGtidSet());
    output.writeBoolean(genesis.hasBaseData());
    // A genesis can precede the negotiation of format version 2.
    writeBytes(output, genesis.catalog().withoutTableDefinitions().toByteArray());
  }

  static Genesis readGenesis(ByteBuf input, Function<byte[], Catalog> catalogDecoder) {
    return new Genesis(
        input.readLong(),
        readGtidSet(input),
        input.readBoolean(),
        catalogDecoder.apply(readBytes(input)));
  }
}
