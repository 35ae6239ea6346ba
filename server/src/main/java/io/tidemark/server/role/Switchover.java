package io.tidemark.server.role;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.consensus.ForcedSwitchover;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.quarantine.QuarantineCauseFinder;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One switchover request, from the choice of a target until a peer reports that it is primary. */
final class Switchover {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Writes stop only when the target is at most about this far behind. */
  private static final Duration INITIAL_LAG_LIMIT = Duration.ofMillis(250);

  /** The limit doubles up to this, which exceeds the lag that flow control maintains. */
  private static final Duration MAX_LAG_LIMIT = Duration.ofSeconds(1);

  /** A longer interval between two steps is a stall of this node. */
  private static final Duration MAX_STEP_INTERVAL = Duration.ofMillis(200);

  /** Limits the transactions that the role thread reads for one prepared XA transaction. */
  private static final long MAX_XA_READ_COUNT = 20_000;

  /** What happens while the target has more quarantined tables than the primary. */
  enum Mode {
    /** Waits for their repair, and fails after the timeout. */
    SAFE,

    /**
     * Waits for their repair as long as for a replica that lags, and pauses users to let it end.
     */
    SHUTDOWN,
    /** Proceeds at once. The target hands leadership back if it has other marks than the chosen. */
    FORCED
  }

  private final RoleContext context;
  private final Mode mode;
  private final @Nullable String requestedId;
  private final CompletableFuture<String> result = new CompletableFuture<>();
  private final Deadline repairDeadline;
  private final Set<TableName> chosenTables;
  private final Deadline deadline;
  private final UserPauses pauses;
  private Deadline transferDeadline;
  private Duration lagLimit = INITIAL_LAG_LIMIT;
  private Deadline lagDeadline;
  private long awaitedPosition;
  private long lastStepNs;

  private boolean hasTransferred;
  private boolean awaitsXaTransaction;
  private String cause = "";

  Switchover(RoleContext context, @Nullable String requestedId, Mode mode) {
    this(context, requestedId, mode, Set.of());
  }

  /**
   * Creates a request that is forced, because an operator has chosen the target's {@code tables}.
   */
  Switchover(RoleContext context, String requestedId, Set<TableName> tables) {
    this(context, requestedId, Mode.FORCED, tables);
  }

  private Switchover(
      RoleContext context, @Nullable String requestedId, Mode mode, Set<TableName> chosenTables) {
    this.chosenTables = chosenTables;
    this.mode = mode;
    this.context = context;
    this.requestedId = requestedId;
    pauses = new UserPauses(context);
    repairDeadline = context.startDeadline(TIMEOUT);
    deadline =
        context.startDeadline(
            mode == Mode.SHUTDOWN ? context.settings().handoverTimeout() : TIMEOUT);
    lagDeadline = context.startDeadline(Duration.ZERO);
    transferDeadline = lagDeadline;
    lastStepNs = context.clockNs().getAsLong();
  }

  static Switchover createAutomatic(RoleContext context, String targetId, String cause) {
    var switchover = new Switchover(context, targetId, Mode.SAFE);
    switchover.cause = cause;
    return switchover;
  }

  /**
   * Returns whether the log has a prepared XA transaction of which only the primary has the exact
   * result. Its demotion would discard that.
   */
  static boolean hasInexactXaTransaction(CommittedLog log) {
    return log.listPreparedTransactions().stream()
        .anyMatch(
            prepared ->
                QuarantineCauseFinder.isInexactWhenRepeated(log, prepared, MAX_XA_READ_COUNT));
  }

  boolean hasTarget(String nodeId) {
    return nodeId.equals(requestedId);
  }

  @Nullable String getRequestedId() {
    return requestedId;
  }

  boolean hasTransferred() {
    return hasTransferred;
  }

  CompletableFuture<String> getResult() {
    return result;
  }

  /** Advances the request and returns the node's next state. */
  RoleState runStep(RoleState state) throws DatabaseException {
    excludeStallFromLag();
    if (hasTransferred && mode == Mode.SHUTDOWN && state instanceof Primary) {
      // One of the last transactions has quarantined a table on the target.
      hasTransferred = false;
      pauses.startPause();
    }
    if (hasTransferred) {
      awaitNewPrimary(state);
      return state;
    }
    if (!(state instanceof Primary primary)) {
      fail("node " + context.nodeId() + " is not the primary");
      return state;
    }
    if (context.nodeId().equals(requestedId)) {
      result.complete(requestedId);
      return state;
    }
    Optional<PeerStatus> target =
        requestedId == null
            ? context
                .listReplicas()
                .min(
                    Comparator.<PeerStatus, Boolean>comparing(peer -> peer.state().mayLackChanges())
                        .thenComparing(QuarantineRank.PEER_ORDER)
                        .thenComparingLong(peer -> -peer.visiblePosition()))
            : context.listReplicas().filter(peer -> peer.nodeId().equals(requestedId)).findAny();
    if (requestedId != null && context.getSeriesPolicy().isOnlyUpgradedNode(requestedId)) {
      fail(requestedId + " has a newer MySQL series than both peers; upgrade another node first");
    } else if (target.isEmpty() && (isAwaitingRecovery() || isAwaitingReport())) {
      return state;
    } else if (target.isEmpty()) {
      fail(
          requestedId == null
              ? "no replica is reachable"
              : requestedId + " is not a reachable replica");
    } else if (needsRepair(target.get())) {
      awaitRepair(target.get());
    } else if (deadline.hasPassed()) {
      fail(
          awaitsXaTransaction
              ? "a new primary may not reproduce a prepared XA transaction; commit or roll back those that XA RECOVER lists"
              : "replica " + target.get().nodeId() + " is too far behind");
    } else if (isCurrent(target.get())) {
      boolean hasAwaitedXaTransaction = awaitsXaTransaction;
      awaitsXaTransaction = hasInexactXaTransaction(context.getLog());
      if (awaitsXaTransaction) {
        return state;
      }
      if (hasAwaitedXaTransaction) {
        // Its commit quarantines tables on the target, so awaitedPosition must include the commit.
        lagDeadline = context.startDeadline(Duration.ZERO);
        return state;
      }
      hasTransferred = true;
      transferDeadline = context.startDeadline(TIMEOUT);
      if (mode == Mode.FORCED) {
        announceForcedTarget(target.get().nodeId());
      }
      return primary.switchOver(target.get().nodeId(), cause);
    }
    return state;
  }

