package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.admission.KeyUsage;
import io.tidemark.server.cache.EncodedRows;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.read.GatedRequest;
import io.tidemark.server.read.ReadBatch;
import io.tidemark.server.read.ReadDispatcher;
import io.tidemark.server.read.ShardReader;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the reads of one connection. Confined to its event loop. */
final class ConnectionReads {
  private static final int MAX_IDENTIFIER_LENGTH = 64;

  private final class WaitingRead extends GatedRequest.Read {
    private final int id;
    private final byte frameType;
    private final Token token;
    private final int waitTimeoutMs;
    private final List<ReadRequest> clientRequests;
    private final ShardReader reader;
    private final long currentHistoryId;
    private final List<HeldRows> heldRows;
    private boolean isCounted;

    WaitingRead(
        int id,
        byte frameType,
        MultiReadCodec.MultiRead read,
        ShardReader reader,
        long currentHistoryId) {
      super(
          ConnectionReads.this.principal,
          read.token().position(),
          read.timeoutMs(),
          ReadRequest.removeColumns(read.requests()));
      this.clientRequests = read.requests();
      this.id = id;
      this.frameType = frameType;
      this.token = read.token();
      this.waitTimeoutMs = read.timeoutMs();
      this.reader = reader;
      this.currentHistoryId = currentHistoryId;
      this.heldRows = HeldRows.listByRequest(read, currentHistoryId);
    }

    @Override
    protected void onRows(List<RowSet> wholeRows) {
      uncountRead();
      try {
        reader.checkNoForkSince(currentHistoryId);
        List<RowSet> results =
            ProjectedRows.projectResults(clientRequests, wholeRows, group.context.memory());
        if (frameType == FrameType.MULTI_READ) {
          connection.sendResults(id, currentHistoryId, results, heldRows);
          return;
        }
        RowSet rows = results.get(0);
        if (token.historyId() != currentHistoryId) {
          // A READ_RESULT has no history id, so this notice gives that of its position.
          connection.sendMessage(
              new Message.WaitResult(
                  Frames.CONNECTION_ID, reader.createToken(rows.position()), ""));
        }
        connection.sendRows(id, rows, heldRows.get(0));
      } catch (TidemarkException e) {
        onFailure(e);
      }
    }

    @Override
    protected void onFailure(TidemarkException error) {
      uncountRead();
      failRead(id, reader, error);
    }

    /** A read ahead of the cache costs nothing while it waits, and is no read-back. */
    void submitTo(ReadDispatcher dispatcher) {
      isCounted = token.position() <= reader.getCachePosition();
      if (isCounted) {
        unansweredReads.addRead(token.shard());
      }
      dispatcher.submitRequest(this);
    }

    private void uncountRead() {
      if (isCounted) {
        isCounted = false;
        unansweredReads.removeRead(token.shard());
      }
    }

    boolean isConnectionClosed() {
      return connection.isClosed();
    }
  }

  /** The destination of one request's answer. */
  record Recipient(ConnectionReads reads, int requestId) {}

  /** A cache miss of the current history, whose answer also goes to the requests that join it. */
  private final class SharedRead extends GatedRequest.Read {
    private final SharedMisses.Miss<Recipient> miss;
    private final ShardReader reader;
    private final long historyId;
    private final List<HeldRows> heldRows;

    SharedRead(
        MultiReadCodec.MultiRead read, SharedMisses.Miss<Recipient> miss, ShardReader reader) {
      super(
          ConnectionReads.this.principal,
          read.token().position(),
          read.timeoutMs() <= 0 ? 0 : read.timeoutMs() + SharedMisses.JOIN_WINDOW_MS,
          read.requests());
      this.miss = miss;
      this.reader = reader;
      this.historyId = read.token().historyId();
      this.heldRows = HeldRows.listByRequest(read, historyId);
    }

    @Override
    protected void onRows(List<RowSet> results) {
      List<Recipient> recipients = group.sharedMisses.removeMiss(miss);
      SharedResults.Result encoded =
          recipients.size() > 1 ? SharedResults.encodeResults(results, heldRows) : null;
      answerRecipients(recipients, recipient -> sendResults(recipient, results, encoded));
    }

    @Override
    protected void onFailure(TidemarkException error) {
      answerRecipients(
          group.sharedMisses.removeMiss(miss),
          recipient -> recipient.reads().failRead(recipient.requestId(), reader, error));
    }

    boolean areConnectionsClosed() {
      return miss.recipients.stream()
          .allMatch(recipient -> recipient.reads().connection.isClosed());
    }

    private void answerRecipients(List<Recipient> recipients, Consumer<Recipient> action) {
      recipients.forEach(
          recipient -> recipient.reads().unansweredReads.removeRead(reader.getShard()));
      TaskGuard.forEachGuarded(
          recipients, action, recipient -> recipient.reads().connection.abortConnection());
    }

