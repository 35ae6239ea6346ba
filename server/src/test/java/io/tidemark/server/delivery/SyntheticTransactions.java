package io.tidemark.server.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.TransactionAttributes;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.TestTransactions;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.zip.CRC32;

/** Builds binlog transactions for tables of {@code (id BIGINT PRIMARY KEY, note LONGTEXT)}. */
public final class SyntheticTransactions {
  /** The table whose rows have no table map, as in a malformed statement. */
  static final TableName UNMAPPED_TABLE = new TableName("shop", "unmapped");

  /** One inserted row. */
  public record Insert(TableName table, long id, String note) {}

  private SyntheticTransactions() {}

  public static BinlogTransaction createTransaction(
      long number, TransactionKind kind, String xid, List<Insert> inserts) {
    ByteBuf output = Unpooled.buffer();
    writeEvent(output, EventType.GTID, body -> writeGtid(body, number));
    for (Insert insert : inserts) {
      if (!insert.table().equals(UNMAPPED_TABLE)) {
        writeEvent(output, EventType.TABLE_MAP, body -> writeTableMap(body, insert.table()));
      }
      writeEvent(output, EventType.WRITE_ROWS, body -> writeRow(body, insert));
    }
    writeEvent(output, EventType.XID, body -> body.writeLongLE(number));
    byte[] bytes = ByteBufUtil.getBytes(output);
    Gtid gtid = new Gtid(TestTransactions.SERVER_UUID, number);
    List<TableName> tables = inserts.stream().map(Insert::table).distinct().toList();
    var attributes = new TransactionAttributes(tables, null, null, false);
    return new BinlogTransaction(
        new TransactionMetadata(gtid, kind, xid, number * 1000, bytes.length, attributes), bytes);
  }

  private static void writeGtid(ByteBuf body, long number) {
    UUID uuid = TestTransactions.SERVER_UUID;
    body.writeByte(0)
        .writeLong(uuid.getMostSignificantBits())
        .writeLong(uuid.getLeastSignificantBits());
    body.writeLongLE(number).writeZero(32); // The logical clock, commit time and size.
  }

  private static void writeTableMap(ByteBuf body, TableName table) {
    body.writeIntLE(table.hashCode()).writeZero(4);
    writeName(body, table.database()).writeByte(0);
    writeName(body, table.table()).writeByte(0);
    body.writeBytes(new byte[] {2, 8, (byte) 252}); // Column types.
    body.writeBytes(new byte[] {1, 4, 0}); // The size of the text's length, and nullability.
    body.writeBytes(new byte[] {1, 1, 0}); // Signedness.
    body.writeBytes(new byte[] {2, 1, 45}); // utf8mb4.
    body.writeBytes(new byte[] {8, 1, 0}); // Primary key.
    writeName(writeName(body.writeByte(4).writeByte(8), "id"), "note");
  }

  private static void writeRow(ByteBuf body, Insert insert) {
    body.writeIntLE(insert.table().hashCode()).writeZero(2);
    body.writeShortLE(1).writeShortLE(2); // End of statement, and no extra data.
    body.writeBytes(new byte[] {2, 3, 0}); // Column count, present columns and null columns.
    byte[] note = insert.note().getBytes(UTF_8);
    body.writeLongLE(insert.id()).writeIntLE(note.length).writeBytes(note);
  }

  private static ByteBuf writeName(ByteBuf body, String name) {
    return body.writeByte(name.length()).writeBytes(name.getBytes(UTF_8));
  }

  private static void writeEvent(ByteBuf output, int type, Consumer<ByteBuf> bodyWriter) {
    int startIndex = output.writerIndex();
    output.writeZero(BinlogEvent.HEADER_BYTES).setByte(startIndex + BinlogEvent.TYPE_OFFSET, type);
    bodyWriter.accept(output);
    int byteCount = output.writerIndex() - startIndex;
    output.setIntLE(startIndex + BinlogEvent.LENGTH_OFFSET, byteCount + BinlogEvent.CHECKSUM_BYTES);
    CRC32 checksum = new CRC32();
    checksum.update(output.nioBuffer(startIndex, byteCount));
    output.writeIntLE((int) checksum.getValue());
  }
}
