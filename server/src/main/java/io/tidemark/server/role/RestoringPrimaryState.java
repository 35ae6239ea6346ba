package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import java.util.concurrent.CompletableFuture;

/**
 * The last step of a promotion, which lasts as long as it takes to prepare the unresolved XA
 * transactions again. The node goes on answering reads.
 */
record RestoringPrimaryState(RoleContext context, long term, CompletableFuture<Void> operation)
    implements RoleState {
  static RoleState start(RoleContext context, long term) throws DatabaseException {
    var state =
        new RestoringPrimaryState(context, term, context.replication().restorePrimaryState());
    return state.operation.isDone() ? state.finishPromotion() : state;
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    if (!context.isLeaderOf(term)) {
      throw new DatabaseException("lost the leadership of term " + term + " during the promotion");
    }
    if (operation.isDone()) {
      return finishPromotion();
    }
    context.mysql().checkHealth();
    return this;
  }

  private RoleState finishPromotion() throws DatabaseException {
    AwaitingOperation.checkSucceeded(describe(), operation);
    if (!DataRedundancy.hasRecentCopy(context)) {
      throw new DatabaseException("the peers' copies were lost during the promotion");
    }
    context.fence().allowWrites();
    return new Primary(context, term);
  }

  @Override
  public NodeRole getRole() {
    return NodeRole.REPLICA;
  }

  @Override
  public String describe() {
    return "promoting: restoring XA transactions and scheduled events in term " + term;
  }
}
