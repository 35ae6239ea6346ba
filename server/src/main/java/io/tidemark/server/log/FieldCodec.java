package io.tidemark.server.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.mysql.binlog.TransactionInfo;
import io.tidemark.mysql.binlog.TransactionKind;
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

  static void writeInfo(ByteBuf output, TransactionInfo info) {
    Gtid gtid = info.gtid();
    output.writeLong(gtid.uuid().getMostSignificantBits());
    output.writeLong(gtid.uuid().getLeastSignificantBits());
    writeName(output, gtid.tag());
    output.writeLong(gtid.number()).writeByte(KINDS.indexOf(info.kind()));
    writeName(output, Objects.requireNonNullElse(info.xid(), ""));
    output.writeLong(info.commitTimeMicros()).writeLong(info.sizeBytes());
  }

  static TransactionInfo readInfo(ByteBuf input) {
    Gtid gtid =
        new Gtid(new UUID(input.readLong(), input.readLong()), readName(input), input.readLong());
    TransactionKind kind = KINDS.get(input.readByte());
    String xid = readName(input);
    return new TransactionInfo(
        gtid, kind, xid.isEmpty() ? null : xid, input.readLong(), input.readLong());
  }

  static void writeGenesis(ByteBuf output, Genesis genesis) {
    output.writeLong(genesis.historyId());
    writeGtidSet(output, genesis.baseGtidSet());
    output.writeBoolean(genesis.hasBaseData());
    writeBytes(output, genesis.catalog().toByteArray());
  }

  static Genesis readGenesis(ByteBuf input, Function<byte[], Catalog> catalogDecoder) {
    return new Genesis(
        input.readLong(),
        readGtidSet(input),
        input.readBoolean(),
        catalogDecoder.apply(readBytes(input)));
  }
}
