package io.tidemark.server.read;

import io.tidemark.mysql.control.SafetySettingsCheck;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogPrefix;
import io.tidemark.server.watermark.Watermark;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;

/**
 * Finds the position beyond which a finished query has seen nothing. That is the {@code submitted}
 * watermark, unless an administrator has let MySQL commit without a quorum, which the health check
 * notices only some time later. Thread-safe.
 */
public final class QueryBound {
  private final CommittedLog log;
  private final Watermark submitted;

  // A search for the position of a lagging server reads the log from disk, which these two avoid.
  private volatile GtidSet submittedGtids = GtidSet.EMPTY;
  private volatile LogPrefix earlierEnd = new LogPrefix(0, GtidSet.EMPTY);

  public QueryBound(CommittedLog log, Watermark submitted) {
    this.log = log;
    this.submitted = submitted;
  }

  /**
   * Returns the upper bound of the queries that have finished on {@code connection}.
   *
   * @throws SQLTransientException if they may have seen a transaction beyond {@code submitted}
   */
  public long readUpperBound(Connection connection) throws SQLException {
    // The GTID set reveals such a commit whatever its cause, also after a setting was restored. The
    // settings cover the moment in which its rows are visible and its GTID is not.
    GtidSet executed = SafetySettingsCheck.checkCommitGate(connection);
    GtidSet knownGtids = submittedGtids; // Read first, so that submittedPosition covers it.
    long submittedPosition = submitted.get();
    LogPrefix prefix = earlierEnd;
    if (prefix.position() <= submittedPosition) {
      knownGtids = prefix.gtidSet();
      submittedGtids = knownGtids;
      earlierEnd = log.getEnd();
    }
    if (!knownGtids.containsAll(executed)) {
      if (!log.getEnd().gtidSet().containsAll(executed)
          || log.findLongestPrefix(executed) > submittedPosition) {
        throw new SQLTransientException("MySQL may show commits that no quorum has saved");
      }
      submittedGtids = executed;
    }
    return submittedPosition;
  }
}
