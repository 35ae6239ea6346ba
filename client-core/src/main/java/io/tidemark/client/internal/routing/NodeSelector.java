package io.tidemark.client.internal.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Decides which node of a shard serves a client. Each client orders the nodes randomly, which
 * spreads clients over the replicas. Sets of nodes are bit masks of their indexes. It performs no
 * I/O and reads no clock. Not thread-safe.
 */
public final class NodeSelector {
  public static final int MAX_NODE_COUNT = 16;
  public static final int NO_NODE = -1;

  /** A recovered replica gets its clients back gradually, while its cache and JIT warm up. */
  private static final long MIN_REBALANCE_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  static final long MAX_REBALANCE_DELAY_NS = TimeUnit.SECONDS.toNanos(30);

  private static final int EARLY_REBALANCE_DIVISOR = 10;

  // After a short outage a replica is still warm, so its clients return early, unless its outages
  // repeat.
  private static final long SHORT_OUTAGE_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long REPEATED_OUTAGE_NS = TimeUnit.SECONDS.toNanos(10);

  /** How long a node's first connection may take after another node is ready to serve. */
  static final long FIRST_CONNECT_GRACE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** What the connection says about a node. */
  enum NodeState {
    FIRST_CONNECT,
    REPLICA,
    PRIMARY,
    UNUSABLE
  }

  private final int[] preferenceOrder;
  private final NodeState[] states;
  private final long[] changeTimesNs;
  private final long[] outageStartTimesNs;
  private final long[] outageEndTimesNs;
  private final long[] rebalanceTimesNs;
  private final long rebalanceDelayNs;
  private int previousReplicaMask;
  private int laggingMask;
  private int activeNode = NO_NODE;
  private int primaryNode = NO_NODE;
  private boolean isExhausted;

