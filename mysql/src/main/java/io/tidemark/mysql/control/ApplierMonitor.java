package io.tidemark.mysql.control;

import io.tidemark.mysql.control.AdminSession.ResultRow;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out why a replica does not apply transactions. Not thread-safe. */
public final class ApplierMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplierMonitor.class);
  private static final int ER_XAER_NOTA = 1397;

  /** Errors of disks and files, memory and threads, locks, and interruptions. */
  private static final Set<Integer> RESOURCE_ERROR_CODES =
      Set.of(
          3, 28, 1021, 1026, 1114, 1878, 3675, 5, 1037, 1038, 1041, 1135, 1637, 1205, 1206, 1213,
          1053, 1317);

  /** A failed checksum, an event that cannot be queued, and an oversized packet. */
  private static final Set<Integer> EVENT_ERROR_CODES = Set.of(13115, 13122, 13125);

  private static final int ER_CANNOT_CONVERT_STRING = 3854;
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

  public boolean isWaitingForLock() throws SQLException {
    List<ResultRow> appliers = listApplierSessions();
    if (appliers.stream().anyMatch(row -> row.get("State").matches("Waiting for .* lock"))) {
      return true;
    }
    Optional<Set<String>> waitingIds = readTransactionSessionIds("trx_state = 'LOCK WAIT'");
    if (waitingIds.isPresent()) {
      return appliers.stream().map(row -> row.get("Id")).anyMatch(waitingIds.get()::contains);
    }
    String sql = "SHOW GLOBAL STATUS LIKE 'Innodb_row_lock_current_waits'";
    return !session.execute(timeout, sql).get(0).get("Value").equals("0");
  }

  /**
   * Kills the user connections that can hold the lock for which the applier waits: those in a
   * transaction older than {@code stallDuration}, or all if there is none, as after {@code LOCK
   * TABLES}. MySQL names the holder only with the performance schema enabled.
   */
  public void killBlockers(Duration stallDuration) throws SQLException {
    List<ResultRow> users =
        session.listSessions(timeout, row -> !INTERNAL_USERS.contains(row.get("User")));
    Set<String> oldIds =
        readTransactionSessionIds(
                "trx_started <= CONVERT_TZ(NOW(), @@time_zone, 'SYSTEM') - INTERVAL ? SECOND",
                stallDuration.toSeconds())
            .orElse(Set.of());
    List<ResultRow> oldUsers =
        users.stream().filter(row -> oldIds.contains(row.get("Id"))).toList();
    for (ResultRow blocker : oldUsers.isEmpty() ? users : oldUsers) {
      LOGGER.warn(
          "Killing connection {} of {}: the applier waits for a lock",
          blocker.get("Id"),
          blocker.get("User"));
      session.killConnection(timeout, Long.parseLong(blocker.get("Id")));
    }
  }

  private List<ResultRow> listApplierSessions() throws SQLException {
    return session.listSessions(timeout, row -> row.get("User").equals(APPLIER_USER));
  }

  /** The result is absent while a transaction's statement has a character outside utf8mb3. */
  private Optional<Set<String>> readTransactionSessionIds(String condition, Object... parameters)
      throws SQLException {
    String sql = "SELECT trx_mysql_thread_id AS id FROM information_schema.innodb_trx WHERE ";
    try {
      return Optional.of(
          session.execute(timeout, sql + condition, parameters).stream()
              .map(row -> row.get("id"))
              .collect(Collectors.toSet()));
    } catch (SQLException e) {
      if (e.getErrorCode() != ER_CANNOT_CONVERT_STRING) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
