package io.tidemark.client.internal.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Holds which of a client's nodes are usable, and selects the node for each attempt. A gateway
 * counts as a replica. The primary serves only what no replica can; a slow or overloaded replica is
 * no reason to use it. Each client orders equal nodes randomly, which spreads clients over them.
 * Sets of nodes are bit masks of their indexes. It performs no I/O and reads no clock. Not
 * thread-safe.
 */
public final class NodeSelector {
  public static final int MAX_NODE_COUNT = 16;
  static final int NO_NODE = -1;

  /** What the connection says about a node. */
  enum NodeState {
    FIRST_CONNECT,
    REPLICA,
    PRIMARY,

    /** A replica that is briefly silent, or a node that refuses connections as overloaded. */
    STALLED,
    UNUSABLE,
    /** A replica whose connection is open, but that has been silent for several seconds. */
    UNRESPONSIVE,
    /** A node that responds, but does not serve. */
    RECOVERING
  }

  private final int[] preferenceOrder;
  private int firstConnectMask;
  private int replicaMask;
  private int primaryMask;
  private int stalledMask;
  private int unresponsiveMask;
  private int recoveringMask;
  private int laggingMask;
  private int slowMask;
  private int lowerTierMask;
  private int activeNode = NO_NODE;
  private int secondNode = NO_NODE;
  private int primaryNode = NO_NODE;
  private boolean usesSecondNode;
  private boolean isExhausted;
  private boolean startsInLowerTier;
  private boolean hasStarted;

