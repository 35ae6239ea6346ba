package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.quarantine.QuarantineState;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a leader that may lack acknowledged changes from becoming primary. It waits, without a
 * timeout, for a peer that has them or for an operator. For one promotion; not thread-safe.
 */
final class QuarantineHandover {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuarantineHandover.class);

  private final RoleContext context;
  private boolean isLossAccepted;
  private boolean isWaiting;

  QuarantineHandover(RoleContext context) {
    this.context = context;
  }

  void setLossAccepted(boolean isAccepted) {
    isLossAccepted = isAccepted;
  }

  /**
   * Returns whether this copy, which has applied the log through {@code endPosition}, may become
   * primary now. Otherwise it waits for a better one, or has started to transfer leadership to it.
   */
  boolean tryAcceptLocalCopy(long endPosition) {
    QuarantineState state = context.watermarks().quarantine().getState();
    if (!state.mayLackChanges()) {
      return true;
    }
    List<PeerStatus> exactPeers =
        context
            .listReachablePeers()
            .filter(peer -> peer.state().canRecoverLocally() && !peer.state().mayLackChanges())
            .toList();
    if ((isLossAccepted && exactPeers.isEmpty())
        || LossAcceptance.isForcedSwitchoverTarget(context, state)) {
      LOGGER.error(
          "Promoting a copy that may lack acknowledged changes, as an operator has requested{}",
          state.describe());
      return true;
    }
    isWaiting = true;
    Stream<PeerStatus> successors =
        exactPeers.isEmpty()
            ? context.listReachablePeers().filter(peer -> peer.state().acceptsLoss())
            : exactPeers.stream();
    // A peer that is behind may still reach the cause, so its marks count only at the log's end.
    successors
        .filter(peer -> peer.role() == NodeRole.REPLICA && peer.visiblePosition() >= endPosition)
        .min(QuarantineRank.PEER_ORDER)
        .ifPresent(this::transferLeadership);
    return false;
  }

  /** Returns a suffix for the node's status line. */
  String describe() {
    return isWaiting
        ? "; may lack acknowledged changes, so it waits for a node without quarantined tables"
        : "";
  }

  private void transferLeadership(PeerStatus peer) {
    if (context.consensus().transferLeadership(peer.nodeId())) {
      LOGGER.info(
          "Transferring leadership to {}, because this copy may lack acknowledged changes",
          peer.nodeId());
    }
  }
}
