package io.tidemark.client.internal.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.collection.LongObjectHashMap;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.Capabilities;
import io.tidemark.protocol.wire.Capability;
import io.tidemark.protocol.wire.CompressedEventsCodec;
import io.tidemark.protocol.wire.EventCodec;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.HeldRow;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import io.tidemark.protocol.wire.ReadBatchWriter;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.protocol.wire.ReadRequestCodec;
import io.tidemark.protocol.wire.ReadResultCodec;
import io.tidemark.protocol.wire.ResultBatchReader;
import io.tidemark.protocol.wire.SchemaLookup;
import io.tidemark.protocol.wire.Zstandard;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One socket to one node. It matches responses to requests, and collects the frames written during
 * one event loop iteration into one socket write. Confined to its event loop.
 */
public final class Connection extends ChannelInboundHandlerAdapter implements SchemaLookup {
  /** Observes the connection's state. */
  public interface Listener {
    void onRole(NodeRole role);

    void onBytesReceived();

    /** Called once, before the open exchanges fail. */
    void onClosed(TidemarkException cause);
  }

  /** Observes all connections of a client, whichever router has opened them. */
  public interface Observer {
    void onOpened(Connection connection, Connector.Endpoint endpoint);

    /** Sees each control frame first, and returns whether it has consumed it. */
    boolean handleMessage(Connection connection, Message message);
  }

  /** Receives the responses to one request or subscription. */
  public interface Exchange {
    /** Handles a result or a batch; an exception closes the connection. */
    void onFrame(Connection connection, ByteBuf frame);

    void onFailure(Connection connection, TidemarkException error);

    default void onEffects(Message.Effects effects) {}
  }

  /** A decoded EVENTS frame, and the credit that it has consumed. */
  public record ReceivedBatch(EventBatch batch, int creditBytes) {}

  private static final Capabilities UNCOMPRESSED_CAPABILITIES =
      Capabilities.CURRENT.withoutCapability(Capability.ZSTD_BLOCKS);

  private static final int INITIAL_OUTPUT_BYTES = 1024;
  private static final int FLUSH_THRESHOLD_BYTES = 64 * 1024;

  private final int node;
  private final Message.Hello hello;
  private final Listener listener;
  private final ExchangeTable exchanges = new ExchangeTable();
  private final EventBacklog backlog =
      new EventBacklog(exchanges::getExchangeCount, this::handleFrame, this::scheduleTask);
  private final ReadBatchWriter readBatch = new ReadBatchWriter();
  private final IntObjectMap<Token> historyTokensByShard = new IntObjectHashMap<>();
  private final LongObjectHashMap<TableSchema> schemas = new LongObjectHashMap<>();
  private final TableIds tableIds = new TableIds(this::sendMessage);
  private final FrameAssembler assembler;
  private final Runnable flushTask = this::flushOutput;
  private final FrameAssembler.RefusalListener refusalListener = this::failRefusedExchange;
  private @Nullable ChannelHandlerContext context;
  private @Nullable ByteBuf output;
  private @Nullable Observer observer;
  private @Nullable String expectedNodeId;
  private String nodeId;
  private Capabilities serverCapabilities = Capabilities.NONE;
  private boolean hasCompactEvents;
  private boolean hasCompactReads;

  /** The RESULT_BATCH frame whose current result an exchange is handling. */
  private @Nullable ResultBatchReader resultBatch;

  private boolean isReading;
  private boolean hasLoggedRefusal;
  private boolean closed;

  Connection(
      int node, String address, Message.Hello hello, FrameAssembler assembler, Listener listener) {
    this.assembler = assembler;
    this.node = node;
    this.nodeId = address;
    this.hello = hello;
    this.listener = listener;
  }

  /** Returns the node's index in its {@link NodeSelector}. */
  public int getNode() {
    return node;
  }

  /** Makes any server with another id count as not serving. Call it before the handshake. */
  public void setExpectedNodeId(String id) {
    expectedNodeId = id;
  }

