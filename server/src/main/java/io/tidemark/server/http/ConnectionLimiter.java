package io.tidemark.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Limits the connections of a listening channel. Above the limit it closes an idle connection, and
 * accepts no further ones until it has found one. Confined to the acceptor, except where noted.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  /** The handler of an accepted channel, once its I/O thread has initialized it. */
  static final AttributeKey<HttpConnection> CONNECTION = AttributeKey.valueOf("http-connection");

  private static final long RETRY_INTERVAL_MS = 1;

  private final int maxConnections;
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private boolean isRetryScheduled;

  ConnectionLimiter(int maxConnections) {
    this.maxConnections = maxConnections;
  }

  /** Returns the number of open connections. Thread-safe. */
  int getConnectionCount() {
    return channels.size();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    channels.add(channel);
    context.fireChannelRead(channel);
    channel.closeFuture().addListener(closed -> channels.remove(channel));
    if (!isRetryScheduled) {
      enforceLimit(context);
    }
  }

  private void enforceLimit(ChannelHandlerContext context) {
    isRetryScheduled = false;
    while (channels.size() > maxConnections && !isRetryScheduled) {
      isRetryScheduled = !evictConnection();
    }
    context.channel().config().setAutoRead(!isRetryScheduled);
    if (isRetryScheduled) {
      context
          .executor()
          .schedule(() -> enforceLimit(context), RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  private boolean evictConnection() {
    Channel selected = null;
    long maxPriority = 0;
    long nowNs = System.nanoTime();
    for (Channel channel : channels) {
      HttpConnection connection = channel.attr(CONNECTION).get();
      long priority = connection == null ? 0 : connection.getEvictionPriority(nowNs);
      if (priority > maxPriority) {
        maxPriority = priority;
        selected = channel;
      }
    }
    if (selected != null) {
      channels.remove(selected);
      selected.close();
    }
    return selected != null;
  }
}
