package io.tidemark.it.schema;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.RandomTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;

/**
 * Runs a workload on the primary, and continues on the next one after a failover. Not thread-safe.
 */
final class WorkloadWriter implements AutoCloseable {
  /** A failover loses steps, so a later ALTER TABLE or XA COMMIT can have nothing to do. */
  private static final Set<Integer> REDUNDANT_STATEMENT_ERRORS =
      Set.of(
          MysqlErrorNumbers.ER_DUP_FIELDNAME,
          MysqlErrorNumbers.ER_CANT_DROP_FIELD_OR_KEY,
          MysqlErrorNumbers.ER_XAER_NOTA);

  private static final String CONNECTION_ERROR_CLASS = "08";

  private final TestCluster cluster;
  private final SchemaWorkload workload;
  private Connection connection;
  private List<String> lastStatements = List.of();
  private int nextStep;

  WorkloadWriter(TestCluster cluster, SchemaWorkload workload) {
    this.cluster = cluster;
    this.workload = workload;
  }

  Void runSteps(int stepCount) throws Exception {

    for (int index = 0; index < stepCount; index++) {
      try {
        if (connection == null) {
          connectToPrimary();
        }
        lastStatements = workload.stepGenerator().apply(nextStep++);
        executeStatements(lastStatements);

      } catch (SQLException e) {
        if (String.valueOf(e.getSQLState()).startsWith(CONNECTION_ERROR_CLASS)) {
          close();
        } else if (!REDUNDANT_STATEMENT_ERRORS.contains(e.getErrorCode())) {
          throw e;
        }
      }
    }
    return null;
  }

  /** Also resolves an XA transaction that the interrupted step left prepared. */
  private void connectToPrimary() throws Exception {
    connection = cluster.openPrimaryConnection(0);
    executeStatements(List.of(RandomTable.SESSION_SQL));
    executeStatements(
        lastStatements.stream().filter(sql -> sql.matches("XA (COMMIT|ROLLBACK) .*")).toList());
  }

  private void executeStatements(List<String> statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  @Override
  public void close() throws SQLException {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
