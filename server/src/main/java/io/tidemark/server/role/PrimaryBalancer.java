package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.consensus.HandoverStatus;
import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.PlacementStatus;
import io.tidemark.server.placement.PrimaryPlacement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the primary role to the shard's {@linkplain PrimaryPlacement preferred node}, by an
 * ordinary {@link Switchover} and only when that costs least. It needs no other shard. See
 * journal/decisions/primary-placement.md. For the role thread, except where noted.
 */
final class PrimaryBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimaryBalancer.class);

  /** An attempt ends after this time, so that writes never wait for a longer backlog. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(250);

  /** How long the preferred node's machine must have been no slower than the primary's. */
  private static final Duration MIN_FAST_TIME = Duration.ofSeconds(10);

  /** A switchover would abort a statement or transaction, so one of this age prevents it. */
  private static final Duration MAX_SESSION_AGE = Duration.ofSeconds(2);

  /** Each move doubles the wait for the next, in case the preferred node fails as the primary. */
  private static final int MAX_DOUBLING_COUNT = 6;

  /** The pause of a move leaves a busy shard with a queue, so it waits this many times as long. */
  private static final int BUSY_WAIT_FACTOR = 30;

  /** A busy shard moves to no machine whose run share is lower by more than this. */
  private static final double MAX_BUSY_RUN_SHARE_LOSS = 0.1;

  private static final Duration RATE_INTERVAL = Duration.ofSeconds(5);

  private final RoleContext context;
  private final SwitchoverHold hold;
  private @Nullable Switchover switchover;
  private Deadline attemptDeadline;
  private Deadline fastDeadline;
  private Deadline rateDeadline;
  private long ratePosition;
  private boolean isBusy;
  private long stableSinceNs;
  private long lastMoveNs;
  private int recentMoveCount;
  private boolean hasLongSession;
  private volatile String description = "";

  PrimaryBalancer(RoleContext context) {
    this.context = context;
    hold = new SwitchoverHold(context);
    attemptDeadline = context.startDeadline(Duration.ZERO);
    fastDeadline = attemptDeadline;
    rateDeadline = attemptDeadline;
    stableSinceNs = attemptDeadline.timeNs();
    lastMoveNs = stableSinceNs;
  }

  /** Returns the peer that both this node and that peer consider the preferred primary. */
  static Optional<PeerStatus> findPreferredPeer(RoleContext context) {
    String preferredId = context.getPlacement().preferredNodeId();
    return context
        .getMembers()
        .listLivePeers()
        .filter(peer -> peer.nodeId().equals(preferredId))
        .filter(
            peer ->
                Stream.ofNullable(peer.state().placement()).anyMatch(PlacementStatus::isPreferred))
        .findAny();
  }

  /**
   * Records that an operator's switchover, to {@code targetId} if given, was served in {@code
   * term}.
   */
  void holdPrimary(long term, @Nullable String targetId) {
    hold.startHold(new PlacementStatus.Hold(term, targetId));
  }

  /** Returns a suffix for the status of a primary that is not the preferred one. Thread-safe. */
  String describe() {
    return description;
  }

  /**
   * Reports to the peers, switches over if that is due, and returns the node's next state.
   *
   * @param isOtherSwitchoverRunning whether an operator's request has precedence
   */
  RoleState runStep(RoleState state, boolean isOtherSwitchoverRunning) throws DatabaseException {
    PrimaryPlacement placement = context.getPlacement();
    String preferredId = placement.preferredNodeId();
    boolean isPreferred = context.nodeId().equals(preferredId);
    context
        .getLocalState()
        .setPlacement(new PlacementStatus(isPreferred, hold.updateHold(placement)));
    measureCommitRate(placement.settings().busyCommitRate());
    if (!(state instanceof Primary) || !areAllNodesReady()) {
      stableSinceNs = context.clockNs().getAsLong();
    }
    if (switchover != null && switchover.hasTransferred() && !switchover.getResult().isDone()) {
      return switchover.runStep(state);
    }
    if (!(state instanceof Primary) || preferredId == null || isPreferred) {
      description = "";
      switchover = null;
      return state;
    }
    String reason = findReasonToWait(placement.settings().balanceAfter());
    description =
        "; the preferred primary %s waits %s"
            .formatted(
                preferredId,
                Objects.requireNonNullElse(
                    reason,
                    hasLongSession
                        ? "for the end of long statements and transactions"
                        : "for this shard's turn and a short lag"));
    if (reason != null || isOtherSwitchoverRunning || !placement.isSlotOpen()) {
      switchover = null;
      return state;
    }
    return runAttempt(state, preferredId);
  }

  private RoleState runAttempt(RoleState state, String preferredId) throws DatabaseException {
    if (attemptDeadline.hasPassed()) {
      hasLongSession = mayHaveLongSession();
      attemptDeadline = context.startDeadline(ATTEMPT_TIMEOUT);
      switchover =
          hasLongSession
              ? null
              : Switchover.createAutomatic(context, preferredId, "it is the preferred primary");
    }
    if (switchover == null || switchover.getResult().isDone()) {
      return state;
    }
    RoleState next = switchover.runStep(state);
    if (switchover.hasTransferred()) {
      description = "";
      recentMoveCount++;
      lastMoveNs = context.clockNs().getAsLong();
    }
    return next;
  }

  /** The query can fail on a healthy server, as for a statement's character outside utf8mb3. */
  private boolean mayHaveLongSession() {
    try {
      return context.fence().hasSessionOlderThan(MAX_SESSION_AGE);
    } catch (DatabaseException e) {
      LOGGER.info("Deferring the move to the preferred primary: {}", e.getMessage());
      return true;
    }
  }

  private @Nullable String findReasonToWait(Duration balanceAfter) {
    long nowNs = context.clockNs().getAsLong();
    if (nowNs - lastMoveNs >= balanceAfter.toNanos() << (MAX_DOUBLING_COUNT + 1)) {
      recentMoveCount = 0;
    }
    PeerStatus target = findPreferredPeer(context).orElse(null);
    if (target != null && isSlower(target)) {
      fastDeadline = context.startDeadline(MIN_FAST_TIME);
    }
    if (hold.isHeld()) {
      return "for placement.switchover_hold";
    }
    long minStableNs = balanceAfter.toNanos() << Math.min(recentMoveCount, MAX_DOUBLING_COUNT);
    if (nowNs - stableSinceNs < minStableNs) {
      return "until all nodes have served for a while, on one MySQL version";
    }
    if (target == null) {
      return "until it has the same release, topology and placement settings";
    }
    if (wasSlowPrimary(target.nodeId())) {
      return "because it was replaced for being slow";
    }
    if (isBusy && nowNs - stableSinceNs < BUSY_WAIT_FACTOR * minStableNs) {
      return "while the shard is busy";
    }
    return fastDeadline.hasPassed() ? null : "while its machine is slower";
  }

  private void measureCommitRate(int busyCommitRate) {
    if (rateDeadline.hasPassed()) {
      long position = context.getLog().getLastPosition();
      isBusy = position - ratePosition >= busyCommitRate * RATE_INTERVAL.toSeconds();
      ratePosition = position;
      rateDeadline = context.startDeadline(RATE_INTERVAL);
    }
  }

  /** A move to a newer MySQL series could not be undone, so an upgrade must be complete. */
  private boolean areAllNodesReady() {
    MemberState local = context.getLocalState().getState();
    List<PeerStatus> peers = context.getMembers().listLivePeers().toList();
    return local.quarantineRank() == 0
        && peers.size() == ShardSpec.NODES_PER_SHARD - 1
        && peers.stream()
            .map(PeerStatus::state)
            .allMatch(
                peer ->
                    peer.role() == NodeRole.REPLICA
                        && peer.quarantineRank() == 0
                        && !peer.isCloneDue()
                        && Objects.equals(peer.mysqlVersion(), local.mysqlVersion()));
  }

  private boolean isSlower(PeerStatus target) {
    MachineHealth localHealth = context.getLocalState().getState().health();
    MachineHealth targetHealth = target.state().health();
    return localHealth == null
        || targetHealth == null
        || SlowPrimaryPolicy.hasAdvantage(localHealth, targetHealth)
        || (isBusy && targetHealth.runShare() < localHealth.runShare() - MAX_BUSY_RUN_SHARE_LOSS);
  }

  private boolean wasSlowPrimary(String nodeId) {
    HandoverStatus handover = context.getLocalState().getState().handover();
    return handover != null && handover.wasSlowPrimary(nodeId);
  }
}
