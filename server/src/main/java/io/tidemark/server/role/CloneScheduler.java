package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.PeerStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts the clone that a serving replica needs: of the primary, while the other replica serves,
 * and with a growing delay if the need keeps returning. Not thread-safe.
 */
final class CloneScheduler {

  /** Exceeds the age of a reachable peer's status, so that two replicas see each other's intent. */
  private static final Duration ANNOUNCEMENT_PERIOD = Duration.ofSeconds(1);

  private static final Duration MIN_BACKOFF = Duration.ofSeconds(15);
  private static final Duration MAX_BACKOFF = Duration.ofHours(4);
  private static final int BACKOFF_FACTOR = 4;

  /** The backoff starts over if no clone is needed for this long after it has ended. */
  private static final Duration RESET_PERIOD = Duration.ofHours(1);

  private final RoleContext context;
  private Duration backoff = MIN_BACKOFF;
  private Deadline backoffDeadline;
  private Deadline resetDeadline;
  private @Nullable Deadline announcementDeadline;
  private boolean isCloning;

  CloneScheduler(RoleContext context) {
    this.context = context;
    backoffDeadline = context.startDeadline(Duration.ZERO);
    resetDeadline = backoffDeadline;
  }

  /** Returns the node's next state. */
  RoleState runStep(RoleState state) {
    if (isCloning && state.getRole().isServing()) {
      isCloning = false;
      startBackoff();
    }
    String reason = context.watermarks().quarantine().getState().cloneReason();
    if (reason == null
        || !(state instanceof Replica)
        || !backoffDeadline.hasPassed()
        || !canClonePrimary()) {
      announcementDeadline = null;
      context.getLocalState().setCloneDue(false);
      return state;
    }
    if (announcementDeadline == null) {
      announcementDeadline = context.startDeadline(ANNOUNCEMENT_PERIOD);
      context.getLocalState().setCloneDue(true);
    }
    if (!announcementDeadline.hasPassed()
        || context.listReachablePeers().anyMatch(this::hasPrecedence)) {
      return state;
    }
    isCloning = true;
    backoff = resetDeadline.hasPassed() ? MIN_BACKOFF : backoff;
    return Cloning.start(context, reason);
  }

  /** Returns whether the node has not served since this class started a clone. */
  boolean isCloning() {
    return isCloning;
  }

  private boolean canClonePrimary() {
    return Cloning.findDonor(context).filter(donor -> donor.role() == NodeRole.PRIMARY).isPresent();
  }

  private boolean hasPrecedence(PeerStatus peer) {
    return !peer.role().isServing()
        || (peer.state().isCloneDue() && peer.nodeId().compareTo(context.nodeId()) < 0);
  }

  private void startBackoff() {
    backoffDeadline = context.startDeadline(backoff);
    resetDeadline = context.startDeadline(backoff.plus(RESET_PERIOD));
    backoff = Collections.min(List.of(backoff.multipliedBy(BACKOFF_FACTOR), MAX_BACKOFF));
  }
}
