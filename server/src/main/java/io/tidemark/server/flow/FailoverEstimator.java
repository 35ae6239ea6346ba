package io.tidemark.server.flow;

import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/**
 * Estimates how long writes would pause if the primary failed. One peer must apply its backlog and
 * have no marks that block its promotion, and both must store the whole log, because they are then
 * the only quorum. It reads no clock. Not thread-safe.
 */
final class FailoverEstimator {
  /** The time from the end of the election timeout and of the backlog to the first write. */
  private static final double PROMOTION_SECONDS = 0.3;

  private final double electionSeconds;
  private final ToDoubleFunction<String> applyBacklogSeconds;
  private final Map<String, ApplyProgress> logProgressByPeer = new HashMap<>();

  /** {@code applyBacklogSeconds} gives a peer's backlog by its id, or infinity if it is unknown. */
  FailoverEstimator(Duration electionTimeout, ToDoubleFunction<String> applyBacklogSeconds) {
    electionSeconds = electionTimeout.toNanos() / 1e9;
    this.applyBacklogSeconds = applyBacklogSeconds;
  }

  /**
   * Takes the peers' latest reports, and returns the estimate, which is infinite if no failover is
   * possible.
   */
  double estimateSeconds(long nowNs, long durablePosition, ShardMembers members) {
    members.peers().forEach(peer -> recordReport(nowNs, durablePosition, peer));
    List<PeerStatus> copies =
        members.listLivePeers().filter(peer -> peer.state().hasUsableData()).toList();
    if (copies.size() < ShardSpec.NODES_PER_SHARD - 1) {
      return Double.POSITIVE_INFINITY;
    }
    double backlogSeconds =
        copies.stream()
            .filter(peer -> !peer.state().mayLackChanges())
            .mapToDouble(peer -> applyBacklogSeconds.applyAsDouble(peer.nodeId()))
            .min()
            .orElse(Double.POSITIVE_INFINITY);
    // A replica goes on applying during the election, but receives no entries.
    return Math.max(electionSeconds, backlogSeconds) + getMaxLogLagSeconds() + PROMOTION_SECONDS;
  }

  /** Returns how long the slower follower would need to receive the rest of the log. */
  double getMaxLogLagSeconds() {
    return logProgressByPeer.values().stream()
        .filter(ApplyProgress::isLagging)
        .mapToDouble(ApplyProgress::getBacklogSeconds)
        .max()
        .orElse(0);
  }

  private void recordReport(long nowNs, long durablePosition, PeerStatus peer) {
    long timeNs = nowNs - TimeUnit.MILLISECONDS.toNanos(peer.ageMillis());
    ApplyProgress progress = logProgressByPeer.get(peer.nodeId());
    if (peer.isStale() || peer.durablePosition() < 0) {
      logProgressByPeer.remove(peer.nodeId());
    } else if (progress == null || peer.durablePosition() < progress.getVisiblePosition()) {
      logProgressByPeer.put(
          peer.nodeId(),
          new ApplyProgress(timeNs, durablePosition, peer.durablePosition(), position -> false));
    } else if (timeNs - progress.getLastSampleTimeNs() >= FlowPolicy.MIN_SAMPLE_INTERVAL_NS) {
      progress.addSample(timeNs, durablePosition, peer.durablePosition());
    }
  }
}
