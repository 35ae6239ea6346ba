package io.tidemark.server.role;

import java.time.Duration;

/** MySQL applies the log, and the node serves nobody until it lags by less than a second. */
final class CatchingUp implements RoleState {
  /** How long a leader that is about to be ready keeps leadership although a replica is ready. */
  static final Duration LEADERSHIP_TIMEOUT = Duration.ofMillis(500);

  private static final Duration MAX_LAG = Duration.ofSeconds(1);

  private final RoleContext context;
  private final Deadline leadershipDeadline;
  private long targetPosition;
  private Deadline lagDeadline;

  CatchingUp(RoleContext context) {
    this.context = context;
    targetPosition = context.getLog().getLastPosition();
    lagDeadline = context.startDeadline(MAX_LAG);
    leadershipDeadline = context.startDeadline(LEADERSHIP_TIMEOUT);
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    context.checkReplica();
    long visiblePosition = context.watermarks().visible().get();
    if (visiblePosition >= targetPosition && lagDeadline.hasPassed()) {
      targetPosition = context.getLog().getLastPosition();
      lagDeadline = context.startDeadline(MAX_LAG);
    }
    return visiblePosition < targetPosition ? this : Replica.start(context);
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
