package io.tidemark.client.internal.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.collection.LongObjectHashMap;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.Capabilities;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import io.tidemark.protocol.wire.SchemaLookup;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

  /** Receives the responses to one request or subscription. */
  public interface Exchange {
    /** Handles a result or a batch; an exception closes the connection. */
    void onFrame(Connection connection, ByteBuf frame);

    void onFailure(Connection connection, TidemarkException error);

    default void onEffects(Message.Effects effects) {}
  }

  private static final int INITIAL_OUTPUT_BYTES = 1024;
  private static final int FLUSH_THRESHOLD_BYTES = 64 * 1024;

  /** An odd step, not 1: linear probing makes removal O(n) when keys are consecutive. */
  private static final int EXCHANGE_ID_STEP = 0x61C88647;

  private final int node;
  private final Message.Hello hello;
  private final Listener listener;
  private final IntObjectHashMap<Exchange> exchanges = new IntObjectHashMap<>();
  private final IntObjectMap<Token> historyTokensByShard = new IntObjectHashMap<>();
  private final LongObjectHashMap<TableSchema> schemas = new LongObjectHashMap<>();
  private final TableIds tableIds = new TableIds(this::sendMessage);
  private final FrameAssembler assembler;
  private final Runnable flushTask = this::flushOutput;
  private final FrameAssembler.RefusalListener refusalListener = this::failRefusedExchange;
  private @Nullable ChannelHandlerContext context;
  private @Nullable ByteBuf output;
  private String nodeId;
  private Capabilities serverCapabilities = Capabilities.NONE;
  private int lastExchangeId;
  private boolean isReading;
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

  /** Returns the id that the node reported, or its address before that. */
  public String getNodeId() {
    return nodeId;
  }

  /** Returns what the server understands; final once it has reported its role. */
  public Capabilities getServerCapabilities() {
    return serverCapabilities;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public @Nullable TableSchema findSchema(long fingerprint) {
    return schemas.get(fingerprint);
  }

  /** Returns the id for the frame that starts {@code exchange}. */
  public int registerExchange(Exchange exchange) {
    // Ids wrap around within hours at full rate, while a subscription keeps its id.
    do {
      lastExchangeId = (lastExchangeId + EXCHANGE_ID_STEP) & Integer.MAX_VALUE;
    } while (lastExchangeId == Frames.CONNECTION_ID || exchanges.containsKey(lastExchangeId));
    exchanges.put(lastExchangeId, exchange);
    return lastExchangeId;
  }

  public void cancelSubscription(int id) {
    if (exchanges.remove(id) != null && !closed) {
      sendMessage(new Message.Cancel(id));
    }
  }

  public TableIds getTableIds() {
    return tableIds;
  }

  public void sendMessage(Message message) {
    MessageCodec.writeMessage(getOutput(), message);
  }

  /** Returns the buffer for one more frame, with a flush scheduled. */
  public ByteBuf getOutput() {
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
    if (context != null) {
      context.close();
    }
    listener.onClosed(cause);
    for (Integer id : List.copyOf(exchanges.keySet())) {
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
        handleFrame(frame);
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
  public Token selectHistory(Token requestToken) {
    Token noticed = historyTokensByShard.get(requestToken.shard());
    return noticed != null && noticed.isAfter(requestToken) ? noticed : requestToken;
  }

  private void handleFrame(ByteBuf frame) {
    byte type = Frames.getType(frame, 0);
    if (type != FrameType.EVENTS
        && type != FrameType.READ_RESULT
        && type != FrameType.MULTI_READ_RESULT
        && type != FrameType.WAIT_RESULT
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
    Exchange exchange = exchanges.get(id);
    if (exchange != null) {
      // Removed afterwards, so that a malformed result fails the exchange with its connection.
      exchange.onFrame(this, frame);
      if (type != FrameType.EVENTS) {
        exchanges.remove(id);
      }
    }
  }

  private void handleMessage(Message message) {
    if (message instanceof Message.Welcome welcome) {
      nodeId = welcome.nodeId();
      listener.onRole(welcome.role());
    } else if (message instanceof Message.Announce announce) {
      serverCapabilities = announce.capabilities();
      sendMessage(new Message.Announce(Capabilities.CURRENT));
    } else if (message instanceof Message.Pong pong) {
      listener.onRole(pong.role());
    } else if (message instanceof Message.Schema definition) {
      schemas.put(definition.schema().getFingerprint(), definition.schema());
    } else if (message instanceof Message.Effects effects) {
      Exchange exchange = exchanges.get(effects.id());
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

  private void failRefusedExchange(byte type, int id, TidemarkException error) {
    if (type != FrameType.EVENTS
        && type != FrameType.READ_RESULT
        && type != FrameType.MULTI_READ_RESULT) {
      // Closes the connection, because later frames can depend on this one.
      throw error;
    }
    if (type == FrameType.EVENTS) {
      sendMessage(new Message.Cancel(id));
    }
    failExchange(id, error);
  }

  private void failExchange(int id, TidemarkException error) {
    Exchange exchange = exchanges.remove(id);
    if (exchange != null) {
      exchange.onFailure(this, error);
    }
  }

  private void flushOutput() {
    ByteBuf frames = output;
    if (frames != null && context != null) {
      output = null;
      context.writeAndFlush(frames, context.voidPromise());
    }
  }
}
