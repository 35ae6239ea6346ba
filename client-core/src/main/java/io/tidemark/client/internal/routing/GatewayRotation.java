package io.tidemark.client.internal.routing;

import static io.tidemark.client.internal.routing.NodeSelector.NO_NODE;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.random.RandomGenerator;

/**
 * Decides when a client exchanges a standby gateway for a spare. {@link NodeHealth} moves a client
 * only between connected gateways, so this is how load spreads over a larger pool. It performs no
 * I/O and reads no clock. Not thread-safe.
 */
final class GatewayRotation {
  /** The mean interval between exchanges while nothing indicates an imbalance. */
  private static final long IDLE_INTERVAL_NS = SECONDS.toNanos(60);

  /** The mean time that a standby stays before a better spare, or after a move, replaces it. */
  private static final long TRIAL_INTERVAL_NS = SECONDS.toNanos(8);

  private static final long MIN_SEARCH_INTERVAL_NS = SECONDS.toNanos(2);

  private final ServerPool pool;
  private final NodeSelector selector;
  private final RandomGenerator random;
  private int usedMask;
  private long lastRotationNs;
  private long searchIntervalNs = MIN_SEARCH_INTERVAL_NS;
  private long nextRotationNs;
  private long nextImprovementNs;

  GatewayRotation(ServerPool pool, NodeSelector selector, RandomGenerator random, long nowNs) {
    this.pool = pool;
    this.selector = selector;
    this.random = random;
    nextRotationNs = nowNs + drawInterval(IDLE_INTERVAL_NS);
  }

  /** Returns the node of {@code standbyMask}, which is not 0, to exchange now, or NO_NODE. */
  int selectNode(int standbyMask, long nowNs) {
    if (usedMask != selector.getNodesInUseMask()) {
      // The gateway that the client has left is of no use as a standby, and others may be idle.
      usedMask = selector.getNodesInUseMask();
      nextRotationNs = Math.min(nextRotationNs, nowNs + drawInterval(TRIAL_INTERVAL_NS));
    }
    if (nowNs >= nextImprovementNs) {
      nextImprovementNs = nowNs + drawInterval(MIN_SEARCH_INTERVAL_NS);
      int node = pool.findNodeWithBetterSpare(standbyMask, nowNs);
      if (node != NO_NODE) {
        nextImprovementNs = nowNs + drawInterval(TRIAL_INTERVAL_NS);
        nextRotationNs = nowNs + drawInterval(IDLE_INTERVAL_NS);
        return node;
      }
    }
    // Without a good standby the client tries spares sooner, at an interval that doubles.
    int goodMask = selector.getHealthyMask() & ~selector.getSlowMask();
    boolean isSearching = Integer.bitCount(goodMask) < 2;
    if (nowNs < nextRotationNs && !(isSearching && nowNs - lastRotationNs >= searchIntervalNs)) {
      return NO_NODE;
    }
    lastRotationNs = nowNs;
    nextRotationNs = nowNs + drawInterval(IDLE_INTERVAL_NS);
    searchIntervalNs =
        isSearching ? Math.min(IDLE_INTERVAL_NS, 2 * searchIntervalNs) : MIN_SEARCH_INTERVAL_NS;
    int candidateMask = NodeSelector.narrowMask(standbyMask, ~goodMask);
    if (!isSearching) {
      candidateMask = NodeSelector.narrowMask(candidateMask, ~selector.getLowerTierMask());
    }
    int node = drawNode(candidateMask);
    return isSearching || pool.hasEqualSpare(node, nowNs) ? node : NO_NODE;
  }

  /** Returns a random node of {@code nodeMask}, which is not 0. */
  int drawNode(int nodeMask) {
    int remainingMask = nodeMask;
    for (int count = random.nextInt(Integer.bitCount(nodeMask)); count > 0; count--) {
      remainingMask &= remainingMask - 1;
    }
    return Integer.numberOfTrailingZeros(remainingMask);
  }

  private long drawInterval(long meanNs) {
    return random.nextLong(meanNs / 2, meanNs * 3 / 2);
  }
}
