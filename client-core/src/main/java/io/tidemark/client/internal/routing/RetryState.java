package io.tidemark.client.internal.routing;

import io.tidemark.protocol.ErrorCode;

/**
 * The nodes that have refused a request or subscription. A round tries each eligible node once, and
 * a delay separates rounds. Not thread-safe.
 */
final class RetryState {
  private static final long MAX_DELAY_MS = 300;

  private static final int SHORT_ATTEMPT_TIMEOUT_MS = 700;
  private static final int LONG_ATTEMPT_TIMEOUT_MS = 10_000;

  private int failedMask;
  private int overloadedMask;
  private int notVisibleMask;
  private int roundCount;
  private int notVisibleCount;

  void recordFailure(int node, ErrorCode code) {
    if (code == ErrorCode.OVERLOADED) {
      overloadedMask |= 1 << node;
    } else if (code == ErrorCode.NOT_VISIBLE_YET) {
      notVisibleMask |= 1 << node;
      notVisibleCount++;
    } else {
      failedMask |= 1 << node;
    }
  }

  /** Returns the nodes that failed for another reason than overload. */
  int getRefusedMask() {
    return failedMask | notVisibleMask;
  }

  /** Returns the nodes that were behind. The others may refuse only a quarantined table. */
  int getNotVisibleMask() {
    return notVisibleMask;
  }

  /**
   * Returns how long a node may wait before it answers NOT_VISIBLE_YET. Once two nodes were behind,
   * another attempt is unlikely to be faster than waiting.
   */
  int getAttemptTimeoutMs() {
    return notVisibleCount < 2 ? SHORT_ATTEMPT_TIMEOUT_MS : LONG_ATTEMPT_TIMEOUT_MS;
  }

  /** Returns whether {@code nodeMask} has nodes, and none of them was merely behind or busy. */
  boolean hasFailedOnAll(int nodeMask) {
    return nodeMask != 0 && (nodeMask & ~failedMask) == 0;
  }

  boolean hasFailures() {
    return (getRefusedMask() | overloadedMask) != 0;
  }

  int selectNode(NodeSelector selector, int inFlightMask, boolean prefersSecondNode) {
    selector.recordRefusals(getRefusedMask());
    return selector.selectNode(
        failedMask, overloadedMask | notVisibleMask | inFlightMask, prefersSecondNode);
  }

  int selectPrimary(NodeSelector selector, int inFlightMask) {
    int node = selector.getPrimaryNode();
    int excludedMask = getRefusedMask() | overloadedMask | inFlightMask;
    return node == NodeSelector.NO_NODE || (excludedMask & (1 << node)) != 0
        ? NodeSelector.NO_NODE
        : node;
  }

  /** Makes every node eligible again and returns the delay before the next round. */
  long endRound() {
    failedMask = 0;
    overloadedMask = 0;
    notVisibleMask = 0;
    return Backoff.computeDelayNs(roundCount++, MAX_DELAY_MS);
  }
}
