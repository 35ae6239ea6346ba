package io.tidemark.client.internal.jdbc;

import io.tidemark.client.internal.transport.Addresses;
import io.tidemark.protocol.HostPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the connections to one replica, and aborts them when its MySQL server stops answering. A
 * socket timeout cannot tell that from a slow query, so it pings the server on a connection of its
 * own while others are open. Thread-safe.
 */
public final class ReplicaMonitor implements AutoCloseable {
  /**
   * The interval of {@link #onTick}. Time is counted in ticks, which excludes this JVM's pauses.
   */
  public static final long TICK_MS = 100;

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaMonitor.class);
  private static final int PING_INTERVAL_TICKS = 3;
  private static final int PING_TIMEOUT_TICKS = 13;
  private static final int GREETING_TIMEOUT_MS = 5_000;
  private static final int IDLE_TIMEOUT_TICKS = 100;

  private final String address;
  private final MysqlConnector connector;
  private final DataSource pool;
  private final Set<Connection> connections = Collections.newSetFromMap(new WeakHashMap<>());
  private final Set<CompletableFuture<Connection>> acquisitions = ConcurrentHashMap.newKeySet();
  private final AtomicInteger pendingGreetingCount = new AtomicInteger();
  private @Nullable Credentials pingAccount;
  private @Nullable CompletableFuture<Connection> ping;
  private boolean hasConnected;
  private int pingAgeTicks;

  public ReplicaMonitor(
      String address, MysqlConnector connector, UnaryOperator<DataSource> poolFactory) {
    this.address = address;
    this.connector = connector;
    pool =
        poolFactory.apply(
            new AbstractDataSource() {
              @Override
              public Connection openConnection(@Nullable Credentials account) throws SQLException {
                return registerConnection(connector.openConnection(address, account), account);
              }
            });
  }

  /** Takes a connection from the pool, whose own wait may outlast the replica by far. */
  @SuppressWarnings("CollectionUndefinedEquality") // Futures compare by identity.
  public Connection acquireConnection() throws SQLException, InterruptedException {
    CompletableFuture<Connection> acquisition = JdbcTasks.connectAsync(pool::getConnection);
    acquisitions.add(acquisition);
    try {
      return acquisition.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException error) {
        throw error;
      }
      throw e.getCause() instanceof SQLException error ? error : new SQLException(e);
    } catch (InterruptedException e) {
      acquisition.thenAccept(JdbcTasks::closeResource);
      throw e;
    } finally {
      acquisitions.remove(acquisition);
    }
  }

  public synchronized void onTick() {
    pingAgeTicks++;
    connections.removeIf(JdbcTasks::isClosed);
    if (ping != null && !ping.isDone()) {
      // A JVM's first handshake loads so many classes that it can exceed the ping timeout.
      if (!hasConnected && pendingGreetingCount.get() == 0) {
        pingAgeTicks = 0;
      } else if (pingAgeTicks >= PING_TIMEOUT_TICKS) {
        abortConnections("has not answered for " + PING_TIMEOUT_TICKS * TICK_MS + " ms");
      }
    } else if (ping != null && ping.handle((unused, error) -> isUnreachable(error)).join()) {
      abortConnections("is unreachable");
    } else if (connections.isEmpty() && acquisitions.isEmpty()) {
      if (pingAgeTicks >= IDLE_TIMEOUT_TICKS) {
        discardPing();
      }
    } else if (ping == null || pingAgeTicks >= PING_INTERVAL_TICKS) {
      startPing();
    }
  }

  @Override
  public void close() {
    discardPing();
    if (pool instanceof AutoCloseable resource) {
      JdbcTasks.closeResource(resource);
    }
  }

  private synchronized Connection registerConnection(
      Connection connection, @Nullable Credentials account) {
    hasConnected = true;
    pingAccount = account;
    connections.add(connection);
    return connection;
  }

  /** A handshake counts as a ping, and so does a server's error, such as too many connections. */
  private void startPing() {
    Connection previous = ping == null || ping.isCompletedExceptionally() ? null : ping.join();
    Credentials account = pingAccount;
    pingAgeTicks = 0;
    boolean isFirstHandshake = !hasConnected && ping == null;
    ping =
        JdbcTasks.connectAsync(
            () -> {
              if (isFirstHandshake) {
                awaitGreeting();
              }
              return previous != null && previous.isValid(5)
                  ? previous
                  : connector.openConnection(address, account);
            });
  }

  /** A paused server's kernel accepts connections. Unlike a handshake, this loads few classes. */
  private void awaitGreeting() {
    HostPort server = Addresses.parseAddress(address, "mysql_address");
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(server.host(), server.port()), GREETING_TIMEOUT_MS);
      socket.setSoTimeout(GREETING_TIMEOUT_MS);
      pendingGreetingCount.incrementAndGet();
      try {
        var unused = socket.getInputStream().read();
      } finally {
        pendingGreetingCount.decrementAndGet();
      }
    } catch (IOException e) {
      LOGGER.debug("MySQL server {} sent no greeting", address, e);
    }
  }

  private synchronized void discardPing() {
    if (ping != null) {
      ping.thenAccept(JdbcTasks::abortConnection);
      ping = null;
    }
  }

  private static boolean isUnreachable(@Nullable Throwable error) {
    return error != null && (error instanceof SocketException || isUnreachable(error.getCause()));
  }

  private void abortConnections(String reason) {
    String message = "MySQL server " + address + " " + reason;
    LOGGER.warn("Aborting {} connections: {}", connections.size(), message);
    discardPing();
    acquisitions.forEach(
        acquisition ->
            acquisition.completeExceptionally(
                new SQLTransientConnectionException(message, "08001")));
    connections.forEach(JdbcTasks::abortConnection);
    connections.clear();
  }
}
