package io.tidemark.client.internal.routing;

import static io.tidemark.client.internal.routing.NodeSelector.NO_NODE;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Judges the replicas or gateways of one {@link NodeSelector} by their measured delay, and moves
 * the client between them. Only a comparison counts against a node, so a shard that is slow on
 * every copy causes no move. There are three reasons for one:
 *
 * <ul>
 *   <li>The active node has not served what another node has. The client moves at once.
 *   <li>It is slower than a standby, for this client or for most others. The probability follows
 *       the gain and the standby's headroom.
 *   <li>A standby is as fast, and has fewer clients or is a gateway of the client's zone.
 * </ul>
 *
 * <p>The clock, the randomness and the network are parameters. See
 * journal/decisions/routing-by-delay.md. Not thread-safe.
 */
final class NodeHealth implements ProbeRound.Listener {
  private static final long DECISION_INTERVAL_NS = MILLISECONDS.toNanos(100);
  private static final long RECOVERY_INTERVAL_NS = MILLISECONDS.toNanos(250);
  private static final long MAX_URGENT_TIME_NS = MILLISECONDS.toNanos(4000);
  private static final int RECOVERY_TIMEOUT_MS = 100;

  /** The moves per second at the highest gain and headroom. */
  private static final double MAX_MOVE_RATE = 5;

  // Clients that leave a queue fill a node up to a little above its limit in about this time.
  // Beyond
  // that, a small fraction moves per second.
  private static final double LIMIT_SLACK = 1.1;
  private static final double FILL_TIME_S = 2;
  private static final double MIN_MOVE_FRACTION = 0.03;

  /** A standby with less headroom has a queue too, and gets clients only up to an equal share. */
  private static final double CONGESTED_HEADROOM = 0.25;

  // The moves per second from a node that most clients avoid to one that hardly any do.
  private static final double FOLLOW_RATE = 1;
  private static final int MAJORITY_PERCENT = 50;
  private static final int MINORITY_PERCENT = 5;

  /** The time constant with which a difference between client counts decays. */
  private static final double BALANCE_TIME_S = 8;

  /** Client counts within this ratio are equal. */
  private static final double BALANCE_TOLERANCE = 1.05;

  /** A replica of the client's zone may have this many times the clients of a remote one. */
  private static final double REMOTE_REPLICA_WEIGHT = 1.2;

  // A gateway of the client's zone attracts clients up to the weighted count of the remote one that
  // they leave, or up to the minimum. Beyond that its capacity is unknown, so the rate is
  // lower until the zone has as many gateways as the others.
  private static final int MIN_GATEWAY_CAPACITY = 8;

  /** The time in which clients connect to added gateways, and exceed no known capacity. */
  private static final long GROWTH_TIME_NS = MILLISECONDS.toNanos(20_000);

  // The headroom falls from 1 to its minimum between these utilizations of the node's I/O thread.
  private static final double BUSY_PERCENT = 70;
  private static final double SATURATED_PERCENT = 95;
  private static final double MIN_HEADROOM = 0.05;

  // A delay that follows the client to another node is its own. So a second move for the same
  // episode waits for a backoff, or for a fraction of it if the node is the evident cause.
  private static final long MIN_BACKOFF_NS = MINUTES.toNanos(1);
  private static final long MAX_BACKOFF_NS = MINUTES.toNanos(32);
  private static final int CONFIRMED_BACKOFF_DIVISOR = 16;

  /** With fewer clients, the median delay of a node can be this client's own. */
  private static final int MIN_CONFIRMING_CLIENT_COUNT = 3;

  /** This many samples without a suspicion end an episode. */
  private static final int NORMAL_SAMPLE_COUNT = 5;

  /** The load of a node that has reported none. */
  private static final Message.Load UNKNOWN_LOAD =
      new Message.Load(0, LoadLimit.UNLIMITED, 0, 0, 0);

  /** What the client knows of one connected node. */
  private static final class NodeRecord {
    DelayComparison comparison = new DelayComparison();
    Message.Load load = UNKNOWN_LOAD;
    boolean hasLoad;
    boolean isRemoteReplica;
  }

