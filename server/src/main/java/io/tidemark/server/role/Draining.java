package io.tidemark.server.role;

import java.time.Duration;

/**
 * A failed primary that still responds is fenced, and its binlog is captured before it is killed.
 * This saves commits that MySQL confirmed by itself because someone changed a safety setting.
 */
record Draining(RoleContext context, DatabaseException failure, Deadline deadline)
    implements RoleState {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  static Draining start(RoleContext context, DatabaseException failure) throws DatabaseException {
    if (failure.getKind() == DatabaseException.Kind.UNRESPONSIVE) {
      throw failure;
    }
    return new Draining(context, failure, context.startDeadline(TIMEOUT));
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    // The node has stopped serving by now, so the fence hides the changed setting from no read.
    try {
      context.fence().setOffline(true);
      context.fence().refuseWrites();
    } catch (DatabaseException e) {
      failure.addSuppressed(e);
      throw failure;
    }
    if (deadline.hasPassed() || context.isDatabaseWithinLog()) {
      throw failure;
    }
    return this;
  }

  @Override
  public boolean canLead() {
    return true;
  }

  @Override
  public String describe() {
    return "fenced: " + failure.getMessage();
  }
}
