package io.tidemark.server.consensus.raft;

import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.consensus.RetentionGuard;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.consensus.StateTracker;
import io.tidemark.server.consensus.recovery.PeerReport;
import io.tidemark.server.consensus.recovery.RecoveryRule;
import io.tidemark.server.consensus.recovery.VoteStore;
import io.tidemark.server.log.PersistentLog;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.log.store.UnsupportedFormatException;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs Raft's life cycle on one background thread: open the storage, wait for the recovery rule,
 * start the node, maintain the log, and start over after a storage error. Thread-safe.
 */
final class RaftSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftSupervisor.class);
  private static final long STEP_INTERVAL_MS = 50;
  private static final long RESTART_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long DELETION_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long STOP_TIMEOUT_SECONDS = 20;

  /** The open storage, and the node that runs on it once the recovery rule permits. */
  private record Session(SegmentStore store, VoteStore votes, @Nullable RaftNode node) {
    void close() throws IOException, InterruptedException {
      try (votes) {
        if (node != null) {
          node.stop();
        }
      }
    }
  }

  private final RaftContext context;
  private final PersistentLog log;
  private final StateTracker tracker;
  private final RetentionGuard retentionGuard;
  private final ScheduledExecutorService executor = new GuardedScheduler("raft-supervisor", 1);

  private volatile @Nullable Session session;
  private long restartTimeNs = System.nanoTime();
  private long deletionTimeNs = System.nanoTime();
  private long deletableIndex;
  private String loggedFailure = "";

  RaftSupervisor(RaftContext context, Supplier<ShardMembers> members) {
    this.context = context;
    this.log = context.log();
    this.tracker = context.tracker();
    this.retentionGuard = new RetentionGuard(context.config().logDirectory(), members);
  }

  /** Opens the storage and starts the thread. Only an unsupported format is not retried. */
  void start() throws UnsupportedFormatException {
    try {
      openSession();
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (IOException e) {
      handleFailure(e.toString());
    }
    executor.scheduleWithFixedDelay(this::runStep, 0, STEP_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns the running node, or null while Raft has failed or awaits its peers' reports. */
  @Nullable RaftNode getNode() {
    Session current = session;
    return current == null || tracker.getState().failure() != null ? null : current.node();
  }

  @Nullable RecoveryRule getRecovery() {
    Session current = session;
    return current == null ? null : current.votes().getRecovery();
  }

  /** Returns this node's report for a recovering peer, or null while its storage has failed. */
  @Nullable PeerReport getReport() {
    Session current = session;
    if (current == null) {
      return null;
    }
    boolean isRecovering = current.votes().getRecovery() != null;
    RaftNode node = current.node();
    EntryId lastId = node == null ? current.store().getLastId() : node.getLastId();
    long term = Math.max(lastId.term(), current.votes().getVote().term());
    return tracker.getState().failure() == null
        ? new PeerReport(term, lastId, isRecovering, current.votes().getLossTerm())
        : null;
  }

  void raiseLossTerm(long term) {
    Session current = session;
    if (current != null) {
      current.votes().raiseLossTerm(term);
    }
  }

  void stop() throws InterruptedException {
    executor.execute(this::closeSession);
    executor.shutdown();
    if (!executor.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      LOGGER.warn("Raft did not stop within {} s", STOP_TIMEOUT_SECONDS);
    }
  }

  private void runStep() {
    try {
      Session current = session;
      String failure = tracker.getState().failure();
      if (current == null) {
        if (System.nanoTime() - restartTimeNs >= 0 && !tracker.hasDiverged()) {
          openSession();
        }
      } else if (failure != null) {
        handleFailure(failure);
      } else if (context.transport().isIncarnationSuperseded()) {
        current.votes().deleteMarker();
        handleFailure("another machine has run as node " + context.config().nodeId());
      } else {
        context.transport().storeIncarnations();
        if (context.capabilities().enableAgreedCapabilities()) {
          tracker.notifyListeners();
        }
        if (current.node() == null) {
          startNodeIfPermitted(current);
        } else {
          maintainSession(current, current.node());
        }
      }
    } catch (IOException e) {
      handleFailure(e.toString());
    } catch (RuntimeException | LinkageError e) {
      LOGGER.error("Unexpected error in Raft", e);
      handleFailure(e.toString());
    }
  }

  private void openSession() throws IOException {
    SegmentStore store = log.open();
    context.advanceDurable();
    retentionGuard.loadSyncedPosition();
    // Retention comes first, because it may be what makes a full disk usable again.
    maintainCheckpoints();
    store.truncatePrefix(log.getBaseId().index());
    store.prepareSpareSegment();
    VoteStore votes = VoteStore.open(context.config(), store, log::getGenesisId);
    context.transport().setIncarnationId(votes.getIncarnationId());
    deletableIndex = 0;
    loggedFailure = "";
    session = new Session(store, votes, null);
    tracker.resetAfterOpening(votes.getRecovery() != null);
  }

  private void startNodeIfPermitted(Session current) throws IOException {
    RecoveryRule recovery = current.votes().getRecovery();
    if (recovery != null) {
      if (!recovery.canParticipate()) {
        return;
      }
      current.votes().storeVote(recovery.getRecoveryVote());
    }
    RaftNode node = new RaftNode(context, current.store(), current.votes());
    session = new Session(current.store(), current.votes(), node);
  }

  private void maintainSession(Session current, RaftNode node) throws IOException {
    if (current.votes().getRecovery() != null) {
      current.votes().endRecoveryIfComplete();
      tracker.setRecovering(current.votes().getRecovery() != null);
    }
    current.votes().storeLossTerm();
    maintainCheckpoints();
    node.maintain();
    // JRaft treats a missing entry as fatal, so reads that began before the base moved get time.
    if (System.nanoTime() - deletionTimeNs >= 0) {
      current.store().truncatePrefix(deletableIndex);
      deletableIndex = log.getBaseId().index();
      current.votes().invalidateMarkerCopies();
      retentionGuard.storeSyncedPosition(context.watermarks().synced().get());
      deletionTimeNs = System.nanoTime() + DELETION_DELAY_NS;
    }
    current.store().extendSpareSegment();
  }

  private void maintainCheckpoints() throws IOException {
    Watermarks watermarks = context.watermarks();
    log.setArchivedIndex(watermarks.getArchivedIndex());
    log.maintainCheckpoints(
        watermarks.synced().get(),
        retentionGuard.getMaxDeletablePosition(log, watermarks.visible().get()));
    watermarks.syncTarget().advance(log.getNewestCheckpointPosition());
  }

  private void handleFailure(String message) {
    if (!message.equals(loggedFailure)) {
      LOGGER.error("Raft has stopped and will restart: {}", message);
      loggedFailure = message;
    }
    context.registry().counter("tidemark.raft.failures").increment();
    tracker.setFailure(message);
    closeSession();
  }

  private void closeSession() {
    Session current = session;
    session = null;
    try (log) {
      if (current != null) {
        current.close();
        context.transport().storeIncarnations();
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot close Raft cleanly", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    restartTimeNs = System.nanoTime() + RESTART_DELAY_NS;
  }
}
