package io.tidemark.mysql.control;

import io.tidemark.mysql.control.AdminSession.ResultRow;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out why a replica does not apply transactions. Not thread-safe. */
public final class ApplierMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplierMonitor.class);
  private static final int ER_XAER_NOTA = 1397;

  /**
   * Errors of disks and files, memory and threads, locks, and interruptions. Error 1038 is not
   * among them, because a {@code sort_buffer_size} that is too small fails every attempt.
   */
  private static final Set<Integer> RESOURCE_ERROR_CODES =
      Set.of(
          3, 28, 1021, 1026, 1114, 1878, 3675, 5, 1037, 1041, 1135, 1637, 1205, 1206, 1213, 1053,
          1317);

  /** A failed checksum, an event that cannot be queued, and an oversized packet. */
  private static final Set<Integer> EVENT_ERROR_CODES = Set.of(13115, 13122, 13125);

  private static final String APPLIER_USER = "system user";
  private static final Set<String> INTERNAL_USERS =
      Set.of(APPLIER_USER, "event_scheduler", MysqlAccounts.NODE_USER, MysqlAccounts.CLONE_USER);

  private final AdminSession session;
  private final Duration timeout;
  private List<String> verifiedThreadIds = List.of();

  /** Why replication has stopped. */
  public record StopReason(Cause cause, String message) {}

  /** What has stopped replication. */
  public enum Cause {
    /** The applier rejected a transaction. */
    APPLIER_ERROR,

    /** The receiver rejected an event, so a transaction may be partly received. */
    RECEIVER_ERROR,

    /** The applier lacked a resource or a lock, or was interrupted. */
    RESOURCE_ERROR,

    /** An administrator or a lost connection. */
    OTHER
  }

  public ApplierMonitor(AdminSession session, Duration timeout) {
    this.session = session;
    this.timeout = timeout;
  }

  public int readWorkerCount() throws SQLException {
    return Integer.parseInt(
        session.execute(timeout, "SELECT @@global.replica_parallel_workers AS n").get(0).get("n"));
  }

  /** Returns how many pages InnoDB has had to read from disk since the server started. */
  public long readPageReadCount() throws SQLException {
    String sql = "SHOW GLOBAL STATUS LIKE 'Innodb_buffer_pool_reads'";
    return Long.parseLong(session.execute(timeout, sql).get(0).get("Value"));
  }

  /**
   * Returns why replication has stopped, if it has. {@code SHOW REPLICA STATUS} blocks while the
   * applier deletes a relay log, so it runs only if a replication thread is new or missing.
   */
  public Optional<StopReason> findStopReason() throws SQLException {
    List<String> threadIds =
        listApplierSessions().stream().map(row -> row.get("Id")).sorted().toList();
    int expectedThreadCount = readWorkerCount() + 2; // With the receiver and the applier.
    if (threadIds.size() == expectedThreadCount && threadIds.equals(verifiedThreadIds)) {
      return Optional.empty();
    }
    Optional<StopReason> reason = readStopReason();
    verifiedThreadIds = reason.isEmpty() ? threadIds : List.of();
    return reason;
  }

  /** With parallel workers, the channel's message only refers to the worker's. */
  private Optional<String> readWorkerError() throws SQLException {
    String sql =
        "SELECT last_error_message AS message"
            + " FROM performance_schema.replication_applier_status_by_worker"
            + " WHERE last_error_number <> 0 ORDER BY last_error_timestamp";
    return session.execute(timeout, sql).stream().map(row -> row.get("message")).findFirst();
  }

  private Optional<StopReason> readStopReason() throws SQLException {
    List<ResultRow> channels = session.execute(timeout, "SHOW REPLICA STATUS");
    if (channels.size() != 1) {
      return Optional.of(
          new StopReason(Cause.OTHER, channels.size() + " replication channels exist"));
    }
    ResultRow status = channels.get(0);
    if (status.get("Replica_SQL_Running").equals("No")) {
      int code = Integer.parseInt(status.get("Last_SQL_Errno"));
      Cause cause =
          RESOURCE_ERROR_CODES.contains(code) ? Cause.RESOURCE_ERROR : Cause.APPLIER_ERROR;
      return Optional.of(
          new StopReason(
              code == 0 ? Cause.OTHER : cause,
              "the applier stopped with error "
                  + code
                  + ": "
                  + readWorkerError().orElse(status.get("Last_SQL_Error"))));
    }
    boolean isEventError = EVENT_ERROR_CODES.contains(Integer.valueOf(status.get("Last_IO_Errno")));
    return status.get("Replica_IO_Running").equals("No")
        ? Optional.of(
            new StopReason(
                isEventError ? Cause.RECEIVER_ERROR : Cause.OTHER,
                "the receiver stopped: " + status.get("Last_IO_Error")))
        : Optional.empty();
  }

  /**
   * Rolls back the XA transactions that readers have prepared on the replica. MySQL allows that if
   * they changed nothing, and they keep their metadata locks without a connection.
   */
  public void rollBackReaderTransactions() throws SQLException {
    for (String xid : PreparedXids.readXids(session.connect(timeout))) {
      LOGGER.warn("Rolling back XA transaction {}, which a reader prepared on this replica", xid);
      session.executeIgnoringError(timeout, ER_XAER_NOTA, "XA ROLLBACK " + xid);
    }
  }

  /**
   * Kills the user connections that hold a lock for which the applier waits. If it waits for a lock
   * of no connection, rolls back the readers' XA transactions instead.
   */
  public void removeBlockers() throws SQLException {
    Map<Long, String> usersById = ApplierBlockers.findBlockers(session, timeout);
    if (usersById.isEmpty() && isWaitingForLock()) {
      rollBackReaderTransactions();
    }
    usersById.values().removeAll(INTERNAL_USERS);
    for (Map.Entry<Long, String> blocker : usersById.entrySet()) {
      LOGGER.warn(
          "Killing connection {} of {}: the applier waits for its lock",
          blocker.getKey(),
          blocker.getValue());
      session.killConnection(timeout, blocker.getKey());
    }
  }

  private boolean isWaitingForLock() throws SQLException {
    String sql =
        "SELECT 1 FROM performance_schema.metadata_locks WHERE lock_status = 'PENDING'"
            + " UNION SELECT 1 FROM performance_schema.data_lock_waits";
    return !session.execute(timeout, sql).isEmpty();
  }

  private List<ResultRow> listApplierSessions() throws SQLException {
    return session.listSessions(timeout, row -> row.get("User").equals(APPLIER_USER));
  }
}
