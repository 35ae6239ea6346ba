package io.tidemark.mysql.protocol;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.rewrite.RewriteOptions;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Recreates the prepared XA transactions of a server. Stateless. */
public final class PreparedXaTransactions {
  /** The connection id that the binlog has for a recreated transaction. No session has it. */
  public static final long CONNECTION_ID = 0;

  /** The errors for an unknown database and an unknown table. */
  private static final Set<Integer> UNKNOWN_TABLE_ERROR_CODES = Set.of(1049, 1146);

  private PreparedXaTransactions() {}

  /** Opens a connection whose packet limit is MySQL's maximum. The server must be offline. */
  public static Connection openConnection(MysqlEndpoint endpoint) throws SQLException {
    try (Connection control = endpoint.openConnection();
        Statement statement = control.createStatement()) {
      // A session copies the global value when it connects, and cannot change it.
      statement.execute(
          "SET @previous = @@global.max_allowed_packet, GLOBAL max_allowed_packet = 1 << 30");
      try {
        return endpoint.openConnection();
      } finally {
        statement.execute("SET GLOBAL max_allowed_packet = @previous");
      }
    }
  }

  /**
   * Applies the rewritten row changes of {@code source} and leaves them prepared under {@code xid}.
   */
  public static void prepareTransaction(
      Connection connection,
      String xid,
      Supplier<BinlogEventReader> source,
      Catalog catalog,
      RewriteOptions options)
      throws SQLException, IOException {
    TransactionRewriter rewriter = TransactionRewriter.createSplittingStatements();
    TransactionAnalysis analysis = rewriter.analyzeTransaction(source.get(), catalog);
    BinlogStatement binlogStatement = new BinlogStatement(connection);
    binlogStatement.executeFormatDescription();
    try (BinlogEventReader events = source.get()) {
      restoreSession(connection, QueryEvent.parse(events.readNextQuery()), options.timeZone());
    }
    try (Statement statement = connection.createStatement()) {
      // A format description leaves gtid_next undetermined.
      statement.execute("SET gtid_next = AUTOMATIC");
      // Gap locks, which the original may not have taken, could block another prepared transaction.
      statement.execute("SET SESSION transaction_isolation = 'READ-COMMITTED'");
      statement.execute(
          "SET SESSION rbr_exec_mode = "
              + (options.needsIdempotent(analysis) ? "IDEMPOTENT" : "STRICT"));
      statement.execute("SET SESSION pseudo_thread_id = " + CONNECTION_ID);
      statement.execute("XA START " + xid);
      acquireMetadataLocks(statement, catalog.findConnectedTables(analysis.tables()));
      rewriter.rewriteTransaction(source, catalog, analysis, options, binlogStatement);
      binlogStatement.executeBatch();
      statement.execute("XA END " + xid);
      statement.execute("XA PREPARE " + xid);
    }
  }

  /** Logs the rollback of {@code xid}, which the log has prepared and the server has not. */
  public static void logRollback(Statement statement, String xid) throws SQLException {
    statement.execute("SET SESSION pseudo_thread_id = " + CONNECTION_ID);
    statement.execute("XA START " + xid);
    // MySQL logs no branch without a changed row.
    statement.execute("INSERT INTO mysql.time_zone_leap_second VALUES (-1, 0)");
    for (String action : List.of("END", "PREPARE", "ROLLBACK")) {
      statement.execute("XA " + action + " " + xid);
    }
  }

  /** A BINLOG statement takes none on the tables whose rows its checks and cascades lock. */
  private static void acquireMetadataLocks(Statement statement, Set<TableName> tables)
      throws SQLException {
    for (TableName table : tables) {
      try {
        statement.execute("SELECT 1 FROM " + table.toSql() + " LIMIT 0");
      } catch (SQLException e) {
        if (!UNKNOWN_TABLE_ERROR_CODES.contains(e.getErrorCode())) {
          throw e;
        }
      }
    }
  }

  /** Sets the variables on which generated columns and constraints can depend. */
  private static void restoreSession(
      Connection connection, QueryEvent start, @Nullable String timeZone) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SET sql_mode = ?, time_zone = COALESCE(?, @@global.time_zone), lc_time_names = ?")) {
      statement.setLong(1, start.getSqlMode());
      statement.setString(2, start.getTimeZone() == null ? timeZone : start.getTimeZone());
      statement.setInt(3, start.getLocaleId());
      statement.execute();
    }
  }
}