    private void sendResults(
        Recipient recipient, List<RowSet> results, SharedResults.@Nullable Result encoded) {
      try {
        reader.checkNoForkSince(historyId);
        if (encoded == null) {
          recipient
              .reads()
              .connection
              .sendResults(recipient.requestId(), historyId, results, heldRows);
        } else {
          recipient.reads().connection.sendResults(recipient.requestId(), historyId, encoded);
        }
      } catch (TidemarkException e) {
        recipient.reads().failRead(recipient.requestId(), reader, e);
      }
    }
  }

  private final ClientConnection connection;
  private final ConnectionGroup group;
  private final Principal principal;
  private final KeyUsage usage;
  private final @Nullable ColumnListResponder columnLists;
  private final UnansweredReads unansweredReads;
  private final IntObjectMap<Message.DefineTable> tablesById = new IntObjectHashMap<>();

  /** The progress in the READ_BATCH frame at which congestion has stopped the connection. */
  private int answeredBatchReadCount;

  ConnectionReads(
      ClientConnection connection,
      ConnectionGroup group,
      Principal principal,
      UnansweredReads unansweredReads) {
    this.unansweredReads = unansweredReads;
    columnLists =
        principal.hasColumnLists() ? new ColumnListResponder(connection, group, principal) : null;
    usage = group.context.admission().getUsage(principal);
    this.connection = connection;
    this.group = group;
    this.principal = principal;
  }

