package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.cache.EncodedRows;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.read.GatedRequest;
import io.tidemark.server.read.ReadBatch;
import io.tidemark.server.read.ReadDispatcher;
import io.tidemark.server.read.ShardReader;
import io.tidemark.server.security.Principal;
import org.jspecify.annotations.Nullable;

/** Answers the READ frames of one connection. Confined to its event loop. */
final class ConnectionReads {
  private static final int MAX_IDENTIFIER_LENGTH = 64;

  private final class WaitingRead extends GatedRequest.Read {
    private final int id;
    private final ShardReader reader;
    private final long currentHistoryId;
    private final boolean hasEarlierHistory;

    WaitingRead(
        ReadFrames frames,
        ShardReader reader,
        Message.DefineTable definition,
        long currentHistoryId) {
      super(
          ConnectionReads.this.principal,
          frames.getPosition(),
          frames.getTimeoutMs(),
          definition.table(),
          frames.copyKeys(definition.keyColumns()));
      this.id = frames.getId();
      this.reader = reader;
      this.currentHistoryId = currentHistoryId;
      this.hasEarlierHistory = frames.getHistoryId() != currentHistoryId;
    }

    @Override
    protected void onRows(RowSet rows) {
      try {
        reader.checkNoForkSince(currentHistoryId);
        if (hasEarlierHistory) {
          // A READ_RESULT has no history id, so this notice gives that of its position.
          connection.sendMessage(
              new Message.WaitResult(
                  Frames.CONNECTION_ID, reader.createToken(rows.position()), ""));
        }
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
  private final IntObjectMap<Message.DefineTable> tablesById = new IntObjectHashMap<>();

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
        new Message.DefineTable(
            definition.tableId(),
            new TableName(truncateIdentifier(name.database()), truncateIdentifier(name.table())),
            definition.keyColumns(),
            definition.isWhere()));
  }

  /**
   * Answers the complete READ frame at the reader index, and those after it that can share its
   * cache lookup. Returns their total length. Throws only if a frame is malformed.
   */
  int handleReads(ByteBuf input, int firstFrameBytes) {
    ReadFrames frames =
        firstFrameBytes <= ReadFrames.BATCH_BYTES
            ? group.readFrames
            : new ReadFrames(firstFrameBytes);
    try {
      frames.loadBatch(input);
      answerBatch(frames);
      return frames.getConsumedBytes();
    } finally {
      frames.lookup.clear();
    }
  }

  /** Consumes at least one frame, and stops early if the output is congested. */
  private void answerBatch(ReadFrames frames) {
    ShardReader reader = null;
    ReadDispatcher dispatcher;
    long currentHistoryId;
    Message.DefineTable definition;
    try {
      dispatcher = group.getDispatcher(frames.getShard());
      reader = dispatcher.getReader();
      definition = getDefinition(frames.getTableId());
      currentHistoryId = reader.checkShard(frames.getShard());
    } catch (TidemarkException e) {
      do {
        failRead(frames.getId(), reader, e);
      } while (frames.consumeFrame() && !connection.checkCongestion());
      return;
    }
    frames.lookup.setKeyColumns(definition.keyColumns());
    try (ReadBatch batch = new ReadBatch(reader, definition.table(), frames.lookup)) {
      do {
        answerRead(frames, batch, definition, dispatcher, currentHistoryId);
      } while (frames.consumeFrame() && !connection.checkCongestion());
    }
  }

  private void answerRead(
      ReadFrames frames,
      ReadBatch batch,
      Message.DefineTable definition,
      ReadDispatcher dispatcher,
      long currentHistoryId) {
    ShardReader reader = dispatcher.getReader();
    try {
      int keyCount = frames.getKeyCount();
      reader.admitRead(keyCount);
      if (frames.getHistoryId() != currentHistoryId) {
        submitEarlierRead(
            frames, new WaitingRead(frames, reader, definition, currentHistoryId), dispatcher);
        return;
      }
      EncodedRows rows = batch.tryRead(frames.getPosition(), frames.getFirstKeyIndex(), keyCount);
      if (rows != null) {
        connection.sendRows(frames.getId(), rows);
      } else {
        dispatcher.submitRequest(new WaitingRead(frames, reader, definition, currentHistoryId));
      }
    } catch (TidemarkException e) {
      failRead(frames.getId(), reader, e);
    }
  }

  /** Submits a read whose token is not of the current history, once that token proves valid. */
  private void submitEarlierRead(ReadFrames frames, WaitingRead read, ReadDispatcher dispatcher) {
    if (dispatcher.getReader().verifyToken(frames.getHistoryId(), frames.getPosition())) {
      dispatcher.submitRequest(read);
      return;
    }
    Token token =
        Token.endOf(frames.getHistoryId(), frames.getShard(), Math.max(0, frames.getPosition()));
    group
        .getShard(token.shard())
        .waits()
        .awaitToken(
            principal, new Message.WaitForToken(frames.getId(), token, frames.getTimeoutMs()))
        .whenComplete(
            (unused, failure) ->
                group.executeTask(
                    () -> {
                      if (failure == null) {
                        dispatcher.submitRequest(read);
                      } else {
                        connection.sendFailure(read.id, failure);
                      }
                    }));
  }

  private void failRead(int id, @Nullable ShardReader reader, TidemarkException error) {
    if (reader != null && !connection.isClosed()) {
      reader.recordFailure(error);
    }
    connection.sendFailure(id, error);
  }

  private Message.DefineTable getDefinition(int tableId) {
    Message.DefineTable definition = tablesById.get(tableId);
    if (definition == null) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST, "table id " + tableId + " is not defined");
    }
    ShardReader.checkPermission(principal, definition.table());
    return definition;
  }

  private static String truncateIdentifier(String identifier) {
    return identifier.length() <= MAX_IDENTIFIER_LENGTH
        ? identifier
        : identifier.substring(0, MAX_IDENTIFIER_LENGTH) + "...";
  }
}
