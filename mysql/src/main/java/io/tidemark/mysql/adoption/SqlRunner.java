package io.tidemark.mysql.adoption;

import static io.tidemark.protocol.row.TableName.quoteIdentifier;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.AdminSession.ResultRow;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** Runs the statements of an adoption with one common timeout. Not thread-safe. */
record SqlRunner(AdminSession session) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  static String quoteAccount(ResultRow row) {
    return quoteIdentifier(row.get("user")) + "@" + quoteIdentifier(row.get("host"));
  }

  static String quoteTable(ResultRow row) {
    return quoteIdentifier(row.get("TABLE_SCHEMA")) + "." + quoteIdentifier(row.get("TABLE_NAME"));
  }

  List<ResultRow> execute(String sql, Object... parameters) throws SQLException {
    return session.execute(TIMEOUT, sql, parameters);
  }

  Connection getConnection() throws SQLException {
    return session.connect(TIMEOUT);
  }

  /** Returns the values of a query's only column. */
  List<String> queryColumn(String sql, Object... parameters) throws SQLException {
    return execute(sql, parameters).stream()
        .map(row -> row.valuesByLabel().values().iterator().next())
        .toList();
  }

  List<String> listActivePlugins() throws SQLException {
    return queryColumn(
        "SELECT PLUGIN_NAME FROM information_schema.PLUGINS WHERE PLUGIN_STATUS = 'ACTIVE'");
  }

  String readVariable(String name) throws SQLException {
    return queryColumn("SELECT @@global." + name).get(0);
  }
}
