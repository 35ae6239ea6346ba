package io.tidemark.server.binlog;

import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;

/** The state of the node that the readers of its binlog address use. Thread-safe. */
public record BinlogContext(Consensus consensus, Watermarks watermarks, ServingState servingState) {
  private static final Duration MAX_STALENESS = Duration.ofSeconds(5);

  CommittedLog getLog() {
    return consensus.getLog();
  }

  /** Returns whether a reader is better off here than on another node. */
  boolean isServing() {
    return servingState.getRole().isServing() && servingState.hasLeader();
  }

  boolean isCurrent() {
    return consensus.isCurrentWithin(MAX_STALENESS);
  }
}
