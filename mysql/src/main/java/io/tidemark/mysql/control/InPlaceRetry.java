package io.tidemark.mysql.control;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.mysql.gtid.Gtid;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies one statement without {@code old_alter_table}. MySQL changes a foreign key's column only
 * in place, and the binlog does not say that the writer had unset that variable. Not thread-safe.
 */
public final class InPlaceRetry {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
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
   * Restarts a stopped applier for only {@code failedGtid}, if that failed because it was copying.
   * Returns whether it did.
   */
  public boolean tryRetry(Gtid failedGtid) throws SQLException {
    String errorCode = session.execute(TIMEOUT, "SHOW REPLICA STATUS").get(0).get("Last_SQL_Errno");
    if (failedGtid.equals(retriedGtid)
        || !COPY_ERROR_CODES.contains(Integer.valueOf(errorCode))
        || session
            .execute(TIMEOUT, "SELECT 1 FROM DUAL WHERE @@global.old_alter_table")
            .isEmpty()) {
      return false;
    }
    retriedGtid = failedGtid;
    // The applier's threads copy the global value when they start.
    session.execute(TIMEOUT, "SET GLOBAL old_alter_table = OFF");
    try {
      session.execute(
          TIMEOUT, "START REPLICA SQL_THREAD UNTIL SQL_AFTER_GTIDS = ?", failedGtid.toString());
    } finally {
      session.execute(TIMEOUT, "SET GLOBAL old_alter_table = ON");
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
