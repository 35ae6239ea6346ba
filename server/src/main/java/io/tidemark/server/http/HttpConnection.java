package io.tidemark.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the exchanges of one connection one at a time, and closes the connection when it has waited
 * too long for the client. Confined to the channel's I/O thread, except where noted.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements HttpExchange.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final long MIN_FIRST_REQUEST_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Exceeds any idle duration, so that refused connections close first, the oldest one first. */
  private static final long REFUSED_PRIORITY = Long.MAX_VALUE / 2;

  private final HttpExchange.Services services;
  private final Channel channel;
  private final Schedulers schedulers;
  // Bounded by one socket read: reading stops while it is not empty.
  private final Queue<HttpObject> pipelinedMessages = new ArrayDeque<>();
  private @Nullable HttpExchange exchange;
  private @Nullable ScheduledFuture<?> idleTimer;
  private volatile boolean isIdle = true;
  private volatile boolean hasResponded;
  private volatile boolean wasRefused;
  private volatile long idleStartTimeNs = System.nanoTime();

  HttpConnection(HttpExchange.Services services, Channel channel, Schedulers schedulers) {
    this.services = services;
    this.channel = channel;
    this.schedulers = schedulers;
  }

  /**
   * Returns a positive priority if the connection may be closed for a new one. A refused client has
   * the highest, so that a flood displaces its own connections. Thread-safe.
   */
  long getEvictionPriority(long nowNs) {
    long idleDurationNs = getIdleDurationNs(nowNs);
    if (idleDurationNs < (hasResponded ? 0 : MIN_FIRST_REQUEST_TIMEOUT_NS)) {
      return 0;
    }
    return (wasRefused ? REFUSED_PRIORITY : 0) + idleDurationNs;
  }

  boolean hasQueuedRequests() {
    return !pipelinedMessages.isEmpty();
  }

  /** Closes the connection. Thread-safe. */
  void close() {
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    checkIdleTimeout();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpObject httpMessage) {
      pipelinedMessages.add(httpMessage);
      processMessages();
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (exchange != null && channel.isWritable()) {
      exchange.handleWritable();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (idleTimer != null) {
      idleTimer.cancel(false);
    }
    if (exchange != null) {
      exchange.close();
    }
    pipelinedMessages.forEach(ReferenceCountUtil::release);
    pipelinedMessages.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    close();
  }

  @Override
  public void handleDispatched() {
    isIdle = false;
  }

  @Override
  public void handleResponseStarted(boolean isRefused) {
    wasRefused = isRefused;
    hasResponded = true;
    idleStartTimeNs = System.nanoTime();
    isIdle = true;
  }

  @Override
  public void handleResponseSent() {
    processMessages();
  }

  private void processMessages() {
    while (!pipelinedMessages.isEmpty() && channel.isActive() && canProcessMessage()) {
      HttpObject message = pipelinedMessages.remove();
      try {
        if (message instanceof HttpRequest head) {
          exchange = new HttpExchange(services, channel, schedulers, this, head);
        }
        if (exchange != null) {
          exchange.handleMessage(message);
        }
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    channel.config().setAutoRead(pipelinedMessages.isEmpty());
  }

  private boolean canProcessMessage() {
    return exchange == null || !exchange.isRequestComplete() || exchange.isFinished();
  }

  /** Returns how long the connection has waited for its client, or -1. */
  private long getIdleDurationNs(long nowNs) {
    return isIdle ? nowNs - idleStartTimeNs : -1;
  }

  private void checkIdleTimeout() {
    long remainingNs =
        services.settings().idleTimeout().toNanos() - getIdleDurationNs(System.nanoTime());
    if (remainingNs <= 0) {
      close();
    } else {
      idleTimer =
          channel.eventLoop().schedule(this::checkIdleTimeout, remainingNs, TimeUnit.NANOSECONDS);
    }
  }
}
