package io.tidemark.server.capture;

import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.ddl.DdlStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Refuses DDL whose result depends on session variables that MySQL does not log.
 *
 * <p>The statement's own values cannot be read: MySQL clears {@code insert_id} before the commit.
 * It does record the last assignment of each variable by any session since its start, even with the
 * performance schema disabled. Without one, every session has an applier's value. Stateless.
 */
enum SessionVariableGuard {
  ROW_NUMBERS(
      "the AUTO_INCREMENT values",
      "insert_id",
      "old_alter_table",
      "innodb_parallel_read_threads",
      "innodb_ddl_buffer_size"),
  /** Only the COPY algorithm computes existing stored columns again. */
  MODE_DEPENDENT_COLUMNS("the stored generated columns", "old_alter_table"),
  SESSION_DEPENDENT_COLUMNS(
      "the stored generated columns",
      "div_precision_increment",
      "default_week_format",
      "block_encryption_mode"),
  FULLTEXT_INDEXES(
      "the FULLTEXT index entries", "innodb_ft_enable_stopword", "innodb_ft_user_stopword_table");

  private final String subject;
  private final String assignmentSql;

  SessionVariableGuard(String subject, String... variableNames) {
    this.subject = subject;
    assignmentSql =
        "SELECT VARIABLE_NAME, SET_USER, SET_TIME FROM performance_schema.variables_info"
            + " WHERE VARIABLE_SOURCE = 'DYNAMIC' AND VARIABLE_NAME IN ('"
            + String.join("', '", variableNames)
            + "')";
  }

  /**
   * Checks a DDL transaction that has not been acknowledged, and that computes this guard's
   * subject.
   *
   * @throws UnsupportedTransactionException if the copies could diverge
   */
  void checkDdl(DdlStatement statement, CatalogTracker catalogTracker) throws SQLException {
    try (Statement query = catalogTracker.getUnlockedConnection().createStatement();
        ResultSet result = query.executeQuery(assignmentSql)) {
      if (result.next()) {
        throw new UnsupportedTransactionException(
            statement.gtid(),
            ("%s of %s can depend on %s, which MySQL does not log and which user '%s' set at %s;"
                    + " repeat the statement on the new primary before any session sets that variable")
                .formatted(
                    subject,
                    statement.tables().isEmpty() ? "its tables" : statement.tables().get(0),
                    result.getString(1),
                    result.getString(2),
                    result.getString(3)));
      }
    }
  }
}
