package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.log.Genesis;
import java.time.Duration;
import java.util.Optional;

/** MySQL applies the log and the node serves consumers. */
final class Replica implements RoleState {
  /**
   * How long the only upgraded node waits, as the leader, for an older peer to become a replica.
   */
  private static final Duration OLDER_PEER_TIMEOUT = Duration.ofSeconds(60);

  /** How long the seed of a new shard waits for the preferred primary to become a replica. */
  private static final Duration PREFERRED_PEER_TIMEOUT = Duration.ofSeconds(30);

  private final RoleContext context;
  private final Deadline preferredPeerDeadline;
  private Deadline olderPeerDeadline;

  private Replica(RoleContext context) {
    this.context = context;
    preferredPeerDeadline = context.startDeadline(PREFERRED_PEER_TIMEOUT);
    olderPeerDeadline = context.startDeadline(OLDER_PEER_TIMEOUT);
  }

  /** Admits users to a server whose applier runs. */
  static Replica start(RoleContext context) throws DatabaseException {
    context.fence().setOffline(false);
    return new Replica(context);
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    context.checkReplica();
    ConsensusState consensus = context.consensus().getState();
    if (!consensus.isLeader()) {
      olderPeerDeadline = context.startDeadline(OLDER_PEER_TIMEOUT);
      return this;
    }
    if (deferToPreferredPeer()) {
      return this;
    }
    return canLead() && DataRedundancy.hasReachableCopy(context)
        ? Promoting.start(context, consensus.term())
        : this;
  }

  /**
   * Spares an empty shard a later switchover. An adopted one has writers that must not wait.
   * Returns whether the promotion waits.
   */
  private boolean deferToPreferredPeer() {
    Genesis genesis = context.getLog().getGenesis();
    if (preferredPeerDeadline.hasPassed()
        || (genesis != null && genesis.hasBaseData())
        || context.getLog().getLastPosition() > 0
        || !context.nodeId().equals(context.seedNodeId())) {
      return false;
    }
    Optional<PeerStatus> preferred =
        PrimaryBalancer.findPreferredPeer(context).filter(PeerStatus::isReachable);
    preferred
        .filter(
            peer ->
                context.listReplicas().anyMatch(replica -> replica.nodeId().equals(peer.nodeId())))
        .ifPresent(peer -> context.consensus().transferLeadership(peer.nodeId()));
    return preferred.isPresent();
  }

  @Override
  public boolean canLead() {
    return olderPeerDeadline.hasPassed() || !context.getSeriesPolicy().mustDeferPromotion();
  }

  @Override
  public NodeRole getRole() {
    return NodeRole.REPLICA;
  }

  @Override
  public String describe() {
    ConsensusState consensus = context.consensus().getState();
    if (consensus.isLeader() && !DataRedundancy.hasReachableCopy(context)) {
      return "elected leader; writes wait until a reachable peer has a copy of the data";
    }
    String leaderId = consensus.leaderId();
    return leaderId == null ? "no leader is known" : "following " + leaderId;
  }
}
