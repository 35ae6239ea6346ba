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

  /** The mean time that a standby stays while a spare is more suitable or may be less busy. */
  private static final long TRIAL_INTERVAL_NS = SECONDS.toNanos(5);

  /** A client looks for a less busy gateway while its own exceeds another one by this factor. */
  private static final double BUSY_FACTOR = 1.05;

  private static final long MIN_SEARCH_INTERVAL_NS = SECONDS.toNanos(2);

  private final ServerPool pool;
  private final NodeSelector selector;
  private final NodeHealth health;
  private final RandomGenerator random;
  private long lastRotationNs;
  private long searchIntervalNs = MIN_SEARCH_INTERVAL_NS;
  private long nextRotationNs;
  private long nextTrialNs;

  GatewayRotation(
      ServerPool pool,
      NodeSelector selector,
      NodeHealth health,
      RandomGenerator random,
      long nowNs) {
    this.health = health;
    this.pool = pool;
    this.selector = selector;
    this.random = random;
    nextRotationNs = nowNs + drawInterval(IDLE_INTERVAL_NS);
  }

  /** Returns the node of {@code standbyMask}, which is not 0, to exchange now, or NO_NODE. */
  int selectNode(int standbyMask, long nowNs) {
    if (nowNs >= nextTrialNs) {
      nextTrialNs = nowNs + drawInterval(TRIAL_INTERVAL_NS);
      int node = selectUselessNode(standbyMask, nowNs);
      if (node != NO_NODE) {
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

  /** Returns a standby to which the client will not move, if a spare promises more, or NO_NODE. */
  private int selectUselessNode(int standbyMask, long nowNs) {
    int uselessMask = 0;
    int minClientCount = Integer.MAX_VALUE;
    int maxUsedCount = 0;
    for (int mask = selector.getUsableMask(); mask != 0; mask &= mask - 1) {
      int node = Integer.numberOfTrailingZeros(mask);
      int clientCount = health.getClientCount(node);
      if ((standbyMask & (1 << node)) == 0) {
        maxUsedCount = Math.max(maxUsedCount, clientCount);
      } else if (clientCount >= 0 && !health.attractsClient(node)) {
        uselessMask |= 1 << node;
      }
      if (clientCount >= 0 && !selector.isInLowerTier(node)) {
        minClientCount = Math.min(minClientCount, clientCount);
      }
    }
    int node = pool.findNodeWithBetterSpare(uselessMask, nowNs);
    int localMask = uselessMask & ~selector.getLowerTierMask();
    if (node != NO_NODE || localMask == 0) {
      return node;
    }
    node = drawNode(localMask);
    return maxUsedCount > BUSY_FACTOR * (minClientCount + 1) && pool.hasEqualSpare(node, nowNs)
        ? node
        : NO_NODE;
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