  /**
   * Makes connection pools find the new primary. Until now a write got the read-only error, whereas
   * one on a closed connection has an unknown outcome.
   */
  private void disconnectWriters() throws DatabaseException {
    context.fence().setOffline(true);
    context.fence().setOffline(false);
  }

  /** After a stall of this node, all reports are old although the replicas run. */
  private boolean isAwaitingReport() {
    return !deadline.hasPassed()
        && context
            .getMembers()
            .listLivePeers()
            .filter(peer -> requestedId == null || hasTarget(peer.nodeId()))
            .anyMatch(peer -> peer.role() == NodeRole.REPLICA && !peer.isReachable());
  }

  /** A stopping primary also waits for a peer that catches up and is not yet a replica. */
  private boolean isAwaitingRecovery() {
    return mode == Mode.SHUTDOWN
        && !deadline.hasPassed()
        && context
            .listReachablePeers()
            .anyMatch(
                peer ->
                    !peer.role().isServing()
                        && peer.state().canRecoverLocally()
                        && peer.visiblePosition() >= 0);
  }

  private boolean needsRepair(PeerStatus target) {
    boolean isComparisonPending =
        target.state().quarantineRank() > QuarantineRank.getLocalRank(context);
    return switch (mode) {
      case SAFE -> target.state().mayLackChanges() || isComparisonPending;
      case SHUTDOWN ->
          target.state().mayLackChanges() || (isComparisonPending && !repairDeadline.hasPassed());
      case FORCED -> false;
    };
  }

  private void awaitRepair(PeerStatus target) throws DatabaseException {
    if (mode == Mode.SHUTDOWN) {
      pauses.runStep();
    }
    if (deadline.hasPassed()) {
      fail(
          "replica "
              + target.nodeId()
              + " has quarantined tables or needs a clone; wait until `status` shows neither");
    }
  }

  private void announceForcedTarget(String targetId) {
    Set<String> tableNames =
        chosenTables.stream().map(TableName::toSql).collect(Collectors.toSet());
    context.getLocalState().setForcedSwitchover(new ForcedSwitchover(targetId, tableNames));
    result.whenComplete((primaryId, failure) -> context.getLocalState().setForcedSwitchover(null));
  }

  /** While this node is stalled, it neither sends entries nor receives the target's progress. */
  private void excludeStallFromLag() {
    long nowNs = context.clockNs().getAsLong();
    long intervalNs = nowNs - lastStepNs;
    if (intervalNs > MAX_STEP_INTERVAL.toNanos() && lagDeadline.timeNs() - lastStepNs > 0) {
      lagDeadline = new Deadline(context.clockNs(), lagDeadline.timeNs() + intervalNs);
    }
    lastStepNs = nowNs;
  }

  private boolean isCurrent(PeerStatus target) {
    if (lagDeadline.hasPassed()) {
      awaitedPosition = context.getLog().getLastPosition();
      lagDeadline = context.startDeadline(lagLimit);
      lagLimit = Collections.min(List.of(lagLimit.multipliedBy(2), MAX_LAG_LIMIT));
    }
    return target.visiblePosition() >= awaitedPosition;
  }

  private void awaitNewPrimary(RoleState state) throws DatabaseException {
    if (state instanceof Primary) {
      fail("leadership returned to " + context.nodeId());
      return;
    }
    Optional<String> primaryId =
        context.getMembers().findReachablePrimary().map(PeerStatus::nodeId);
    if (primaryId.isEmpty()
        && !transferDeadline.hasPassed()
        && context.getMembers().listLivePeers().anyMatch(peer -> peer.role().isServing())) {
      return;
    }
    // Before the result, so that no connection that the caller opens afterwards is closed.
    if (state instanceof Replica) {
      disconnectWriters();
    }
    if (primaryId.isEmpty()) {
      fail("no peer became the primary; the shard elects one by itself");
    } else if (requestedId == null || requestedId.equals(primaryId.get())) {
      result.complete(primaryId.get());
    } else {
      fail(primaryId.get() + " became the primary instead of " + requestedId);
    }
  }

  void fail(String reason) {
    result.completeExceptionally(
        TidemarkException.of(ErrorCode.UNAVAILABLE, "switchover failed: " + reason));
  }
}
