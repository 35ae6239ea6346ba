package io.tidemark.client;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the nodes' visible positions where ordinary requests give no evidence. It finds that a
 * lagging node has caught up, and that a stream is idle only because its replica is partitioned
 * from the leader. Confined to the client's event loop.
 */
final class LagDetector {
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int RECOVERY_TIMEOUT_MS = 100;
  private static final int LAG_TIMEOUT_MS = 250;

  private final NodeSelector selector;
  private final IntFunction<Connection> connections;
  private final TickClock clock;
  private @Nullable Token newestToken;
  private long nextRecoveryProbeNs;
  private long nextIdleProbeNs;
  private int probingMask;

  LagDetector(NodeSelector selector, IntFunction<Connection> connections, TickClock clock) {
    this.selector = selector;
    this.connections = connections;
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
      Probe probe = new Probe(visible -> selector.clearLagging(node, clock.getTimeNs()), () -> {});
      sendProbe(node, token, RECOVERY_TIMEOUT_MS, probe);
    }
  }

  private void probeStandbyReplica(Token token) {
    int activeNode = selector.getActiveNode();
    if (activeNode == NodeSelector.NO_NODE) {
      return;
    }
    int standbyNode = selector.selectNode(0, 1 << activeNode);
    Runnable markActiveNode =
        () -> selector.markLagging(1 << activeNode, standbyNode, clock.getTimeNs());
    Consumer<Token> compareActiveNode =
        standbyToken -> {
          if (standbyToken.position() > token.position()) {
            sendProbe(
                activeNode, standbyToken, LAG_TIMEOUT_MS, new Probe(visible -> {}, markActiveNode));
          }
        };
    sendProbe(standbyNode, token, LAG_TIMEOUT_MS, new Probe(compareActiveNode, () -> {}));
  }

  private void sendProbe(int node, Token token, int timeoutMs, Probe probe) {
    if (node != NodeSelector.NO_NODE
        && (selector.getUsableMask() & ~probingMask & (1 << node)) != 0) {
      probingMask |= 1 << node;
      Connection connection = connections.apply(node);
      connection.sendMessage(
          new Message.WaitForToken(connection.registerExchange(probe), token, timeoutMs));
    }
  }

  /** A wait, whose result carries the node's visible position. */
  private final class Probe implements Connection.Exchange {
    private final Consumer<Token> onVisible;
    private final Runnable onNotVisible;

    Probe(Consumer<Token> onVisible, Runnable onNotVisible) {
      this.onVisible = onVisible;
      this.onNotVisible = onNotVisible;
    }

    @Override
    public void onFrame(Connection connection, ByteBuf frame) {
      probingMask &= ~(1 << connection.getNode());
      Token visibleToken = ((Message.WaitResult) MessageCodec.readMessage(frame)).token();
      recordToken(visibleToken);
      onVisible.accept(visibleToken);
    }

    @Override
    public void onFailure(Connection connection, TidemarkException error) {
      probingMask &= ~(1 << connection.getNode());
      if (error.getCode() != ErrorCode.OVERLOADED) {
        onNotVisible.run();
      }
    }
  }
}
