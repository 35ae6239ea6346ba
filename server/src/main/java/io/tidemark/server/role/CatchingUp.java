package io.tidemark.server.role;

import java.time.Duration;

/** MySQL applies the log, and the node serves nobody until it has applied what was committed. */
final class CatchingUp implements RoleState {
  /** How long a leader that is about to be ready keeps leadership although a replica is ready. */
  static final Duration LEADERSHIP_TIMEOUT = Duration.ofMillis(500);

  private final RoleContext context;
  private final long targetPosition;
  private final Deadline leadershipDeadline;

  CatchingUp(RoleContext context) {
    this.context = context;
    targetPosition = context.getLog().getLastPosition();
    leadershipDeadline = context.startDeadline(LEADERSHIP_TIMEOUT);
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    context.checkReplica();
    return context.watermarks().visible().get() < targetPosition ? this : Replica.start(context);
  }

  @Override
  public boolean canLead() {
    return !leadershipDeadline.hasPassed();
  }

  @Override
  public String describe() {
    return "applying the log up to position " + targetPosition;
  }
}
