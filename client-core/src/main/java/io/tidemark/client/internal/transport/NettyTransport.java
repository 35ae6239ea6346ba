package io.tidemark.client.internal.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.util.concurrent.Executor;

/**
 * Selects epoll where it is available, and NIO otherwise. Shared with the server; not part of the
 * client's API. Stateless.
 */
public final class NettyTransport {
  private static volatile long outboundDescriptorLimit = Long.MAX_VALUE;

  private NettyTransport() {}

  /** Creates a group of daemon threads. */
  public static EventLoopGroup createEventLoopGroup(int threadCount, String threadName) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(threadName, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new GuardedEventLoop(this, executor, handlerFactory);
      }
    };
  }

  /** Returns the type of outbound channels. */
  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /** Returns the type of listening channels. */
  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * Returns whether the file descriptor of {@code channel} is below {@code limit}. NIO hides the
   * number, so there it counts the open descriptors instead.
   */
  public static boolean isDescriptorBelow(Channel channel, long limit) {
    if (channel instanceof EpollSocketChannel socket) {
      return socket.fd().intValue() < limit;
    }
    String[] descriptors = limit == Long.MAX_VALUE ? null : new File("/proc/self/fd").list();
    return descriptors == null || descriptors.length <= limit;
  }

  /**
   * Makes the connections of this process's clients fail unless their descriptor is below {@code
   * limit}.
   */
  public static void setOutboundDescriptorLimit(long limit) {
    outboundDescriptorLimit = limit;
  }

  static boolean isOutboundAllowed(Channel channel) {
    return isDescriptorBelow(channel, outboundDescriptorLimit);
  }

  /**
   * Limits the bytes that wait unsent in the socket of {@code channel}, which are otherwise several
   * MiB ahead of each new message to a slow reader. It has no effect without epoll.
   */
  public static void limitUnsentBytes(Channel channel, long maxBytes) {
    if (channel instanceof EpollSocketChannel socket) {
      socket.config().setTcpNotSentLowAt(maxBytes);
    }
  }
}
