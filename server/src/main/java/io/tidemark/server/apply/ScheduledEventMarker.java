package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.ScheduledEvents;
import io.tidemark.mysql.ddl.ScheduledEventChange;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.ExecutedGtidReader;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Chooses the server id of each DDL transaction of one feed session, so that the replica records
 * which {@link ScheduledEvents} are enabled. Not thread-safe.
 */
final class ScheduledEventMarker {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  private final MysqlEndpoint endpoint;
  private final SourceSession session;

  /** Includes the last DDL that the replica has received. The applier commits in order. */
  private GtidSet receivedDdl;

  ScheduledEventMarker(MysqlEndpoint endpoint, SourceSession session) {
    this.endpoint = endpoint;
    this.session = session;
    receivedDdl = session.getReplicaGtidSet();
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
      receivedDdl = GtidSet.EMPTY.with(ddl.getGtid());
      return isEnabled ? ScheduledEvents.ENABLED_ORIGINATOR : SourceSession.SERVER_ID;
    }
  }

  private boolean wasEnabled(TableName name, long epochSeconds) throws IOException, SQLException {
    try (Connection connection = ReplicationTask.openTimedConnection(endpoint);
        AdminSession adminSession = new AdminSession(endpoint)) {
      ExecutedGtidReader gtidReader = new ExecutedGtidReader(connection);
      do {
        session.sendHeartbeat(); // Flushes, and throws once the session is closed.
      } while (!gtidReader.awaitExecuted(receivedDdl, HEARTBEAT_INTERVAL).containsAll(receivedDdl));
      return new ScheduledEvents(adminSession).isEnabled(name, epochSeconds);
    }
  }
}
