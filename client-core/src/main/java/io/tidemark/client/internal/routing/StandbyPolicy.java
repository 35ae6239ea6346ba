package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when the streams of one {@link NodeSet} also follow its second node. A few events are
 * always received twice. Many would double the bytes of consumers and gateways, but their absence
 * shows a pause within two ticks, so the second node sends them only during and shortly after one.
 * See journal/decisions/hot-path.md. Not thread-safe.
 */
final class StandbyPolicy {
  /** The number of events in a second from which the second node is a standby. */
  static final int BUSY_EVENT_COUNT = 1_000;

  private static final long WINDOW_NS = SECONDS.toNanos(1);

  // The silence that counts as a pause. It grows by a step with each activation in which the second
  // node was no earlier, as in a pause of the client's own network, and shrinks by one per window.
  private static final long MIN_SILENCE_NS = MILLISECONDS.toNanos(15);
  private static final long MAX_SILENCE_NS = MILLISECONDS.toNanos(100);
  private static final long SILENCE_STEP_NS = MILLISECONDS.toNanos(10);

  /** How long the second node keeps sending after it was clearly earlier, because pauses recur. */
  static final long HOLD_NS = MILLISECONDS.toNanos(200);

  /** After this silence of one shard among busy ones, that shard follows the second node too. */
  static final long MAX_SHARD_SILENCE_NS = MILLISECONDS.toNanos(50);

  /**
   * The decision for one shard's stream. Gateways follow a shard at different replicas, so among
   * many shards one nearly always lags, which says nothing about the others.
   */
  final class ShardPolicy {
    private long shardHoldEndNs;
    private long lastTickNs;
    private long lastTickPosition;

    /**
     * Returns whether the shard should follow the second node.
     *
     * @param secondPosition the second node's last position, or 0 if it sends nothing
     * @param isSilent whether the first has sent nothing for {@link #MAX_SHARD_SILENCE_NS}
     */
    boolean updateNeed(long firstPosition, long secondPosition, boolean isSilent) {
      long nowNs = clock.getTimeNs();
      boolean isLagging = false;
      if (nowNs != lastTickNs) {
        isLagging = firstPosition < lastTickPosition;
        lastTickNs = nowNs;
        lastTickPosition = secondPosition;
      }
      if (isLagging || isSilent) {
        shardHoldEndNs = nowNs + HOLD_NS;
      }
      return needsSecondStream() || nowNs < shardHoldEndNs;
    }
  }

  private final TickClock clock;
  private final Runnable onOvertaken;
  private final long[] lastBatchTimesNs = new long[NodeSelector.MAX_NODE_COUNT];
  private long windowEndNs;
  private long windowEventCount;
  private long silenceNs = MIN_SILENCE_NS;
  private long holdEndNs;
  private int activeNode = NodeSelector.NO_NODE;
  private int secondNode = NodeSelector.NO_NODE;
  private boolean isBusy;
  private boolean isPaused;

  /** {@code onOvertaken} runs when {@link #isOvertaken} begins to hold between two ticks. */
  StandbyPolicy(TickClock clock, Runnable onOvertaken) {
    this.onOvertaken = onOvertaken;
    this.clock = clock;
  }

  ShardPolicy createShardPolicy() {
    return new ShardPolicy();
  }

  /** Records a batch from {@code node}, of whose events the stream lacked {@code newEventCount}. */
  void recordBatch(int node, int newEventCount) {
    lastBatchTimesNs[node] = clock.getTimeNs();
    windowEventCount += newEventCount;
    if (isPaused && node == secondNode && newEventCount > 0 && isSilent(activeNode)) {
      boolean wasHolding = clock.getTimeNs() < holdEndNs;
      holdEndNs = clock.getTimeNs() + HOLD_NS;
      silenceNs = MIN_SILENCE_NS;
      if (!wasHolding) {
        onOvertaken.run();
      }
    }
  }

  void onTick(int newActiveNode, int newSecondNode) {
    long nowNs = clock.getTimeNs();
    activeNode = newActiveNode;
    secondNode = newSecondNode;
    if (nowNs >= windowEndNs) {
      isBusy = windowEventCount >= BUSY_EVENT_COUNT;
      windowEventCount = 0;
      windowEndNs = nowNs + WINDOW_NS;
      silenceNs = Math.max(MIN_SILENCE_NS, silenceNs - SILENCE_STEP_NS);
    }
    boolean wasPaused = isPaused;
    isPaused = isBusy && secondNode != NodeSelector.NO_NODE && isSilent(activeNode);
    if (wasPaused && !isPaused && nowNs >= holdEndNs) {
      silenceNs = Math.min(MAX_SILENCE_NS, silenceNs + SILENCE_STEP_NS);
    }
  }

  /** Returns whether the second node is a standby, which sends events only when needed. */
  boolean isBusy() {
    return isBusy;
  }

  boolean needsSecondStream() {
    return !isBusy || isPaused || clock.getTimeNs() < holdEndNs;
  }

  /** Returns whether {@code nodeMask} is one node that has paused while the other one sends. */
  boolean isOvertaken(int nodeMask) {
    if (!isBusy || secondNode == NodeSelector.NO_NODE || clock.getTimeNs() >= holdEndNs) {
      return false;
    }
    boolean isActiveSilent = isSilent(activeNode);
    return isActiveSilent != isSilent(secondNode)
        && nodeMask == 1 << (isActiveSilent ? activeNode : secondNode);
  }

  private boolean isSilent(int node) {
    return clock.hasElapsed(lastBatchTimesNs[node], silenceNs);
  }
}
