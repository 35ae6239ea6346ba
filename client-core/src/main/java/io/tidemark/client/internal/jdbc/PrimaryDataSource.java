package io.tidemark.client.internal.jdbc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.protocol.TidemarkException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens connections to one shard's current primary, and aborts them when another node becomes the
 * primary. Without that, a writer would wait on a frozen or unreachable server until TCP gives up.
 * Thread-safe.
 */
public final class PrimaryDataSource extends AbstractDataSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimaryDataSource.class);
  private static final int ER_SERVER_OFFLINE_MODE = 3032;
  private static final long RETRY_DELAY_MS = 20;

  /**
   * After a failover all writers reconnect at once, and a server does the full authentication for
   * each login that starts before the first one ends. See journal/decisions/role-state-machine.md.
   */
  private static final int INITIAL_HANDSHAKE_LIMIT = 8;

  /**
   * A handshake takes about eight round trips, so each successful one raises the limit up to this.
   */
  private static final int MAX_HANDSHAKE_LIMIT = 64;

  private final int shard;
  private final MysqlConnector connector;
  private final Duration defaultTimeout;
  private final Lock lock = new ReentrantLock();

  /** Signalled one thread at a time, so that queued writers do not delay the connected ones. */
  private final Condition handshakeAllowed = lock.newCondition();

  private final Condition handshakeEnded = lock.newCondition();
  private final Set<Connection> connections = Collections.newSetFromMap(new WeakHashMap<>());
  private final Set<Object> handshakes = new HashSet<>();
  private int handshakeLimit = INITIAL_HANDSHAKE_LIMIT;
  private @Nullable String primaryAddress;
  private @Nullable String lastPrimaryAddress;
  private @Nullable TidemarkException rejection;

  public PrimaryDataSource(int shard, MysqlConnector connector, Duration defaultTimeout) {
    this.shard = shard;
    this.connector = connector;
    this.defaultTimeout = defaultTimeout;
  }

  /** Records the primary's address, or the error that prevents this client from learning it. */
  public void setPrimary(@Nullable String address, @Nullable TidemarkException error) {
    lock.lock();
    try {
      primaryAddress = address;
      rejection = error;
      if (address != null && !address.equals(lastPrimaryAddress)) {
        LOGGER.debug("The primary of shard {} is {}", shard, address);
        lastPrimaryAddress = address;
        List<Connection> staleConnections = List.copyOf(connections);
        // Starting 128 aborts takes about 40 ms, for which no new handshake may wait.
        JdbcTasks.EXECUTOR.execute(() -> staleConnections.forEach(JdbcTasks::abortConnection));
        connections.clear();
        handshakes.clear();
        handshakeLimit = INITIAL_HANDSHAKE_LIMIT;
        handshakeEnded.signalAll();
      }
      if (error == null) {
        signalQueuedWriter();
      } else {
        handshakeAllowed.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  @Override
  public Connection openConnection(@Nullable Credentials account) throws SQLException {
    Duration timeout =
        getLoginTimeout() > 0 ? Duration.ofSeconds(getLoginTimeout()) : defaultTimeout;
    long deadlineNs = System.nanoTime() + NANOSECONDS.convert(timeout);
    SQLException lastError = null;
    try {
      while (deadlineNs - System.nanoTime() > 0) {
        try {
          Connection connection = tryConnect(account, deadlineNs);
          if (connection != null) {
            return connection;
          }
        } catch (ExecutionException e) {
          lastError = e.getCause() instanceof SQLException error ? error : new SQLException(e);
          if (!isRoleChangeError(lastError)) {
            throw lastError;
          }
          MILLISECONDS.sleep(RETRY_DELAY_MS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while connecting to shard " + shard, "08001", e);
    }
    throw new SQLTransientConnectionException(
        "shard " + shard + " had no reachable primary within " + timeout.toMillis() + " ms",
        "08001",
        lastError);
  }

  /** Returns null if the deadline passes or the primary changes first. */
  private @Nullable Connection tryConnect(@Nullable Credentials account, long deadlineNs)
      throws InterruptedException, ExecutionException, SQLException {
    lock.lock();
    try {
      while (!canStartHandshake()) {
        if (rejection != null) {
          throw new SQLNonTransientConnectionException(rejection.getMessage(), "08004", rejection);
        }
        if (handshakeAllowed.awaitNanos(deadlineNs - System.nanoTime()) <= 0) {
          // This thread may have consumed a signal.
          signalQueuedWriter();
          return null;
        }
      }
      return runHandshake(Objects.requireNonNull(primaryAddress), account, deadlineNs);
    } finally {
      lock.unlock();
    }
  }

  private @Nullable Connection runHandshake(
      String address, @Nullable Credentials account, long deadlineNs)
      throws InterruptedException, ExecutionException {
    CompletableFuture<Connection> attempt = new CompletableFuture<>();
    JdbcTasks.EXECUTOR.execute(() -> runAttempt(address, account, attempt));
    handshakes.add(attempt);
    signalQueuedWriter();
    Connection connection = null;
    try {
      while (address.equals(lastPrimaryAddress)) {
        if (attempt.isDone()) {
          connection = attempt.get();
          connections.add(connection);
          return connection;
        }
        if (handshakeEnded.awaitNanos(deadlineNs - System.nanoTime()) <= 0) {
          break;
        }
      }
      return null;
    } finally {
      if (connection == null) {
        attempt.thenAccept(JdbcTasks::abortConnection);
      }
    }
  }

  private boolean canStartHandshake() {
    return primaryAddress != null && handshakes.size() < handshakeLimit;
  }

  private void signalQueuedWriter() {
    if (canStartHandshake()) {
      handshakeAllowed.signal();
    }
  }

  private void runAttempt(
      String address, @Nullable Credentials account, CompletableFuture<Connection> attempt) {
    Connection connection = null;
    try {
      connection = connector.openConnection(address, account);
      checkWritable(connection, address);
      attempt.complete(connection);
    } catch (SQLException | RuntimeException e) {
      attempt.completeExceptionally(e);
      if (connection != null) {
        JdbcTasks.abortConnection(connection);
      }
    }
    endHandshake(attempt, !attempt.isCompletedExceptionally());
  }

  private void endHandshake(Object attempt, boolean hasSucceeded) {
    lock.lock();
    try {
      if (handshakes.remove(attempt) && hasSucceeded) {
        handshakeLimit = Math.min(MAX_HANDSHAKE_LIMIT, handshakeLimit + 1);
      }
      handshakeEnded.signalAll();
      signalQueuedWriter();
    } finally {
      lock.unlock();
    }
  }

  private static void checkWritable(Connection connection, String address) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT @@GLOBAL.read_only")) {
      if (!result.next() || result.getBoolean(1)) {
        throw new SQLTransientConnectionException(address + " is read-only", "08001");
      }
    }
  }

  private static boolean isRoleChangeError(SQLException error) {
    return String.valueOf(error.getSQLState()).startsWith("08")
        || error.getErrorCode() == ER_SERVER_OFFLINE_MODE;
  }
}
