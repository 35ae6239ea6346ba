package io.tidemark.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tidemark.client.internal.transport.FrameAllocator;
import io.tidemark.client.internal.transport.NettyTransport;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Daemon I/O threads that several clients can share. Each client runs on one of them and keeps its
 * own connections. Close the clients first. Thread-safe.
 */
public final class EventLoops implements AutoCloseable {
  private final EventLoopGroup group;
  private final FrameAllocator frameAllocator;

  /** Creates {@code threadCount} threads, which use epoll where it is available. */
  public EventLoops(int threadCount) {
    this(threadCount, byte[]::new);
  }

  /**
   * Creates threads whose connections take the array of each received frame from {@code
   * frameAllocator}.
   */
  public EventLoops(int threadCount, FrameAllocator frameAllocator) {
    this.frameAllocator = frameAllocator;
    group = NettyTransport.createEventLoopGroup(threadCount, "tidemark-client");
  }

  /** Returns one of the threads as an executor that runs the tasks of that thread at once. */
  public Executor selectExecutor() {
    EventLoop eventLoop = selectEventLoop();
    return task -> {
      if (eventLoop.inEventLoop()) {
        task.run();
      } else {
        eventLoop.execute(task);
      }
    };
  }

  FrameAllocator getFrameAllocator() {
    return frameAllocator;
  }

  EventLoop selectEventLoop() {
    return group.next();
  }

  /** Stops the threads after their queued tasks, without waiting for them. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS);
  }
}
