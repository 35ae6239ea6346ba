package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.wire.Capabilities;
import io.tidemark.protocol.wire.Capability;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import io.tidemark.server.cache.EncodedRows;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.pacing.EventSink;
import io.tidemark.server.pacing.RoundTripProbe;
import io.tidemark.server.security.Principal;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection: framing, authentication and backpressure. While its output is congested
 * it handles no requests, so a client that does not read holds a bounded amount of memory. Confined
 * to its event loop.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter implements EventSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
  private static final long AUTHENTICATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  /** While the buffer budget is exhausted, a connection may retain buffers for this long. */
  private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A stalled connection may retain a large event this long; later large events may wait for it.
   */
  private static final long SHARED_ARRAY_STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  /** Reads released from the gate together may exceed the congestion limit up to this size. */
  private static final int MAX_PENDING_RESULT_BYTES = 8 << 20;

  /** The owner of the connections that have not authenticated yet. */
  private static final String UNAUTHENTICATED_OWNER = "unauthenticated";

  private final ConnectionGroup group;
  private final ListenerResources resources;
  private final Channel channel;
  private final InputBuffer input;
  private final OutputQueue output;
  private final FrameWriter writer;
  private final long openTimeNs = System.nanoTime();
  private @Nullable ClientSession session;
  private @Nullable Object limitOwner;
  private @Nullable RoundTripProbe probe;
  private Message.@Nullable TopologyNotice lastNotice;
  private long probeTimeNs;
  private long lastRoundTripNs;
  private long countedBytes;
  private boolean isAwaitingProbe;
  private boolean hasUnflushedOutput;
  private boolean isPaused;
  private boolean isMoveRequested;
  private boolean isClosed;
  private long progressBytes;
  private long progressTimeNs = openTimeNs;

  ClientConnection(ConnectionGroup group, Channel channel) {
    this.group = group;
    this.channel = channel;
    resources = group.resources;
    input = new InputBuffer(channel.alloc(), resources.buffers);
    output = new OutputQueue(channel, resources, group.sendBuffer);
    writer = new FrameWriter(output, resources, group.compressedFrames);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    group.addConnection(this);
    acquireConnectionPermit(UNAUTHENTICATED_OWNER);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isClosed) {
      ((ByteBuf) message).release();
    } else {
      input.append((ByteBuf) message);
      handleFrames();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (hasUnflushedOutput && !isClosed) {
      group.scheduler.piggybackEvents(this);
    }
    flushOutput();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      markUnflushed();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isClosed = true;
    group.removeConnection(this);
    releaseConnectionPermit();
    if (session != null) {
      session.subscriptions.close();
      session.probes.close();
    }
    input.discard();
    output.discard();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOGGER.debug("Connection from {} failed: {}", channel.remoteAddress(), cause.toString());
      abortConnection();
    } else {
      closeWithError(cause);
    }
  }

  Capabilities getClientCapabilities() {
    return writer.getCapabilities();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether the output is congested, in which case work resumes once it has drained. */
  boolean checkCongestion() {
    boolean isCongested = output.isCongested();
    isPaused |= isCongested;
    return isCongested || isClosed;
  }

  @Override
  public boolean sendEvents() {
    if (session == null || !session.subscriptions.pollAll()) {
      return false;
    }
    flushEvents();
    return true;
  }

  /** Flushes written events, and samples their round trip if that is due. */
  void flushEvents() {
    if (probe != null && probe.isDue()) {
      announceCapabilities(probe);
    }
    flushOutput();
  }

  /** Estimates the round trip of the unanswered probe, or returns 0 without one. */
  long estimateTransitNs(long nowNs) {
    return isAwaitingProbe ? Math.max(lastRoundTripNs, nowNs - probeTimeNs) : 0;
  }

  @Override
  public long getMinIntervalNs() {
    return probe == null ? 0 : probe.getMinIntervalNs();
  }

  @Override
  public void abortConnection() {
    isClosed = true;
    channel.close();
  }

  /** Writes one EVENTS frame and returns the credit that it consumes. */
  int sendDelivery(int subscriptionId, Delivery delivery) {
    markUnflushed();
    resources.sentEvents.increment(delivery.getEventCount());
    return writer.writeEvents(subscriptionId, delivery);
  }

  /** Writes a result, or throws {@code OVERLOADED} if there is no memory to hold it. */
  void sendRows(int requestId, EncodedRows rows, HeldRows heldRows) {
    if (!isClosed) {
      admitResult(rows.countBytes());
      writer.writeRows(requestId, rows, heldRows);
    }
  }

  /** Like {@link #sendRows}, for the results of a MULTI_READ. */
  void sendResults(int requestId, long historyId, List<RowSet> results, List<HeldRows> heldRows) {
    if (!isClosed) {
      admitResult(RowSet.countBytes(results));
      writer.writeResults(requestId, historyId, results, heldRows);
    }
  }

  void sendResults(int requestId, long historyId, SharedResults.Result result) {
    if (!isClosed) {
      admitResult(result.payload().length);
      writer.writeResults(requestId, historyId, result);
    }
  }

  private void admitResult(long resultBytes) {
    long pendingBytes = output.getPendingBytes();
    if (pendingBytes > MAX_PENDING_RESULT_BYTES
        || (resources.buffers.isExhausted()
            && pendingBytes + resultBytes > OutputQueue.CHUNK_BYTES)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED, "the buffers for unsent results are full; the client is too slow");
    }
    markUnflushed();
  }

  void sendMessage(Message message) {
    if (!isClosed) {
      markUnflushed();
      writer.writeMessage(message);
    }
  }

  void sendFailure(int id, Throwable failure) {
    Throwable cause = TidemarkException.unwrapFailure(failure);
    if (cause instanceof TidemarkException error) {
      sendMessage(
          new Message.Failure(
              id, getClientCapabilities().mapErrorCode(error.getCode()), error.getMessage()));
    } else {
      LOGGER.error("Request {} from {} failed", id, channel.remoteAddress(), failure);
      sendMessage(
          new Message.Failure(
              id, ErrorCode.UNAVAILABLE, "unexpected failure; see the server's log"));
    }
  }

  void announceRole() {
    if (session != null) {
      sendMessage(new Message.Pong(getAnnouncedRole()));
    }
  }

  /** Tells the client that this replica does not serve. Its requests are still answered. */
  void requestMove() {
    isMoveRequested = true;
    announceRole();
  }

  private NodeRole getAnnouncedRole() {
    NodeRole role = group.context.servingState().getRole();
    return isMoveRequested && role == NodeRole.REPLICA ? NodeRole.RECOVERING : role;
  }

  /** Sends the topology's version if the client follows it and has not received that version. */
  private void announceTopology() {
    Message.TopologyNotice notice = group.context.topology().get().notice();
    if (!notice.equals(lastNotice) && writer.getCapabilities().hasCapability(Capability.TOPOLOGY)) {
      lastNotice = notice;
      sendMessage(notice);
    }
  }

  void flushOutput() {
    if (!hasUnflushedOutput || isClosed) {
      return;
    }
    writer.publishMetrics();
    output.flush();
    if (session != null) {
      session.usage.recordSentBytes(output.getWrittenBytes() - countedBytes);
      countedBytes = output.getWrittenBytes();
    }
    hasUnflushedOutput = false;
    if (isPaused && !output.isCongested()) {
      isPaused = false;
      group.executeAfterIo(this::resumeWork);
    }
  }

  /** Closes the connection if it is unauthenticated for too long, revoked or stalled. */
  void runMaintenance(long nowNs) {
    announceTopology();
    long transferredBytes = output.getWrittenBytes() + input.getConsumedBytes();
    boolean retainsBuffers = output.isCongested() || input.getReadableBytes() > 0;
    if (!retainsBuffers || transferredBytes - progressBytes >= Frames.MAX_REQUEST_BYTES) {
      progressBytes = transferredBytes;
      progressTimeNs = nowNs;
    }
    TidemarkException accessError = session == null ? null : session.principal.findAccessError();
    if (session == null && nowNs - openTimeNs > AUTHENTICATION_TIMEOUT_NS) {
      closeWithError(TidemarkException.of(ErrorCode.UNAVAILABLE, "no HELLO within the timeout"));
    } else if (accessError != null) {
      closeWithError(accessError);
    } else if (isStalledTooLong(nowNs - progressTimeNs)) {
      LOGGER.warn(
          "Closing the stalled connection from {} to free its buffers", channel.remoteAddress());
      closeWithError(TidemarkException.of(ErrorCode.OVERLOADED, "the connection is stalled"));
    }
  }

  private boolean isStalledTooLong(long stallNs) {
    return (stallNs > STALL_TIMEOUT_NS && resources.buffers.isExhausted())
        || (stallNs > SHARED_ARRAY_STALL_TIMEOUT_NS && output.retainsLargeArray());
  }

  private void resumeWork() {
    handleFrames();
    if (!checkCongestion()) {
      channel.config().setAutoRead(true);
    }
    if (session != null) {
      session.subscriptions.resumeBlocked();
    }
  }

  private void handleFrames() {
    try {
      while (input.getReadableBytes() >= Frames.HEADER_BYTES) {
        if (checkCongestion()) {
          channel.config().setAutoRead(false);
          break;
        }
        if (!handleNextFrame()) {
          break;
        }
      }
      input.compact();
    } catch (RuntimeException e) {
      closeWithError(e);
    }
  }

  /** Returns false if the next frame is incomplete. */
  private boolean handleNextFrame() {
    ByteBuf buffer = input.getBuffer();
    int frameIndex = buffer.readerIndex();
    int maxFrameBytes = session == null ? Frames.MAX_HELLO_BYTES : Frames.MAX_REQUEST_BYTES;
    int frameBytes = Frames.getFrameBytes(buffer, frameIndex, maxFrameBytes);
    if (buffer.readableBytes() < frameBytes) {
      if (frameBytes > Frames.MAX_HELLO_BYTES && resources.buffers.isExhausted()) {
        throw TidemarkException.of(
            ErrorCode.OVERLOADED,
            "max_buffered_bytes leaves no memory for a frame of " + frameBytes + " bytes");
      }
      return false;
    }
    byte type = Frames.getType(buffer, frameIndex);
    if (session != null && type == FrameType.READ_BATCH) {
      input.consumeBytes(session.reads.handleReadBatch(buffer, frameBytes) ? frameBytes : 0);
      return true;
    }
    if (session != null && type == FrameType.READ) {
      input.consumeBytes(session.reads.handleReads(buffer, frameBytes));
      return true;
    }
    input.consumeBytes(frameBytes);
    if (session != null && (type == FrameType.MULTI_READ || type == FrameType.HELD_MULTI_READ)) {
      session.reads.handleMultiRead(buffer.slice(frameIndex, frameBytes));
      return true;
    }
    Message message = MessageCodec.readMessage(buffer.slice(frameIndex, frameBytes));
    if (session == null) {
      authenticateClient(message);
    } else if (message instanceof Message.Announce announce) {
      writer.setCapabilities(announce.capabilities());
      if (probe != null) {
        probe.recordResponse();
      }
      if (isAwaitingProbe) {
        isAwaitingProbe = false;
        lastRoundTripNs = System.nanoTime() - probeTimeNs;
        group
            .context
            .admission()
            .recordRoundTrip(lastRoundTripNs, session.subscriptions.isBehind());
      }
      announceTopology();
    } else {
      session.handleMessage(message);
    }
    return true;
  }

  private void authenticateClient(Message message) {
    if (!(message instanceof Message.Hello hello)) {
      throw TidemarkException.of(ErrorCode.UNAUTHENTICATED, "the first frame must be HELLO");
    }
    if (hello.protocolVersion() != Frames.PROTOCOL_VERSION) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "protocol version %d is not supported; this server has version %d"
              .formatted(hello.protocolVersion(), Frames.PROTOCOL_VERSION));
    }
    ListenerContext context = group.context;
    Principal principal = context.authenticator().apply(hello.apiKey());
    if (principal == null) {
      throw TidemarkException.of(ErrorCode.UNAUTHENTICATED, "the API key is unknown or revoked");
    }
    acquireConnectionPermit(principal);
    session = new ClientSession(this, group, principal);
    if (hello.id() == Message.Hello.NEGOTIATION_ID) {
      probe = group.scheduler.createProbe();
      announceCapabilities(probe);
    }
    isMoveRequested = resources.isDraining;
    sendMessage(
        new Message.Welcome(Frames.PROTOCOL_VERSION, context.serverId(), getAnnouncedRole()));
  }

  /** A client answers each announcement with its own, so a repeated one measures a round trip. */
  private void announceCapabilities(RoundTripProbe roundTripProbe) {
    roundTripProbe.recordRequest();
    probeTimeNs = System.nanoTime();
    isAwaitingProbe = true;
    sendMessage(new Message.Announce(Capabilities.CURRENT));
  }

  private void acquireConnectionPermit(Object owner) {
    releaseConnectionPermit();
    if (!resources.connections.tryAcquire(owner, 1)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "connections of '" + owner + "' exceed its share of max_connections");
    }
    limitOwner = owner;
  }

  private void releaseConnectionPermit() {
    if (limitOwner != null) {
      resources.connections.release(limitOwner, 1);
      limitOwner = null;
    }
  }

  private void markUnflushed() {
    if (!hasUnflushedOutput) {
      hasUnflushedOutput = true;
      group.scheduleFlush(this);
    }
  }

  private void closeWithError(Throwable cause) {
    sendFailure(Frames.CONNECTION_ID, cause);
    flushOutput();
    abortConnection();
  }
}