  NodeSelector(int nodeCount, Random random) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
    Collections.shuffle(order, random);
    preferenceOrder = order.stream().mapToInt(Integer::intValue).toArray();
    states = new NodeState[nodeCount];
    Arrays.fill(states, NodeState.FIRST_CONNECT);
    changeTimesNs = new long[nodeCount];
    outageStartTimesNs = new long[nodeCount];
    outageEndTimesNs = new long[nodeCount];
    Arrays.fill(outageEndTimesNs, -REPEATED_OUTAGE_NS);
    rebalanceTimesNs = new long[nodeCount];
    rebalanceDelayNs = random.nextLong(MIN_REBALANCE_DELAY_NS, MAX_REBALANCE_DELAY_NS);
  }

  /** Returns the node for subscriptions and first attempts, or {@link #NO_NODE}. */
  int getActiveNode() {
    return activeNode;
  }

  /**
   * Returns the primary, or {@link #NO_NODE}. It stays the same while it responds as the primary,
   * because a former primary that resumes from a pause briefly reports that role too.
   */
  int getPrimaryNode() {
    return primaryNode;
  }

  int getUsableMask() {
    return getMask(NodeState.REPLICA) | getMask(NodeState.PRIMARY);
  }

  /** Returns the usable nodes that do not lag. */
  int getHealthyMask() {
    return getUsableMask() & ~laggingMask;
  }

  boolean isLagging(int node) {
    return (laggingMask & (1 << node)) != 0;
  }

  boolean hasPendingFirstConnect() {
    return getMask(NodeState.FIRST_CONNECT) != 0;
  }

  void setState(int node, NodeState state, long nowNs) {
    if (states[node] != state) {
      states[node] = state;
      if (primaryNode == NO_NODE || states[primaryNode] != NodeState.PRIMARY) {
        primaryNode = findPreferred(getMask(NodeState.PRIMARY));
      }
      changeTimesNs[node] = nowNs;
      updateActiveNode(nowNs);
    }
  }

  /**
   * Records that {@code servingNode} served what the nodes of {@code nodeMask} did not. Only this
   * comparison marks a node, so a shard that is slow on every copy causes no moves.
   */
  void markLagging(int nodeMask, int servingNode, long nowNs) {
    if ((getHealthyMask() & (1 << servingNode)) != 0) {
      laggingMask |= nodeMask & ~(1 << servingNode);
      updateActiveNode(nowNs);
    }
  }

  void clearLagging(int node, long nowNs) {
    laggingMask &= ~(1 << node);
    updateActiveNode(nowNs);
  }

  /** Returns early to a replica that has recovered, because the active one may be saturated. */
  void expediteRebalance() {
    for (int node = 0; node < states.length; node++) {
      rebalanceTimesNs[node] = outageEndTimesNs[node] + rebalanceDelayNs / EARLY_REBALANCE_DIVISOR;
    }
  }

  /** Applies the rules that depend on time. */
  void updateActiveNode(long nowNs) {
    expireFirstConnects(nowNs);
    int replicaMask = getMask(NodeState.REPLICA) & ~laggingMask;
    recordOutages(replicaMask, nowNs);
    int preferredNode = findPreferred(replicaMask | getMask(NodeState.FIRST_CONNECT));
    boolean isOnHealthyReplica = activeNode != NO_NODE && (replicaMask & (1 << activeNode)) != 0;
    if (preferredNode == NO_NODE) {
      activeNode = selectFallback(0, 0, true);
    } else if (states[preferredNode] == NodeState.FIRST_CONNECT) {
      activeNode = isOnHealthyReplica ? activeNode : NO_NODE;
    } else if (!isOnHealthyReplica || nowNs >= rebalanceTimesNs[preferredNode]) {
      activeNode = preferredNode;
    }
  }

  /**
   * Returns the node for an attempt, or {@link #NO_NODE}.
   *
   * @param failedMask nodes that could not serve this request; the primary is eligible only if it
   *     holds every healthy replica
   * @param busyMask nodes that are overloaded or have an attempt in flight, which is no reason to
   *     load the primary
   */
  int selectNode(int failedMask, int busyMask) {
    isExhausted |= failedMask != 0 && (getUsableMask() & ~failedMask) == 0;
    if (activeNode == NO_NODE || ((failedMask | busyMask) & (1 << activeNode)) == 0) {
      return activeNode;
    }
    int replicaMask = getMask(NodeState.REPLICA) & ~laggingMask & ~failedMask;
    int replica = findPreferred(replicaMask & ~busyMask);
    return replica != NO_NODE
        ? replica
        : selectFallback(failedMask, busyMask, replicaMask == 0 && !hasPendingFirstConnect());
  }

  /** Returns whether every usable node has refused some request since the last call. */
  boolean pollExhaustion() {
    boolean wasExhausted = isExhausted;
    isExhausted = false;
    return wasExhausted;
  }

  private int selectFallback(int failedMask, int busyMask, boolean isPrimaryEligible) {
    int candidateMask = ~(failedMask | busyMask);
    int primaryMask = isPrimaryEligible ? getMask(NodeState.PRIMARY) & candidateMask : 0;
    int node = findPreferred(primaryMask & ~laggingMask);
    if (node == NO_NODE) {
      node = findPreferred(getMask(NodeState.REPLICA) & candidateMask);
    }
    return node != NO_NODE ? node : findPreferred(primaryMask);
  }

  /** Sets the rebalance time of each node that has entered {@code replicaMask}. */
  private void recordOutages(int replicaMask, long nowNs) {
    for (int mask = replicaMask ^ previousReplicaMask; mask != 0; mask &= mask - 1) {
      int node = Integer.numberOfTrailingZeros(mask);
      if ((replicaMask & (1 << node)) == 0) {
        outageStartTimesNs[node] = nowNs;
        continue;
      }
      boolean isShort =
          nowNs - outageStartTimesNs[node] < SHORT_OUTAGE_NS
              && nowNs - outageEndTimesNs[node] >= REPEATED_OUTAGE_NS;
      outageEndTimesNs[node] = nowNs;
      rebalanceTimesNs[node] = nowNs + rebalanceDelayNs / (isShort ? EARLY_REBALANCE_DIVISOR : 1);
    }
    previousReplicaMask = replicaMask;
  }

  private void expireFirstConnects(long nowNs) {
    int readyNode = findPreferred(getUsableMask());
    if (readyNode != NO_NODE && nowNs - changeTimesNs[readyNode] >= FIRST_CONNECT_GRACE_NS) {
      for (int node = 0; node < states.length; node++) {
        if (states[node] == NodeState.FIRST_CONNECT) {
          states[node] = NodeState.UNUSABLE;
        }
      }
    }
  }

  private int findPreferred(int nodeMask) {
    for (int node : preferenceOrder) {
      if ((nodeMask & (1 << node)) != 0) {
        return node;
      }
    }
    return NO_NODE;
  }

  private int getMask(NodeState state) {
    int mask = 0;
    for (int node = 0; node < states.length; node++) {
      mask |= states[node] == state ? 1 << node : 0;
    }
    return mask;
  }
}
