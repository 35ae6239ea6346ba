package io.tidemark.server.role;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.watermark.Watermark;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** MySQL runs fenced. Compares its data with the committed log; the seed also starts the log. */
final class Verifying implements RoleState {
  /** A clone can be ahead of the local log for as long as replication takes to deliver it. */
  private static final Duration DIVERGENCE_TIMEOUT = Duration.ofSeconds(5);

  /** Above this many transactions, an empty server is cloned instead of replaying all of them. */
  private static final long MAX_FULL_REPLAY_COUNT = 100_000;

  private final RoleContext context;
  private final Deadline leadershipDeadline;
  private @Nullable Deadline divergenceDeadline;
  private @Nullable CompletableFuture<Void> genesisAppend;
  private long inspectedLogPosition = CommittedLog.NO_POSITION;
  private long dataPosition = Watermark.UNKNOWN;

  Verifying(RoleContext context) {
    this.context = context;
    leadershipDeadline = context.startDeadline(CatchingUp.LEADERSHIP_TIMEOUT);
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    context.mysql().checkHealth();
    if (!context.isLogCurrent()) {
      inspectObserverData();
      return this;
    }
    DatabaseState state = Objects.requireNonNull(context.mysql().readState(), "database state");
    Genesis genesis = context.getLog().getGenesis();
    if (genesis == null && state.origin() != DatabaseState.Origin.JOINED) {
      proposeGenesis(state);
      return this;
    }
    if (genesis == null || state.conflictsWith(genesis)) {
      context.mysql().shutDown();
      return AwaitingOperator.FOREIGN_DATA;
    }
    SeriesPolicy policy = context.getSeriesPolicy();
    if (state.origin() == DatabaseState.Origin.EMPTY
        && state.historyId() == 0
        && policy.needsOtherSeries()) {
      context.mysql().kill();
      return Stopped.initializeData(context);
    }
    MysqlVersion newerVersion =
        context.mysql().readSourceVersion().filter(policy::isOlderThan).orElse(null);
    if (newerVersion != null) {
      return AwaitingOperator.requestUpgrade(
          context, "the log has transactions of MySQL " + newerVersion);
    }
    if (state.origin() == DatabaseState.Origin.EMPTY
        && (genesis.hasBaseData() || isCloneFasterThanReplay() || hasOtherTimeZonesThanDonor())) {
      return Cloning.start(context, "MySQL has no data");
    }
    return verifyGtids();
  }

  /**
   * Returns the position from which the log continues an observer's data, once that is known
   * without a leader. Otherwise {@link Watermark#UNKNOWN}.
   */
  long getDataPosition() {
    return dataPosition;
  }

  /** After the loss of all voters, this decides whether {@code nodes promote} accepts the data. */
  private void inspectObserverData() throws DatabaseException {
    CommittedLog log = context.getLog();
    long logPosition = log.getLastPosition();
    if (context.consensus().isVoter()
        || context.consensus().getState().leaderId() != null
        || logPosition == inspectedLogPosition) {
      return;
    }
    DatabaseState state = Objects.requireNonNull(context.mysql().readState(), "database state");
    Genesis genesis = log.getGenesis();
    boolean isCandidate =
        genesis != null
            && !state.conflictsWith(genesis)
            && !(state.origin() == DatabaseState.Origin.EMPTY && genesis.hasBaseData())
            && context.isDatabaseWithinLog();
    long position =
        isCandidate
            ? log.findLongestPrefix(context.replication().readExecutedGtids())
            : CommittedLog.NO_POSITION;
    dataPosition = position == CommittedLog.NO_POSITION ? Watermark.UNKNOWN : position;
    inspectedLogPosition = logPosition;
  }

  private boolean isCloneFasterThanReplay() {
    return context.getLog().getLastPosition() > MAX_FULL_REPLAY_COUNT
        && Cloning.findDonor(context).isPresent();
  }

  /** The log lacks the initial time zones, which depend on the seed's release and JDK. */
  private boolean hasOtherTimeZonesThanDonor() throws DatabaseException {
    PeerStatus donor = Cloning.findDonor(context).orElse(null);
    return donor != null
        && donor.state().timeZoneChecksum() != context.replication().readTimeZoneChecksum();
  }

  private RoleState verifyGtids() throws DatabaseException {
    GtidSet executed = context.replication().readExecutedGtids();
    // Read first, because a fork during the next check can commit discarded GTIDs again.
    GtidSet errant = executed.subtract(context.getLog().getEnd().gtidSet());
    if (context.replication().hasDiscardedTransactions(executed)) {
      return Cloning.start(context, "MySQL has transactions that a recovery has discarded");
    }
    if (context.getLog().findLongestPrefix(executed) == CommittedLog.NO_POSITION) {
      return Cloning.start(context, "MySQL is behind the retained log");
    }
    if (!errant.isEmpty()) {
      if (divergenceDeadline == null) {
        divergenceDeadline = context.startDeadline(DIVERGENCE_TIMEOUT);
      }
      return divergenceDeadline.hasPassed()
          ? Cloning.start(context, "MySQL has transactions outside the log: " + errant)
          : this;
    }
    context.getLocalState().setTimeZoneChecksum(context.replication().readTimeZoneChecksum());
    context.mysql().writeState(DatabaseState.createJoined(context.getHistoryId(), 0));
    context.getSeriesPolicy().publishVersion();
    context.replication().startTracking();
    context.replication().startApplier();
    return new CatchingUp(context);
  }

  private void proposeGenesis(DatabaseState state) throws DatabaseException {
    if (genesisAppend != null && genesisAppend.isCompletedExceptionally()) {
      genesisAppend = null;
      context.consensus().stepDown();
    }
    ConsensusState consensus = context.consensus().getState();
    if (!isSeed() || !consensus.isLeader() || genesisAppend != null) {
      return;
    }
    // The id is stored first, so that the seed recognizes its own genesis after a crash.
    long historyId = state.historyId() != 0 ? state.historyId() : context.historyIds().getAsLong();
    context.mysql().writeState(new DatabaseState(state.origin(), historyId, 0));
    context.getSeriesPolicy().publishVersion();
    boolean hasBaseData = state.origin() == DatabaseState.Origin.ADOPTED;
    Genesis genesis =
        new Genesis(
            historyId, context.replication().readExecutedGtids(), hasBaseData, Catalog.EMPTY);
    genesisAppend = context.consensus().openWriter(consensus.term()).appendGenesis(genesis);
  }

  private boolean isSeed() {
    return context.nodeId().equals(context.seedNodeId());
  }

  @Override
  public boolean canLead() {
    return canRecoverLocally() && (genesisAppend != null || !leadershipDeadline.hasPassed());
  }

  @Override
  public boolean canRecoverLocally() {
    return inspectedLogPosition != CommittedLog.NO_POSITION
        ? dataPosition != Watermark.UNKNOWN
        : isSeed() || context.getLog().getGenesis() != null;
  }

  @Override
  public String describe() {
    return context.isLogCurrent() ? "comparing MySQL with the log" : describeLogWait(context);
  }

  /** Says why the log is not current. */
  static String describeLogWait(RoleContext context) {
    return context.consensus().getState().isRecovering()
        ? "waiting for the log and for a report from both peers"
        : "waiting for a leader";
  }
}
