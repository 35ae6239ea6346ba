package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.ScheduledEvents;
import io.tidemark.mysql.ddl.ScheduledEventChange;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import java.io.IOException;
import java.sql.SQLException;

/**
 * Chooses the server id of each DDL transaction of one feed session, so that the replica records
 * which {@link ScheduledEvents} are enabled. Not thread-safe.
 */
final class ScheduledEventMarker {
  private final MysqlEndpoint endpoint;
  private final ApplierControl applier;

  ScheduledEventMarker(MysqlEndpoint endpoint, ApplierControl applier) {
    this.endpoint = endpoint;
    this.applier = applier;
  }

  /** Returns the server id for {@code ddl}, which the caller sends next. */
  int chooseServerId(LoggedTransaction ddl) throws IOException, SQLException {
    try (BinlogEventReader events = ddl.openEvents()) {
      BinlogEvent statement = events.readNextQuery();
      ScheduledEventChange change = ScheduledEventChange.parse(QueryEvent.parse(statement));
      boolean isEnabled =
          change != null
              && switch (change.status()) {
                case ENABLED -> true;
                case DISABLED -> false;
                case UNCHANGED -> wasEnabled(change.name(), statement.getStatementStartSeconds());
              };
      return isEnabled ? ScheduledEvents.ENABLED_ORIGINATOR : SourceSession.SERVER_ID;
    }
  }

  private boolean wasEnabled(TableName name, long epochSeconds) throws IOException, SQLException {
    applier.awaitApplied();
    try (AdminSession adminSession = new AdminSession(endpoint)) {
      return new ScheduledEvents(adminSession).isEnabled(name, epochSeconds);
    }
  }
}