  private final NodeSelector selector;
  private final ProbeTransport transport;
  private final LongSupplier clockNs;
  private final RandomGenerator random;
  private final ProbeSchedule schedule;
  private final ProbeRound round;
  private final RedundancyGate redundancyGate = new RedundancyGate();
  private final NodeRecord[] records = new NodeRecord[NodeSelector.MAX_NODE_COUNT];
  private @Nullable Token trafficToken;
  private int activeNode = NO_NODE;
  private boolean hasRedundantStreams;
  private boolean isSecondNodeIdle;
  private double localCapacityFraction = 1;
  private long growthEndNs = Long.MIN_VALUE;
  private int lastProbedNode;
  private int trialNode = NO_NODE;
  private int recoveringMask;
  private long nextRecoveryNs;
  private long nextDecisionNs;
  private long lastNormalNs;
  private long lastDelayMoveNs;
  private long backoffNs;
  private int normalSampleCount;

  NodeHealth(
      NodeSelector selector,
      ProbeTransport transport,
      LongSupplier clockNs,
      RandomGenerator random) {
    this.selector = selector;
    this.transport = transport;
    this.clockNs = clockNs;
    this.random = random;
    schedule = new ProbeSchedule(random);
    round = new ProbeRound(transport, clockNs, this);
    for (int node = 0; node < records.length; node++) {
      records[node] = new NodeRecord();
    }
  }

  /** Discards the samples of {@code node}, which has a new connection. */
  void resetNode(int node) {
    records[node].comparison = new DelayComparison();
    records[node].load = UNKNOWN_LOAD;
    records[node].hasLoad = false;
    selector.setSlow(node, false);
  }

  void setRemoteReplica(int node, boolean isRemoteReplica) {
    records[node].isRemoteReplica = isRemoteReplica;
  }

  /** Sets whether the client follows a second node while it can carry both streams. */
  void setRedundantStreams(boolean value) {
    hasRedundantStreams = value;
  }

  /** Sets whether the second node mostly sends nothing, so that a move to it balances the load. */
  void setSecondNodeIdle(boolean value) {
    isSecondNodeIdle = value;
  }

  /** Sets the factor on the rate of moves from remote gateways to those of the client's zone. */
  void setLocalCapacityFraction(double value) {
    if (value > localCapacityFraction) {
      growthEndNs = clockNs.getAsLong() + GROWTH_TIME_NS;
    }
    localCapacityFraction = value;
  }

  /** Records that the client's event loop has run a tick {@code latenessNs} late. */
  void recordLateness(long latenessNs) {
    redundancyGate.recordLateness(latenessNs, clockNs.getAsLong());
  }

  /** Records a position that some node has served. */
  void recordToken(Token token) {
    Token previous = trafficToken;
    if (previous == null
        || token.shard() != previous.shard()
        || token.historyId() != previous.historyId()
        || token.position() > previous.position()) {
      trafficToken = token;
      schedule.recordProgress();
    }
  }

  void recordBytes(int node) {
    round.recordBytes(node);
  }

  /** Records that {@code servingNode} served what the nodes of {@code nodeMask} did not. */
  void markLagging(int nodeMask, int servingNode) {
    if (nodeMask != 0 && (selector.getHealthyMask() & (1 << servingNode)) != 0) {
      selector.markLagging(nodeMask & ~(1 << servingNode));
      followSelector();
    }
  }

  /** Returns whether the client has events or reads to which the choice of a node matters. */
  boolean hasTraffic(boolean hasStreams) {
    return trafficToken != null && !schedule.isInactive(hasStreams, clockNs.getAsLong());
  }

  /** Probes and moves; {@code readWaitNs} is the age of the client's oldest unanswered read. */
  void onTick(boolean hasStreams, long readWaitNs) {
    long nowNs = clockNs.getAsLong();
    followSelector();
    selector.setUsesSecondNode(hasRedundantStreams && hasStreams && redundancyGate.isOpen(nowNs));
    schedule.onTick(hasStreams, readWaitNs, nowNs);
    round.onTick(nowNs);
    Token token = trafficToken;
    if (token == null) {
      return;
    }
    if (nowNs >= nextRecoveryNs) {
      nextRecoveryNs = nowNs + RECOVERY_INTERVAL_NS;
      probeLaggingNodes(token);
    }
    if (getStandbyMask() == 0 || schedule.isInactive(hasStreams, nowNs)) {
      return;
    }
    if (nowNs >= nextDecisionNs) {
      nextDecisionNs = nowNs + DECISION_INTERVAL_NS;
      decideMove(nowNs);
    }
    if (!round.isRunning()) {
      startDueRound(token, hasStreams, nowNs);
    }
  }

