package io.tidemark.mysql.replication;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.EventType;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.StringJoiner;
import java.util.zip.CRC32;

/** Lists and recreates the prepared XA transactions of a server. Stateless. */
public final class PreparedXaTransactions {
  private static final int ROWS_FLAGS_OFFSET = BinlogEvent.HEADER_BYTES + 6;
  private static final byte STATEMENT_END_FLAG = 1;

  private PreparedXaTransactions() {}

  /** Returns a mutable set of the prepared transactions' xids, spelled as in the binlog. */
  public static Set<String> readXids(Connection connection) throws SQLException {
    Set<String> xids = new HashSet<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("XA RECOVER")) {
      while (result.next()) {
        byte[] data = result.getBytes("data");
        int globalIdLength = result.getInt("gtrid_length");
        xids.add(
            "X'%s',X'%s',%s"
                .formatted(
                    HexFormat.of().formatHex(data, 0, globalIdLength),
                    HexFormat.of().formatHex(data, globalIdLength, data.length),
                    result.getString("formatID")));
      }
    }
    return xids;
  }

  /** Applies the row changes in {@code events} and leaves them prepared under {@code xid}. */
  public static void prepareTransaction(Connection connection, String xid, BinlogEventReader events)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      executeEvents(
          statement,
          encodeEvent(
              FeedEventWriter.createHeader(EventType.FORMAT_DESCRIPTION),
              ByteBuffer.wrap(FeedEventWriter.encodeFormatDescription())));
      // A format description leaves gtid_next undetermined.
      statement.execute("SET gtid_next = AUTOMATIC");
      // Gap locks, which the original may not have taken, could block another prepared transaction.
      statement.execute("SET SESSION transaction_isolation = 'READ-COMMITTED'");
      statement.execute("XA START " + xid);
      executeRows(statement, events);
      statement.execute("XA END " + xid);
      statement.execute("XA PREPARE " + xid);
    }
  }

  /**
   * Makes each rows event a statement of its own, so that memory does not grow with their count.
   */
  private static void executeRows(Statement statement, BinlogEventReader events)
      throws SQLException {
    ByteArrayOutputStream tableMaps = new ByteArrayOutputStream();
    boolean hasRows = false;
    for (BinlogEvent event = events.next(); event != null; event = events.next()) {
      if (event.getType() == EventType.TABLE_MAP) {
        if (hasRows) {
          tableMaps.reset();
          hasRows = false;
        }
        tableMaps.writeBytes(encodeEvent(event.copyHeader(), event.getBody()));
      } else if (EventType.isRows(event.getType())) {
        hasRows = true;
        executeEvents(
            statement, tableMaps.toByteArray(), encodeEvent(event.copyHeader(), event.getBody()));
      }
    }
  }

  private static byte[] encodeEvent(byte[] header, ByteBuffer body) {
    ByteBuffer event =
        PacketWriter.allocatePayload(header.length + body.remaining() + BinlogEvent.CHECKSUM_BYTES);
    event.put(header).put(body).putInt(BinlogEvent.LENGTH_OFFSET, event.capacity());
    if (EventType.isRows(header[BinlogEvent.TYPE_OFFSET])) {
      event.put(ROWS_FLAGS_OFFSET, (byte) (event.get(ROWS_FLAGS_OFFSET) | STATEMENT_END_FLAG));
    }
    CRC32 crc = new CRC32();
    crc.update(event.array(), event.arrayOffset(), event.position());
    event.putInt((int) crc.getValue());
    return event.array();
  }

  private static void executeEvents(Statement statement, byte[]... events) throws SQLException {
    StringJoiner sql = new StringJoiner("\n", "BINLOG '", "'");
    for (byte[] event : events) {
      sql.add(Base64.getEncoder().encodeToString(event));
    }
    statement.execute(sql.toString());
  }
}
