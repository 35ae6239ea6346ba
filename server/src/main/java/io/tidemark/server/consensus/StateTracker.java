package io.tidemark.server.consensus;

import io.tidemark.server.log.store.EntryId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives the {@link ConsensusState} from Raft's events, and notifies listeners. Thread-safe. */
public final class StateTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateTracker.class);

  /** A leader's commit index, and when this node learned of it. */
  private record LeaderCommit(EntryId id, long timeNs) {}

  private final String nodeId;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private long term;
  private @Nullable String leaderId;
  private volatile EntryId appliedId = EntryId.NONE;
  private boolean isRecovering = true;
  private @Nullable String failure;
  private volatile @Nullable EntryId catchUpId;
  private volatile @Nullable LeaderCommit pendingCommit;
  private volatile @Nullable LeaderCommit appliedCommit;
  private volatile boolean hasDiverged;
  private volatile ConsensusState state;

  public StateTracker(String nodeId) {
    this.nodeId = nodeId;
    this.state = buildState();
  }

  public ConsensusState getState() {
    return state;
  }

  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Records a leader. This node counts as one only after it has applied an entry of its term. */
  public void setLeader(long leaderTerm, String newLeaderId) {
    LOGGER.info("The leader of term {} is {}", leaderTerm, newLeaderId);
    updateState(
        () -> {
          term = leaderTerm;
          leaderId = newLeaderId;
        });
  }

  public void clearLeader(String reason) {
    LOGGER.info("No leader: {}", reason);
    updateState(
        () -> {
          // The next leader can still commit this one's last entries.
          if (nodeId.equals(leaderId)) {
            appliedCommit = new LeaderCommit(appliedId, System.nanoTime());
            pendingCommit = null;
            catchUpId = null;
          }
          leaderId = null;
        });
  }

  public void setAppliedId(EntryId newAppliedId) {
    updateState(() -> appliedId = newAppliedId);
  }

  /** Records a current leader's commit index. Applying the first one completes catching up. */
  public void recordLeaderCommit(EntryId id) {
    // Replacing a pending commit would leave none applied on a follower that is always behind.
    LeaderCommit pending = pendingCommit;
    if (pending == null || appliedId.isAtLeast(pending.id)) {
      appliedCommit = findAppliedCommit();
      pendingCommit = new LeaderCommit(id, System.nanoTime());
    }
    if (catchUpId == null) {
      updateState(() -> catchUpId = Objects.requireNonNullElse(catchUpId, id));
    }
  }

  public boolean isCurrentWithin(Duration maxStaleness) {
    if (state.isLeader()) {
      return true;
    }
    LeaderCommit commit = findAppliedCommit();
    return commit != null && System.nanoTime() - commit.timeNs < maxStaleness.toNanos();
  }

  private @Nullable LeaderCommit findAppliedCommit() {
    LeaderCommit pending = pendingCommit;
    return pending != null && appliedId.isAtLeast(pending.id) ? pending : appliedCommit;
  }

  public void setRecovering(boolean newIsRecovering) {
    updateState(() -> isRecovering = newIsRecovering);
  }

  /** Records that Raft must restart. The first of several errors is the cause. */
  public void setFailure(String message) {
    updateState(() -> failure = Objects.requireNonNullElse(failure, message));
  }

  /**
   * Records that the shard has discarded the entry at {@code index}. No restart repairs that, and
   * the node must not serve. Returns the failure.
   */
  public String setDiverged(long index) {
    return setDiverged(
        "the shard has discarded committed entry " + index + ", as after force-recover");
  }

  /** Stops the node for good because of {@code cause}, and returns the message for the operator. */
  public String setDiverged(String cause) {
    String message = cause + "; stop the node, move its data directory away and start it again";
    hasDiverged = true;
    setFailure(message);
    return message;
  }

  public boolean hasDiverged() {
    return hasDiverged;
  }

  /** Forgets the failure, and what was learned before it. */
  public void resetAfterOpening(boolean newIsRecovering) {
    updateState(
        () -> {
          failure = null;
          leaderId = null;
          catchUpId = null;
          isRecovering = newIsRecovering;
        });
  }

  private void updateState(Runnable change) {
    synchronized (this) {
      change.run();
      ConsensusState newState = buildState();
      if (newState.equals(state)) {
        return;
      }
      state = newState;
    }
    notifyListeners();
  }

  public void notifyListeners() {
    listeners.forEach(Runnable::run);
  }

  private ConsensusState buildState() {
    String activeLeaderId = failure == null ? leaderId : null;
    return new ConsensusState(
        term,
        activeLeaderId,
        nodeId.equals(activeLeaderId),
        isRecovering || hasDiverged,
        failure == null && !isRecovering && catchUpId != null && appliedId.isAtLeast(catchUpId),
        failure);
  }
}
