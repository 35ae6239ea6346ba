package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the active node against a standby, one round at a time. A round asks the standby for the
 * newest position that the active node has sent, and then the active node for the position in the
 * standby's response. So each duration includes the node's lag behind the other, its pauses and its
 * link, and no clocks are compared. A node has at most one probe in flight. Not thread-safe.
 */
final class ProbeRound {
  /** After this time a step takes the probe's age as its delay, and the round continues. */
  private static final long STEP_TIMEOUT_NS = MILLISECONDS.toNanos(Message.Probe.TIMEOUT_MS + 50);

  /** An active node that sends nothing for this long lags, if the standby has newer events. */
  private static final long MAX_SILENCE_NS = MILLISECONDS.toNanos(300);

  /** How much longer than two of the standby's delays a silent node may take for a probe. */
  private static final long SILENCE_MARGIN_NS = MILLISECONDS.toNanos(50);

  /** Receives a round's outcomes. */
  interface Listener {
    /**
     * Returns whether the last samples have shown {@code node} to be slower than the active node.
     */
    boolean isAvoided(int node);

    void onLoad(int node, Message.Load load);

    void onSample(int standbyNode, DelayComparison.Sample sample);

    /** Reports that {@code node} did not deliver a position that {@code servingNode} has. */
    void onLag(int node, int servingNode);
  }

  private enum Step {
    NONE,
    /** Asks the active node for its position, which the client's own traffic does not show. */
    POSITION,
    STANDBY,
    ACTIVE
  }

  /** One node's latest probe. */
  private static final class Probe {
    boolean isInFlight;
    long sendNs;
    long lastReceiveNs;
    long maxSilenceNs;
    long lastDelayNs;

    /** A node that has shown a position beyond this node's, or NO_NODE. */
    int aheadNode = NodeSelector.NO_NODE;

    long silenceDeadlineNs;

    long computeMaxSilenceNs(long nowNs) {
      return Math.max(maxSilenceNs, nowNs - Math.max(sendNs, lastReceiveNs));
    }
  }

  private final ProbeTransport transport;
  private final LongSupplier clockNs;
  private final Listener listener;
  private final Probe[] probes = new Probe[NodeSelector.MAX_NODE_COUNT];
  private Step step = Step.NONE;
  private int activeNode = NodeSelector.NO_NODE;
  private int standbyNode;
  private boolean hasStreams;
  private boolean isLagCheck;
  private Token token = Token.endOf(0, 0, 0);
  private long standbyDelayNs;

  /** The active node's position in its last response, or null. */
  private @Nullable Token activeToken;

  ProbeRound(ProbeTransport transport, LongSupplier clockNs, Listener listener) {
    this.transport = transport;
    this.clockNs = clockNs;
    this.listener = listener;
    for (int node = 0; node < probes.length; node++) {
      probes[node] = new Probe();
    }
  }

  boolean isRunning() {
    return step != Step.NONE;
  }

  /** Ends the round without a sample; later rounds measure {@code node}. */
  void setActiveNode(int node) {
    step = Step.NONE;
    activeNode = node;
    activeToken = null;
  }

  /** Ends a round that needs a node outside {@code usableMask}. */
  void retainNodes(int usableMask) {
    if (isRunning() && (usableMask & (1 << standbyNode)) == 0) {
      step = Step.NONE;
    }
  }

  /**
   * Starts a round.
   *
   * @param trafficToken the latest position in the client's events or results
   * @param isLagCheck if true, the round yields no sample, and probes the active node only if the
   *     standby is ahead of it
   */
  void start(int standbyNode, Token trafficToken, boolean hasStreams, boolean isLagCheck) {
    this.standbyNode = standbyNode;
    this.hasStreams = hasStreams;
    this.isLagCheck = isLagCheck;
    Token probedToken = activeToken;
    boolean isClientBehind =
        probedToken != null
            && probedToken.shard() == trafficToken.shard()
            && probedToken.historyId() == trafficToken.historyId()
            && probedToken.position() > trafficToken.position();
    token = probedToken != null && isClientBehind ? probedToken : trafficToken;
    startStep(!isLagCheck && (isClientBehind || !hasStreams) ? Step.POSITION : Step.STANDBY);
  }

