package io.tidemark.client.internal.routing;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the nodes' visible positions where ordinary requests give no evidence. It finds that a
 * lagging node has caught up, and that a stream is idle only because its replica is frozen or
 * partitioned from the leader. Confined to the client's event loop.
 */
final class LagDetector {
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int RECOVERY_TIMEOUT_MS = 100;
  private static final int LAG_TIMEOUT_MS = 250;

  /** How much longer than two of its peer's round trips a silent node may take for a probe. */
  private static final long SILENT_NODE_MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The connections to the nodes. */
  interface Transport {
    /** Asks {@code node} to wait for {@code token}, and passes the outcome to {@code exchange}. */
    void sendWait(int node, Token token, int timeoutMs, Connection.Exchange exchange);

    /** Returns whether {@code node} has sent nothing for {@code durationNs}. */
    boolean isSilentFor(int node, long durationNs);
  }

  /** The active node lags behind {@code standbyNode} if it is silent until {@code deadlineNs}. */
  private record SilenceCheck(int activeNode, int standbyNode, long startNs, long deadlineNs) {}

  private final NodeSelector selector;
  private final Transport transport;
  private final TickClock clock;
  private @Nullable Token newestToken;
  private @Nullable SilenceCheck silenceCheck;
  private long nextRecoveryProbeNs;
  private long nextIdleProbeNs;
  private int probingMask;

  LagDetector(NodeSelector selector, Transport transport, TickClock clock) {
    this.selector = selector;
    this.transport = transport;
    this.clock = clock;
  }

  /** Records a position that some node has served. */
  void recordToken(Token token) {
    if (newestToken == null
        || token.shard() != newestToken.shard()
        || token.position() > newestToken.position()) {
      newestToken = token;
      nextIdleProbeNs = clock.getTimeNs() + PROBE_INTERVAL_NS;
    }
  }

  void onTick(boolean hasStreams) {
    long nowNs = clock.getTimeNs();
    if (silenceCheck != null && nowNs >= silenceCheck.deadlineNs()) {
      long silenceNs = Math.max(PROBE_INTERVAL_NS, nowNs - silenceCheck.startNs());
      if (transport.isSilentFor(silenceCheck.activeNode(), silenceNs)) {
        selector.markLagging(1 << silenceCheck.activeNode(), silenceCheck.standbyNode(), nowNs);
      }
      silenceCheck = null;
    }
    if (newestToken != null && nowNs >= nextRecoveryProbeNs) {
      nextRecoveryProbeNs = nowNs + PROBE_INTERVAL_NS;
      probeLaggingNodes(newestToken);
    }
    if (newestToken != null && hasStreams && nowNs >= nextIdleProbeNs) {
      nextIdleProbeNs = nowNs + PROBE_INTERVAL_NS;
      probeStandbyReplica(newestToken);
    }
  }

  private void probeLaggingNodes(Token token) {
    int laggingMask = selector.getUsableMask() & ~selector.getHealthyMask();
    for (; laggingMask != 0; laggingMask &= laggingMask - 1) {
      int node = Integer.numberOfTrailingZeros(laggingMask);
      Probe probe =
          new Probe(node, visible -> selector.clearLagging(node, clock.getTimeNs()), () -> {});
      sendProbe(token, RECOVERY_TIMEOUT_MS, probe);
    }
  }

  private void probeStandbyReplica(Token token) {
    int activeNode = selector.getActiveNode();
    if (activeNode == NodeSelector.NO_NODE) {
      return;
    }
    int standbyNode = selector.selectNode(0, 1 << activeNode);
    long startNs = clock.getTimeNs();
    Runnable markActiveNode =
        () -> selector.markLagging(1 << activeNode, standbyNode, clock.getTimeNs());
    Consumer<Token> compareActiveNode =
        standbyToken -> {
          if (standbyToken.position() > token.position()) {
            long nowNs = clock.getTimeNs();
            long deadlineNs = nowNs + 2 * (nowNs - startNs) + SILENT_NODE_MARGIN_NS;
            silenceCheck = new SilenceCheck(activeNode, standbyNode, startNs, deadlineNs);
            sendProbe(
                standbyToken, LAG_TIMEOUT_MS, new Probe(activeNode, visible -> {}, markActiveNode));
          }
        };
    sendProbe(token, LAG_TIMEOUT_MS, new Probe(standbyNode, compareActiveNode, () -> {}));
  }

  private void sendProbe(Token token, int timeoutMs, Probe probe) {
    int node = probe.node;
    if (node != NodeSelector.NO_NODE
        && (selector.getUsableMask() & ~probingMask & (1 << node)) != 0) {
      probingMask |= 1 << node;
      transport.sendWait(node, token, timeoutMs, probe);
    }
  }

  /** A wait, whose result carries the node's visible position. */
  private final class Probe implements Connection.Exchange {
    private final int node;
    private final Consumer<Token> onVisible;
    private final Runnable onNotVisible;

    Probe(int node, Consumer<Token> onVisible, Runnable onNotVisible) {
      this.node = node;
      this.onVisible = onVisible;
      this.onNotVisible = onNotVisible;
    }

    @Override
    public void onFrame(Connection connection, ByteBuf frame) {
      probingMask &= ~(1 << node);
      Token visibleToken = ((Message.WaitResult) MessageCodec.readMessage(frame)).token();
      recordToken(visibleToken);
      onVisible.accept(visibleToken);
    }

    @Override
    public void onFailure(Connection connection, TidemarkException error) {
      probingMask &= ~(1 << node);
      if (error.getCode() != ErrorCode.OVERLOADED) {
        onNotVisible.run();
      }
    }
  }
}
