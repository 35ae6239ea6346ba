package io.tidemark.client;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.Connector.Endpoint;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A client's connections to the interchangeable nodes of one shard, or to its gateways. All of them
 * stay open, so that a move needs no handshake. Confined to the client's event loop.
 */
final class NodeSet {
  private static final int PROBE_TIMEOUT_MS = 100;
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final List<NodeLink> links = new ArrayList<>();
  private final NodeSelector selector;
  private final TickClock clock;
  private final Probe probe = new Probe();
  private @Nullable Token newestToken;
  private long nextProbeNs;
  private int probingMask;

  NodeSet(List<Endpoint> endpoints, Connector connector, TickClock clock, Runnable onStateChange) {
    this.clock = clock;
    selector = new NodeSelector(endpoints.size(), new Random());
    for (Endpoint endpoint : endpoints) {
      int node = links.size();
      links.add(
          new NodeLink(
              listener -> connector.openConnection(endpoint, node, listener),
              clock,
              state -> {
                selector.setState(node, state, clock.getTimeNs());
                onStateChange.run();
              }));
    }
  }

  NodeSelector getSelector() {
    return selector;
  }

  /** Returns the connection to a node that the selector has just returned. */
  Connection getConnection(int node) {
    return links.get(node).getConnection();
  }

  /** Records a position that some node has served, which a lagging node must reach. */
  void recordToken(Token token) {
    if (newestToken == null
        || token.shard() != newestToken.shard()
        || token.position() > newestToken.position()) {
      newestToken = token;
    }
  }

  void markLagging(int nodeMask, int servingNode) {
    if (nodeMask != 0) {
      selector.markLagging(nodeMask, servingNode, clock.getTimeNs());
    }
  }

  /** Returns a current connection error, a non-retryable one if there is any, or null. */
  @Nullable TidemarkException findConnectionError() {
    TidemarkException result = null;
    for (NodeLink link : links) {
      if (link.getLastError() != null && (result == null || result.isRetryable())) {
        result = link.getLastError();
      }
    }
    return result;
  }

  /** Returns the error with which a node rejected this client, if no other node accepts it. */
  @Nullable TidemarkException findRejection() {
    if (selector.getUsableMask() != 0 || selector.hasPendingFirstConnect()) {
      return null;
    }
    TidemarkException error = findConnectionError();
    return error == null || error.isRetryable() ? null : error;
  }

  /** Maintains the connections; the nodes of {@code activeMask} owe this client a response. */
  void onTick(int activeMask) {
    for (int node = 0; node < links.size(); node++) {
      links.get(node).onTick((activeMask & (1 << node)) != 0);
    }
    selector.updateActiveNode(clock.getTimeNs());
    if (clock.getTimeNs() >= nextProbeNs && newestToken != null) {
      nextProbeNs = clock.getTimeNs() + PROBE_INTERVAL_NS;
      probeLaggingNodes(newestToken);
    }
  }

  void close(TidemarkException cause) {
    links.forEach(link -> link.close(cause));
  }

  private void probeLaggingNodes(Token token) {
    int candidateMask = selector.getUsableMask() & ~probingMask;
    for (int node = 0; node < links.size(); node++) {
      if (selector.isLagging(node) && (candidateMask & (1 << node)) != 0) {
        probingMask |= 1 << node;
        Connection connection = getConnection(node);
        int id = connection.registerExchange(probe);
        connection.sendMessage(new Message.WaitForToken(id, token, PROBE_TIMEOUT_MS));
      }
    }
  }

  /** A wait whose success shows that a lagging node has caught up. */
  private final class Probe implements Connection.Exchange {
    @Override
    public void onFrame(Connection connection, ByteBuf frame) {
      probingMask &= ~(1 << connection.getNode());
      selector.clearLagging(connection.getNode(), clock.getTimeNs());
    }

    @Override
    public void onFailure(Connection connection, TidemarkException error) {
      probingMask &= ~(1 << connection.getNode());
    }
  }
}
