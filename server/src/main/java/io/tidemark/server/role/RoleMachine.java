package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.consensus.Demotion;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermark;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what the local MySQL server is. It starts no thread: one thread calls {@link #runStep}
 * after every change of its inputs and at short intervals. All other methods are thread-safe.
 *
 * <pre>
 * Stopped -> (initialize | rewind) -> start -> Verifying -> CatchingUp -> Replica
 * Replica -> Promoting -> RestoringPrimaryState -> Primary -> SteppingDown -> Replica
 * (Verifying | Replica) -> Cloning -> Stopped
 * data of another history, or a transaction from a newer MySQL series -> AwaitingOperator
 * any failure -> (Unresponsive | Draining) -> kill MySQL -> Stopped
 * </pre>
 */
public final class RoleMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleMachine.class);
  private static final Duration RETRY_DELAY_STEP = Duration.ofMillis(250);
  private static final int MAX_RETRY_DELAY_STEPS = 8;

  /** Data that fails this often to start, or to apply one position, is replaced by a clone. */
  private static final int MAX_DATA_FAILURE_COUNT = 3;

  private final RoleContext context;
  private final ServingState servingState;
  private final CloneScheduler cloneScheduler;
  private final LossAcceptance lossAcceptance;
  private final DataRedundancy redundancy;
  private final SlowPrimaryHandover handover;
  private final PrimaryBalancer balancer;
  private volatile RoleState state;
  private volatile @Nullable Switchover switchover;

  private Deadline leaderDeadline;
  private String loggedDescription = "";
  private int failureCount;
  private int dataFailureCount;
  private long highestVisiblePosition = Watermark.UNKNOWN;

  public RoleMachine(RoleContext context, ServingState servingState) {
    this.context = context;
    this.servingState = servingState;
    cloneScheduler = new CloneScheduler(context);
    lossAcceptance = new LossAcceptance(context);
    redundancy = new DataRedundancy(context);
    handover = new SlowPrimaryHandover(context);
    balancer = new PrimaryBalancer(context);
    QuarantineRank.startReporting(context);
    state = new Stopped(context, "the node is starting", Duration.ZERO);
    leaderDeadline = context.startDeadline(Duration.ZERO);
  }

  /** Makes at most one transition. Returns whether it did, so that the next step is due at once. */
  public boolean runStep() {
    RoleState previous = state;
    try {
      lossAcceptance.publishLease(state);
      state = state.runStep();
      state = cloneScheduler.runStep(state);
      handover.judgePrimary(state);
      runSwitchovers();
    } catch (DatabaseException e) {
      state = handleFailure(e);
    } catch (RuntimeException e) {
      LOGGER.error("Unexpected failure while {}", state.describe(), e);
      state = handleFailure(new DatabaseException(e.toString()));
    }
    if (state instanceof Draining draining) {
      reportDemotion(previous, "MySQL failed: " + draining.failure().getMessage());
    } else if (state instanceof SteppingDown steppingDown) {
      reportDemotion(previous, steppingDown.reason());
    } else if (state instanceof AwaitingWriters awaitingWriters) {
      reportDemotion(previous, awaitingWriters.getReason());
    }
    publishState();
    transferUnusableLeadership();
    return !state.equals(previous);
  }

  /** An operator's request goes first, then that of a faster replica, and then the balance. */
  private void runSwitchovers() throws DatabaseException {
    Switchover request = switchover;
    if (request == null || request.getResult().isDone()) {
      state = handover.serveRequest(state);
      state = balancer.runStep(state, /* isOtherSwitchoverRunning= */ false);
      return;
    }
    RoleState previous = state;
    state = request.runStep(state);
    boolean isPinned =
        request.hasTarget(context.nodeId())
            && !context.nodeId().equals(context.getPlacement().preferredNodeId());
    if (previous instanceof Primary primary
        && (isPinned || (request.hasTransferred() && !state.equals(previous)))) {
      balancer.holdPrimary(primary.getTerm(), request.getRequestedId());
    }
    state = balancer.runStep(state, /* isOtherSwitchoverRunning= */ true);
  }

  /** See {@link NodeControl#switchOver}. */
  public CompletableFuture<String> requestSwitchover(@Nullable String targetNodeId) {
    return startSwitchover(new Switchover(context, targetNodeId, Switchover.Mode.SAFE));
  }

  /** See {@link NodeControl#forceSwitchover}. */
  public CompletableFuture<String> forceSwitchover(String targetNodeId, Set<TableName> tables) {
    return startSwitchover(new Switchover(context, targetNodeId, tables));
  }

  /** See {@link NodeControl#forcePromote}. */
  public void forcePromote() {
    lossAcceptance.renewLease();
  }

  /** See {@link RoleThread#close}. */
  public CompletableFuture<String> requestShutdownSwitchover() {
    return startSwitchover(new Switchover(context, null, Switchover.Mode.SHUTDOWN));
  }

  private synchronized CompletableFuture<String> startSwitchover(Switchover request) {
    Switchover current = switchover;

    if (current == null || current.getResult().isDone()) {
      switchover = request;
    } else {
      request.fail("another switchover is in progress");
    }
    return request.getResult();
  }

  /** Says what the node is doing and why. */
  public String describe() {
    String failure = context.consensus().getState().failure();
    return state.describe()
        + (state instanceof Primary ? balancer.describe() : "")
        + (failure == null ? "" : "; Raft storage failed: " + failure);
  }

  /** Returns whether the next step depends on the {@code visible} watermark and is urgent. */
  boolean isPromoting() {
    return state instanceof Promoting;
  }

  private void reportDemotion(RoleState previous, String reason) {
    if (previous instanceof Primary primary) {
      context.getLocalState().setDemotion(new Demotion(primary.getTerm(), reason));
    }
  }

  private RoleState handleFailure(DatabaseException observed) {
    // Before the kill, which can take longer than the successor's promotion.
    reportDemotion(state, "MySQL failed: " + observed.getMessage());
    boolean isReplica = state instanceof Replica || state instanceof CatchingUp;
    if (isReplica && observed.getKind() == DatabaseException.Kind.UNRESPONSIVE) {
      return new Unresponsive(context);
    }
    boolean wasDeposed =
        context.watermarks().isPrimary()
            && (!context.consensus().getState().isLeader() || state instanceof AwaitingWriters);
    servingState.update(NodeRole.RECOVERING, servingState.hasLeader());
    context.getLocalState().setRole(NodeRole.RECOVERING, state.canRecoverLocally());
    context.resignLeadership();
    if (observed.getKind() == DatabaseException.Kind.UPGRADE_REQUIRED) {
      return AwaitingOperator.requestUpgrade(context, String.valueOf(observed.getMessage()));
    }
    if (wasDeposed) {
      flushCommits();
    }
    context.mysql().kill();
    context.watermarks().setPrimary(false);
    DatabaseException failure = Objects.requireNonNullElse(context.mysql().takeCrash(), observed);
    String reason = String.valueOf(failure.getMessage());
    if (failure.getKind() == DatabaseException.Kind.APPLIER_ERROR) {
      dataFailureCount++;
    }
    boolean isDataUnusable =
        failure.getKind() == DatabaseException.Kind.DIVERGED
            || dataFailureCount >= MAX_DATA_FAILURE_COUNT;
    if (isDataUnusable) {
      redundancy.markDataUnusable();
    }
    if (isDataUnusable && canClone()) {
      dataFailureCount = 0;
      return Cloning.start(context, reason);
    }
    int delaySteps = Math.min(failureCount++, MAX_RETRY_DELAY_STEPS);
    return new Stopped(context, reason, RETRY_DELAY_STEP.multipliedBy(delaySteps));
  }

  /**
   * The server may hold the only exact result of its last transactions, and no successor waits for
   * the kill.
   */
  private void flushCommits() {
    try {
      context.fence().flushCommits();
    } catch (DatabaseException e) {
      LOGGER.info("Killing MySQL without a flush: {}", e.getMessage());
    }
  }

  private boolean canClone() {
    Genesis genesis = context.getLog().getGenesis();
    try {
      DatabaseState data = context.mysql().readState();
      return genesis != null
          && data != null
          && !data.conflictsWith(genesis)
          && Cloning.findDonor(context).isPresent();
    } catch (DatabaseException e) {
      LOGGER.warn("Cannot determine the history of the MySQL data: {}", e.getMessage());
      return false;
    }
  }

  private void publishState() {
    NodeRole role = state.getRole();
    long visiblePosition = context.watermarks().visible().get();
    if (visiblePosition > highestVisiblePosition) {
      highestVisiblePosition = visiblePosition;
      failureCount = 0;
      dataFailureCount = 0;
    }
    if (context.consensus().getState().leaderId() != null) {
      leaderDeadline = context.startDeadline(context.settings().leaderTimeout());
    }
    // A scheduled clone replaces data on which the node can start again if the donor is lost.
    if ((state instanceof Cloning && !cloneScheduler.isCloning())
        || state.equals(AwaitingOperator.FOREIGN_DATA)) {
      redundancy.markDataUnusable();
    }
    redundancy.publishState(state);
    servingState.update(role, !leaderDeadline.hasPassed());
    context.getLocalState().setRole(role, state.canRecoverLocally());
    String description = describe();
    if (!description.equals(loggedDescription)) {
      loggedDescription = description;
      LOGGER.info("Node {} is {}: {}", context.nodeId(), role, description);
    }
  }

  /** Any node can win an election, so one that cannot become primary passes leadership on. */
  private void transferUnusableLeadership() {
    if (!context.consensus().getState().isLeader() || state.canLead()) {
      return;
    }
    Optional<PeerStatus> successor = context.findMostCurrentReplica();
    if (successor.isEmpty() && !state.canRecoverLocally()) {
      successor =
          context.listReachablePeers().filter(peer -> peer.state().canRecoverLocally()).findFirst();
    }
    if (successor.isPresent() && context.consensus().transferLeadership(successor.get().nodeId())) {
      LOGGER.info("Transferring leadership to {} while {}", successor.get().nodeId(), describe());
    }
  }
}
