package io.tidemark.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Daemon I/O threads that several clients can share. Each client runs on one of them and keeps its
 * own connections. Close the clients first. Thread-safe.
 */
public final class EventLoops implements AutoCloseable {
  private final EventLoopGroup group;

  /** Creates {@code threadCount} threads, which use epoll where it is available. */
  public EventLoops(int threadCount) {
    group = NettyTransport.createEventLoopGroup(threadCount, "tidemark-client");
  }

  EventLoop selectEventLoop() {
    return group.next();
  }

  static Class<? extends SocketChannel> getChannelClass() {
    return NettyTransport.getChannelClass();
  }

  /** Stops the threads after their queued tasks, without waiting for them. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS);
  }
}