  void recordBytes(int node) {
    Probe probe = probes[node];
    long nowNs = clockNs.getAsLong();
    probe.maxSilenceNs = probe.computeMaxSilenceNs(nowNs);
    probe.lastReceiveNs = nowNs;
  }

  /** Applies the timeouts. */
  void onTick(long nowNs) {
    if (isRunning()) {
      Probe probe = probes[getStepNode()];
      if (nowNs - probe.sendNs >= STEP_TIMEOUT_NS) {
        probe.lastDelayNs = nowNs - probe.sendNs;
        finishStep(probe.lastDelayNs, probe.computeMaxSilenceNs(nowNs), token.position());
      }
    }
    if (activeNode != NodeSelector.NO_NODE) {
      Probe probe = probes[activeNode];
      if (nowNs >= probe.silenceDeadlineNs && nowNs - probe.lastReceiveNs >= MAX_SILENCE_NS) {
        reportLag(activeNode, probe);
      }
    }
  }

  private int getStepNode() {
    return step == Step.STANDBY ? standbyNode : activeNode;
  }

  private void startStep(Step nextStep) {
    step = nextStep;
    int node = getStepNode();
    Probe probe = probes[node];
    if (!probe.isInFlight) {
      probe.isInFlight = true;
      probe.sendNs = clockNs.getAsLong();
      probe.maxSilenceNs = 0;
      Token requested = token;
      int lastDelayUs = (int) Math.min(Integer.MAX_VALUE, NANOSECONDS.toMicros(probe.lastDelayNs));
      var report =
          new Message.ClientReport(
              node == activeNode && !hasStreams, listener.isAvoided(node), lastDelayUs);
      transport.sendProbe(node, requested, report, result -> handleResult(node, requested, result));
    }
  }

  private void handleResult(int node, Token requested, ProbeTransport.@Nullable Result result) {
    Probe probe = probes[node];
    probe.isInFlight = false;
    if (result != null && result.position() < requested.position()) {
      reportLag(node, probe);
    }
    probe.aheadNode = NodeSelector.NO_NODE;
    boolean isAwaited = isRunning() && getStepNode() == node;
    if (result == null) {
      step = isAwaited ? Step.NONE : step;
      return;
    }
    probe.lastDelayNs = clockNs.getAsLong() - probe.sendNs;
    if (result.load() != null) {
      listener.onLoad(node, result.load());
    }
    if (node == activeNode) {
      activeToken = Token.endOf(requested.historyId(), requested.shard(), result.position());
    }
    if (isAwaited) {
      long stallNs = Math.min(probe.lastDelayNs, Math.max(probe.maxSilenceNs, result.waitNs()));
      finishStep(
          probe.lastDelayNs, stallNs, requested.shard() == token.shard() ? result.position() : 0);
    }
  }

  private void finishStep(long delayNs, long stallNs, long position) {
    boolean isAhead = position > token.position();
    if (isAhead) {
      token = Token.endOf(token.historyId(), token.shard(), position);
    }
    if (step == Step.POSITION) {
      startStep(Step.STANDBY);
    } else if (step == Step.STANDBY && (isAhead || !isLagCheck)) {
      standbyDelayNs = delayNs;
      startStep(Step.ACTIVE);
      Probe probe = probes[activeNode];
      if (isAhead && probe.aheadNode == NodeSelector.NO_NODE) {
        probe.aheadNode = standbyNode;
        probe.silenceDeadlineNs = clockNs.getAsLong() + 2 * delayNs + SILENCE_MARGIN_NS;
      }
    } else {
      step = Step.NONE;
      if (!isLagCheck) {
        listener.onSample(
            standbyNode, new DelayComparison.Sample(standbyDelayNs, delayNs, stallNs));
      }
    }
  }

  private void reportLag(int node, Probe probe) {
    int aheadNode = probe.aheadNode;
    if (aheadNode != NodeSelector.NO_NODE) {
      probe.aheadNode = NodeSelector.NO_NODE;
      listener.onLag(node, aheadNode);
    }
  }
}