  /** Follows a change of the selector's nodes. */
  void followSelector() {
    if (selector.getActiveNode() != activeNode) {
      activeNode = selector.getActiveNode();
      round.setActiveNode(activeNode);
      lastNormalNs = clockNs.getAsLong();
      for (NodeRecord record : records) {
        record.comparison.restart();
      }
    }
    round.retainNodes(getStandbyMask());
  }

  @Override
  public boolean isAvoided(int node) {
    return node != activeNode && records[node].comparison.isStandbyStillSlow();
  }

  @Override
  public void onLoad(int node, Message.Load load) {
    boolean isFirstLoad = !records[node].hasLoad;
    records[node].load = load;
    records[node].hasLoad = true;
    // Among several standbys, regular rounds would take 20 s to show that a less busy one is good.
    if (isFirstLoad && Integer.bitCount(getStandbyMask()) > 1 && attractsClient(node)) {
      trialNode = node;
      schedule.requestUrgentRounds();
    }
  }

  /** Returns whether the client would move to {@code node} for its lower load or its zone. */
  boolean attractsClient(int node) {
    int secondNode = selector.getSecondNode();
    return node != activeNode
        && node != secondNode
        && activeNode != NO_NODE
        && (computeBalanceRate(activeNode, node) > 0
            || (secondNode != NO_NODE && computeBalanceRate(secondNode, node) > 0));
  }

  /** Returns the clients that {@code node} last reported, or -1 if it has not. */
  int getClientCount(int node) {
    return records[node].hasLoad ? records[node].load.clientCount() : -1;
  }

  /** Returns the active node's last advertised headroom, from 0 to 1. */
  double computeActiveHeadroom() {
    NodeRecord record = records[activeNode];
    return record.load.clientCount() < record.load.clientLimit()
        ? computeAdvertisedHeadroom(record)
        : 0;
  }

  /** Asks the active node for its load, which a client without traffic does not otherwise learn. */
  void requestActiveLoad(int shard) {
    int node = activeNode;
    transport.sendProbe(
        node,
        Token.endOf(0, shard, 0),
        new Message.ClientReport(false, false, 0),
        result -> {
          if (result != null && result.load() != null) {
            onLoad(node, result.load());
          }
        });
  }

  @Override
  public void onLag(int node, int servingNode) {
    markLagging(1 << node, servingNode);
  }

  @Override
  public void onSample(int standbyNode, DelayComparison.Sample sample) {
    long nowNs = clockNs.getAsLong();
    DelayComparison comparison = records[standbyNode].comparison;
    comparison.addSample(sample);
    schedule.recordSample(nowNs);
    if (standbyNode == selector.getSecondNode()) {
      redundancyGate.recordDelays(sample.activeNs(), sample.standbyNs(), nowNs);
    }
    selector.setSlow(standbyNode, comparison.isStandbySlow());
    normalSampleCount = findSuspectingStandby() == NO_NODE ? normalSampleCount + 1 : 0;
    if (normalSampleCount > 0) {
      lastNormalNs = nowNs;
    }
    if (normalSampleCount >= NORMAL_SAMPLE_COUNT) {
      backoffNs = 0;
    }
  }

  /** Returns the healthy replicas other than the active node, if that is one too. */
  private int getStandbyMask() {
    int replicaMask = selector.getHealthyReplicaMask();
    return activeNode == NO_NODE || (replicaMask & (1 << activeNode)) == 0
        ? 0
        : replicaMask & ~(1 << activeNode);
  }

  /** Returns the standby with the most evidence against the active node, or NO_NODE. */
  private int findSuspectingStandby() {
    int bestNode = NO_NODE;
    for (int mask = getStandbyMask(); mask != 0; mask &= mask - 1) {
      int node = Integer.numberOfTrailingZeros(mask);
      DelayComparison comparison = records[node].comparison;
      if (comparison.isActiveSuspect()
          && (bestNode == NO_NODE
              || comparison.getActiveEvidence()
                  > records[bestNode].comparison.getActiveEvidence())) {
        bestNode = node;
      }
    }
    return bestNode;
  }

