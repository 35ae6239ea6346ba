package io.tidemark.server.role;

import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.log.LogPrefix;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The node leads a term and applies the rest of the log. It goes on answering reads. */
final class Promoting implements RoleState {
  /** A leader that applies its backlog within this time keeps the leadership. */
  private static final Duration MAX_APPLY_TIME = Duration.ofMillis(1200);

  private final RoleContext context;
  private final long term;
  private final Deadline leadershipDeadline;
  private final QuarantineHandover handover;
  private final long startNs;
  private final long startPosition;
  private CompletableFuture<?> fork;

  private Promoting(RoleContext context, long term) {
    this.context = context;
    this.term = term;
    startNs = context.clockNs().getAsLong();
    startPosition = context.watermarks().visible().get();
    handover = new QuarantineHandover(context);
    leadershipDeadline = context.startDeadline(CatchingUp.LEADERSHIP_TIMEOUT);
    fork = context.consensus().forkLogAfterLoss(term);
  }

  static Promoting start(RoleContext context, long term) throws DatabaseException {
    context.watermarks().requestApply();
    // Ends every user transaction that could block the applier.
    context.fence().setOffline(true);
    return new Promoting(context, term);
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    if (!context.isLeaderOf(term)) {
      return Replica.start(context);
    }
    context.checkReplica();
    if (fork.isCompletedExceptionally()) {
      fork = context.consensus().forkLogAfterLoss(term);
    }
    // No position that a recovery has lost is assigned again within the same history.
    if (!fork.isDone() || fork.isCompletedExceptionally()) {
      return this;
    }
    // An entry of this term is committed, so no transaction can be added to the log but by us.
    LogPrefix end = context.getLog().getEnd();
    if (context.watermarks().visible().get() < end.position()
        || !handover.tryAcceptLocalCopy(end.position())) {
      return this;
    }
    context.replication().stopApplier();
    GtidSet executed = context.replication().readExecutedGtids();
    if (!executed.equals(end.gtidSet())) {
      throw new DatabaseException(
          "gtid_executed " + executed + " differs from the log's " + end.gtidSet());
    }
    // Recorded before the first write, so that any crash from here on leads to a rewind.
    context.mysql().writeState(DatabaseState.createJoined(context.getHistoryId(), term));
    // Attached before the first write, so that every commit waits for the quorum.
    context.replication().attachAcknowledger(context.consensus().openWriter(term));
    context.watermarks().setPrimary(true);
    return RestoringPrimaryState.start(context, term);
  }

  void setLossAccepted(boolean isAccepted) {
    handover.setLossAccepted(isAccepted);
  }

  @Override
  public boolean canLead() {
    long visiblePosition = context.watermarks().visible().get();
    return !leadershipDeadline.hasPassed()
        || isApplyingInTime(visiblePosition)
        || context.listReplicas().noneMatch(peer -> peer.visiblePosition() > visiblePosition);
  }

  private boolean isApplyingInTime(long visiblePosition) {
    double timeShare =
        (double) (context.clockNs().getAsLong() - startNs) / MAX_APPLY_TIME.toNanos();
    long initialBacklogCount = context.getLog().getLastPosition() - startPosition;
    return (double) (visiblePosition - startPosition) > timeShare * initialBacklogCount;
  }

  @Override
  public NodeRole getRole() {
    return NodeRole.REPLICA;
  }

  @Override
  public String describe() {
    return "promoting: elected leader of term " + term + handover.describe();
  }
}
