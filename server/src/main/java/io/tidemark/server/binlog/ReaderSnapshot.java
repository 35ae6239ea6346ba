package io.tidemark.server.binlog;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.RelayedSession;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.watermark.FeedGate;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Keeps the position that a reader is told in agreement with the rows that it selects. The position
 * never follows its read view, so no change is lost between a snapshot and the stream.
 *
 * <p>A real global read lock would stop the applier. The emulated one opens a read view at an exact
 * position instead, and keeps it. Not thread-safe.
 */
final class ReaderSnapshot {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(1);
  private static final long RETRY_DELAY_MS = 50;

  private final BinlogContext context;
  private final Watermarks watermarks;
  private final RelayedSession session;

  /** A position that was visible before the current transaction or statement. */
  private long position;

  private long quarantineReleaseCount;
  private boolean isLocked;

  ReaderSnapshot(BinlogContext context, RelayedSession session) {
    this.context = context;
    this.session = session;
    watermarks = context.watermarks();
  }

  /** Precedes each statement of the reader. */
  void beginStatement() throws IOException {
    if (session.isInTransaction()) {
      return;
    }
    if (isLocked) {
      throw new IOException("A statement has ended the read view of the global read lock");
    }
    quarantineReleaseCount = watermarks.quarantine().getReleaseCount();
    position = watermarks.visible().get();
  }

  /** Returns the GTIDs of the read view. Without one, they include all that a stream has sent. */
  GtidSet getGtidSet() throws SQLException, InterruptedException {
    if (!session.isInTransaction()) {
      awaitEventGate();
      position = watermarks.visible().get();
    }
    if (position < 0) {
      throw BinlogErrors.createRetryableError("This node's MySQL is restarting");
    }
    return context.getLog().getGtidSet(position);
  }

  /** Throws if the read view can have rows that differ from the primary's. */
  void checkQuarantine() throws SQLException {
    QuarantineState state = watermarks.quarantine().getState();
    if (!state.equals(QuarantineState.EMPTY)
        || watermarks.quarantine().getReleaseCount() != quarantineReleaseCount) {
      throw BinlogErrors.createRetryableError(
          "This node has had a quarantined table during the transaction; retry, or use another node"
              + state.describe());
    }
  }

  boolean isLocked() {
    return isLocked;
  }

  void acquireLock() throws IOException, SQLException, InterruptedException {
    if (isLocked) {
      return;
    }
    session.executeQuery("COMMIT");
    beginStatement();
    awaitEventGate();
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!tryOpenExactView()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw createLagError();
      }
      Thread.sleep(RETRY_DELAY_MS);
    }
    isLocked = true;
  }

  /** Throws if a real lock would have given the reader other table definitions. */
  void releaseLock() throws SQLException {
    if (!isLocked) {
      return;
    }
    isLocked = false;
    long endPosition = watermarks.submitted().get();
    LogCursor cursor = context.getLog().openCursor(position);
    while (cursor.getPosition() < endPosition) {
      LoggedTransaction transaction = Objects.requireNonNull(cursor.poll());
      if (transaction.getKind() == TransactionKind.DDL
          && !Objects.equals(transaction.getTables(), List.of())) {
        throw BinlogErrors.createRetryableError(
            "The DDL statement %s ran during the read lock; take the snapshot again"
                .formatted(transaction.getGtid()));
      }
    }
  }

  private boolean tryOpenExactView() throws IOException, SQLException, InterruptedException {
    if (watermarks.isPrimary()) {
      throw BinlogErrors.createUnsupportedError(
          "A read lock on the primary would delay commits; use a replica, or take no lock");
    }
    try (FeedGate.Hold hold = watermarks.getFeedGate().tryOpenHold(HOLD_TIMEOUT)) {
      if (hold == null) {
        return false;
      }
      watermarks.requestApply();
      if (!watermarks.visible().await(hold.getLimit(), HOLD_TIMEOUT)) {
        return false;
      }
      session.executeQuery("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      session.executeQuery("START TRANSACTION WITH CONSISTENT SNAPSHOT");
      position = hold.getLimit();
      // The hold can have expired, or a comparison can have replaced it.
      if (watermarks.submitted().get() == position) {
        return true;
      }
    }
    session.executeQuery("COMMIT");
    return false;
  }

  private void awaitEventGate() throws SQLException, InterruptedException {
    watermarks.requestApply();
    if (!watermarks.visible().await(watermarks.released().get(), TIMEOUT)) {
      throw createLagError();
    }
  }

  private static SQLException createLagError() {
    return BinlogErrors.createRetryableError(
        "This node's MySQL has not applied the log within " + TIMEOUT.toSeconds() + " s");
  }
}