  void setObserver(Observer newObserver) {
    observer = newObserver;
  }

  /** Returns the id that the node reported, or its address before that. */
  public String getNodeId() {
    return nodeId;
  }

  /** Returns what the server understands; final once it has reported its role. */
  public Capabilities getServerCapabilities() {
    return serverCapabilities;
  }

  /**
   * Returns whether the server has {@code capability}. If not, the exchange {@code id} must send
   * nothing, and fails with the retryable {@link ErrorCode#UNSUPPORTED} after this call.
   */
  public boolean requireCapability(int id, Capability capability) {
    if (serverCapabilities.hasCapability(capability)) {
      return true;
    }
    String message =
        "server %s does not support %s; upgrade it"
            .formatted(nodeId, capability.name().toLowerCase(Locale.ROOT));
    if (!hasLoggedRefusal) {
      hasLoggedRefusal = true;
      LoggerFactory.getLogger(Connection.class).warn(message);
    }
    Exchange exchange = exchanges.findExchange(id);
    Objects.requireNonNull(context)
        .executor()
        .execute(
            () -> {
              if (Objects.equals(exchanges.findExchange(id), exchange)) {
                failExchange(id, TidemarkException.of(ErrorCode.UNSUPPORTED, message));
              }
            });
    return false;
  }

  /** Returns whether received events wait for the results of earlier reads. */
  public boolean hasEventBacklog() {
    return !backlog.isEmpty();
  }

  /** Changes the number of this connection's events that the consumer has yet to be given. */
  public void addUndeliveredEvents(int eventCount) {
    backlog.addUndeliveredEvents(eventCount);
  }

  public boolean isClosed() {
    return closed;
  }

  @Override
  public @Nullable TableSchema findSchema(long fingerprint) {
    return schemas.get(fingerprint);
  }

  /** Returns the id for the frame that starts {@code exchange}. */
  public int registerExchange(Exchange exchange) {
    return exchanges.addExchange(exchange);
  }

  public void cancelSubscription(int id) {
    if (exchanges.removeExchange(id) != null && !closed) {
      sendMessage(new Message.Cancel(id));
    }
  }

  public TableIds getTableIds() {
    return tableIds;
  }

  public void sendMessage(Message message) {
    MessageCodec.writeMessage(getOutput(), message);
  }

  /** Returns whether the server accepts the versions of held rows. */
  public boolean hasCompactReads() {
    return hasCompactReads;
  }

  /** Sends a read by keys, for which the client keeps {@code heldRows}. */
  public void sendRead(
      int id, Token token, int timeoutMs, ReadRequest request, List<@Nullable HeldRow> heldRows) {
    if (!request.columns().isEmpty() && !requireCapability(id, Capability.SELECTIONS)) {
      return;
    }
    int tableId = tableIds.defineTable(request);
    if (hasCompactReads) {
      readBatch.writeRead(prepareOutput(), id, token, timeoutMs, tableId, request.keys(), heldRows);
    } else {
      ReadRequestCodec.writeRequest(getOutput(), id, token, timeoutMs, tableId, request.keys());
    }
  }

  /** Decodes the result of {@link #sendRead}, inside {@link Exchange#onFrame}. */
  public ReadResult readResult(ByteBuf frame, Token token, List<@Nullable HeldRow> heldRows) {
    return resultBatch == null
        ? ReadResultCodec.readResult(frame, this, selectHistory(token), nodeId, heldRows)
        : resultBatch.readResult(this, selectHistory(token), nodeId, heldRows);
  }

  /** Decodes a subscription's frame, inside {@link Exchange#onFrame}. */
  public ReceivedBatch readEvents(ByteBuf frame) {
    int frameBytes = frame.readableBytes();
    EventBatch batch = EventCodec.readBatch(frame, this);
    return new ReceivedBatch(
        batch, EventCodec.countCreditBytes(frameBytes, batch.events().size(), hasCompactEvents));
  }

