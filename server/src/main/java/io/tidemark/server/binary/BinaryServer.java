package io.tidemark.server.binary;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.tidemark.client.internal.transport.NettyTransport;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.limit.DescriptorLimit;
import io.tidemark.server.watermark.ServingState;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The listener of the binary protocol, on a node or a gateway. Thread-safe. */
public final class BinaryServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4_096;

  // The other replica may have just started, and then needs seconds to compile its code.
  private static final long DRAIN_MS_PER_CLIENT = 80;
  private static final long MAX_DRAIN_MS = 12_000;

  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, ConnectionGroup> groups = new HashMap<>();
  private final ListenerResources resources;
  private final ServingState servingState;
  private final Channel serverChannel;

  private BinaryServer(
      InetSocketAddress address,
      ListenerContext context,
      ListenerSettings settings,
      MeterRegistry registry)
      throws IOException {
    eventLoops = NettyTransport.createEventLoopGroup(settings.threadCount(), "tidemark-binary");
    servingState = context.servingState();
    resources = new ListenerResources(settings, context.memory(), registry);
    for (EventExecutor eventLoop : eventLoops) {
      groups.put(eventLoop, new ConnectionGroup(context, settings, resources, eventLoop));
    }
    ChannelFuture binding =
        createBootstrap(context)
            .handler(new DescriptorLimit(DescriptorLimit.BINARY_LIMIT, registry))
            .bind(address)
            .awaitUninterruptibly();
    serverChannel = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
  }

  /** Starts listening on {@code address}. */
  public static BinaryServer start(
      InetSocketAddress address,
      ListenerContext context,
      ListenerSettings settings,
      MeterRegistry registry)
      throws IOException {
    return new BinaryServer(address, context, settings, registry);
  }

  /** Serves {@code shard} too, on open connections as well. */
  public void addShard(ServedShard shard) {
    groups.values().forEach(group -> group.executeTask(() -> group.addShard(shard)));
  }

  /** Returns the number of connections that have a subscription or have declared to be in use. */
  public int countClients() {
    return resources.load.measureLoad().clientCount();
  }

  /**
   * Moves a replica's clients to other servers one by one, slowly at first, while it still answers
   * them. Returns after at most {@link #MAX_DRAIN_MS}, and at once in another role.
   */
  public void drainClients() throws InterruptedException {
    resources.isDraining = true;
    Map<Boolean, List<ServerLoad.Client>> clientsByUse = resources.load.partitionClientsByUse();
    requireNonNull(clientsByUse.get(false)).forEach(ServerLoad.Client::requestMove);
    List<ServerLoad.Client> clients = requireNonNull(clientsByUse.get(true));
    long durationMs = Math.min(MAX_DRAIN_MS, DRAIN_MS_PER_CLIENT * clients.size());
    long elapsedMs = 0;
    for (int index = 0;
        index < clients.size() && servingState.getRole() == NodeRole.REPLICA;
        index++) {
      clients.get(index).requestMove();
      long nextMs = (long) (durationMs * Math.sqrt((index + 1.0) / clients.size()));
      Thread.sleep(nextMs - elapsedMs);
      elapsedMs = nextMs;
    }
  }

  public int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  /** Fails the unanswered reads with a retryable error and closes all connections. */
  @Override
  public void close() {
    serverChannel.close().awaitUninterruptibly();
    groups.values().forEach(group -> group.executeTask(group::close));
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    groups.values().forEach(ConnectionGroup::discardBuffers);
  }

  private ServerBootstrap createBootstrap(ListenerContext context) {
    return new ServerBootstrap()
        .group(eventLoops)
        .channel(NettyTransport.getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
        .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                if (context.tlsHandlerFactory() != null) {
                  channel.pipeline().addLast(context.tlsHandlerFactory().apply(channel.alloc()));
                }
                NettyTransport.limitUnsentBytes(channel, OutputQueue.CHUNK_BYTES);
                ConnectionGroup group = requireNonNull(groups.get(channel.eventLoop()));
                channel.config().setRecvByteBufAllocator(new ReceiveAllocator(group.receiveBuffer));
                channel.pipeline().addLast(new ClientConnection(group, channel));
              }
            });
  }
}
