package io.tidemark.mysql.control;

import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.mysql.gtid.GtidSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;

/** The statements that change a server's role. Not thread-safe. */
public final class MysqlAdmin {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_SHUTDOWN_SECONDS = 20;
  private static final long MAX_SHUTDOWN_SECONDS = 600;

  /** About 1,000 page writes a second. */
  private static final long MIN_FLUSH_BYTES_PER_SECOND = 16 << 20;

  private final AdminSession session;

  public MysqlAdmin(AdminSession session) {
    this.session = session;
  }

  public MysqlVersion readServerVersion() throws SQLException {
    return MysqlVersion.readServerVersion(session.connect(TIMEOUT));
  }

  public GtidSet readExecutedGtids() throws SQLException {
    ResultRow row = session.execute(TIMEOUT, "SELECT @@global.gtid_executed AS gtids").get(0);
    return GtidSet.parse(row.get("gtids"));
  }

  /** Offline mode disconnects and refuses every account without {@code CONNECTION_ADMIN}. */
  public void setOffline(boolean isOffline, Duration timeout) throws SQLException {
    session.execute(timeout, "SET GLOBAL offline_mode = ?", isOffline);
  }

  /**
   * Returns once no commit is in progress and none can start. A server on which XA has been used is
   * then also offline.
   */
  public void refuseWrites(Duration timeout) throws SQLException {
    session.execute(timeout, "SET GLOBAL super_read_only = ON");
    XaFence xaFence = new XaFence(session, timeout);
    if (xaFence.hasXaWriters()) {
      setOffline(true, timeout);
      xaFence.awaitKilledSessions();
    }
  }

  public void allowWrites() throws SQLException {
    session.execute(TIMEOUT, "SET GLOBAL read_only = OFF, GLOBAL offline_mode = OFF");
  }

  /** Makes all later commits wait for an acknowledgment. */
  public void enableSemiSync() throws SQLException {
    BinlogNumbering.checkActiveFile(session, TIMEOUT);
    session.execute(TIMEOUT, "SET GLOBAL rpl_semi_sync_source_enabled = ON");
  }

  /** Call only after {@link #refuseWrites} returned, because this confirms any waiting commit. */
  public void disableSemiSync() throws SQLException {
    session.execute(TIMEOUT, "SET GLOBAL rpl_semi_sync_source_enabled = OFF");
  }

  /**
   * Ends the server threads of a closed acknowledger and a closed {@link ShutdownWatchdog}. MySQL
   * notices their disconnection only after seconds, and a shutdown waits up to 10 s for them.
   */
  public void killPrimarySessions() throws SQLException {
    for (ResultRow row :
        session.listSessions(TIMEOUT, row -> row.get("User").equals(MysqlAccounts.NODE_USER))) {
      if (row.get("Command").equals("Binlog Dump GTID")
          || row.get("Info").equals(ShutdownWatchdog.STATEMENT)) {
        session.killConnection(TIMEOUT, Long.parseLong(row.get("Id")));
      }
    }
  }

  /**
   * Fsyncs the redo log and the binlog, so that they agree after a crash, and rotates the binlog.
   * The new binlog file spares the next acknowledger a scan of older transactions.
   */
  public void flushLogs() throws SQLException {
    session.execute(TIMEOUT, "FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS, BINARY LOGS");
  }

  /** Makes InnoDB's commits durable, also while another commit waits for its acknowledgment. */
  public void flushEngineLogs(Duration timeout) throws SQLException {
    session.execute(timeout, "FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS");
  }

  /** Marks {@code gtids} as executed without executing them. */
  public void addExecutedGtids(GtidSet gtids) throws SQLException {
    session.execute(TIMEOUT, "SET GLOBAL gtid_purged = ?", "+" + gtids);
  }

  /**
   * Discards any prepared XA transaction, relay log and inherited channel, and replicates from
   * {@code source}. Call it before the server leaves offline mode.
   */
  public void startReplica(MysqlEndpoint source) throws SQLException {
    new XaFence(session, TIMEOUT).discardPreparedTransactions();
    session.execute(TIMEOUT, "RESET REPLICA ALL");
    // GTID_ONLY would force a coordinator thread, which spins while its workers are busy.
    session.execute(
        TIMEOUT,
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = ?, SOURCE_PORT = ?, SOURCE_AUTO_POSITION = 1,"
            + " SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 10, SOURCE_SSL = 0",
        source.host(),
        source.port());
    chooseScheduler(new ApplierMonitor(session, TIMEOUT).readWorkerCount());
    session.execute(
        TIMEOUT, "START REPLICA USER = ? PASSWORD = ?", source.user(), source.password());
  }

  /** Restarts the applier with {@code workerCount} parallel workers, or single-threaded for 0. */
  public void setApplierWorkerCount(int workerCount) throws SQLException {
    int minCount = readServerVersion().getMinApplierWorkerCount();
    session.execute(TIMEOUT, "STOP REPLICA SQL_THREAD");
    session.execute(
        TIMEOUT, "SET GLOBAL replica_parallel_workers = ?", Math.max(minCount, workerCount));
    chooseScheduler(workerCount);
    session.execute(TIMEOUT, "START REPLICA SQL_THREAD");
  }

  public void stopReplica() throws SQLException {
    session.execute(TIMEOUT, "STOP REPLICA");
  }

  /**
   * LOGICAL_CLOCK gives a transaction only to an idle worker, which costs two thread wake-ups for
   * each. DATABASE queues them, and one worker commits them in order. See
   * journal/decisions/starved-commits.md.
   */
  private void chooseScheduler(int workerCount) throws SQLException {
    if (readServerVersion().needsQueuedWorker()) {
      boolean isParallel = workerCount > 1;
      session.execute(
          TIMEOUT,
          "SET GLOBAL replica_parallel_type = ?, GLOBAL replica_preserve_commit_order = ?",
          isParallel ? "LOGICAL_CLOCK" : "DATABASE",
          isParallel ? 1 : 0);
    }
  }

  public Set<String> readSchemaNames() throws SQLException {
    return session.execute(TIMEOUT, "SHOW DATABASES").stream()
        .map(row -> row.get("Database"))
        .collect(Collectors.toSet());
  }

  /** Returns how long a clean shutdown may take, which must write all dirty pages. */
  public Duration computeShutdownTimeout() throws SQLException {
    String sql = "SHOW GLOBAL STATUS LIKE 'Innodb_buffer_pool_bytes_dirty'";
    long dirtyBytes = Long.parseLong(session.execute(TIMEOUT, sql).get(0).get("Value"));
    return Duration.ofSeconds(
        Math.min(
            MAX_SHUTDOWN_SECONDS, MIN_SHUTDOWN_SECONDS + dirtyBytes / MIN_FLUSH_BYTES_PER_SECOND));
  }
}
