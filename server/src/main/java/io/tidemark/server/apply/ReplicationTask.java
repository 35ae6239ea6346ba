package io.tidemark.server.apply;

import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.PositionExpiredException;
import io.tidemark.server.watermark.Watermark;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that works between the log and the local MySQL server until it is closed or fails. It
 * never restarts itself, because only the role machine knows whether that is safe. The thread is
 * never interrupted, which would close the log's file channels. Thread-safe.
 */
public abstract class ReplicationTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationTask.class);
  private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final Thread thread;
  private final Runnable failureListener;
  private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isRunning = new AtomicBoolean(true);
  private volatile @Nullable Throwable failure;

  protected ReplicationTask(String threadName, Runnable failureListener) {
    this.failureListener = failureListener;
    thread = TaskGuard.createThread(threadName, this::runUntilFailure);
  }

  /**
   * Returns what stopped the task, or null if it runs or was closed. After a {@link
   * RebuildRequiredException} a new task would fail again.
   */
  public final @Nullable Throwable getFailure() {
    return failure;
  }

  /** Closes the task's connections and waits for its thread. */
  @Override
  public final void close() {
    isRunning.set(false);
    closeResources();
    try {
      if (!thread.equals(Thread.currentThread())) {
        thread.join(STOP_TIMEOUT.toMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Does the task's work, on its thread, while {@link #isRunning()}. */
  protected abstract void run() throws Exception;

  protected final void startThread() {
    thread.start();
  }

  protected final boolean isRunning() {
    return isRunning.get();
  }

  /** Registers {@code resource} to be closed when the task stops, in order of registration. */
  protected final <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  /** Opens a connection that is aborted when the task stops. */
  protected final Connection openConnection(MysqlEndpoint endpoint) throws SQLException {
    return openConnection(endpoint, Map.of());
  }

  /** Like {@link #openConnection(MysqlEndpoint)}, with further Connector/J properties. */
  protected final Connection openConnection(MysqlEndpoint endpoint, Map<String, String> options)
      throws SQLException {
    Connection connection = openTimedConnection(endpoint, options);
    addResource(() -> connection.abort(Runnable::run));
    return connection;
  }

  /** Opens a connection on which no call blocks indefinitely. */
  public static Connection openTimedConnection(MysqlEndpoint endpoint) throws SQLException {
    return openTimedConnection(endpoint, Map.of());
  }

  private static Connection openTimedConnection(MysqlEndpoint endpoint, Map<String, String> options)
      throws SQLException {
    Map<String, String> properties = new HashMap<>(options);
    properties.put("socketTimeout", Long.toString(NETWORK_TIMEOUT.toMillis()));
    properties.put("useLocalSessionState", "true");
    return endpoint.openConnection(properties);
  }

  protected final void wakeThread() {
    LockSupport.unpark(thread);
  }

  /** Ends {@link #parkThread} whenever {@code watermark} changes while {@code condition} holds. */
  protected final void wakeThreadOn(Watermark watermark, BooleanSupplier condition) {
    Runnable listener =
        () -> {
          if (condition.getAsBoolean()) {
            wakeThread();
          }
        };
    watermark.addListener(listener);
    addResource(() -> watermark.removeListener(listener));
  }

  protected final void parkThread(Duration timeout) {
    LockSupport.parkNanos(timeout.toNanos());
  }

  /** Stops the task and reports {@code cause}, unless the task has already stopped. */
  protected final void reportFailure(Throwable cause) {
    if (isRunning.compareAndSet(true, false)) {
      closeResources();
      failure =
          cause instanceof PositionExpiredException
              ? new RebuildRequiredException("MySQL is behind the retained log", cause)
              : cause;
      LOGGER.debug("{} failed", thread.getName(), cause);
      failureListener.run();
    }
  }

  /** Opens a cursor at the first transaction that {@code gtidSet} lacks. */
  public static LogCursor openCursorAfter(CommittedLog log, GtidSet gtidSet)
      throws RebuildRequiredException {
    long position = log.findLongestPrefix(gtidSet);
    if (position == CommittedLog.NO_POSITION) {
      throw new RebuildRequiredException(
          "MySQL's GTID set '%s' lacks transactions before the first retained position %d"
              .formatted(gtidSet, log.getFirstPosition()));
    }
    return log.openCursor(position);
  }

  public static void closeQuietly(AutoCloseable resource) {
    try {
      resource.close();
    } catch (Exception e) {
      LOGGER.debug("Cannot close {}", resource, e);
    }
  }

  private void runUntilFailure() {
    try {
      run();
    } catch (Exception | Error e) {
      reportFailure(e);
    }
  }

  private synchronized void closeResources() {
    resources.forEach(ReplicationTask::closeQuietly);
    resources.clear();
    wakeThread();
  }
}
