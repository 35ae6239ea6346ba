package io.tidemark.server.role;

import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.PeerStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Replaces the MySQL data, which must not belong to another history, with a peer's. */
final class Cloning implements RoleState {
  /** A copy survives a stall of its donor for this long. */
  private static final Duration DONOR_TIMEOUT = Duration.ofSeconds(30);

  /** Without a donor for this long, the node examines its own data again. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(30);

  private final RoleContext context;
  private final String reason;
  private final Deadline searchDeadline;
  private @Nullable AwaitingOperation copy;
  private String donorId = "";
  private volatile String waitReason = "";

  private Cloning(RoleContext context, String reason) {
    this.context = context;
    this.reason = reason;
    searchDeadline = context.startDeadline(SEARCH_TIMEOUT);
  }

  static Cloning start(RoleContext context, String reason) {
    context.mysql().kill();
    return new Cloning(context, reason);
  }

  /**
   * Finds a serving peer of the log's history, of no newer MySQL series, from whose position the
   * local log continues. Prefers the least quarantined copy and then a replica, unless the clone
   * must make this copy equal to the primary.
   */
  static Optional<PeerStatus> findDonor(RoleContext context) {
    long minPosition = context.getLog().getFirstPosition() - 1;
    Comparator<PeerStatus> replicaFirst =
        Comparator.comparing(peer -> peer.role() == NodeRole.PRIMARY);
    boolean needsPrimary = context.watermarks().quarantine().getState().cloneReason() != null;
    return context
        .listReachablePeers()
        .filter(peer -> !mustYieldToVoter(context))
        .filter(peer -> peer.visiblePosition() >= minPosition)
        .filter(peer -> peer.state().isServingHistory(context.getLog().getLineage().getCurrentId()))
        .filter(peer -> !context.getSeriesPolicy().isOlderThan(getVersion(peer)))
        .min(
            needsPrimary
                ? replicaFirst.reversed()
                : QuarantineRank.PEER_ORDER.thenComparing(replicaFirst));
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    if (copy == null) {
      if (searchDeadline.hasPassed()) {
        throw new DatabaseException("no peer can be cloned, and " + reason);
      }
      findDonor(context).ifPresent(this::startCopy);
      return this;
    }
    if (copy.operation().isDone()) {
      return copy.runStep();
    }
    if (context.getMembers().findPeer(donorId).filter(Cloning::isRunningDonor).isEmpty()) {
      throw new DatabaseException("clone donor " + donorId + " has stopped");
    }
    if (mustYieldToVoter(context)) {
      throw new DatabaseException("a voter needs a clone first");
    }
    return this;
  }

  /** MySQL donates one clone at a time, so an observer's clone would delay a voter's. */
  private static boolean mustYieldToVoter(RoleContext context) {
    return !context.consensus().isVoter()
        && context.listReachablePeers().anyMatch(peer -> peer.state().needsDonor());
  }

  private static MysqlVersion getVersion(PeerStatus servingPeer) {
    return Objects.requireNonNull(servingPeer.state().mysqlVersion(), "mysqlVersion");
  }

  private void startCopy(PeerStatus donor) {
    donorId = donor.nodeId();
    DatabaseState newState = DatabaseState.createJoined(context.getHistoryId(), 0);
    copy =
        new AwaitingOperation(
            "cloning " + donorId,
            context
                .mysql()
                .cloneFrom(donorId, getVersion(donor), newState, text -> waitReason = text),
            () -> new Stopped(context, "the clone is complete", Duration.ZERO));
  }

  /** A donor whose MySQL only stalls stops serving, but keeps its visible position. */
  private static boolean isRunningDonor(PeerStatus peer) {
    return peer.visiblePosition() >= 0 && peer.ageMillis() < DONOR_TIMEOUT.toMillis();
  }

  @Override
  public boolean canRecoverLocally() {
    return false;
  }

  @Override
  public String describe() {
    String step = copy == null ? "waiting for a clone donor" : copy.describe();
    return (waitReason.isEmpty() ? step : waitReason) + ": " + reason;
  }
}