  /** Returns whether {@code request} came from a connection that has closed. */
  static boolean isAbandoned(GatedRequest request) {
    return (request instanceof WaitingRead read && read.isConnectionClosed())
        || (request instanceof SharedRead shared && shared.areConnectionsClosed());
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
            definition.isWhere(),
            definition.columns()));
  }

  /**
   * Answers the complete READ frame at the reader index, and those after it that can share its
   * cache lookup. Returns their total length. Throws only if a frame is malformed.
   */
  int handleReads(ByteBuf input, int firstFrameBytes) {
    ReadFrames frames = selectFrames(firstFrameBytes);
    try {
      frames.loadReadFrames(input, firstFrameBytes);
      answerRun(frames.run);
      return frames.countConsumedBytes();
    } finally {
      frames.run.clear();
    }
  }

  /**
   * Answers the complete READ_BATCH frame at the reader index. Returns false if the output has
   * become congested, in which case the next call continues with the same frame. Throws only if the
   * frame is malformed.
   */
  boolean handleReadBatch(ByteBuf input, int frameBytes) {
    ReadFrames frames = selectFrames(frameBytes);
    try {
      frames.openBatch(input, frameBytes, answeredBatchReadCount);
      while (frames.hasRemainingReads()) {
        if (!frames.run.isConsumed() || connection.checkCongestion()) {
          return false;
        }
        frames.loadBatchRun();
        answerRun(frames.run);
        answeredBatchReadCount += frames.run.getConsumedCount();
      }
      answeredBatchReadCount = 0;
      return true;
    } finally {
      frames.run.clear();
    }
  }

  private ReadFrames selectFrames(int frameBytes) {
    return frameBytes <= ReadFrames.CAPACITY_BYTES ? group.readFrames : new ReadFrames(frameBytes);
  }

  /** Answers one complete MULTI_READ frame, or fails only that request. */
  void handleMultiRead(ByteBuf frame) {
    int id = Frames.getId(frame, frame.readerIndex());
    boolean isShareable = frame.readableBytes() <= SharedResults.MAX_FRAME_BYTES;
    ShardReader reader = null;
    try {
      MultiReadCodec.MultiRead read = MultiReadCodec.readRequest(frame, this::getDefinition);
      if (columnLists != null) {
        columnLists.answerRead(id, FrameType.MULTI_READ, read);
        return;
      }
      Token token = read.token();
      ReadDispatcher dispatcher = group.getDispatcher(token.shard());
      reader = dispatcher.getReader();
      long currentHistoryId = reader.checkShard(token.shard());
      admitRead(reader, ReadRequest.countKeys(read.requests()));
      boolean isHandled =
          token.historyId() == currentHistoryId
              && ((isShareable && !ReadRequest.hasColumns(read.requests()))
                  ? tryShareRead(id, read, dispatcher)
                  : sendCachedResults(id, read, reader) != null);
      if (!isHandled) {
        submitRead(
            new WaitingRead(id, FrameType.MULTI_READ, read, reader, currentHistoryId), dispatcher);
      }
    } catch (TidemarkException e) {
      failRead(id, reader, e);
    }
  }

  /**
   * Answers an admitted read of the current history, now or later, together with equal reads.
   * Returns false if it needs a {@link WaitingRead} of its own.
   */
  private boolean tryShareRead(int id, MultiReadCodec.MultiRead read, ReadDispatcher dispatcher) {
    ShardReader reader = dispatcher.getReader();
    int keyCount = ReadRequest.countKeys(read.requests());
    if (keyCount == 0) {
      return sendCachedResults(id, read, reader) != null;
    }
    long nowNs = System.nanoTime();
    SharedResults.Result shared = group.sharedResults.findResult(read, nowNs);
    if (shared != null) {
      reader.recordHit();
      connection.sendResults(id, read.token().historyId(), shared);
      return true;
    }
    Recipient recipient = new Recipient(this, id);
    if (group.sharedMisses.tryJoinMiss(principal, read, recipient, nowNs)) {
      unansweredReads.addRead(reader.getShard());
      reader.recordMiss(keyCount);
      return true;
    }
    List<RowSet> results = sendCachedResults(id, read, reader);
    if (results != null) {
      group.sharedResults.offerResults(read, results, nowNs);
      return true;
    }
    if (read.token().position() > reader.getCachePosition()) {
      return false;
    }
    unansweredReads.addRead(reader.getShard());
    dispatcher.submitRequest(
        new SharedRead(
            read, group.sharedMisses.addMiss(principal, read, recipient, nowNs), reader));
    return true;
  }

  /** Answers an admitted read of the current history. Returns its results, or null on a miss. */
  private @Nullable List<RowSet> sendCachedResults(
      int id, MultiReadCodec.MultiRead read, ShardReader reader) {
    List<RowSet> results = reader.tryRead(read.token().position(), read.requests());
    if (results != null) {
      long historyId = read.token().historyId();
      connection.sendResults(
          id,
          historyId,
          ProjectedRows.projectResults(read.requests(), results, group.context.memory()),
          HeldRows.listByRequest(read, historyId));
    }
    return results;
  }

  /** Consumes at least one read, and stops early if the output is congested. */
  private void answerRun(ReadRun run) {
    ShardReader reader = null;
    ReadDispatcher dispatcher;
    long currentHistoryId;
    Message.DefineTable definition;
    try {
      dispatcher = group.getDispatcher(run.getShard());
      reader = dispatcher.getReader();
      definition = getDefinition(run.getTableId());
      if (definition.isWhere()) {
        throw TidemarkException.of(
            ErrorCode.INVALID_REQUEST,
            "table id " + definition.tableId() + " needs a MULTI_READ frame");
      }
      currentHistoryId = reader.checkShard(run.getShard());
    } catch (TidemarkException e) {
      do {
        failRead(run.getId(), reader, e);
      } while (run.consumeRead() && !connection.checkCongestion());
      return;
    }
    run.lookup.setKeyColumns(definition.keyColumns());
    try (ReadBatch batch = new ReadBatch(reader, definition.table(), run.lookup)) {
      do {
        answerRead(run, batch, definition, dispatcher, currentHistoryId);
      } while (run.consumeRead() && !connection.checkCongestion());
    }
  }

  private void answerRead(
      ReadRun run,
      ReadBatch batch,
      Message.DefineTable definition,
      ReadDispatcher dispatcher,
      long currentHistoryId) {
    ShardReader reader = dispatcher.getReader();
    try {
      if (columnLists != null) {
        columnLists.answerRead(run.getId(), FrameType.READ, run.copyRead(definition));
        return;
      }
      int keyCount = run.getKeyCount();
      admitRead(reader, keyCount);
      List<String> columns = definition.columns();
      // A projection needs the bytes of its rows.
      HeldRows heldRows = columns.isEmpty() ? run : HeldRows.NONE;
      EncodedRows rows =
          run.getHistoryId() == currentHistoryId
              ? batch.tryRead(run.getPosition(), run.getFirstKeyIndex(), keyCount, heldRows)
              : null;
      if (rows != null) {
        connection.sendRows(
            run.getId(),
            columns.isEmpty()
                ? rows
                : ProjectedRows.projectRows(run.lookup.toRowSet(), columns, group.context.memory()),
            run);
      } else {
        MultiReadCodec.MultiRead read = run.copyRead(definition);
        submitRead(
            new WaitingRead(run.getId(), FrameType.READ, read, reader, currentHistoryId),
            dispatcher);
      }
    } catch (TidemarkException e) {
      failRead(run.getId(), reader, e);
    }
  }

  private void admitRead(ShardReader reader, int keyCount) {
    reader.admitRead(keyCount);
    usage.admitRead(keyCount);
  }

  /** Submits a read once its token proves valid. */
  private void submitRead(WaitingRead read, ReadDispatcher dispatcher) {
    Token token = read.token;
    if (dispatcher.getReader().verifyToken(token.historyId(), token.position())) {
      read.submitTo(dispatcher);
      return;
    }
    group
        .getShard(token.shard())
        .waits()
        .awaitToken(principal, new Message.WaitForToken(read.id, token, read.waitTimeoutMs))
        .whenComplete(
            (result, failure) ->
                group.executeTask(
                    () -> {
                      if (failure != null) {
                        connection.sendFailure(read.id, failure);
                      } else if (result.token().historyId() == read.currentHistoryId) {
                        read.submitTo(dispatcher);
                      } else {
                        // The node has validated the position in its history, not in the cache's.
                        read.onFailure(
                            TidemarkException.of(
                                ErrorCode.UNAVAILABLE,
                                "this gateway follows another history of shard "
                                    + token.shard()
                                    + " than its nodes"));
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
