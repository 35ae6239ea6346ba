package io.tidemark.server.flow;

import io.tidemark.server.consensus.PeerStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the commit rate at which one replica stays able to take over. See
 * journal/decisions/flow-control.md. Not thread-safe.
 */
final class FlowPolicy {

  /** Half of the interval of reports. A smaller difference is the same report again. */
  static final long MIN_SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LongPredicate isBulkPosition;
  private final Map<String, ReplicaLimit> replicasById = new HashMap<>();
  private final OutageAllowance allowance = new OutageAllowance();
  private @Nullable CatchUpReserve reserve;

  /** {@code isBulkPosition} tells whether the transaction at a position is DDL or large. */
  FlowPolicy(LongPredicate isBulkPosition) {
    this.isBulkPosition = isBulkPosition;
  }

  /** Takes the peers' latest reports, and returns the limit in transactions per second. */
  double computeCommitRate(long nowNs, long durablePosition, List<PeerStatus> peers) {
    peers.forEach(peer -> recordReport(nowNs, durablePosition, peer));
    Collection<ReplicaLimit> replicas = replicasById.values();
    ReplicaLimit successor =
        replicas.stream()
            .max(
                Comparator.comparing((ReplicaLimit replica) -> !replica.isCatchingUp())
                    .thenComparing(replica -> replica.getProgress().isActive(nowNs))
                    .thenComparingDouble(ReplicaLimit::getCommitRate))
            .orElse(null);
    allowance.addSample(nowNs, durablePosition, peers.size(), replicas);
    if (successor == null) {
      return CommitThrottle.UNLIMITED;
    }
    double limit = computeLimit(nowNs, successor);
    double allowedRate = allowance.getCommitRate(successor.getProgress().getBacklogSeconds());
    if (allowedRate > limit) {
      successor.exemptLargeBacklog(); // It may outlast the outage.
    }
    return Math.max(limit, allowedRate);
  }

  private double computeLimit(long nowNs, ReplicaLimit successor) {
    Collection<ReplicaLimit> replicas = replicasById.values();
    if (successor.isCurrent()) {
      replicas.forEach(ReplicaLimit::exemptLargeBacklog);
    }
    ReplicaLimit lagging =
        replicas.stream()
            .filter(replica -> !replica.equals(successor) && !replica.isCurrent())
            .findAny()
            .orElse(null);
    if (lagging == null || successor.isCatchingUp()) {
      reserve = null;
      return successor.getCommitRate();
    }
    if (reserve == null) {
      reserve = new CatchUpReserve(nowNs);
    }
    return Math.min(
        successor.getCommitRate(),
        reserve.computeCommitRate(nowNs, successor, lagging.getProgress()));
  }

  /** Returns the backlog of {@code peerId}, or infinity unless it applies the log. */
  double getBacklogSeconds(String peerId) {
    ReplicaLimit replica = replicasById.get(peerId);
    return replica != null && replica.getProgress().isBacklogKnown()
        ? replica.getProgress().getBacklogSeconds()
        : Double.POSITIVE_INFINITY;
  }

  private void recordReport(long nowNs, long durablePosition, PeerStatus peer) {
    long visiblePosition = peer.visiblePosition();
    if (visiblePosition < 0 || peer.isStale()) {
      replicasById.remove(peer.nodeId());
      return;
    }
    long timeNs = nowNs - TimeUnit.MILLISECONDS.toNanos(peer.ageMillis());
    ReplicaLimit replica = replicasById.get(peer.nodeId());
    if (replica == null || visiblePosition < replica.getProgress().getVisiblePosition()) {
      var progress = new ApplyProgress(timeNs, durablePosition, visiblePosition, isBulkPosition);
      replicasById.put(peer.nodeId(), new ReplicaLimit(progress));
    } else if (timeNs - replica.getProgress().getLastSampleTimeNs() >= MIN_SAMPLE_INTERVAL_NS) {
      replica.addSample(timeNs, durablePosition, visiblePosition);
    }
  }
}
