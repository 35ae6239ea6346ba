package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.ConsensusState;

/** MySQL applies the log and the node serves consumers. */
final class Replica implements RoleState {
  private final RoleContext context;

  private Replica(RoleContext context) {
    this.context = context;
  }

  /** Admits users to a server whose applier runs. */
  static Replica start(RoleContext context) throws DatabaseException {
    context.database().setOffline(false);
    return new Replica(context);
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    context.checkReplica();
    ConsensusState consensus = context.consensus().getState();
    return consensus.isLeader() ? Promoting.start(context, consensus.term()) : this;
  }

  @Override
  public NodeRole getRole() {
    return NodeRole.REPLICA;
  }

  @Override
  public String describe() {
    String leaderId = context.consensus().getState().leaderId();
    return leaderId == null ? "no leader is known" : "following " + leaderId;
  }
}
