package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;

/** MySQL accepts writes, and this node acknowledges them once a quorum has them. */
final class Primary implements RoleState {
  private final RoleContext context;
  private final long term;
  private long awaitedPosition;
  private Deadline visibilityDeadline;

  Primary(RoleContext context, long term) {
    this.context = context;
    this.term = term;
    visibilityDeadline = context.startDeadline(context.settings().mysqlRestartTimeout());
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    if (!context.isLeaderOf(term)) {
      return new SteppingDown(
          context, "lost the leadership of term " + term, /* isReadOnly= */ false);
    }
    try {
      context.mysql().checkHealth();
    } catch (DatabaseException e) {
      return Draining.start(context, e);
    }
    checkCommitProgress();
    if (!DataRedundancy.hasRecentCopy(context)) {
      return stepDown("no reachable peer has a copy of the data", context.consensus()::stepDown);
    }
    return this;
  }

  long getTerm() {
    return term;
  }

  /** Detects a server that answers health checks but does not complete acknowledged commits. */
  private void checkCommitProgress() throws DatabaseException {
    if (context.watermarks().visible().get() >= awaitedPosition) {
      awaitedPosition = context.watermarks().submitted().get();
      visibilityDeadline = context.startDeadline(context.settings().mysqlRestartTimeout());
    } else if (visibilityDeadline.hasPassed()) {
      throw new DatabaseException(
          "acknowledged position " + awaitedPosition + " did not become visible");
    }
  }

  /**
   * Lets running commits finish, and then transfers leadership to {@code targetId}. An operator
   * gives an empty {@code cause}.
   */
  RoleState switchOver(String targetId, String cause) throws DatabaseException {
    return stepDown(
        "switchover to " + targetId + (cause.isEmpty() ? "" : ", because " + cause),
        () -> context.transferLeadershipOrStepDown(targetId));
  }

  private RoleState stepDown(String reason, Runnable resignation) throws DatabaseException {
    try {
      // Before offline mode, so that writers learn the outcome of their commits.
      context.fence().refuseWrites();
    } catch (DatabaseException e) {
      // A long statement blocks the change. Offline mode aborts it.
      context.fence().setOffline(true);
      return new AwaitingWriters(context, reason, term, resignation);
    }
    resignation.run();
    return new SteppingDown(context, reason, /* isReadOnly= */ true);
  }

  @Override
  public NodeRole getRole() {
    return NodeRole.PRIMARY;
  }

  @Override
  public String describe() {
    return "leader of term " + term;
  }
}
