package io.tidemark.server.capture.defects;

import io.tidemark.server.capture.inspection.WriterInspector;
import io.tidemark.server.capture.inspection.WriterInspector.SessionCounters;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds the transactions in which a statement can have failed. The binlog does not show that, but
 * the waiting writer's session counts rollbacks. Not thread-safe.
 */
public final class FailedStatementDetector {
  private static final int MAX_SESSION_COUNT = 10_000;

  /**
   * A pool that resets a connection clears its counters, which can then reach the same rollback
   * count again. Only the counters of a session with this many statements serve as a baseline.
   */
  private static final int MIN_BASELINE_STATEMENT_COUNT = 100;

  private final WriterInspector inspector;
  private final Map<Long, SessionCounters> baselinesByConnection = new LinkedHashMap<>();

  public FailedStatementDetector(WriterInspector inspector) {
    this.inspector = inspector;
  }

  /** Returns false only if the session has rolled nothing back since its previous lookup. */
  public boolean hasNewRollback(long connectionId) throws SQLException {
    SessionCounters baseline = baselinesByConnection.remove(connectionId);
    SessionCounters counters = inspector.readCounters(connectionId);
    if (counters == null || counters.rollbackCount() == 0) {
      return counters == null;
    }
    if (counters.statementCount() >= MIN_BASELINE_STATEMENT_COUNT) {
      baselinesByConnection.put(connectionId, counters);
      if (baselinesByConnection.size() > MAX_SESSION_COUNT) {
        baselinesByConnection.remove(baselinesByConnection.keySet().iterator().next());
      }
    }
    return baseline == null
        || counters.rollbackCount() != baseline.rollbackCount()
        || counters.statementCount() < baseline.statementCount();
  }
}
