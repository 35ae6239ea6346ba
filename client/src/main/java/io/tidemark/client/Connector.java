package io.tidemark.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Opens one client's connections. Confined to the client's event loop after construction. */
final class Connector {
  /** A DNS lookup blocks, so it must not run on the event loop that other shards use. */
  private static final Executor RESOLVER =
      new ThreadPerTaskExecutor(new DefaultThreadFactory("tidemark-resolver", true));

  /** A listener of the binary protocol. */
  record Endpoint(String address, boolean usesTls) {}

  private final EventLoops eventLoops;
  private final EventLoop eventLoop;
  private final Message.Hello hello;
  private final @Nullable SslContext sslContext;

  Connector(EventLoops eventLoops, EventLoop eventLoop, ClientConfig config, String clientName) {
    this.eventLoops = eventLoops;
    this.eventLoop = eventLoop;
    hello = new Message.Hello(Frames.PROTOCOL_VERSION, config.apiKey(), clientName);
    boolean usesTls =
        config.usesTls() || config.gateways().stream().anyMatch(ClientConfig.Gateway::tls);
    sslContext = usesTls ? ClientTls.createNettyContext(config) : null;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Starts a connection. {@code listener} learns the outcome after this method has returned. */
  Connection openConnection(Endpoint endpoint, int node, Connection.Listener listener) {
    Connection connection =
        new Connection(
            node, endpoint.address(), hello, eventLoops.createFrameAssembler(), listener);
    HostPort unresolved = ClientConfig.parseAddress(endpoint.address(), "address");
    String host = unresolved.host();
    Runnable resolveAndConnect =
        () -> {
          InetSocketAddress address = unresolved.resolve();
          if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(() -> connectSocket(connection, address, endpoint.usesTls()));
          }
        };
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      resolveAndConnect.run();
    } else {
      RESOLVER.execute(resolveAndConnect);
    }
    return connection;
  }

  private void connectSocket(Connection connection, InetSocketAddress address, boolean usesTls) {
    if (address.isUnresolved()) {
      connection.closeAsUnavailable("the host name does not resolve");
      return;
    }
    if (!usesTls && !address.getAddress().isLoopbackAddress()) {
      connection.close(
          TidemarkException.of(
              ErrorCode.INVALID_REQUEST,
              address + " is not a loopback address, so the configuration must specify TLS"));
      return;
    }
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (usesTls && sslContext != null) {
              String host = address.getHostString();
              var handler = sslContext.newHandler(channel.alloc(), host, address.getPort());
              channel.pipeline().addLast(handler);
            }
            channel.pipeline().addLast(connection);
          }
        };
    new Bootstrap()
        .group(eventLoop)
        .channel(EventLoops.getChannelClass())
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 3000)
        .handler(initializer)
        .connect(address)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.closeAsUnavailable(String.valueOf(result.cause().getMessage()));
              }
            });
  }
}
