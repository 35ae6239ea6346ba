package io.tidemark.server.consensus.raft;

import io.tidemark.server.consensus.ConsensusState;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Detects two leader failures that Raft's timeout notices late or never: an ended process, and a
 * stalled disk. Not thread-safe; the caller supplies the clock and the observations.
 */
final class LeaderWatchdog {
  static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private static final int DISK_STALL_ELECTION_TIMEOUTS = 6;

  private final List<String> precedingPeerIds;
  private final long electionTimeoutNs;
  private long leaderTerm;
  private @Nullable String leaderId;
  private long leaderListeningTimeNs;
  private long lastStoredIndex = -1;
  private long diskProgressTimeNs;

  LeaderWatchdog(String nodeId, List<String> peerIds, Duration electionTimeout) {
    this.precedingPeerIds = peerIds.stream().filter(id -> id.compareTo(nodeId) < 0).toList();
    this.electionTimeoutNs = electionTimeout.toNanos();
  }

  /**
   * Returns whether the last known leader has just begun to refuse connections. A pre-vote is then
   * due at once. It succeeds only if the other follower has lost the leader too.
   */
  boolean hasLeaderExited(ConsensusState state, Predicate<String> isRefusedBy, long nowNs) {
    if (state.leaderId() != null && !state.isLeader() && !isRefusedBy.test(state.leaderId())) {
      leaderTerm = state.term();
      leaderId = state.leaderId();
      leaderListeningTimeNs = nowNs;
    }
    return leaderId != null
        && state.term() == leaderTerm
        && nowNs - leaderListeningTimeNs < electionTimeoutNs
        && isRefusedBy.test(leaderId);
  }

  /** After the leader has exited, the follower with the lower id does not wait for its timer. */
  boolean isFirstCandidate() {
    return precedingPeerIds.stream().allMatch(peerId -> peerId.equals(leaderId));
  }

  /**
   * Returns whether the local disk has long stored nothing, although the other two disks have
   * stored more. Such a leader sends heartbeats while its appends are delayed forever.
   */
  boolean isDiskStalled(long storedIndex, long appliedIndex, long nowNs) {
    if (storedIndex != lastStoredIndex || storedIndex >= appliedIndex) {
      lastStoredIndex = storedIndex;
      diskProgressTimeNs = nowNs;
    }
    return nowNs - diskProgressTimeNs >= DISK_STALL_ELECTION_TIMEOUTS * electionTimeoutNs;
  }
}