  private void startDueRound(Token token, boolean hasStreams, long nowNs) {
    int standbyMask = getStandbyMask();
    int node = findSuspectingStandby();
    // An episode that lasts without a move is the client's own, and regular rounds suffice for it.
    boolean needsSamples =
        node != NO_NODE && (nowNs - lastNormalNs < MAX_URGENT_TIME_NS || mayLeaveFor(node, nowNs));
    ProbeSchedule.Round kind = schedule.takeDueRound(hasStreams, needsSamples, nowNs);
    if (kind == ProbeSchedule.Round.NONE) {
      return;
    }
    if (kind == ProbeSchedule.Round.REGULAR) {
      int laterMask = standbyMask & (-2 << lastProbedNode);
      lastProbedNode = Integer.numberOfTrailingZeros(laterMask == 0 ? standbyMask : laterMask);
      node = lastProbedNode;
    } else if (node == NO_NODE) {
      boolean isOnTrial =
          trialNode != NO_NODE
              && (standbyMask & (1 << trialNode)) != 0
              && records[trialNode].comparison.isStandbyUndecided();
      node = isOnTrial ? trialNode : selector.findPreferred(standbyMask);
    }
    round.start(node, token, hasStreams, kind == ProbeSchedule.Round.LAG_CHECK);
  }

  private void probeLaggingNodes(Token token) {
    int laggingMask = selector.getUsableMask() & ~selector.getHealthyMask() & ~recoveringMask;
    recoveringMask |= laggingMask;
    for (; laggingMask != 0; laggingMask &= laggingMask - 1) {
      int node = Integer.numberOfTrailingZeros(laggingMask);
      transport.sendWait(
          node,
          token,
          RECOVERY_TIMEOUT_MS,
          isVisible -> {
            recoveringMask &= ~(1 << node);
            if (isVisible) {
              records[node].comparison.revokeGoodVerdict();
              selector.clearLagging(node);
              followSelector();
            }
          });
    }
  }

  private void decideMove(long nowNs) {
    int fasterNode = findSuspectingStandby();
    if (fasterNode != NO_NODE
        && mayLeaveFor(fasterNode, nowNs)
        && drawMove(computeDelayMoveRate(records[fasterNode]))) {
      leaveSlowNode(fasterNode, nowNs);
      return;
    }
    int secondNode = selector.getSecondNode();
    for (int mask = getStandbyMask(); mask != 0; mask &= mask - 1) {
      int node = Integer.numberOfTrailingZeros(mask);
      if (drawMove(computeFollowRate(records[node]))) {
        leaveSlowNode(node, nowNs);
        return;
      }
      // An exchange with a second node that sends everything gains only the end of a remote stream.
      boolean isUselessExchange =
          node == secondNode && !isSecondNodeIdle && !selector.isInLowerTier(activeNode);
      if (isUselessExchange || !records[node].comparison.isStandbyGood()) {
        continue;
      }
      if (drawMove(computeBalanceRate(activeNode, node))) {
        moveActiveNode(node);
        return;
      }
      if (secondNode != NO_NODE
          && node != secondNode
          && drawMove(computeBalanceRate(secondNode, node))) {
        selector.setSecondNode(node);
        return;
      }
    }
  }

  /**
   * A delay in the connection's queue is the node's if its other clients have it too. Otherwise it
   * comes from the client's link or backlog, or from this one path, which only a late trial shows.
   */
  private boolean mayLeaveFor(int node, long nowNs) {
    DelayComparison comparison = records[node].comparison;
    long sinceMoveNs = nowNs - lastDelayMoveNs;
    if (comparison.isActiveStalling()) {
      return sinceMoveNs >= backoffNs / CONFIRMED_BACKOFF_DIVISOR;
    }
    Message.Load load = records[activeNode].load;
    boolean isShared =
        comparison.isDelayShared(
            MICROSECONDS.toNanos(load.medianDelayUs()),
            MICROSECONDS.toNanos(records[node].load.medianDelayUs()));
    boolean isConfirmed = isShared && load.clientCount() >= MIN_CONFIRMING_CLIENT_COUNT;
    return comparison.isActiveSlow()
        && sinceMoveNs >= backoffNs / (isConfirmed ? CONFIRMED_BACKOFF_DIVISOR : 1)
        && (isShared
            || (nowNs - lastNormalNs >= MIN_BACKOFF_NS
                && !comparison.exceedsStandbyDelay(
                    MICROSECONDS.toNanos(records[node].load.medianDelayUs()))));
  }

  private void leaveSlowNode(int fasterNode, long nowNs) {
    int slowNode = activeNode;
    NodeRecord slow = records[slowNode];
    slow.comparison.markStandbySlow();
    selector.setSlow(slowNode, true);
    moveActiveNode(fasterNode);
    lastDelayMoveNs = nowNs;
    normalSampleCount = 0;
    backoffNs = Math.max(MIN_BACKOFF_NS, Math.min(MAX_BACKOFF_NS, 2 * backoffNs));
  }

