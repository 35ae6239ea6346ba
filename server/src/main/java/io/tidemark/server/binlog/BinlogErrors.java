package io.tidemark.server.binlog;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import java.sql.SQLException;

/** Creates the errors that a binlog address sends itself. */
final class BinlogErrors {
  private static final int FATAL_ERROR_READING_BINLOG = 1236;

  private BinlogErrors() {}

  /** Returns the error after which a replica does not reconnect. */
  static SQLException createFatalError(String message) {
    return new SQLException(message, "HY000", FATAL_ERROR_READING_BINLOG);
  }

  /** Returns MySQL's error for a purged position, whose first sentence tools recognize. */
  static SQLException createExpiredError() {
    return createFatalError(
        "Cannot replicate because the source purged required binary logs. Try another node, or"
            + " start the reader again from a backup or a snapshot.");
  }

  /** Returns the error of a statement that can succeed later or on another node. */
  static SQLException createRetryableError(String message) {
    return new SQLException(message, "HY000", MysqlErrorNumbers.ER_LOCK_WAIT_TIMEOUT);
  }

  static SQLException createUnsupportedError(String message) {
    return new SQLException(message, "42000", MysqlErrorNumbers.ER_NOT_SUPPORTED_YET);
  }
}