  /** Returns the buffer for one more frame, with a flush scheduled. */
  public ByteBuf getOutput() {
    readBatch.endFrame();
    return prepareOutput();
  }

  private ByteBuf prepareOutput() {
    if (output != null && output.readableBytes() >= FLUSH_THRESHOLD_BYTES) {
      flushOutput();
    }
    if (output == null) {
      ChannelHandlerContext activeContext = Objects.requireNonNull(context);
      output = activeContext.alloc().ioBuffer(INITIAL_OUTPUT_BYTES);
      if (!isReading) {
        activeContext.executor().execute(flushTask);
      }
    }
    return output;
  }

  public void closeAsUnavailable(String reason) {
    close(TidemarkException.of(ErrorCode.UNAVAILABLE, "connection to " + nodeId + ": " + reason));
  }

  public void close(TidemarkException cause) {
    if (closed) {
      return;
    }
    closed = true;
    backlog.discardFrames();
    if (context != null) {
      context.close();
    }
    listener.onClosed(cause);
    for (Integer id : exchanges.listIds()) {
      failExchange(id, cause);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext activeContext) {
    context = activeContext;
    if (closed) {
      activeContext.close();
    } else {
      sendMessage(hello);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext activeContext, Object message) {
    ByteBuf input = (ByteBuf) message;
    isReading = true;
    try {
      if (!closed) {
        listener.onBytesReceived();
      }
      ByteBuf frame;
      while (!closed && (frame = assembler.readFrame(input, refusalListener)) != null) {
        receiveFrame(frame);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext activeContext) {
    isReading = false;
    flushOutput();
  }

  @Override
  public void channelInactive(ChannelHandlerContext activeContext) {
    closeAsUnavailable("closed by the node");
    channelReadComplete(activeContext);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext activeContext, Throwable cause) {
    closeAsUnavailable(cause.toString());
  }

  /** Returns a token with the history of a read's result: the request's, or a later fork of it. */
  private Token selectHistory(Token requestToken) {
    Token noticed = historyTokensByShard.get(requestToken.shard());
    return noticed != null && noticed.isAfter(requestToken) ? noticed : requestToken;
  }

  /** Results overtake the backlog of events. Frames that can concern a subscription do not. */
  private void receiveFrame(ByteBuf frame) {
    byte type = Frames.getType(frame, 0);
    boolean hasEvents = type == FrameType.EVENTS || type == FrameType.COMPRESSED_EVENTS;
    // The allocator counts a large frame only until the next one is read.
    if (hasEvents && frame.readableBytes() < CompressedEventsCodec.MAX_EXPANDED_BYTES) {
      backlog.addFrame(frame);
      return;
    }
    if (hasEvents
        || type == FrameType.ERROR
        || type == FrameType.SCHEMA
        || type == FrameType.EFFECTS) {
      backlog.flushFrames();
    }
    if (!closed) {
      handleFrame(frame);
    }
  }

  private void scheduleTask(Runnable task) {
    if (!closed) {
      Objects.requireNonNull(context)
          .executor()
          .schedule(() -> runOrClose(task), 0, TimeUnit.NANOSECONDS);
    }
  }

  /** Treats a failure like one in {@link #channelRead}. */
  private void runOrClose(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      closeAsUnavailable(e.toString());
    }
  }

  private void handleFrame(ByteBuf frame) {
    byte type = Frames.getType(frame, 0);
    if (type == FrameType.COMPRESSED_EVENTS) {
      handleFrame(CompressedEventsCodec.expandFrame(frame));
      return;
    }
    if (type == FrameType.RESULT_BATCH) {
      handleResultBatch(frame);
      return;
    }
    if (type != FrameType.EVENTS
        && type != FrameType.READ_RESULT
        && type != FrameType.MULTI_READ_RESULT
        && type != FrameType.WAIT_RESULT
        && type != FrameType.PROBE_RESULT
        && type != FrameType.KEY_TABLES
        && type != FrameType.THROTTLE_RESULT
        && type != FrameType.GROUP_RESULT) {
      handleMessage(MessageCodec.readMessage(frame));
      return;
    }
    int id = Frames.getId(frame, 0);
    if (id == Frames.CONNECTION_ID
        && MessageCodec.readMessage(frame) instanceof Message.WaitResult notice) {
      historyTokensByShard.put(notice.token().shard(), notice.token());
      return;
    }
    Exchange exchange = exchanges.findExchange(id);
    if (exchange != null) {
      // Removed afterwards, so that a malformed result fails the exchange with its connection.
      exchange.onFrame(this, frame);
      if (type != FrameType.EVENTS) {
        exchanges.removeExchange(id);
      }
    }
  }

  private void handleResultBatch(ByteBuf frame) {
    ResultBatchReader results = new ResultBatchReader(frame);
    resultBatch = results;
    try {
      while (!closed && results.nextResult()) {
        Exchange exchange = exchanges.findExchange(results.getId());
        if (exchange != null) {
          exchange.onFrame(this, frame);
          exchanges.removeExchange(results.getId());
        }
      }
    } finally {
      resultBatch = null;
    }
  }

  /** Another node can have taken over the address. It still tells the client the topology. */
  private void reportRole(NodeRole role) {
    boolean isExpectedNode = expectedNodeId == null || expectedNodeId.equals(nodeId);
    listener.onRole(isExpectedNode ? role : NodeRole.RECOVERING);
  }

  private void handleMessage(Message message) {
    if (observer != null && observer.handleMessage(this, message)) {
      return;
    }
    if (message instanceof Message.Welcome welcome) {
      nodeId = welcome.nodeId();
      reportRole(welcome.role());
    } else if (message instanceof Message.Announce announce) {
      serverCapabilities = announce.capabilities();
      hasCompactEvents = serverCapabilities.hasCapability(Capability.COMPACT_EVENTS);
      hasCompactReads = serverCapabilities.hasCapability(Capability.COMPACT_READS);
      sendMessage(new Message.Announce(selectCapabilities()));
    } else if (message instanceof Message.Pong pong) {
      reportRole(pong.role());
    } else if (message instanceof Message.Schema definition) {
      schemas.put(definition.schema().getFingerprint(), definition.schema());
    } else if (message instanceof Message.Effects effects) {
      Exchange exchange = exchanges.findExchange(effects.id());
      if (exchange != null) {
        exchange.onEffects(effects);
      }
    } else if (message instanceof Message.Failure failure) {
      TidemarkException error = TidemarkException.of(failure.code(), failure.message());
      if (failure.id() == Frames.CONNECTION_ID) {
        close(error);
      } else {
        failExchange(failure.id(), error);
      }
    } else {
      closeAsUnavailable("unexpected frame " + message);
    }
  }

  /** A connection without TLS is on loopback, where decompression costs more than the bytes. */
  private Capabilities selectCapabilities() {
    boolean usesTls = Objects.requireNonNull(context).pipeline().get(SslHandler.class) != null;
    return usesTls && Zstandard.isAvailable() ? Capabilities.CURRENT : UNCOMPRESSED_CAPABILITIES;
  }

  private void failRefusedExchange(byte type, int id, TidemarkException error) {
    if (type != FrameType.EVENTS
        && type != FrameType.READ_RESULT
        && type != FrameType.MULTI_READ_RESULT) {
      // Closes the connection, because later frames can depend on this one.
      throw error;
    }
    if (type == FrameType.EVENTS) {
      backlog.flushFrames();
      sendMessage(new Message.Cancel(id));
    }
    failExchange(id, error);
  }

  private void failExchange(int id, TidemarkException error) {
    Exchange exchange = exchanges.removeExchange(id);
    if (exchange != null) {
      exchange.onFailure(this, error);
    }
  }

  private void flushOutput() {
    ByteBuf frames = output;
    if (frames != null && context != null) {
      output = null;
      readBatch.endFrame();
      context.writeAndFlush(frames, context.voidPromise());
    }
  }
}
