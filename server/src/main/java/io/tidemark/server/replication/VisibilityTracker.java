package io.tidemark.server.replication;

import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.replication.ExecutedGtidReader;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LogPrefix;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.watermark.Watermarks;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the {@code visible} watermark of one MySQL process, in any role. It voids the watermark
 * when it stops, and fails with {@link RebuildRequiredException} if the server has executed a
 * transaction outside the committed log. Thread-safe.
 */
public final class VisibilityTracker extends ReplicationTask {
  /** How often an idle or stalled server is checked for a lost connection and errant GTIDs. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** A fresh clone can be ahead of this node's log by the replication delay. */
  private static final Duration LOG_CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

  private final CommittedLog log;
  private final Watermarks watermarks;
  private final ExecutedGtidReader gtidReader;
  private final Object publicationLock = new Object();

  /** The first transaction that is not known to be visible, if the log has one. */
  private @Nullable LoggedTransaction pending;

  private VisibilityTracker(
      MysqlEndpoint endpoint, CommittedLog log, Watermarks watermarks, Runnable failureListener)
      throws SQLException {
    super("visibility-tracker", failureListener);
    this.log = log;
    this.watermarks = watermarks;
    gtidReader = new ExecutedGtidReader(openConnection(endpoint));
    addResource(this::voidVisible);
    wakeThreadOn(watermarks.durable());
  }

  /**
   * Starts tracking. Call it once {@code log} has a genesis and has caught up with a leader. The
   * first publication of {@code visible} follows asynchronously.
   */
  public static VisibilityTracker start(
      MysqlEndpoint endpoint, CommittedLog log, Watermarks watermarks, Runnable failureListener)
      throws SQLException {
    VisibilityTracker tracker = new VisibilityTracker(endpoint, log, watermarks, failureListener);
    tracker.startThread();
    return tracker;
  }

  @Override
  void run() throws SQLException, RebuildRequiredException {
    GtidSet executed = gtidReader.readExecuted();
    // An earlier process may have fed this server anything in the log, also beyond a gap.
    watermarks.fed().advance(awaitLogContaining(executed, LOG_CATCH_UP_TIMEOUT).position());
    LogCursor cursor = openCursorAfter(log, executed);
    while (isRunning()) {
      publishVisible(findVisiblePosition(cursor, executed));
      executed = awaitProgress(cursor);
      awaitLogContaining(executed, Duration.ZERO);
    }
  }

  private long findVisiblePosition(LogCursor cursor, GtidSet executed) {
    if (pending == null) {
      pending = cursor.poll();
    }
    while (pending != null && executed.contains(pending.getGtid())) {
      pending = cursor.poll();
    }
    return pending == null ? cursor.getPosition() : pending.getPosition() - 1;
  }

  private GtidSet awaitProgress(LogCursor cursor) throws SQLException {
    if (pending == null) {
      if (watermarks.durable().get() <= cursor.getPosition()) {
        parkThread(CHECK_INTERVAL);
      }
      pending = cursor.poll();
    }
    return pending == null
        ? gtidReader.readExecuted()
        : gtidReader.awaitExecuted(pending.getGtid(), CHECK_INTERVAL);
  }

  private LogPrefix awaitLogContaining(GtidSet executed, Duration timeout)
      throws RebuildRequiredException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      LogPrefix end = log.getEnd();
      GtidSet errant = executed.subtract(end.gtidSet());
      if (errant.isEmpty()) {
        return end;
      }
      if (!isRunning() || System.nanoTime() - deadlineNs >= 0) {
        throw new RebuildRequiredException(
            "MySQL has executed transactions that are not in the committed log: " + errant);
      }
      parkThread(CHECK_INTERVAL);
    }
  }

  private void publishVisible(long position) {
    synchronized (publicationLock) {
      if (isRunning()) {
        watermarks.publishVisible(position);
      }
    }
  }

  private void voidVisible() {
    synchronized (publicationLock) {
      watermarks.voidVisible();
    }
  }
}
