package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.ExecutedGtidReader;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LogPrefix;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.watermark.Watermarks;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/**
 * Publishes the {@code visible} watermark of one MySQL process, in any role. It invalidates the
 * watermark when it stops, and fails with {@link RebuildRequiredException} if the server has
 * executed a transaction outside the committed log. Thread-safe.
 */
public final class VisibilityTracker extends ReplicationTask {
  /** How often an idle or stalled server is checked for a lost connection and errant GTIDs. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /**
   * One query waits for this many small transactions at most. MySQL finishes them within about the
   * time of another round trip. See journal/decisions/replica-apply-cost.md.
   */
  private static final int MAX_BATCH_COUNT = 16;

  private static final int MAX_BATCHED_TRANSACTION_BYTES = 16 << 10;

  /** Bounds how long a blocked transaction delays the earlier ones of its batch. */
  private static final Duration BATCH_TIMEOUT = Duration.ofMillis(20);

  /** A fresh clone can be ahead of this node's log by the replication delay. */
  private static final Duration LOG_CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

  private final CommittedLog log;
  private final Watermarks watermarks;
  private final ExecutedGtidReader gtidReader;
  private final ReplicationPacer pacer;
  private final Duration primaryInterval;
  private final Predicate<GtidSet> errantGtidHandler;
  private final Object publicationLock = new Object();

  /** The first committed transactions that are not known to be visible, at most one batch. */
  private final Deque<LoggedTransaction> pending = new ArrayDeque<>();

  private GtidSet reconciledGtids = GtidSet.EMPTY;
  private long nextPrimaryQueryNs = System.nanoTime();

  private VisibilityTracker(
      MysqlEndpoint endpoint,
      CommittedLog log,
      Watermarks watermarks,
      Duration primaryInterval,
      Predicate<GtidSet> errantGtidHandler,
      Runnable failureListener)
      throws SQLException {
    super("visibility-tracker", failureListener);
    this.log = log;
    this.errantGtidHandler = errantGtidHandler;
    this.primaryInterval = primaryInterval;
    this.watermarks = watermarks;
    gtidReader = new ExecutedGtidReader(openConnection(endpoint));
    addResource(this::invalidateVisible);
    pacer = new ReplicationPacer(this, watermarks);
  }

  /**
   * Starts tracking. Call it once {@code log} has a genesis and has caught up with a leader. The
   * first publication of {@code visible} follows asynchronously.
   *
   * @param primaryInterval the minimum time between two queries while the server is the primary
   * @param errantGtidHandler returns whether to continue although the log lacks these GTIDs
   */
  public static VisibilityTracker start(
      MysqlEndpoint endpoint,
      CommittedLog log,
      Watermarks watermarks,
      Duration primaryInterval,
      Predicate<GtidSet> errantGtidHandler,
      Runnable failureListener)
      throws SQLException {
    VisibilityTracker tracker =
        new VisibilityTracker(
            endpoint, log, watermarks, primaryInterval, errantGtidHandler, failureListener);
    tracker.startThread();
    return tracker;
  }

  @Override
  protected void run() throws SQLException, RebuildRequiredException {
    GtidSet executed = gtidReader.readExecuted();
    // An earlier process may have submitted anything in the log to this server, also beyond a gap.
    watermarks.submitted().advance(awaitLogContaining(executed, LOG_CATCH_UP_TIMEOUT).position());
    LogCursor cursor = openCursorAfter(log, executed);
    while (isRunning()) {
      publishVisible(findVisiblePosition(cursor, executed));
      executed = awaitProgress(cursor);
      awaitLogContaining(executed, Duration.ZERO);
    }
  }

  private long findVisiblePosition(LogCursor cursor, GtidSet executed) {
    while (fillPending(cursor) && executed.contains(pending.getFirst().getGtid())) {
      LoggedTransaction transaction = pending.removeFirst();
      // MySQL had this GTID before the log did, so the feed may not have reached it.
      if (reconciledGtids.contains(transaction.getGtid())) {
        watermarks.submitted().advance(transaction.getPosition());
      }
    }
    return cursor.getPosition() - pending.size();
  }

  /** Returns whether any transaction is pending. */
  private boolean fillPending(LogCursor cursor) {
    while (pending.size() < MAX_BATCH_COUNT) {
      LoggedTransaction next = cursor.poll();
      if (next == null) {
        break;
      }
      pending.add(next);
    }
    return !pending.isEmpty();
  }

  private GtidSet awaitProgress(LogCursor cursor) throws SQLException {
    // Each publication on a primary costs a notice and wake-ups on all three nodes.
    while (watermarks.isPrimary() && nextPrimaryQueryNs - System.nanoTime() > 0) {
      parkThread(Duration.ofNanos(nextPrimaryQueryNs - System.nanoTime()));
    }
    if (!fillPending(cursor)) {
      awaitCommit(cursor.getPosition() + 1);
    }
    // MySQL wakes a waiting query at every commit, so one read per batch is cheaper.
    if (!fillPending(cursor) || pacer.awaitBatch()) {
      return gtidReader.readExecuted();
    }
    GtidSet expected = GtidSet.EMPTY;
    for (LoggedTransaction transaction : pending) {
      if (expected.isEmpty() || isBatchable(transaction)) {
        expected = expected.with(transaction.getGtid());
      } else {
        break;
      }
    }
    nextPrimaryQueryNs = System.nanoTime() + primaryInterval.toNanos();
    return gtidReader.awaitExecuted(expected, BATCH_TIMEOUT);
  }

  private static boolean isBatchable(LoggedTransaction transaction) {
    return transaction.getKind() == TransactionKind.ROWS
        && transaction.getSizeBytes() <= MAX_BATCHED_TRANSACTION_BYTES;
  }

  /**
   * Loops because a commit during the last query leaves a wake-up that would cost another query.
   */
  private void awaitCommit(long position) {
    long deadlineNs = System.nanoTime() + CHECK_INTERVAL.toNanos();
    while (isRunning()
        && watermarks.durable().get() < position
        && System.nanoTime() - deadlineNs < 0) {
      pacer.awaitCommit(position, CHECK_INTERVAL);
    }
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
      if (errantGtidHandler.test(errant)) {
        reconciledGtids = reconciledGtids.union(errant);
        return end;
      }
      if (!isRunning() || System.nanoTime() - deadlineNs >= 0) {
        throw new RebuildRequiredException(
            "MySQL has executed transactions that are not in the committed log: " + errant);
      }
      pacer.awaitCommit(end.position() + 1, CHECK_INTERVAL);
    }
  }

  private void publishVisible(long position) {
    synchronized (publicationLock) {
      if (isRunning()) {
        watermarks.publishVisible(position);
      }
    }
  }

  private void invalidateVisible() {
    synchronized (publicationLock) {
      watermarks.invalidateVisible();
    }
  }
}
