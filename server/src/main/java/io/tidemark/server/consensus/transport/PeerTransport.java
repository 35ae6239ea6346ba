package io.tidemark.server.consensus.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.tidemark.client.internal.transport.NettyTransport;
import io.tidemark.server.consensus.ConsensusConfig;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Requests and notices between the nodes of one shard, over mutual TLS. The main event loop owns
 * the outbound connections, and each inbound connection has its own. Messages of one {@link
 * LinkType} to a peer keep their order. Lost connections are reopened automatically. Thread-safe.
 */
public final class PeerTransport implements AutoCloseable {
  private static final long TICK_INTERVAL_MS = 100;
  private static final int CONNECT_TIMEOUT_MS = 1000;

  /** After a partition, a new connection works sooner than TCP's retransmission backoff ends. */
  private static final int IDLE_ELECTION_TIMEOUTS = 3;

  /** Two peers have three connections each, and may reopen them before the old ones time out. */
  private static final int INBOUND_LOOP_COUNT = 12;

  private final ConsensusConfig config;
  private final NodeTls tls;
  private final Incarnations incarnations;
  private final Map<String, PeerLink> controlLinks = new LinkedHashMap<>();
  private final Map<String, PeerLink> entryLinks = new LinkedHashMap<>();
  private final Map<String, PeerLink> serviceLinks = new LinkedHashMap<>();

  private final EventLoopGroup inboundGroup =
      NettyTransport.createEventLoopGroup(INBOUND_LOOP_COUNT, "raft-inbound");
  private final EventLoopGroup group = NettyTransport.createEventLoopGroup(1, "raft-io");
  private final EventLoop eventLoop = group.next();

  /** Resolves addresses, which can block. It has at most one task per peer. */
  private final ExecutorService connector =
      Executors.newCachedThreadPool(new DefaultThreadFactory("raft-connect", true));

  /** Creates a transport that neither listens nor connects yet. */
  public PeerTransport(ConsensusConfig config, NodeTls tls) {
    this.config = config;
    this.tls = tls;
    incarnations = new Incarnations(config.logDirectory().resolve("incarnations"));
    for (String peerId : config.peerIds()) {
      controlLinks.put(peerId, new PeerLink(peerId, "", incarnations));
      entryLinks.put(peerId, new PeerLink(peerId, " (log entries)", incarnations));
      serviceLinks.put(peerId, new PeerLink(peerId, " (services)", incarnations));
    }
  }

