package io.tidemark.server.role;

import io.tidemark.mysql.control.WriterActivity;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An offline primary whose killed sessions keep it from becoming read-only. It leads until their
 * commits have ended, but lets a successor start while they roll back.
 */
final class AwaitingWriters implements RoleState {
  private static final Duration ROLLBACK_TIMEOUT = Duration.ofHours(1);

  private final RoleContext context;
  private final String reason;
  private final long term;
  private final Deadline commitDeadline;
  private final Deadline rollbackDeadline;
  private @Nullable Runnable resignation;

  /** {@code resignation} ends {@code term}, and is null if this node no longer leads. */
  AwaitingWriters(RoleContext context, String reason, long term, @Nullable Runnable resignation) {
    this.context = context;
    this.reason = reason;
    this.term = term;
    this.resignation = resignation;
    commitDeadline = context.startDeadline(context.settings().mysqlRestartTimeout());
    rollbackDeadline = context.startDeadline(ROLLBACK_TIMEOUT);
  }

  static AwaitingWriters startAfterTerm(RoleContext context, String reason) {
    return new AwaitingWriters(context, reason, 0, null);
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    WriterActivity activity = context.fence().readWriterActivity();
    if (activity == WriterActivity.NONE || rollbackDeadline.hasPassed()) {
      context.fence().refuseWrites();
      resignLeadership();
      return new SteppingDown(context, reason, /* isReadOnly= */ true);
    }
    if (activity == WriterActivity.ROLLING_BACK) {
      resignLeadership();
    } else if (!canLead() || commitDeadline.hasPassed()) {
      throw new DatabaseException("a commit waits for an acknowledgment; " + reason);
    }
    return this;
  }

  private void resignLeadership() {
    if (resignation != null && canLead()) {
      resignation.run();
    }
    resignation = null;
  }

  String getReason() {
    return reason;
  }

  @Override
  public boolean canLead() {
    return resignation != null && context.isLeaderOf(term);
  }

  @Override
  public String describe() {
    return "waiting for the writers' commits and rollbacks: " + reason;
  }
}
