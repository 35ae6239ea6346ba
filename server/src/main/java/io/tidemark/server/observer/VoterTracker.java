package io.tidemark.server.observer;

import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.consensus.StateTracker;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Derives the leader and the best source of the log from the voters' reports to an observer. It
 * takes its clock as a parameter, and starts no thread. Thread-safe.
 */
final class VoterTracker {
  /** A source is abandoned after this long without a report, if another voter reports. */
  private static final long MAX_SOURCE_AGE_MS = 1000;

  private final List<String> voterIds;
  private final StateTracker tracker;
  private final LongSupplier genesisIds;
  private final LongSupplier clockNs;
  private final Map<String, MemberReport.Received> reportsById = new ConcurrentSkipListMap<>();
  private final Set<String> capabilityNames = ConcurrentHashMap.newKeySet();

  /**
   * Creates a tracker without reports.
   *
   * @param voterIds the sources, the preferred one first
   * @param genesisIds gives the first history of the observer's log, or 0
   */
  VoterTracker(
      List<String> voterIds, StateTracker tracker, LongSupplier genesisIds, LongSupplier clockNs) {
    this.voterIds = List.copyOf(voterIds);
    this.tracker = tracker;
    this.genesisIds = genesisIds;
    this.clockNs = clockNs;
  }

  /** Records the response to an exchange that began at {@code requestTimeNs}. */
  synchronized void recordReport(MemberReport report, long requestTimeNs) {
    long nowNs = clockNs.getAsLong();
    reportsById.put(
        report.nodeId(),
        new MemberReport.Received(
            report, nowNs, TimeUnit.NANOSECONDS.toMicros(nowNs - requestTimeNs)));
    updateLeader();
    if (isAuthoritative(report) && tracker.getState().failure() == null) {
      tracker.recordLeaderCommit(report.commitId());
      if (capabilityNames.addAll(report.capabilityNames())) {
        tracker.notifyListeners();
      }
    }
  }

  /** Adopts the leader of the latest term that a voter follows. Call it after a failed exchange. */
  synchronized void updateLeader() {
    ConsensusState state = tracker.getState();
    if (state.failure() != null) {
      return;
    }
    ConsensusState latest =
        getMembers()
            .listLivePeers()
            .map(this::getReport)
            .filter(this::isAuthoritative)
            .map(MemberReport::consensus)
            .max(Comparator.comparingLong(ConsensusState::term))
            .orElse(null);
    String leaderId = latest == null ? null : latest.leaderId();
    if (latest == null || leaderId == null) {
      if (state.leaderId() != null) {
        tracker.clearLeader("no voter reports one");
      }
    } else if (latest.term() != state.term() || !leaderId.equals(state.leaderId())) {
      tracker.setLeader(latest.term(), leaderId);
    }
  }

  ShardMembers getMembers() {
    long nowNs = clockNs.getAsLong();
    return new ShardMembers(
        reportsById.values().stream().map(received -> received.toPeerStatus(nowNs)).toList());
  }

  boolean isEnabled(NodeCapability capability) {
    return capabilityNames.contains(capability.name());
  }

  /** Returns the first current follower, or else the leader, whose machine takes the writes. */
  Optional<String> selectSource() {
    return getMembers()
        .listReachablePeers()
        .map(this::getReport)
        .filter(this::isAuthoritative)
        .min(
            Comparator.<MemberReport, Boolean>comparing(report -> report.consensus().isLeader())
                .thenComparing(report -> voterIds.indexOf(report.nodeId())))
        .map(MemberReport::nodeId);
  }

  /** Returns false if {@code voterId} refuses this observer, or is silent while another is not. */
  boolean isUsableSource(String voterId) {
    ShardMembers members = getMembers();
    return members
        .findPeer(voterId)
        .filter(
            peer ->
                members.listReachablePeers().findAny().isPresent()
                    ? peer.ageMillis() < MAX_SOURCE_AGE_MS
                    : !peer.isStale())
        .isPresent();
  }

  /** The terms and indexes of another log say nothing about this one. */
  private boolean isAuthoritative(MemberReport report) {
    long genesisId = genesisIds.getAsLong();
    return report.followsLeader()
        && report.consensus().term() >= tracker.getState().term()
        && report.genesisId() != 0
        && (genesisId == 0 || genesisId == report.genesisId());
  }

  private MemberReport getReport(PeerStatus peer) {
    return Objects.requireNonNull(reportsById.get(peer.nodeId())).report();
  }
}
