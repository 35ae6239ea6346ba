package io.tidemark.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.ReadRequestCodec;
import io.tidemark.server.read.GatedRequest;
import io.tidemark.server.read.ReadDispatcher;
import io.tidemark.server.read.RowSet;
import io.tidemark.server.read.ShardReader;
import io.tidemark.server.security.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the READ frames of one connection. Confined to its event loop. */
final class ConnectionReads {
  private static final int MAX_IDENTIFIER_LENGTH = 64;

  private final class WaitingRead extends GatedRequest.Read {
    private final int id;
    private final ShardReader reader;

    WaitingRead(
        int id, ShardReader reader, long position, int timeoutMs, TableName table, List<Key> keys) {
      super(ConnectionReads.this.principal, position, timeoutMs, table, keys);
      this.id = id;
      this.reader = reader;
    }

    @Override
    protected void onRows(RowSet rows) {
      try {
        connection.sendRows(id, rows);
      } catch (TidemarkException e) {
        onFailure(e);
      }
    }

    @Override
    protected void onFailure(TidemarkException error) {
      failRead(id, reader, error);
    }

    boolean isConnectionClosed() {
      return connection.isClosed();
    }
  }

  private final ClientConnection connection;
  private final ConnectionGroup group;
  private final Principal principal;
  private final IntObjectMap<TableName> tablesById = new IntObjectHashMap<>();

  ConnectionReads(ClientConnection connection, ConnectionGroup group, Principal principal) {
    this.connection = connection;
    this.group = group;
    this.principal = principal;
  }

  /** Returns whether {@code request} came from a connection that has closed. */
  static boolean isAbandoned(GatedRequest request) {
    return request instanceof WaitingRead read && read.isConnectionClosed();
  }

  /**
   * Binds a table id. A name that is too long for MySQL stays too long, but takes little memory.
   */
  void defineTable(Message.DefineTable definition) {
    TableName name = definition.table();
    tablesById.put(
        definition.tableId(),
        new TableName(truncateIdentifier(name.database()), truncateIdentifier(name.table())));
  }

  /** Answers the frame at {@code frameIndex}. Throws only if the frame is malformed. */
  void handleRead(ByteBuf input, int frameIndex, int frameBytes) {
    ReadRequestCodec.checkFrame(input, frameIndex, frameBytes);
    int id = Frames.getId(input, frameIndex);
    ShardReader reader = null;
    try {
      int shard = ReadRequestCodec.getShard(input, frameIndex);
      ReadDispatcher dispatcher = group.getDispatcher(shard);
      reader = dispatcher.getReader();
      TableName table = getTable(ReadRequestCodec.getTableId(input, frameIndex));
      reader.checkToken(ReadRequestCodec.getHistoryId(input, frameIndex), shard);
      reader.admitRead(ReadRequestCodec.getKeyCount(input, frameIndex));
      long position = ReadRequestCodec.getPosition(input, frameIndex);
      Key key = ReadRequestCodec.copyOnlyKey(input, frameIndex, group.keyArray);
      if (key != null && reader.tryReadRow(position, table, key, group.cachedRow)) {
        connection.sendRow(id, group.cachedRow);
        return;
      }
      List<Key> keys = ReadRequestCodec.copyKeys(input, frameIndex);
      RowSet rows = reader.tryRead(position, table, keys);
      if (rows != null) {
        connection.sendRows(id, rows);
      } else {
        int timeoutMs = ReadRequestCodec.getTimeoutMs(input, frameIndex);
        dispatcher.submitRequest(new WaitingRead(id, reader, position, timeoutMs, table, keys));
      }
    } catch (TidemarkException e) {
      failRead(id, reader, e);
    }
  }

  private void failRead(int id, @Nullable ShardReader reader, TidemarkException error) {
    if (reader != null && !connection.isClosed()) {
      reader.recordFailure(error);
    }
    connection.sendFailure(id, error);
  }

  private TableName getTable(int tableId) {
    TableName table = tablesById.get(tableId);
    if (table == null) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST, "table id " + tableId + " is not defined");
    }
    ShardReader.checkPermission(principal, table);
    return table;
  }

  private static String truncateIdentifier(String identifier) {
    return identifier.length() <= MAX_IDENTIFIER_LENGTH
        ? identifier
        : identifier.substring(0, MAX_IDENTIFIER_LENGTH) + "...";
  }
}
