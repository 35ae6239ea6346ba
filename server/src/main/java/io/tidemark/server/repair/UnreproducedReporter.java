package io.tidemark.server.repair;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.log.MarkerGtids;
import io.tidemark.server.quarantine.QuarantineEnd;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs that a quarantine of this copy has ended without showing that the log reproduces the
 * primary. The archive then takes a backup, and the primary commits a marker that stops binlog
 * readers. For one thread.
 */
public final class UnreproducedReporter {
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(UnreproducedReporter.class);
  private static final Duration MAX_STALENESS = Duration.ofSeconds(5);

  private final RepairContext context;
  private final QuarantineEndStore store;
  private long reportedEndCount;

  public UnreproducedReporter(RepairContext context, QuarantineEndStore store) {
    this.context = context;
    this.store = store;
  }

  /** Commits what is due. The next call repeats a failed step. */
  public void reportIfDue() {
    try {
      commitRecord();
      commitMarker();
    } catch (IOException | SQLException e) {
      LOGGER.debug("Cannot log that the log may not reproduce the primary", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void commitRecord() throws IOException, InterruptedException {
    Consensus consensus = context.consensus();
    long endCount = context.watermarks().quarantine().getUnreproducedEndCount();
    if (endCount != reportedEndCount
        && consensus.isVoter()
        && consensus.isCurrentWithin(MAX_STALENESS)) {
      long position = consensus.getLog().getLastPosition();
      QuarantineEndStore.commitRecord(
          consensus, new QuarantineEnd(QuarantineEnd.Kind.UNREPRODUCED, position, List.of()));
      reportedEndCount = endCount;
    }
  }

  private void commitMarker() throws SQLException {
    long position = store.getUnreproducedPosition();
    if (position == 0 || context.servingState().getRole() != NodeRole.PRIMARY) {
      return;
    }
    Gtid marker = MarkerGtids.createUnreproducedMarker(position);
    if (!context.consensus().getLog().getEnd().gtidSet().contains(marker)) {
      try (AdminSession session = new AdminSession(context.mysql())) {
        MarkerGtids.commitMarker(session, marker);
      }
    }
  }
}
