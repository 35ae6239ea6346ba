package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.watermark.QuarantineSet;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a leader with quarantined tables from becoming primary while a peer has a better copy, such
 * as a former primary whose MySQL is restarting. For one promotion; not thread-safe.
 */
final class QuarantineHandover {
  /** Its value names the target of a forced switchover, which becomes primary in any case. */
  static final String FORCED_TARGET_ATTRIBUTE = "forced_switchover_target";

  /** How long writes wait for a better copy to restart and to apply the log. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final Logger LOGGER = LoggerFactory.getLogger(QuarantineHandover.class);

  private final RoleContext context;
  private final Deadline deadline;

  QuarantineHandover(RoleContext context) {
    this.context = context;
    deadline = context.startDeadline(TIMEOUT);
  }

  /**
   * Returns whether this copy, which has applied the log through {@code endPosition}, may become
   * primary now. Otherwise it waits for a better one, or has started to transfer leadership to it.
   */
  boolean tryAcceptLocalCopy(long endPosition) {
    int localRank = QuarantineRank.getLocalRank(context);
    if (localRank == 0) {
      return true;
    }
    // A peer that is behind may still reach the cause, so its rank counts only at the log's end.
    List<PeerStatus> betterPeers =
        context
            .listReachablePeers()
            .filter(peer -> peer.hasBase() && QuarantineRank.isReportedBy(peer))
            .filter(peer -> QuarantineRank.getPeerRank(peer) < localRank)
            .toList();
    if (!betterPeers.isEmpty() && !deadline.hasPassed() && !isForced()) {
      betterPeers.stream()
          .filter(peer -> peer.role() == NodeRole.REPLICA && peer.visiblePosition() >= endPosition)
          .min(Comparator.comparingInt(QuarantineRank::getPeerRank))
          .ifPresent(this::transferLeadership);
      return false;
    }
    QuarantineSet quarantine = context.watermarks().quarantine();
    if (quarantine.getState().mayLackChanges()) {
      LOGGER.error(
          "Promoting a copy that may lack acknowledged changes{}",
          quarantine.getState().describe());
    }
    return true;
  }

  private boolean isForced() {
    return context
        .listReachablePeers()
        .anyMatch(peer -> context.nodeId().equals(peer.attributes().get(FORCED_TARGET_ATTRIBUTE)));
  }

  private void transferLeadership(PeerStatus peer) {
    if (context.consensus().transferLeadership(peer.nodeId())) {
      LOGGER.info(
          "Transferring leadership to {}, which has fewer quarantined tables", peer.nodeId());
    }
  }
}
