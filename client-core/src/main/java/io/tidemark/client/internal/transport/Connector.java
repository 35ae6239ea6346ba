package io.tidemark.client.internal.transport;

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
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens one client's connections. Confined to the client's event loop after construction. */
public final class Connector {
  /** DNS lookups and file reads block, so they must not run on the shared event loop. */
  private static final Executor RESOLVER =
      new ThreadPerTaskExecutor(new DefaultThreadFactory("tidemark-resolver", true));

  /** A listener of the binary protocol. */
  public record Endpoint(String address, boolean usesTls) {}

  private final FrameAllocator frameAllocator;
  private final EventLoop eventLoop;
  private final Message.Hello hello;
  private final Supplier<@Nullable String> authorities;
  private final ByteCounter crossZoneCounter = new ByteCounter();
  private final ByteCounter otherCounter = new ByteCounter();
  private Connection.@Nullable Observer observer;
  private @Nullable SslContext sslContext;
  private @Nullable String trustedAuthorities;

  /** {@code authorities} returns the current {@code ca_certificate}, and may block. */
  public Connector(
      EventLoop eventLoop,
      FrameAllocator frameAllocator,
      Supplier<@Nullable String> authorities,
      String apiKey,
      String clientName) {
    this.eventLoop = eventLoop;
    this.frameAllocator = frameAllocator;
    this.authorities = authorities;
    hello =
        new Message.Hello(
            Message.Hello.NEGOTIATION_ID, Frames.PROTOCOL_VERSION, apiKey, clientName);
  }

  /** Throws an IllegalArgumentException if {@code ca_certificate} is invalid. */
  public void checkAuthorities() {
    loadSslContext();
  }

  /** Sets the observer of the connections that are opened from now on. */
  public void setObserver(Connection.Observer newObserver) {
    observer = newObserver;
  }

  /** Returns the bytes of the connections that cross zones, or of the others. Thread-safe. */
  public long countBytes(boolean isCrossZone) {
    return (isCrossZone ? crossZoneCounter : otherCounter).getByteCount();
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Starts a connection. {@code listener} learns the outcome after this method has returned. */
  public Connection openConnection(Endpoint endpoint, int node, Connection.Listener listener) {
    return openConnection(endpoint, node, listener, /* isCrossZone= */ false);
  }

  /** Also states whether the connection's bytes count as crossing zones. */
  public Connection openConnection(
      Endpoint endpoint, int node, Connection.Listener listener, boolean isCrossZone) {
    ByteCounter counter = isCrossZone ? crossZoneCounter : otherCounter;
    FrameAssembler assembler = new FrameAssembler(frameAllocator);
    Connection connection = new Connection(node, endpoint.address(), hello, assembler, listener);
    if (observer != null) {
      connection.setObserver(observer);
      observer.onOpened(connection, endpoint);
    }
    HostPort unresolved = Addresses.parseAddress(endpoint.address(), "address");
    String host = unresolved.host();
    boolean isIpAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    Executor executor = isIpAddress && !endpoint.usesTls() ? Runnable::run : RESOLVER;
    executor.execute(
        () -> {
          Runnable task =
              prepareConnect(connection, assembler, counter, unresolved, endpoint.usesTls());
          if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(task);
          }
        });
    return connection;
  }

  /** Runs the blocking steps on any thread, and returns the task for the event loop. */
  private Runnable prepareConnect(
      Connection connection,
      FrameAssembler assembler,
      ByteCounter counter,
      HostPort unresolved,
      boolean usesTls) {
    try {
      InetSocketAddress address = unresolved.resolve();
      SslContext context = usesTls ? loadSslContext() : null;
      return () -> connectSocket(connection, assembler, counter, address, context);
    } catch (RuntimeException e) {
      return () -> connection.closeAsUnavailable(e.toString());
    }
  }

  private synchronized SslContext loadSslContext() {
    String caCertificate = authorities.get();
    if (sslContext == null || !Objects.equals(caCertificate, trustedAuthorities)) {
      sslContext = TrustStores.createNettyContext(caCertificate);
      trustedAuthorities = caCertificate;
    }
    return sslContext;
  }

  private void connectSocket(
      Connection connection,
      FrameAssembler assembler,
      ByteCounter counter,
      InetSocketAddress address,
      @Nullable SslContext context) {
    if (address.isUnresolved()) {
      connection.closeAsUnavailable("the host name does not resolve");
      return;
    }
    if (context == null && !address.getAddress().isLoopbackAddress()) {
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
            if (!NettyTransport.isOutboundAllowed(channel)) {
              connection.closeAsUnavailable("too few file descriptors are free");
              channel.close();
              return;
            }
            channel.pipeline().addLast(counter);
            if (context != null) {
              String host = address.getHostString();
              var handler = context.newHandler(channel.alloc(), host, address.getPort());
              channel.pipeline().addLast(handler);
            }
            channel.pipeline().addLast(connection);
            channel.closeFuture().addListener(closed -> assembler.releaseFrame());
          }
        };
    new Bootstrap()
        .group(eventLoop)
        .channel(NettyTransport.getChannelClass())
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
