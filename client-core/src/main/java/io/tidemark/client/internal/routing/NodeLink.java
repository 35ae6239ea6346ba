package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.client.internal.routing.NodeSelector.NodeState;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.wire.Message;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection to a node open and reports whether the node responds. A silent node is
 * reported long before its connection is closed, so that a short stall causes no new handshakes.
 * Confined to the client's event loop.
 */
final class NodeLink implements Connection.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLink.class);
  private static final long ACTIVE_PING_INTERVAL_NS = MILLISECONDS.toNanos(200);
  private static final long STANDBY_PING_INTERVAL_NS = SECONDS.toNanos(5);
  private static final long PING_TIMEOUT_NS = MILLISECONDS.toNanos(400);

  /** A replica that is silent for less than this is slow, which is no reason to use the primary. */
  private static final long STALL_TIMEOUT_NS = SECONDS.toNanos(3);

  private static final long CLOSE_TIMEOUT_S = 10;

  private final Function<Connection.Listener, Connection> connectionFactory;
  private final TickClock clock;
  private final Runnable receiveListener;
  private final BiConsumer<NodeLink, NodeState> stateListener;
  private @Nullable Connection connection;
  private @Nullable NodeRole role;
  private @Nullable TidemarkException lastError;
  private long silenceStartNs;
  private long lastReceiveNs;
  private long reconnectTimeNs;
  private boolean isAwaitingResponse;
  private boolean isSilent;
  private boolean isUnresponsive;
  private int failureCount;
  private boolean hasUnconfirmedDelay;
  private boolean isAwaitingPong;

  // Values of System.nanoTime, like the times of requests.
  private long pingSendNs;
  private long answeredPingSendNs = System.nanoTime();

  NodeLink(
      Function<Connection.Listener, Connection> connectionFactory,
      TickClock clock,
      Runnable receiveListener,
      BiConsumer<NodeLink, NodeState> stateListener) {
    this.receiveListener = receiveListener;
    this.connectionFactory = connectionFactory;
    this.clock = clock;
    this.stateListener = stateListener;
  }

  /** Returns the connection of a node that was last reported as a replica or primary. */
  Connection getConnection() {
    return Objects.requireNonNull(connection);
  }

  /** Returns why the last connection ended, or null if one was established since. */
  @Nullable TidemarkException getLastError() {
    return lastError;
  }

  /**
   * Returns whether the node caused a response to be missing for {@code delayNs} since {@code
   * startNs}. The response may instead be queued in the client's own link or socket. The node
   * caused it if it has been silent, or has answered a ping that was sent at least half of the
   * delay later. Without such evidence, this method sends that ping.
   */
  boolean confirmDelay(long startNs, long delayNs) {
    if (connection == null
        || answeredPingSendNs - startNs >= delayNs / 2
        || clock.hasElapsed(lastReceiveNs, delayNs)) {
      return true;
    }
    hasUnconfirmedDelay = true;
    sendPing(connection);
    return false;
  }

  /** Returns whether the connection is open, but the node has been silent for several seconds. */
  boolean isUnresponsive() {
    return isUnresponsive;
  }

  /** Connects, pings and applies timeouts; {@code isActive} shortens the ping interval. */
  void onTick(boolean isActive) {
    long nowNs = clock.getTimeNs();
    long silenceNs = nowNs - silenceStartNs;
    if (connection == null) {
      if (nowNs >= reconnectTimeNs) {
        connection = connectionFactory.apply(this);
        startAwaitingResponse();
      }
    } else if (!isAwaitingResponse && role != null) {
      if (silenceNs >= (isActive ? ACTIVE_PING_INTERVAL_NS : STANDBY_PING_INTERVAL_NS)) {
        sendPing(connection);
        startAwaitingResponse();
      }
    } else if (silenceNs >= SECONDS.toNanos(CLOSE_TIMEOUT_S)) {
      connection.closeAsUnavailable("no response within " + CLOSE_TIMEOUT_S + " s");
    } else if (silenceNs >= PING_TIMEOUT_NS && role != null && !isSilent) {
      isSilent = true;
      reportState();
    } else if (silenceNs >= STALL_TIMEOUT_NS && !isUnresponsive) {
      isUnresponsive = true;
      if (isSilent) {
        reportState();
      }
    }
  }

  /** Ends a working connection without a log message. The link then opens a new one. */
  void replaceConnection() {
    lastError = TidemarkException.of(ErrorCode.UNAVAILABLE, "the client has changed its gateway");
    getConnection().close(lastError);
  }

  void close(TidemarkException cause) {
    reconnectTimeNs = Long.MAX_VALUE;
    lastError = cause;
    if (connection != null) {
      connection.close(cause);
    }
  }

  @Override
  public void onRole(NodeRole newRole) {
    if (isAwaitingPong) {
      isAwaitingPong = false;
      answeredPingSendNs = pingSendNs;
    }
    if (newRole != role) {
      role = newRole;
      lastError = null;
      failureCount = 0;
      reportState();
    } else if (hasUnconfirmedDelay) {
      hasUnconfirmedDelay = false;
      reportState(); // Overdue requests are checked again without waiting for a tick.
    }
  }

  @Override
  public void onBytesReceived() {
    lastReceiveNs = clock.getTimeNs();
    silenceStartNs = lastReceiveNs;
    isAwaitingResponse = false;
    isUnresponsive = false;
    receiveListener.run();
    if (isSilent) {
      isSilent = false;
      reportState();
    }
  }

  @Override
  public void onClosed(TidemarkException cause) {
    if (lastError == null) {
      LOGGER.info("{}; reconnecting", cause.getMessage());
    }
    connection = null;
    role = null;
    isAwaitingPong = false;
    isSilent = false;
    isUnresponsive = false;
    lastError = cause;
    long delayNs = Backoff.computeDelayNs(failureCount++, 1000);
    reconnectTimeNs = Math.max(reconnectTimeNs, clock.getTimeNs() + delayNs);
    reportState();
  }

  private void sendPing(Connection target) {
    if (!isAwaitingPong) {
      isAwaitingPong = true;
      pingSendNs = System.nanoTime();
      target.sendMessage(new Message.Ping());
    }
  }

  private void startAwaitingResponse() {
    isAwaitingResponse = true;
    silenceStartNs = clock.getTimeNs();
  }

  private void reportState() {
    stateListener.accept(this, getState());
  }

  private NodeState getState() {
    if (role == null) {
      boolean isOverloaded = lastError != null && lastError.getCode() == ErrorCode.OVERLOADED;
      return isOverloaded ? NodeState.STALLED : NodeState.UNUSABLE;
    }
    if (role == NodeRole.PRIMARY) {
      return isSilent ? NodeState.UNUSABLE : NodeState.PRIMARY;
    }
    if (!role.isServing()) {
      return isSilent ? NodeState.UNUSABLE : NodeState.RECOVERING;
    }
    if (isUnresponsive) {
      return NodeState.UNRESPONSIVE;
    }
    return isSilent ? NodeState.STALLED : NodeState.REPLICA;
  }
}
