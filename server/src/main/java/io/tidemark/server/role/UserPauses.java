package io.tidemark.server.role;

import java.time.Duration;

/**
 * Disconnects the users of a stopping primary for short periods, because their locks or their
 * statements can keep the repair that it waits for from ending. The intervals double, because a
 * large table's repair needs only time. Not thread-safe.
 */
final class UserPauses {
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(10);

  private final RoleContext context;
  private Duration interval = PAUSE_DURATION;
  private Deadline deadline;
  private boolean isPaused;

  UserPauses(RoleContext context) {
    this.context = context;
    deadline = context.startDeadline(interval);
  }

  /** Starts or ends a pause if that is due. */
  void runStep() throws DatabaseException {
    if (deadline.hasPassed() && isPaused) {
      context.fence().setOffline(false);
      isPaused = false;
      interval = interval.multipliedBy(2);
      deadline = context.startDeadline(interval);
    } else if (deadline.hasPassed()) {
      startPause();
    }
  }

  void startPause() throws DatabaseException {
    context.fence().setOffline(true);
    isPaused = true;
    deadline = context.startDeadline(PAUSE_DURATION);
  }
}
