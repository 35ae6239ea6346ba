package io.tidemark.mysql.control;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** What the sessions that offline mode has killed still do. */
public enum WriterActivity {
  NONE,

  /** At least one commit is in progress, and ends only with an acknowledgment. */
  COMMITTING,

  /** Sessions only roll back, which takes about as long as their changes did. */
  ROLLING_BACK;

  /** Lists the connections whose locks block {@code super_read_only}. */
  private static final String LOCK_OWNERS_SQL =
      """
      SELECT PROCESSLIST_ID AS id FROM performance_schema.metadata_locks
      JOIN performance_schema.threads ON THREAD_ID = OWNER_THREAD_ID
      WHERE OBJECT_TYPE = 'GLOBAL' AND LOCK_STATUS = 'GRANTED' AND PROCESSLIST_ID IS NOT NULL
      """;

  public static WriterActivity readActivity(AdminSession session, Duration timeout)
      throws SQLException {
    List<AdminSession.ResultRow> allSessions = session.listSessions(timeout, row -> true);
    List<AdminSession.ResultRow> sessions =
        allSessions.stream().filter(row -> row.get("Command").equals("Killed")).toList();
    if (sessions.isEmpty()) {
      // A disconnected session leaves the list before it rolls back, and keeps its LOCK TABLES.
      List<String> ids = allSessions.stream().map(row -> row.get("Id")).toList();
      return session.execute(timeout, LOCK_OWNERS_SQL).stream()
              .allMatch(owner -> ids.contains(owner.get("id")))
          ? NONE
          : ROLLING_BACK;
    }
    return sessions.stream().anyMatch(row -> isCommitState(row.get("State")))
        ? COMMITTING
        : ROLLING_BACK;
  }

  private static boolean isCommitState(String state) {
    return state.equals("waiting for handler commit") || state.contains("semi-sync ACK");
  }
}
