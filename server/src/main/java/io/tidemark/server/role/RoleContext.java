package io.tidemark.server.role;

import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.placement.PrimaryPlacement;
import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What the role state machine observes and controls. Immutable.
 *
 * @param clockNs a monotonic clock
 * @param historyIds the source of random, non-zero history ids
 * @param placements gives the current placement, quickly
 */
public record RoleContext(
    String nodeId,
    String seedNodeId,
    RoleSettings settings,
    Consensus consensus,
    MysqlLifecycle mysql,
    ReplicationControl replication,
    WriteFence fence,
    Watermarks watermarks,
    LongSupplier clockNs,
    LongSupplier historyIds,
    Supplier<PrimaryPlacement> placements) {

  PrimaryPlacement getPlacement() {
    return placements.get();
  }

  CommittedLog getLog() {
    return consensus.getLog();
  }

  long getHistoryId() {
    return Objects.requireNonNull(getLog().getGenesis(), "genesis").historyId();
  }

  /**
   * Returns whether the local committed log holds all that was committed before this start, and all
   * that will be committed of the terms that this node led.
   */
  boolean isLogCurrent() {
    ConsensusState state = consensus.getState();
    return state.isCaughtUp() && !state.isRecovering();
  }

  boolean isLeaderOf(long term) {
    ConsensusState state = consensus.getState();
    return state.isLeader() && state.term() == term;
  }

  /** Returns whether everything that MySQL has executed is in the committed log. */
  boolean isDatabaseWithinLog() throws DatabaseException {
    GtidSet executed = replication.readExecutedGtids();
    return getLog().getEnd().gtidSet().containsAll(executed);
  }

  /** Throws unless MySQL is healthy and the log can keep it up to date. */
  void checkReplica() throws DatabaseException {
    if (consensus.getState().isRecovering()) {
      throw new DatabaseException("the Raft log is being recovered from peers");
    }
    mysql.checkHealth();
  }

  ShardMembers getMembers() {
    return consensus.getMembers();
  }

  LocalMemberState getLocalState() {
    return consensus.getLocalState();
  }

  Stream<PeerStatus> listReachablePeers() {
    return getMembers().listReachablePeers();
  }

  SeriesPolicy getSeriesPolicy() {
    return new SeriesPolicy(this);
  }

  /** Lists the replicas that may become primary. */
  Stream<PeerStatus> listReplicas() {
    return listReachablePeers()
        .filter(peer -> peer.role() == NodeRole.REPLICA)
        .filter(peer -> !getSeriesPolicy().isOnlyUpgradedNode(peer.nodeId()));
  }

  Optional<PeerStatus> findMostCurrentReplica() {
    return listReplicas().max(Comparator.comparingLong(PeerStatus::visiblePosition));
  }

  /** Ends this node's term as leader, if it has one, in favor of the most current replica. */
  void resignLeadership() {
    if (consensus.getState().isLeader()) {
      findMostCurrentReplica()
          .ifPresentOrElse(
              peer -> transferLeadershipOrStepDown(peer.nodeId()), consensus::stepDown);
    }
  }

  void transferLeadershipOrStepDown(String peerId) {
    if (!consensus.transferLeadership(peerId)) {
      consensus.stepDown();
    }
  }

  Deadline startDeadline(Duration timeout) {
    return new Deadline(clockNs, clockNs.getAsLong() + timeout.toNanos());
  }
}
