package io.tidemark.server.quarantine;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LoggedTransaction;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Iterator;
import java.util.Set;
import java.util.StringJoiner;

/**
 * The log's record that an operator has promoted a copy with quarantined tables. It is a statement
 * without effect that names them, so every other copy quarantines them exactly once, before it
 * serves a later position, however late it returns. Stateless.
 */
public final class AcceptedLoss {
  private static final RecordStatement STATEMENT = new RecordStatement("tidemark_accepted_loss");
  private static final int MAX_STATEMENT_LENGTH = 256 << 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private AcceptedLoss() {}

  /** Commits the record on a server that has its acknowledger, and then clears the marks. */
  public static void commitRecord(AdminSession session, QuarantineSet quarantine, CommittedLog log)
      throws SQLException {
    session.execute(TIMEOUT, "SET GLOBAL super_read_only = OFF, SESSION sql_log_bin = ON");
    Iterator<TableName> tables = quarantine.getState().marks().keySet().iterator();
    while (tables.hasNext()) {
      StringJoiner content = new StringJoiner(" ");
      while (tables.hasNext() && content.length() < MAX_STATEMENT_LENGTH) {
        content.add(RecordStatement.encodeTable(tables.next()));
      }
      session.execute(TIMEOUT, STATEMENT.formatSql(content.toString()));
    }
    quarantine.recordAcceptedLoss(log.getLastPosition());
    quarantine.clearMarks();
  }

  /** Returns the tables that {@code transaction} names if it is such a record, or else none. */
  public static Set<TableName> findTables(LoggedTransaction transaction) {
    return RecordStatement.decodeTables(STATEMENT.readContent(transaction));
  }
}