  NodeSelector(Random random) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, MAX_NODE_COUNT).boxed().toList());
    Collections.shuffle(order, random);
    preferenceOrder = order.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Returns the node for subscriptions and first attempts, or {@link #NO_NODE}. */
  int getActiveNode() {
    return activeNode;
  }

  /** Returns the node that live streams follow besides the active one, or {@link #NO_NODE}. */
  int getSecondNode() {
    return secondNode;
  }

  /**
   * Returns the primary, or {@link #NO_NODE}. It stays the same while it responds as the primary,
   * because a former primary that resumes from a pause briefly reports that role too.
   */
  int getPrimaryNode() {
    return primaryNode;
  }

  int getFirstConnectMask() {
    return firstConnectMask;
  }

  int getUsableMask() {
    return replicaMask | primaryMask;
  }

  /** Returns the usable nodes that do not lag. */
  int getHealthyMask() {
    return getUsableMask() & ~laggingMask;
  }

  int getHealthyReplicaMask() {
    return replicaMask & ~laggingMask;
  }

  /** Returns the active and the second node. */
  int getNodesInUseMask() {
    return (activeNode == NO_NODE ? 0 : 1 << activeNode)
        | (secondNode == NO_NODE ? 0 : 1 << secondNode);
  }

  int getSlowMask() {
    return slowMask;
  }

  int getLowerTierMask() {
    return lowerTierMask;
  }

  boolean isLagging(int node) {
    return hasNode(laggingMask, node);
  }

  boolean isInLowerTier(int node) {
    return hasNode(lowerTierMask, node);
  }

  boolean hasPendingFirstConnect() {
    return firstConnectMask != 0;
  }

  /** Returns whether a replica outside {@code failedMask} serves or is expected to serve soon. */
  boolean hasReplica(int failedMask) {
    int pendingMask = stalledMask | firstConnectMask;
    // A primary needs one follower. If no other responds, that is an unresponsive one: slow, not
    // down.
    if (primaryMask != 0 && (replicaMask | recoveringMask) == 0) {
      pendingMask |= unresponsiveMask;
    }
    return ((replicaMask & ~failedMask) | pendingMask) != 0;
  }

  void setState(int node, NodeState state) {
    firstConnectMask = setBit(firstConnectMask, node, state == NodeState.FIRST_CONNECT);
    replicaMask = setBit(replicaMask, node, state == NodeState.REPLICA);
    primaryMask = setBit(primaryMask, node, state == NodeState.PRIMARY);
    stalledMask = setBit(stalledMask, node, state == NodeState.STALLED);
    unresponsiveMask = setBit(unresponsiveMask, node, state == NodeState.UNRESPONSIVE);
    recoveringMask = setBit(recoveringMask, node, state == NodeState.RECOVERING);
    if (!hasNode(primaryMask, primaryNode)) {
      primaryNode = findPreferred(primaryMask);
    }
    updateNodes();
  }

  /** Sets whether {@code node} is used only if the other nodes fail or are slow. */
  void setLowerTier(int node, boolean isInLowerTier) {
    lowerTierMask = setBit(lowerTierMask, node, isInLowerTier);
  }

  /** Sets whether the first active node is of the lower tier. It has no effect after that. */
  void setStartsInLowerTier(boolean value) {
    startsInLowerTier = value && !hasStarted;
  }

  /** Puts {@code node} before the equal nodes. It does not move the client. */
  void preferNode(int node) {
    for (int index = 1; index < preferenceOrder.length; index++) {
      if (preferenceOrder[index] == node) {
        preferenceOrder[index] = preferenceOrder[0];
        preferenceOrder[0] = node;
      }
    }
  }

  void setUsesSecondNode(boolean value) {
    if (usesSecondNode != value) {
      usesSecondNode = value;
      updateSecondNode();
    }
  }

  /** Sets whether {@code node} ranks after the other replicas. It does not move the client. */
  void setSlow(int node, boolean isSlow) {
    slowMask = setBit(slowMask, node, isSlow);
    updateSecondNode();
  }

  /** Uses the nodes of {@code nodeMask} only if no other replica serves. */
  void markLagging(int nodeMask) {
    laggingMask |= nodeMask;
    updateNodes();
  }

  void clearLagging(int node) {
    laggingMask = setBit(laggingMask, node, false);
    updateNodes();
  }

  /** Moves to {@code node}, which must be a healthy replica. */
  void setActiveNode(int node) {
    activeNode = node;
    updateNodes();
  }

  /** Sets the second node, which must be a healthy replica. */
  void setSecondNode(int node) {
    secondNode = node;
    updateSecondNode();
  }

  /**
   * Returns the node for an attempt, or {@link #NO_NODE}.
   *
   * @param failedMask nodes that cannot serve this request; the primary is eligible only if it
   *     holds every replica
   * @param busyMask nodes that are overloaded, behind or have an attempt in flight
   * @param prefersSecondNode whether the second node goes before the active one
   */
  int selectNode(int failedMask, int busyMask, boolean prefersSecondNode) {
    int candidateMask = ~(failedMask | busyMask);
    if (prefersSecondNode && hasNode(candidateMask, secondNode)) {
      return secondNode;
    }
    if (activeNode == NO_NODE || hasNode(candidateMask, activeNode)) {
      return activeNode;
    }
    return selectFallback(failedMask, candidateMask);
  }

  /** Records that the nodes of {@code refusedMask} could not serve one request. */
  void recordRefusals(int refusedMask) {
    isExhausted |= refusedMask != 0 && (getUsableMask() & ~refusedMask) == 0;
  }

  /** Returns whether every usable node has refused some request since the last call. */
  boolean pollExhaustion() {
    boolean wasExhausted = isExhausted;
    isExhausted = false;
    return wasExhausted;
  }

  /** Returns the best node of {@code nodeMask}, or {@link #NO_NODE}. */
  int findPreferred(int nodeMask) {
    int bestMask = narrowMask(nodeMask, ~laggingMask);
    bestMask = narrowMask(narrowMask(bestMask, ~slowMask), ~lowerTierMask);
    if (hasNode(bestMask, secondNode)) {
      return secondNode;
    }
    for (int node : preferenceOrder) {
      if (hasNode(bestMask, node)) {
        return node;
      }
    }
    return NO_NODE;
  }

  private void updateNodes() {
    int healthyMask = getHealthyReplicaMask();
    if (!hasNode(healthyMask, activeNode)) {
      int candidateMask = healthyMask | firstConnectMask;
      int node = findPreferred(narrowMask(candidateMask, startsInLowerTier ? lowerTierMask : -1));
      if (node != NO_NODE) {
        activeNode = hasNode(healthyMask, node) ? node : NO_NODE;
      } else if (!hasNode(replicaMask, activeNode)) {
        activeNode = selectFallback(0, -1);
      }
    }
    hasStarted |= activeNode != NO_NODE;
    startsInLowerTier &= !hasStarted;
    updateSecondNode();
  }

  /** The second node is never in a lower tier than the active one, because it costs as much. */
  private void updateSecondNode() {
    int candidateMask = 0;
    if (usesSecondNode && activeNode != NO_NODE) {
      candidateMask = getHealthyReplicaMask() & ~slowMask & ~(1 << activeNode);
      candidateMask &= isInLowerTier(activeNode) ? -1 : ~lowerTierMask;
    }
    if (!hasNode(candidateMask, secondNode)) {
      secondNode = findPreferred(candidateMask);
    }
  }

  private int selectFallback(int failedMask, int candidateMask) {
    return findPreferred((hasReplica(failedMask) ? replicaMask : primaryMask) & candidateMask);
  }

  /** Returns the intersection of the masks, or {@code nodeMask} if that is empty. */
  static int narrowMask(int nodeMask, int preferredMask) {
    return (nodeMask & preferredMask) == 0 ? nodeMask : nodeMask & preferredMask;
  }

  private static boolean hasNode(int nodeMask, int node) {
    return node != NO_NODE && (nodeMask & (1 << node)) != 0;
  }

  private static int setBit(int nodeMask, int node, boolean value) {
    return value ? nodeMask | (1 << node) : nodeMask & ~(1 << node);
  }
}
