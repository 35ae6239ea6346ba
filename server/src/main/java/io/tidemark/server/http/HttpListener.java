package io.tidemark.server.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.util.concurrent.EventExecutor;
import io.tidemark.client.internal.transport.NettyTransport;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.admission.UsageReport;
import io.tidemark.server.delivery.DeliveryScheduler;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.limit.DescriptorLimit;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.pacing.PacingController;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accepts HTTP connections and serves the routes of its router. Thread-safe. */
public final class HttpListener implements AutoCloseable {
  private static final long MAX_HEAD_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

  private final MemoryAccount sharedHeadBytes;
  private final HttpExchange.Services services;
  // Separate, because a busy I/O thread would leave new connections in the kernel's FIFO backlog.
  private final EventLoopGroup acceptor =
      NettyTransport.createEventLoopGroup(1, "tidemark-http-acceptor");
  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, Schedulers> schedulers = new HashMap<>();
  private final ConnectionLimiter limiter;

  /**
   * Creates a listener without routes.
   *
   * @param sources the sources whose new events wake the streaming responses
   */
  public HttpListener(
      ApiKeys apiKeys,
      List<EventSource> sources,
      HttpSettings settings,
      PacingController pacing,
      AdmissionController admission,
      MemoryBudget memory,
      MeterRegistry registry) {
    this.sharedHeadBytes = memory.getAccount("http_heads", MAX_HEAD_BYTES);
    this.services =
        new HttpExchange.Services(
            settings,
            new HttpRouter(),
            new RequestAuthorizer(apiKeys),
            new RequestQuotas(settings, memory),
            admission,
            memory,
            GzipEncoder.createCompressor(settings.ioThreads(), registry),
            registry);
    this.eventLoops = NettyTransport.createEventLoopGroup(settings.ioThreads(), "tidemark-http");
    eventLoops.forEach(
        loop ->
            schedulers.put(
                loop,
                new Schedulers(
                    new FairScheduler(loop, System::nanoTime),
                    new DeliveryScheduler(loop, sources, pacing, settings.ioThreads()))));
    this.limiter = new ConnectionLimiter(settings.maxConnections());
    Gauge.builder("tidemark.http.connections", limiter, ConnectionLimiter::getConnectionCount)
        .description("Open HTTP connections")
        .register(registry);
    services
        .router()
        .addRoute(
            HttpMethod.GET,
            UsageReport.PATH,
            HttpRouter.Access.ADMIN_KEY,
            request -> ApiResponse.ofJson(admission.createUsageReport()).toFuture());
  }

  public HttpRouter getRouter() {
    return services.router();
  }

  void addEventSource(EventSource source) {
    schedulers.forEach((loop, each) -> loop.execute(() -> each.streams().addSource(source)));
  }

  /** Binds {@code address}, with plain HTTP if {@code tls} is null. */
  public void start(HostPort address, @Nullable NodeTls tls) throws IOException {
    ChannelFuture bind =
        new ServerBootstrap()
            .group(acceptor, eventLoops)
            .channel(NettyTransport.getServerChannelClass())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new DescriptorLimit(DescriptorLimit.HTTP_LIMIT, services.registry()),
                            limiter);
                  }
                })
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            // One read of at most 64 KiB per connection and poll of the sockets.
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(1))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel, tls);
                  }
                })
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!bind.isSuccess()) {
      throw new IOException(
          "cannot bind the HTTP listener to %s: %s".formatted(address, bind.cause().getMessage()),
          bind.cause());
    }
  }

  @Override
  public void close() {
    acceptor.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void acceptConnection(Channel channel, @Nullable NodeTls tls) {

    NettyTransport.limitUnsentBytes(channel, StreamOutput.TARGET_POLL_BYTES);
    var connection =
        new HttpConnection(
            services, channel, Objects.requireNonNull(schedulers.get(channel.eventLoop())));
    channel.attr(ConnectionLimiter.CONNECTION).set(connection);
    if (tls != null) {
      channel.pipeline().addLast(tls.newListenerHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new BoundedRequestDecoder(sharedHeadBytes, connection::hasQueuedRequests),
            new HttpResponseEncoder(),
            connection);
  }
}
