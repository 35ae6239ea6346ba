package io.tidemark.server.role;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.PeerStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One switchover request, from the choice of a target until a peer reports that it is primary. */
final class Switchover {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Writes stop only when the target is at most about this far behind. */
  private static final Duration INITIAL_LAG_LIMIT = Duration.ofMillis(250);

  /** The limit doubles up to this, which exceeds the lag that flow control maintains. */
  private static final Duration MAX_LAG_LIMIT = Duration.ofSeconds(1);

  /** What happens while the target has more quarantined tables than the primary. */
  enum Mode {
    /** Waits for their repair, and fails after the timeout. */
    SAFE,

    /** Waits for their repair, and proceeds after the timeout, because the primary stops anyway. */
    SHUTDOWN,

    /** Proceeds at once. */
    FORCED
  }

  private final RoleContext context;
  private final Mode mode;
  private final @Nullable String requestedId;
  private final CompletableFuture<String> result = new CompletableFuture<>();
  private final Deadline repairDeadline;
  private Deadline deadline;
  private Duration lagLimit = INITIAL_LAG_LIMIT;
  private Deadline lagDeadline;
  private long awaitedPosition;
  private boolean isAwaitingRepair;
  private boolean hasTransferred;

  Switchover(RoleContext context, @Nullable String requestedId, Mode mode) {
    this.mode = mode;
    this.context = context;
    this.requestedId = requestedId;
    isAwaitingRepair = mode != Mode.FORCED;
    repairDeadline = context.startDeadline(TIMEOUT);
    deadline =
        context.startDeadline(
            mode == Mode.SHUTDOWN ? context.settings().handoverTimeout() : TIMEOUT);
    lagDeadline = context.startDeadline(Duration.ZERO);
  }

  CompletableFuture<String> getResult() {
    return result;
  }

  /** Advances the request and returns the node's next state. */
  RoleState runStep(RoleState state) throws DatabaseException {
    if (hasTransferred) {
      awaitNewPrimary(state);
      return state;
    }
    if (!(state instanceof Primary primary)) {
      fail("node " + context.nodeId() + " is not the primary");
      return state;
    }
    if (context.nodeId().equals(requestedId)) {
      result.complete(requestedId);
      return state;
    }
    Optional<PeerStatus> target =
        requestedId == null
            ? context
                .listReplicas()
                .min(
                    Comparator.comparingInt(QuarantineRank::getPeerRank)
                        .thenComparingLong(peer -> -peer.visiblePosition()))
            : context.listReplicas().filter(peer -> peer.nodeId().equals(requestedId)).findAny();
    if (requestedId != null && context.getSeriesPolicy().isOnlyUpgradedNode(requestedId)) {
      fail(requestedId + " has a newer MySQL series than both peers; upgrade another node first");
    } else if (target.isEmpty() && isAwaitingRecovery()) {
      return state;
    } else if (target.isEmpty()) {
      fail(
          requestedId == null
              ? "no replica is reachable"
              : requestedId + " is not a reachable replica");
    } else if (isAwaitingRepair
        && QuarantineRank.getPeerRank(target.get()) > QuarantineRank.getLocalRank(context)) {
      checkRepairTimeout(target.get());
    } else if (deadline.hasPassed()) {
      fail("replica " + target.get().nodeId() + " is too far behind");
    } else if (isCurrent(target.get())) {
      hasTransferred = true;
      deadline = context.startDeadline(TIMEOUT);
      if (!isAwaitingRepair) {
        announceForcedTarget(target.get().nodeId());
      }
      return primary.switchOver(target.get().nodeId());
    }
    return state;
  }

  /**
   * Makes connection pools find the new primary. Until now a write got the read-only error, whereas
   * one on a closed connection has an unknown outcome.
   */
  private void disconnectWriters() throws DatabaseException {
    context.database().setOffline(true);
    context.database().setOffline(false);
  }

  /** A stopping primary also waits for a peer that catches up and is not yet a replica. */
  private boolean isAwaitingRecovery() {
    return mode == Mode.SHUTDOWN
        && !deadline.hasPassed()
        && context
            .listReachablePeers()
            .anyMatch(
                peer -> !peer.role().isServing() && peer.hasBase() && peer.visiblePosition() >= 0);
  }

  private void checkRepairTimeout(PeerStatus target) {
    if (repairDeadline.hasPassed() && mode == Mode.SHUTDOWN) {
      isAwaitingRepair = false;
    } else if (repairDeadline.hasPassed()) {
      fail(
          "replica "
              + target.nodeId()
              + " has quarantined tables or needs a clone; wait until `status` shows neither");
    }
  }

  private void announceForcedTarget(String targetId) {
    Consensus consensus = context.consensus();
    consensus.setLocalAttribute(QuarantineHandover.FORCED_TARGET_ATTRIBUTE, targetId);
    result.whenComplete(
        (primaryId, failure) ->
            consensus.setLocalAttribute(QuarantineHandover.FORCED_TARGET_ATTRIBUTE, ""));
  }

  private boolean isCurrent(PeerStatus target) {
    if (lagDeadline.hasPassed()) {
      awaitedPosition = context.getLog().getLastPosition();
      lagDeadline = context.startDeadline(lagLimit);
      lagLimit = Collections.min(List.of(lagLimit.multipliedBy(2), MAX_LAG_LIMIT));
    }
    return target.visiblePosition() >= awaitedPosition;
  }

  private void awaitNewPrimary(RoleState state) throws DatabaseException {
    if (state instanceof Primary) {
      fail("leadership returned to " + context.nodeId());
      return;
    }
    Optional<String> primaryId =
        context
            .listReachablePeers()
            .filter(peer -> peer.role() == NodeRole.PRIMARY)
            .map(PeerStatus::nodeId)
            .findAny();
    if (primaryId.isEmpty()
        && !deadline.hasPassed()
        && context.findMostCurrentReplica().isPresent()) {
      return;
    }
    // Before the result, so that no connection that the caller opens afterwards is closed.
    if (state instanceof Replica) {
      disconnectWriters();
    }
    if (primaryId.isEmpty()) {
      fail("no peer became the primary; the shard elects one by itself");
    } else if (requestedId == null || requestedId.equals(primaryId.get())) {
      result.complete(primaryId.get());
    } else {
      fail(primaryId.get() + " became the primary instead of " + requestedId);
    }
  }

  void fail(String reason) {
    result.completeExceptionally(
        TidemarkException.of(ErrorCode.UNAVAILABLE, "switchover failed: " + reason));
  }
}
