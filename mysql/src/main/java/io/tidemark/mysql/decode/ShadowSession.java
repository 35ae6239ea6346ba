package io.tidemark.mysql.decode;

import com.mysql.cj.jdbc.JdbcConnection;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.expression.TableExpression;
import java.io.ByteArrayInputStream;
import java.sql.Connection;
import java.sql.DataTruncation;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@link ShadowTable} rows on one connection. Its statements use only temporary tables,
 * so they wait for no lock that an unacknowledged commit can hold or delay. Not thread-safe.
 */
final class ShadowSession {
  private static final int MAX_TABLE_COUNT = 256;
  private static final long NO_UNSIGNED_SUBTRACTION_MODE = 1L << 6;
  private static final long STRICT_MODES = 0b11L << 21;
  private static final long NO_ZERO_DATE_MODES = 0b11L << 23;
  private static final long ALLOW_INVALID_DATES_MODE = 1L << 25;
  private static final String SESSION_SQL =
      """
      SET sql_log_bin = 0, autocommit = 0, completion_type = NO_CHAIN, wait_timeout = 31536000,
        max_execution_time = 0, sql_big_selects = 1, innodb_strict_mode = 0,
        sql_require_primary_key = 0, sql_generate_invisible_primary_key = 0,
        explicit_defaults_for_timestamp = 1
      """;

  /** The variables that a replica's applier takes from BEGIN; a null zone is the server's. */
  record ApplierVariables(long sqlMode, @Nullable String timeZone) {
    ApplierVariables(QueryEvent begin) {
      this(begin.getSqlMode(), begin.getTimeZone());
    }
  }

  /** A row for which {@code expression} does not give the primary's result. */
  record Mismatch(int transactionIndex, TableExpression expression) {}

  private record TableKey(String columnDefinitions, long sqlMode) {}

  private final Connection connection;
  private final Statement statement;
  private final Map<TableKey, String> tableNames = new LinkedHashMap<>(16, 0.75f, true);
  private long createdTableCount;
  private int variableCount;

  /** Takes over {@code connection}, which must allow several statements in one query. */
  ShadowSession(Connection connection) throws SQLException {
    this.connection = connection;
    statement = connection.createStatement();
    statement.setEscapeProcessing(false);
    statement.execute(SESSION_SQL);
  }

  /** Streams {@code values} into their user variables, and frees those of the previous call. */
  void setVariables(List<ByteCursor> values) throws SQLException {
    for (int index = values.size(); index < variableCount; index++) {
      statement.execute("SET " + LiteralFormatter.formatVariable(index) + " = NULL");
    }
    variableCount = values.size();
    for (int index = 0; index < variableCount; index++) {
      ByteCursor value = values.get(index);
      String sql = "SET " + LiteralFormatter.formatVariable(index) + " = COALESCE(?, x'')";
      try (PreparedStatement assignment =
          connection.unwrap(JdbcConnection.class).serverPrepareStatement(sql)) {
        assignment.setBinaryStream(
            1,
            new ByteArrayInputStream(value.getArray(), value.getPosition(), value.getRemaining()));
        assignment.execute();
      }
    }
  }

  /** Returns the first mismatch in {@code rows}, which is the list of an SQL VALUES clause. */
  @Nullable Mismatch findMismatch(ShadowTable table, ApplierVariables variables, CharSequence rows)
      throws SQLException {
    // STR_TO_DATE and subtraction keep the mode of the session that opened the table. On a replica
    // that can be any session, so both extremes must give the logged result.
    long subtractionMode = variables.sqlMode() & NO_UNSIGNED_SUBTRACTION_MODE;
    Mismatch mismatch =
        evaluateRows(table, subtractionMode | ALLOW_INVALID_DATES_MODE, variables, rows);
    if (mismatch == null && (table.parsesDates() || subtractionMode != 0)) {
      long openMode = table.parsesDates() ? NO_ZERO_DATE_MODES : ALLOW_INVALID_DATES_MODE;
      return canOpenTable(table, openMode) ? evaluateRows(table, openMode, variables, rows) : null;
    }
    return mismatch;
  }

  /** A zero date literal keeps sessions with NO_ZERO_DATE from opening the table on any copy. */
  private boolean canOpenTable(ShadowTable table, long openMode) throws SQLException {
    try {
      createTableIfAbsent(new TableKey(table.getColumnDefinitions(), openMode));
      return true;
    } catch (DataTruncation e) {
      return false;
    }
  }

  private @Nullable Mismatch evaluateRows(
      ShadowTable table, long openMode, ApplierVariables variables, CharSequence rows)
      throws SQLException {
    String name = createTableIfAbsent(new TableKey(table.getColumnDefinitions(), openMode));
    String timeZone = variables.timeZone();
    // An applier stores any logged date, so only the evaluation has the transaction's exact mode.
    long insertMode =
        (variables.sqlMode() & ~(STRICT_MODES | NO_ZERO_DATE_MODES)) | ALLOW_INVALID_DATES_MODE;
    statement.execute(
        String.join(
            ";",
            "SET sql_mode = "
                + insertMode
                + ", time_zone = "
                + (timeZone == null ? "DEFAULT" : "'" + timeZone.replace("'", "''") + "'"),
            table.formatInsert(name, rows),
            "SET sql_mode = " + variables.sqlMode(),
            table.formatMismatchQuery(name),
            "ROLLBACK"));
    while (!statement.getMoreResults()) {
      if (statement.getUpdateCount() < 0) {
        throw new SQLException("The query of " + name + " has no result set");
      }
    }
    try (ResultSet result = statement.getResultSet()) {
      return result.next()
          ? new Mismatch(result.getInt(1), table.getVerifiedExpression(result.getInt(2)))
          : null;
    }
  }

  private String createTableIfAbsent(TableKey key) throws SQLException {
    String name = tableNames.get(key);
    if (name == null) {
      if (tableNames.size() == MAX_TABLE_COUNT) {
        TableKey leastRecentlyUsed = tableNames.keySet().iterator().next();
        statement.execute("DROP TEMPORARY TABLE " + tableNames.remove(leastRecentlyUsed));
      }
      name = "mysql.tidemark_shadow_" + createdTableCount++;
      statement.execute("SET sql_mode = " + key.sqlMode());
      statement.execute(
          "CREATE TEMPORARY TABLE %s (%s) ENGINE = InnoDB ROW_FORMAT = DYNAMIC"
              .formatted(name, key.columnDefinitions()));
      tableNames.put(key, name);
    }
    return name;
  }
}
