package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.ConsensusState;
import java.time.Duration;

/** MySQL applies the log and the node serves consumers. */
final class Replica implements RoleState {
  /**
   * How long the only upgraded node waits, as the leader, for an older peer to become a replica.
   */
  private static final Duration OLDER_PEER_TIMEOUT = Duration.ofSeconds(60);

  private final RoleContext context;
  private Deadline olderPeerDeadline;

  private Replica(RoleContext context) {
    this.context = context;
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
    return canLead() && DataRedundancy.hasReachableCopy(context)
        ? Promoting.start(context, consensus.term())
        : this;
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
