package io.tidemark.server.role;

import io.tidemark.server.log.Genesis;
import java.time.Duration;

/** MySQL is not running. Decides whether to initialize, rewind or start it. */
final class Stopped implements RoleState {

  /** How long a node without data waits to learn its peers' series, before it installs MySQL. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  private final RoleContext context;
  private final String reason;
  private final Deadline retryTime;
  private final Deadline peerDeadline;
  private boolean isAwaitingLog;

  Stopped(RoleContext context, String reason, Duration retryDelay) {
    this.context = context;
    this.reason = reason;
    retryTime = context.startDeadline(retryDelay);
    peerDeadline = context.startDeadline(PEER_TIMEOUT);
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    if (!retryTime.hasPassed()) {
      return this;
    }
    DatabaseState state = context.mysql().readState();
    if (state == null) {
      return peerDeadline.hasPassed() || context.getMembers().areAllPeersReachable()
          ? initializeData(context)
          : this;
    }
    if (state.origin() != DatabaseState.Origin.EMPTY) {
      context.getSeriesPolicy().publishVersion();
    }
    Genesis genesis = context.getLog().getGenesis();
    boolean isForeign =
        genesis == null
            ? context.isLogCurrent()
                && context.getLog().getGenesis() == null
                && state.origin() == DatabaseState.Origin.JOINED
            : state.conflictsWith(genesis);
    if (isForeign) {
      return AwaitingOperator.FOREIGN_DATA;
    }
    if (state.primaryTerm() == 0) {
      return startServer(context);
    }
    isAwaitingLog =
        context.mysql().needsLogForRewind()
            && (context.isLeaderOf(state.primaryTerm()) || !context.isLogCurrent());
    if (isAwaitingLog) {
      return this;
    }
    return new AwaitingOperation(
        "rewinding the binlog of term " + state.primaryTerm(),
        context.mysql().rewind(),
        () -> startServer(context));
  }

  /** Replaces missing or empty data with empty data of the shard's MySQL series. */
  static RoleState initializeData(RoleContext context) {
    return new AwaitingOperation(
        "initializing MySQL",
        context.mysql().initialize(context.getSeriesPolicy().findShardVersion().orElse(null)),
        () -> startServer(context));
  }

  private static RoleState startServer(RoleContext context) {
    return new AwaitingOperation(
        "starting MySQL", context.mysql().start(), () -> new Verifying(context));
  }

  @Override
  public String describe() {
    return "MySQL is stopped: "
        + reason
        + (isAwaitingLog ? "; " + Verifying.describeLogWait(context) : "");
  }
}
