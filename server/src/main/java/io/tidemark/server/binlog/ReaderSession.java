package io.tidemark.server.binlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.Commands;
import io.tidemark.mysql.protocol.DumpRequest;
import io.tidemark.mysql.protocol.RelayedSession;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.server.limit.RateLimiter;
import io.tidemark.server.log.PositionExpiredException;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.sql.SQLException;

/**
 * Serves the commands of one reader. Statements about the binlog describe the committed log, and
 * the local MySQL server runs all others with the reader's privileges. Not thread-safe.
 */
final class ReaderSession {
  private final BinlogContext context;
  private final RelayedSession session;
  private final ReaderSnapshot snapshot;
  private final RateLimiter cpuNsLimiter;

  ReaderSession(BinlogContext context, RelayedSession session, RateLimiter cpuNsLimiter) {
    this.cpuNsLimiter = cpuNsLimiter;
    this.context = context;
    this.session = session;
    snapshot = new ReaderSnapshot(context, session);
  }

  /** Returns when the reader quits. */
  void serveCommands() throws IOException, InterruptedException {
    while (true) {
      ByteBuffer command = session.readCommand();
      if (!command.hasRemaining() || command.get(0) == Commands.QUIT) {
        return;
      }
      try {
        serveCommand(command);
      } catch (SQLException e) {
        session.sendError(e);
      } catch (PositionExpiredException e) {
        session.sendError(BinlogErrors.createExpiredError());
      }
    }
  }

  private void serveCommand(ByteBuffer command)
      throws IOException, SQLException, InterruptedException {
    int code = command.get(0);
    switch (code) {
      case Commands.QUERY -> serveQuery(command);
      case Commands.PING, Commands.INIT_DB ->
          session.relayCommand(command, RelayedSession.ResultCheck.NONE);
      case Commands.REGISTER_REPLICA -> session.sendOk();
      case Commands.BINLOG_DUMP_GTID ->
          new BinlogDump(context, session, parseDumpRequest(command))
              .sendTransactions(new CpuThrottle(cpuNsLimiter));
      case Commands.BINLOG_DUMP ->
          throw BinlogErrors.createFatalError(
              "A binlog address has no file offsets. Resume by GTID: use SOURCE_AUTO_POSITION=1, or"
                  + " mysqlbinlog --read-from-remote-source=BINLOG-DUMP-GTIDS");
      default ->
          throw BinlogErrors.createUnsupportedError(
              "A binlog address does not support the protocol command " + code);
    }
  }

  private void serveQuery(ByteBuffer command)
      throws IOException, SQLException, InterruptedException {
    String sql = ISO_8859_1.decode(command.duplicate().position(1)).toString();
    snapshot.beginStatement();
    switch (StatementKind.classifyStatement(sql)) {
      case BINLOG_STATUS ->
          session.relayQuery(
              ("SELECT '%s' AS File, 4 AS Position, '' AS Binlog_Do_DB, '' AS Binlog_Ignore_DB,"
                      + " '%s' AS Executed_Gtid_Set LIMIT 1")
                  .formatted(SourceSession.FIRST_FILE_NAME, snapshot.getGtidSet()));
      case BINLOG_FILES ->
          session.relayQuery(
              "SELECT '%s' AS Log_name, 4 AS File_size, 'No' AS Encrypted LIMIT 1"
                  .formatted(SourceSession.FIRST_FILE_NAME));
      case SELECT_EXECUTED -> sendValue("@@GLOBAL.gtid_executed", snapshot.getGtidSet());
      case SELECT_PURGED -> sendValue("@@GLOBAL.gtid_purged", context.getLog().getExpiredGtidSet());
      case SHOW_EXECUTED -> sendVariable("gtid_executed", snapshot.getGtidSet());
      case SHOW_PURGED -> sendVariable("gtid_purged", context.getLog().getExpiredGtidSet());
      case SHOW_GRANTS ->
          session.relayQuery(
              "SELECT CONCAT('GRANT SELECT, SHOW VIEW, REPLICATION SLAVE, REPLICATION CLIENT"
                  + " ON *.* TO ', CURRENT_USER()) AS Grants LIMIT 1");
      case FLUSH_TABLES -> session.sendOk();
      case LOCK -> {
        snapshot.acquireLock();
        session.sendOk();
      }
      case UNLOCK -> {
        snapshot.releaseLock();
        session.sendOk();
      }
      case TRANSACTION_CONTROL -> {
        if (snapshot.isLocked()) {
          session.sendOk(); // The session cannot write, and must keep its read view.
        } else {
          session.relayCommand(command, RelayedSession.ResultCheck.NONE);
        }
      }
      case TABLE_READ -> {
        snapshot.checkQuarantine();
        session.relayCommand(command, snapshot::checkQuarantine);
      }
      case OTHER -> session.relayCommand(command, RelayedSession.ResultCheck.NONE);
    }
  }

  private void sendValue(String columnName, GtidSet value) throws IOException, SQLException {
    session.relayQuery("SELECT '%s' AS `%s` LIMIT 1".formatted(value, columnName));
  }

  private void sendVariable(String name, GtidSet value) throws IOException, SQLException {
    session.relayQuery(
        "SELECT '%s' AS Variable_name, '%s' AS Value LIMIT 1".formatted(name, value));
  }

  private static DumpRequest parseDumpRequest(ByteBuffer command) throws SQLException {
    try {
      return DumpRequest.parse(command);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw BinlogErrors.createFatalError("The dump request is malformed: " + e);
    }
  }
}
