package io.tidemark.server.http;

import io.micrometer.core.instrument.Gauge;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.EventExecutor;
import io.tidemark.client.NettyTransport;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A node's HTTP listener. It uses TLS unless it binds a loopback address. Thread-safe. */
public final class HttpServer implements AutoCloseable {
  /** The limit of the request line and of the headers; either can hold one cursor per shard. */
  static final int MAX_HEAD_BYTES = 64 << 10;

  private final NodeSpec self;
  private final NodeTls tls;
  private final HttpExchange.Services services;
  private final ShardDirectory shards;
  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, StreamScheduler> schedulers = new HashMap<>();
  private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();

  /** Creates the listener with its built-in routes. It accepts connections after {@link #start}. */
  public HttpServer(NodeSpec self, NodeTls tls, HttpBackend backend, HttpSettings settings) {
    this.self = self;
    this.tls = tls;
    this.shards = new ShardDirectory(self, backend.servingState(), backend.clientConfig());
    this.services =
        new HttpExchange.Services(
            settings,
            createRouter(backend, shards),
            new RequestAuthorizer(backend.apiKeys()),
            new RequestQuotas(settings),
            backend.registry());
    this.eventLoops = NettyTransport.createEventLoopGroup(settings.ioThreads(), "tidemark-http");
    eventLoops.forEach(loop -> schedulers.put(loop, new StreamScheduler(loop, backend.events())));
    Gauge.builder("tidemark.http.connections", connections, Set::size)
        .description("Open HTTP connections")
        .register(backend.registry());
  }

  /** Returns the router, to which other components add their routes. */
  public HttpRouter getRouter() {
    return services.router();
  }

  public ShardDirectory getShardDirectory() {
    return shards;
  }

  /** Binds the node's HTTP port. */
  public void start() throws IOException {
    ChannelFuture bind =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NettyTransport.getServerChannelClass())
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(self.bindHost(), self.ports().http())
            .awaitUninterruptibly();
    if (!bind.isSuccess()) {
      throw new IOException(
          "cannot bind the HTTP listener to %s:%d: %s"
              .formatted(self.bindHost(), self.ports().http(), bind.cause().getMessage()),
          bind.cause());
    }
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    shards.close();
  }

  private static HttpRouter createRouter(HttpBackend backend, ShardDirectory shards) {
    var router = new HttpRouter();
    var reads = new ReadEndpoints(backend.reads(), shards);
    router.addRoute(HttpMethod.POST, "/v1/read", Access.API_KEY, reads::handleRead);
    router.addRoute(HttpMethod.POST, "/v1/wait", Access.API_KEY, reads::handleWait);
    router.addRoute(
        HttpMethod.GET,
        "/v1/events",
        Access.API_KEY,
        request ->
            EventResponseStream.createResponse(request, backend.events(), shards).toFuture());
    new OperatorEndpoints(backend.servingState(), backend.control(), backend.registry())
        .addRoutes(router);
    return router;
  }

  private void acceptConnection(Channel channel) {
    if (connections.size() >= services.settings().maxConnections() && !closeIdlestConnection()) {
      channel.close();
      return;
    }
    var connection =
        new HttpConnection(
            services, channel, Objects.requireNonNull(schedulers.get(channel.eventLoop())));
    connections.add(connection);
    channel.closeFuture().addListener(closed -> connections.remove(connection));
    if (self.usesClientTls()) {
      channel.pipeline().addLast(tls.newListenerHandler(channel.alloc()));
    }
    var limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES);
    channel.pipeline().addLast(new HttpServerCodec(limits), connection);
  }

  /** Closes the connection that has waited longest for its client, if any is waiting. */
  private boolean closeIdlestConnection() {
    HttpConnection idlest =
        connections.stream()
            .max(Comparator.comparingLong(HttpConnection::getIdleDurationNs))
            .orElse(null);
    if (idlest == null || idlest.getIdleDurationNs() < 0) {
      return false;
    }
    connections.remove(idlest);
    idlest.close();
    return true;
  }
}
