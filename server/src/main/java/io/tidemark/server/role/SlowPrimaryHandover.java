package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.HandoverStatus;
import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the primary role off a slow machine. A replica asks for the role as {@link
 * SlowPrimaryPolicy} decides, and the primary responds with an ordinary {@link Switchover}. For the
 * role thread.
 */
final class SlowPrimaryHandover {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowPrimaryHandover.class);

  /** A replica is current if it has applied all that it knew to be committed this long ago. */
  private static final Duration MAX_LAG = Duration.ofSeconds(1);

  private final RoleContext context;
  private final HandoverHistory history = new HandoverHistory();
  private final SlowPrimaryPolicy policy;
  private long awaitedPosition;
  private Deadline awaitedDeadline;
  private Deadline currentDeadline;
  private long primaryTerm;
  private long loggedTerm;
  private long deposedTerm;
  private @Nullable Switchover switchover;

  SlowPrimaryHandover(RoleContext context) {
    this.context = context;
    policy =
        new SlowPrimaryPolicy(context.nodeId(), context.settings().slowPrimaryTimeout(), history);
    awaitedDeadline = context.startDeadline(Duration.ZERO);
    currentDeadline = awaitedDeadline;
  }

  /** Observes the primary, and reports this node's request and history to the peers. */
  void judgePrimary(RoleState state) {
    if (context.settings().slowPrimaryTimeout().isZero() || !context.consensus().isVoter()) {
      return;
    }
    long nowNs = context.clockNs().getAsLong();
    ShardMembers members = context.getMembers();
    ConsensusState consensus = context.consensus().getState();
    members
        .listLivePeers()
        .flatMap(peer -> Stream.ofNullable(peer.state().handover()))
        .flatMap(status -> status.handovers().stream())
        .forEach(handover -> history.addHandover(nowNs, handover));
    history.removeExpired(nowNs);

    SlowPrimaryPolicy.Observation observation = observePrimary(state, consensus, members);
    SlowPrimaryPolicy.Action action = policy.chooseAction(nowNs, consensus.term(), observation);
    boolean isRequesting = action != SlowPrimaryPolicy.Action.NONE;
    context
        .getLocalState()
        .setHandover(
            new HandoverStatus(isRequesting ? consensus.term() : 0, history.listHandovers(nowNs)));
    if (observation != null && isRequesting && loggedTerm != consensus.term()) {
      loggedTerm = consensus.term();
      LOGGER.warn(
          "Asking {} for the primary role, because its machine {}, and this one {}",
          observation.primaryId(),
          observation.primaryHealth().describe(),
          observation.localHealth().describe());
    }
    if (action == SlowPrimaryPolicy.Action.START_ELECTION && canDepose(consensus, members)) {
      deposedTerm = consensus.term();
      LOGGER.warn(
          "Starting an election, because the slow primary {} has not handed over",
          consensus.leaderId());
      context.consensus().startElection(consensus.term());
    }
  }

  /** Switches over while a replica asks for that, and returns the node's next state. */
  RoleState serveRequest(RoleState state) throws DatabaseException {
    if (switchover != null && switchover.hasTransferred() && !switchover.getResult().isDone()) {
      return switchover.runStep(state);
    }
    MemberState local = context.getLocalState().getState();
    MachineHealth health = local.health();
    String targetId =
        state instanceof Primary primary
            ? listRequesterIds(context.getMembers(), primary.getTerm())
                .min(getPreference())
                .orElse(null)
            : null;
    if (targetId == null || health == null || local.handover() == null) {
      switchover = null;
      return state;
    }
    if (switchover == null || switchover.getResult().isDone() || !switchover.hasTarget(targetId)) {
      switchover =
          Switchover.createAutomatic(context, targetId, "this machine " + health.describe());
    }
    return switchover.runStep(state);
  }

  private SlowPrimaryPolicy.@Nullable Observation observePrimary(
      RoleState state, ConsensusState consensus, ShardMembers members) {
    PeerStatus leader =
        members
            .listLivePeers()
            .filter(peer -> peer.nodeId().equals(consensus.leaderId()))
            .findAny()
            .orElse(null);
    if (leader == null || leader.state().handover() == null) {
      return null;
    }
    // A slow primary can stay the leader for long after it has begun to step down.
    if (leader.role() == NodeRole.PRIMARY) {
      primaryTerm = consensus.term();
    }
    MemberState local = context.getLocalState().getState();
    MachineHealth localHealth = local.health();
    MachineHealth leaderHealth = leader.state().health();
    if (primaryTerm != consensus.term() || localHealth == null || leaderHealth == null) {
      return null;
    }
    Optional<PeerStatus> third =
        members
            .listLivePeers()
            .filter(peer -> !peer.equals(leader) && peer.role() == NodeRole.REPLICA)
            .findAny();
    boolean isCandidate =
        isCurrent(leader)
            && state instanceof Replica
            && local.quarantineRank() == 0
            && !context.getSeriesPolicy().isOnlyUpgradedNode(context.nodeId());
    return new SlowPrimaryPolicy.Observation(
        leader.nodeId(),
        leaderHealth,
        localHealth,
        isCandidate,
        third.map(PeerStatus::nodeId).orElse(null),
        third.map(peer -> peer.state().health()).orElse(null));
  }

  private boolean isCurrent(PeerStatus leader) {
    if (context.watermarks().visible().get() >= awaitedPosition) {
      currentDeadline = awaitedDeadline;
      awaitedPosition = Math.max(context.watermarks().durable().get(), leader.durablePosition());
      awaitedDeadline = context.startDeadline(MAX_LAG);
    }
    return !currentDeadline.hasPassed();
  }

  /**
   * Only the preferred requester starts an election, with another replica as its quorum, and none
   * while the primary alone may have the exact result of an unapplied transaction or a prepared XA
   * transaction.
   */
  private boolean canDepose(ConsensusState consensus, ShardMembers members) {
    return deposedTerm != consensus.term()
        && context.watermarks().visible().get() >= context.watermarks().durable().get()
        && members
            .listReachablePeers()
            .anyMatch(
                peer ->
                    !peer.nodeId().equals(consensus.leaderId()) && peer.role() == NodeRole.REPLICA)
        && listRequesterIds(members, consensus.term())
            .allMatch(peerId -> getPreference().compare(context.nodeId(), peerId) < 0)
        && !Switchover.hasInexactXaTransaction(context.getLog());
  }

  private static Stream<String> listRequesterIds(ShardMembers members, long term) {
    return members
        .listLivePeers()
        .filter(
            peer ->
                Stream.ofNullable(peer.state().handover())
                    .anyMatch(status -> status.requestedTerm() == term))
        .map(PeerStatus::nodeId);
  }

  private Comparator<String> getPreference() {
    return Comparator.comparing(history::hasHandoverFrom).thenComparing(Comparator.naturalOrder());
  }
}
