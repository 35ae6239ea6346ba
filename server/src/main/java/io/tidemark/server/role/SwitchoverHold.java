package io.tidemark.server.role;

import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.PlacementStatus;
import io.tidemark.server.placement.PrimaryPlacement;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the primary where an operator's switchover has put it. The former primary remembers that,
 * and so does a target that the operator named. Each forgets it with its restart, so a rolling
 * restart leaves no hold. For the role thread.
 */
final class SwitchoverHold {
  private final RoleContext context;
  private PlacementStatus.@Nullable Hold hold;
  private Deadline deadline;
  private long lastHoldTerm;

  SwitchoverHold(RoleContext context) {
    this.context = context;
    deadline = context.startDeadline(context.getPlacement().settings().switchoverHold());
  }

  void startHold(PlacementStatus.Hold newHold) {
    lastHoldTerm = newHold.term();
    hold = newHold;
    deadline = context.startDeadline(context.getPlacement().settings().switchoverHold());
  }

  /** Returns this node's hold, after it has copied or ended one. */
  PlacementStatus.@Nullable Hold updateHold(PrimaryPlacement placement) {
    listPeerHolds()
        .filter(
            peerHold ->
                peerHold.term() > lastHoldTerm && context.nodeId().equals(peerHold.targetId()))
        .forEach(this::startHold);
    ConsensusState consensus = context.consensus().getState();
    boolean isPreferredLeading =
        consensus.term() > lastHoldTerm
            && consensus.leaderId() != null
            && consensus.leaderId().equals(placement.preferredNodeId());
    if (deadline.hasPassed() || isPreferredLeading) {
      hold = null;
    }
    return hold;
  }

  /** Returns whether this node or a peer has a hold. */
  boolean isHeld() {
    return hold != null || listPeerHolds().findAny().isPresent();
  }

  private Stream<PlacementStatus.Hold> listPeerHolds() {
    return context
        .getMembers()
        .listLivePeers()
        .map(PeerStatus::state)
        .flatMap(state -> Stream.ofNullable(state.placement()))
        .flatMap(status -> Stream.ofNullable(status.hold()));
  }
}
