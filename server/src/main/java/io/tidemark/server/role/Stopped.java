package io.tidemark.server.role;

import io.tidemark.server.log.Genesis;
import java.time.Duration;

/** MySQL is not running. Decides whether to initialize, rewind or start it. */
final class Stopped implements RoleState {
  private final RoleContext context;
  private final String reason;
  private final Deadline retryTime;

  Stopped(RoleContext context, String reason, Duration retryDelay) {
    this.context = context;
    this.reason = reason;
    retryTime = context.startDeadline(retryDelay);
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    if (!retryTime.hasPassed()) {
      return this;
    }
    Database database = context.database();
    DatabaseState state = database.readState();
    if (state == null) {
      return new AwaitingOperation("initializing MySQL", database.initialize(), this::startServer);
    }
    Genesis genesis = context.getLog().getGenesis();
    boolean isForeign =
        genesis == null
            ? context.isLogCurrent()
                && context.getLog().getGenesis() == null
                && state.origin() == DatabaseState.Origin.JOINED
            : state.conflictsWith(genesis);
    if (isForeign) {
      return new ForeignData();
    }
    if (state.primaryTerm() == 0) {
      return startServer();
    }
    return new AwaitingOperation(
        "rewinding the binlog of term " + state.primaryTerm(),
        database.rewind(),
        this::startServer);
  }

  private RoleState startServer() {
    return new AwaitingOperation(
        "starting MySQL", context.database().start(), () -> new Verifying(context));
  }

  @Override
  public String describe() {
    return "MySQL is stopped: " + reason;
  }
}