  /** Binds the listener and starts to connect. */
  public void start(MessageHandler handler) throws IOException {
    ChannelHandler initializer =
        createInitializer(
            channel -> tls.newPeerServerHandler(channel.alloc()),
            () -> new InboundHandler(controlLinks.keySet(), tls, incarnations, handler));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NettyTransport.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new InboundLoops(inboundGroup, initializer))
            .childHandler(initializer)
            .bind(config.bindAddress().resolve())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for Raft peers on " + config.bindAddress() + ": " + binding.cause(),
          binding.cause());
    }
    eventLoop.scheduleWithFixedDelay(
        this::maintainLinks, 0, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    scheduleTask(this::sendKeepalives, config.settings().electionTimeout());
  }

  /**
   * Sends a request. Unless the transport is closed, the future completes on the main event loop.
   */
  public CompletableFuture<byte[]> sendRequest(
      String peerId, byte type, byte[] body, Duration timeout) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    sendRequest(peerId, LinkType.CONTROL, type, body, timeout, response);
    return response;
  }

  /** Sends a request and completes {@code response}, whose callbacks are already attached. */
  public void sendRequest(
      String peerId,
      LinkType linkType,
      byte type,
      byte[] body,
      Duration timeout,
      CompletableFuture<byte[]> response) {
    PeerLink link = getLink(peerId, linkType);
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    // Queued even on the main event loop, so that it cannot overtake another thread's earlier
    // request.
    if (!submitTask(() -> link.sendRequest(type, body, deadlineNs, response))) {
      response.completeExceptionally(new IOException("the peer transport is closed"));
    }
  }

  /** Announces this node's {@linkplain Incarnations incarnation} before any later request. */
  public void setIncarnationId(long id) {
    incarnations.setLocalId(id);
    submitTask(this::sendKeepalives);
  }

  /** Returns whether a peer has seen a later incarnation at this node's address. */
  public boolean isIncarnationSuperseded() {
    return incarnations.isLocalIdSuperseded();
  }

  /** Stores the peers' incarnations if they have changed. Call it periodically on one thread. */
  public void storeIncarnations() {
    incarnations.storeIds();
  }

  /** Sends a notice to each connected peer. Must be called on the main event loop. */
  public void broadcastNotice(byte type, byte[] body) {
    controlLinks.values().forEach(link -> link.sendNotice(type, body));
  }

  /**
   * Returns whether the last connection attempt was refused. Must be called on the main event loop.
   */
  public boolean isRefusedBy(String peerId) {
    return Objects.requireNonNull(controlLinks.get(peerId), peerId).isRefused();
  }

  /** Queues {@code task} on the main event loop, and returns false if the transport is closed. */
  public boolean submitTask(Runnable task) {
    return submitTo(eventLoop, task);
  }

  /** Queues {@code task} on the calling thread, or returns false if that is no event loop. */
  public boolean submitToCurrentLoop(Runnable task) {
    return eventLoop.inEventLoop() ? submitTask(task) : submitToCurrentInboundLoop(task);
  }

  /**
   * Queues {@code task} on the calling thread, or returns false unless that serves only one inbound
   * connection. The task may block.
   */
  public boolean submitToCurrentInboundLoop(Runnable task) {
    for (EventExecutor loop : inboundGroup) {
      if (loop.inEventLoop()) {
        return submitTo(loop, task);
      }
    }
    return false;
  }

  private static boolean submitTo(EventExecutor loop, Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** Runs {@code task} on the main event loop at each {@code interval}. */
  public void scheduleTask(Runnable task, Duration interval) {
    eventLoop.scheduleWithFixedDelay(task, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    connector.shutdown();
    try {
      connector.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    for (EventLoopGroup loops : List.of(group, inboundGroup)) {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  private PeerLink getLink(String peerId, LinkType linkType) {
    Map<String, PeerLink> links =
        switch (linkType) {
          case CONTROL -> controlLinks;
          case ENTRIES -> entryLinks;
          case SERVICES -> serviceLinks;
        };
    return Objects.requireNonNull(links.get(peerId), peerId);
  }

  private void maintainLinks() {
    controlLinks.forEach(this::maintainLink);
    // A recovering peer gets no report until this node has seen its new incarnation.
    controlLinks.values().forEach(PeerLink::sendKeepalive);
    entryLinks.forEach(this::maintainLink);
    serviceLinks.forEach(this::maintainLink);
  }

  private void maintainLink(String peerId, PeerLink link) {
    link.expireRequests(System.nanoTime());
    if (link.beginConnecting()) {
      try {
        connector.execute(() -> connectLink(peerId, link));
      } catch (RejectedExecutionException e) {
        // The transport is closing.
      }
    }
  }

  private void sendKeepalives() {
    for (Map<String, PeerLink> links : List.of(controlLinks, entryLinks, serviceLinks)) {
      links.values().forEach(PeerLink::sendKeepalive);
    }
  }

  private void connectLink(String peerId, PeerLink link) {
    try {
      new Bootstrap()
          .group(eventLoop)
          .channel(NettyTransport.getChannelClass())
          .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
          .option(
              ChannelOption.WRITE_BUFFER_WATER_MARK,
              new WriteBufferWaterMark(FrameCodec.MAX_FRAME_BYTES / 2, FrameCodec.MAX_FRAME_BYTES))
          .handler(
              createInitializer(
                  channel -> tls.newPeerClientHandler(channel.alloc(), peerId),
                  link::createHandler))
          .connect(config.peerAddresses().apply(peerId).resolve())
          .addListener(
              result -> {
                if (!result.isSuccess()) {
                  link.handleConnectFailure(result.cause());
                }
              });
    } catch (RuntimeException e) {
      submitTask(() -> link.handleConnectFailure(e));
    }
  }

  private ChannelHandler createInitializer(
      Function<Channel, SslHandler> tlsHandlers, Supplier<ChannelHandler> frameHandlers) {
    Duration idleTimeout = config.settings().electionTimeout().multipliedBy(IDLE_ELECTION_TIMEOUTS);
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        FrameCodec.buildPipeline(
            channel, tlsHandlers.apply(channel), idleTimeout, frameHandlers.get());
      }
    };
  }
}