  private void moveActiveNode(int node) {
    records[node].comparison = new DelayComparison();
    selector.setSlow(node, false);
    selector.setActiveNode(node);
    followSelector();
  }

  private double computeDelayMoveRate(NodeRecord target) {
    DelayComparison comparison = target.comparison;
    double rate =
        MAX_MOVE_RATE * comparison.computeStandbyHeadroom() * computeAdvertisedHeadroom(target);
    if (!comparison.isActiveStalling()) {
      // Load causes a queue, so the clients that leave must not cause one on the target.
      int sourceCount = Math.max(1, records[activeNode].load.clientCount());
      int targetCount = target.load.clientCount();
      double freeCount = LIMIT_SLACK * target.load.clientLimit() + 1 - targetCount;
      if (comparison.computeStandbyHeadroom() < CONGESTED_HEADROOM) {
        freeCount = Math.min(freeCount, (sourceCount - targetCount) / 2.0);
      }
      double minCount = MIN_MOVE_FRACTION * Math.max(1, Math.min(sourceCount, targetCount));
      rate = Math.min(rate, Math.max(freeCount / FILL_TIME_S, minCount) / sourceCount);
    }
    return rate * comparison.computeGain();
  }

  /**
   * A client whose own delays hide the difference between the nodes follows the other clients. One
   * whose probes show the node to be fast, or slow, decides by those.
   */
  private double computeFollowRate(NodeRecord target) {
    Message.Load load = records[activeNode].load;
    boolean isBetter =
        load.slowPercent() >= MAJORITY_PERCENT
            && target.hasLoad
            && target.load.slowPercent() < MINORITY_PERCENT
            && target.load.clientCount() < target.load.clientLimit()
            && !target.comparison.isStandbySlow()
            && !target.comparison.isActiveProvenFast()
            && !target.comparison.isActiveSuspect();
    return isBetter ? FOLLOW_RATE * computeAdvertisedHeadroom(target) : 0;
  }

  private double computeBalanceRate(int sourceNode, int targetNode) {
    NodeRecord source = records[sourceNode];
    NodeRecord target = records[targetNode];
    int sourceCount = source.load.clientCount();
    int targetCount = target.load.clientCount() + 1;
    if (sourceCount == 0 || !target.hasLoad || targetCount > target.load.clientLimit()) {
      return 0;
    }
    double fraction;
    if (selector.isInLowerTier(sourceNode) != selector.isInLowerTier(targetNode)) {
      fraction = selector.isInLowerTier(sourceNode) ? localCapacityFraction : 0;
      if (exceedsKnownCapacity(sourceNode, targetNode)) {
        boolean isPoolGrowing = clockNs.getAsLong() < growthEndNs;
        fraction *= isPoolGrowing ? 0 : localCapacityFraction * localCapacityFraction;
      }
    } else {
      double sourceCost = sourceCount * (source.isRemoteReplica ? REMOTE_REPLICA_WEIGHT : 1);
      double targetCost = targetCount * (target.isRemoteReplica ? REMOTE_REPLICA_WEIGHT : 1);
      fraction = Math.max(0, 1 - BALANCE_TOLERANCE * targetCost / sourceCost) / 2;
    }
    return fraction * computeAdvertisedHeadroom(target) / BALANCE_TIME_S;
  }

  private boolean exceedsKnownCapacity(int remoteNode, int localNode) {
    double capacity = REMOTE_REPLICA_WEIGHT * records[remoteNode].load.clientCount();
    return records[localNode].load.clientCount() >= Math.max(MIN_GATEWAY_CAPACITY, capacity);
  }

  private static double computeAdvertisedHeadroom(NodeRecord record) {
    int busyPercent = record.load.busyPercent();
    double headroom = (SATURATED_PERCENT - busyPercent) / (SATURATED_PERCENT - BUSY_PERCENT);
    return Math.max(MIN_HEADROOM, Math.min(1, headroom));
  }

  /** Returns whether an event with {@code ratePerSecond} occurs in this decision interval. */
  private boolean drawMove(double ratePerSecond) {
    return ratePerSecond > 0
        && random.nextDouble() < -Math.expm1(-ratePerSecond * DECISION_INTERVAL_NS / 1e9);
  }
}
