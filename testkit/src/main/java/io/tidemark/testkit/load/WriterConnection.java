package io.tidemark.testkit.load;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.testkit.history.WriteOutcome;
import io.tidemark.testkit.workload.Transaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One writer's connection to the current primary, reopened after any error. Not thread-safe. */
final class WriterConnection implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterConnection.class);

  /** Errors after which the transaction is certainly not committed. */
  private static final Set<Integer> REFUSAL_ERROR_CODES =
      Set.of(
          MysqlErrorNumbers.ER_LOCK_WAIT_TIMEOUT,
          MysqlErrorNumbers.ER_LOCK_DEADLOCK,
          MysqlErrorNumbers.ER_OPTION_PREVENTS_STATEMENT);

  private final DataSource primary;
  private @Nullable Connection connection;

  WriterConnection(DataSource primary) {
    this.primary = primary;
  }

  Connection openConnection() throws SQLException {
    if (connection == null || connection.isClosed()) {
      connection = primary.getConnection();
    }
    return connection;
  }

  boolean tryOpenConnection() {
    try {
      openConnection();
      return true;
    } catch (SQLException | RuntimeException e) {
      LOGGER.debug("Cannot connect to the primary", e);
      return false;
    }
  }

  /** Refuses {@code transaction} unless the connection is open. */
  WriteOutcome sendTransaction(Transaction transaction) {
    boolean isSent = false;
    try {
      Connection current = connection;
      if (current == null || current.isClosed()) {
        return WriteOutcome.REFUSED;
      }
      isSent = true;
      transaction.execute(current);
      return WriteOutcome.ACKNOWLEDGED;
    } catch (SQLException | RuntimeException e) {
      // Connector/J can throw unchecked exceptions if another thread aborts the connection.
      LOGGER.debug("Write of {} failed", transaction.rows(), e);
      close();
      boolean isRefused =
          !isSent
              || (e instanceof SQLException error
                  && REFUSAL_ERROR_CODES.contains(error.getErrorCode()));
      return isRefused ? WriteOutcome.REFUSED : WriteOutcome.UNKNOWN;
    }
  }

  @Override
  public void close() {
    Connection current = connection;
    connection = null;
    if (current != null) {
      try {
        current.abort(Runnable::run);
      } catch (SQLException | RuntimeException e) {
        LOGGER.debug("Cannot abort a writer's connection", e);
      }
    }
  }
}
