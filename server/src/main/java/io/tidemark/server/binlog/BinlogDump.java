package io.tidemark.server.binlog;

import io.tidemark.mysql.binlog.rewrite.StreamTarget;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.DumpRequest;
import io.tidemark.mysql.protocol.RelayedSession;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.MarkerGtids;
import io.tidemark.server.watermark.Watermark;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;

/**
 * Sends one reader the transactions that it lacks, as they pass the event gate. It only has a
 * cursor, so it holds back neither commits nor retention. Not thread-safe.
 */
final class BinlogDump {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration LOG_WAIT_TIMEOUT = Duration.ofSeconds(6);

  private final BinlogContext context;
  private final CommittedLog log;
  private final RelayedSession session;
  private final DumpRequest request;
  private final SourceSession source;
  private long nextCheckTimeNs = System.nanoTime();

  BinlogDump(BinlogContext context, RelayedSession session, DumpRequest request) {
    this.context = context;
    this.session = session;
    this.request = request;
    log = context.getLog();
    source = session.startDump(request.gtidSet());
  }

  /** Returns at the event gate if the request does not block, and otherwise only throws. */
  void sendTransactions(CpuThrottle throttle)
      throws IOException, SQLException, InterruptedException {
    session.executeQuery("COMMIT"); // An open read view would delay InnoDB's purge and DDL.
    String replicaUuid = queryValue("LOWER(COALESCE(@replica_uuid, @slave_uuid, ''))");
    var exporter =
        new TransactionExporter(
            source,
            replicaUuid.isEmpty() ? StreamTarget.CHANGE_CAPTURE : StreamTarget.REPLICA,
            queryValue("@@GLOBAL.time_zone"));
    String checksum =
        queryValue("COALESCE(@source_binlog_checksum, @master_binlog_checksum, 'NONE')");
    if (!"CRC32".equalsIgnoreCase(checksum)) {
      source.omitFirstChecksum();
    }
    awaitReaderGtids();
    long startPosition = log.findLongestPrefix(request.gtidSet());
    if (startPosition == CommittedLog.NO_POSITION) {
      throw BinlogErrors.createExpiredError();
    }
    LogCursor cursor = log.openCursor(startPosition);
    Watermark gate = context.watermarks().released();
    long endPosition = request.isBlocking() ? Long.MAX_VALUE : log.getLastPosition();
    while (cursor.getPosition() < endPosition) {
      checkSessionIfDue();
      throttle.pauseIfOverLimit();
      if (cursor.getPosition() < gate.get()) {
        LoggedTransaction transaction = Objects.requireNonNull(cursor.poll());
        if (!request.gtidSet().contains(transaction.getGtid())) {
          checkFork(transaction, replicaUuid);
          exporter.sendTransaction(transaction);
        }
      } else {
        source.flush();
        gate.await(cursor.getPosition() + 1, HEARTBEAT_INTERVAL);
      }
    }
    session.endDump();
  }

  /** Ends the dump of a dropped account or a node that no longer serves, so that it reconnects. */
  private void checkSessionIfDue() throws IOException {
    if (System.nanoTime() - nextCheckTimeNs < 0) {
      return;
    }
    nextCheckTimeNs = System.nanoTime() + HEARTBEAT_INTERVAL.toNanos();
    try {
      session.executeQuery("DO 0");
    } catch (SQLException e) {
      throw new IOException("The reader's MySQL session has failed", e);
    }
    if (!context.isServing()) {
      throw new IOException("The node no longer serves");
    }
    source.sendHeartbeat();
  }

  /**
   * Waits for a reader that another node has served further. GTIDs of servers that the log does not
   * know are the reader's own, or those of a new primary, which the stream then skips.
   */
  private void awaitReaderGtids() throws IOException, SQLException, InterruptedException {
    long deadlineNs = System.nanoTime() + LOG_WAIT_TIMEOUT.toNanos();
    for (GtidSet missing = findUnloggedGtids(); !missing.isEmpty(); missing = findUnloggedGtids()) {
      if (System.nanoTime() - deadlineNs > 0) {
        if (!context.isCurrent()) {
          throw new IOException("The reader is ahead of this node");
        }
        throw createDiscardedError(missing);
      }
      context.watermarks().durable().await(log.getLastPosition() + 1, HEARTBEAT_INTERVAL);
    }
  }

  private GtidSet findUnloggedGtids() {
    GtidSet logged = log.getEnd().gtidSet();
    return request.gtidSet().subtract(logged).filterByUuid(logged::containsUuid);
  }

  /**
   * A reader without a fork's marker has none of the new history. Whatever it has beyond the fork
   * is therefore from the discarded one, even if the log has the same GTID again.
   */
  private void checkFork(LoggedTransaction transaction, String replicaUuid) throws SQLException {
    Gtid gtid = transaction.getGtid();
    if (!MarkerGtids.isForkMarker(gtid)) {
      return;
    }

    GtidSet discarded =
        request
            .gtidSet()
            .subtract(log.getGtidSet(transaction.getPosition()))
            .filterByUuid(uuid -> !uuid.toString().equals(replicaUuid));
    if (!discarded.isEmpty()) {
      throw createDiscardedError(discarded);
    }
  }

  private String queryValue(String expression) throws IOException, SQLException {
    return Objects.requireNonNull(session.executeQuery("SELECT " + expression + " LIMIT 1"));
  }

  private static SQLException createDiscardedError(GtidSet gtids) {
    return BinlogErrors.createFatalError(
        "The reader has transactions that a recovery or a restore of the shard has discarded. Start"
            + " it again from a backup or a snapshot. Their GTIDs are "
            + gtids);
  }
}
