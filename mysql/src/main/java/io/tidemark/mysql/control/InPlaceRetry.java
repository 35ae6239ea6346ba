package io.tidemark.mysql.control;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.mysql.gtid.Gtid;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies one statement again with a variable that its writer had changed, and that the binlog
 * lacks. MySQL changes a foreign key's column only without {@code old_alter_table}, and orders long
 * rows only with a large {@code sort_buffer_size}. Not thread-safe.
 */
public final class InPlaceRetry {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** MySQL allocates only as much of it as the rows need. */
  private static final long SORT_BUFFER_BYTES = 1L << 30;

  private static final Set<Integer> COPY_ERROR_CODES =
      Set.of(
          MysqlErrorNumbers.ER_FK_COLUMN_CANNOT_CHANGE,
          MysqlErrorNumbers.ER_FK_COLUMN_CANNOT_CHANGE_CHILD,
          MysqlErrorNumbers.ER_ALTER_OPERATION_NOT_SUPPORTED_REASON);

  private final AdminSession session;
  private @Nullable Gtid retriedGtid;

  public InPlaceRetry(AdminSession session) {
    this.session = session;
  }

  /**
   * Restarts a stopped applier for only {@code failedGtid}, if one of these variables made it fail.
   * Returns whether it did.
   */
  public boolean tryRetry(Gtid failedGtid) throws SQLException {
    int errorCode =
        Integer.parseInt(
            session.execute(TIMEOUT, "SHOW REPLICA STATUS").get(0).get("Last_SQL_Errno"));
    return errorCode == MysqlErrorNumbers.ER_OUT_OF_SORTMEMORY
        ? tryRetryWith(failedGtid, "sort_buffer_size", SORT_BUFFER_BYTES)
        : COPY_ERROR_CODES.contains(errorCode) && tryRetryWith(failedGtid, "old_alter_table", 0);
  }

  private boolean tryRetryWith(Gtid failedGtid, String variable, long value) throws SQLException {
    String globalValue =
        session.execute(TIMEOUT, "SELECT @@global." + variable + " AS value").get(0).get("value");
    if (failedGtid.equals(retriedGtid) || globalValue.equals(Long.toString(value))) {
      return false;
    }
    retriedGtid = failedGtid;
    // The applier's threads copy the global value when they start.
    session.execute(TIMEOUT, "SET GLOBAL " + variable + " = " + value);
    try {
      session.execute(
          TIMEOUT, "START REPLICA SQL_THREAD UNTIL SQL_AFTER_GTIDS = ?", failedGtid.toString());
    } finally {
      session.execute(TIMEOUT, "SET GLOBAL " + variable + " = " + globalValue);
    }
    return true;
  }

  /** Restarts an applier that has stopped after a successful retry. Returns whether it did. */
  public boolean tryResume() throws SQLException {
    if (retriedGtid == null || !new MysqlAdmin(session).readExecutedGtids().contains(retriedGtid)) {
      return false;
    }
    retriedGtid = null;
    session.execute(TIMEOUT, "START REPLICA SQL_THREAD");
    return true;
  }
}
