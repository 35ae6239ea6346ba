package io.tidemark.client.internal.routing;

import io.tidemark.client.internal.transport.Connection;
import io.tidemark.client.internal.transport.Connector;
import io.tidemark.client.internal.transport.Connector.Endpoint;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A client's connections to the interchangeable nodes of one shard, or to its gateways. All of them
 * stay open, so that a move needs no handshake. Confined to the client's event loop.
 */
final class NodeSet implements LagDetector.Transport {
  private static final long SPARE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private final List<NodeLink> links = new ArrayList<>();
  private final List<Endpoint> endpoints;
  private final Queue<Endpoint> spareEndpoints;
  private final NodeSelector selector;
  private final TickClock clock;
  private final LagDetector lagDetector;
  private long nextSpareTimeNs;

  /** Each new connection exchanges its link's endpoint for the next of {@code spareEndpoints}. */
  NodeSet(
      List<Endpoint> endpoints,
      List<Endpoint> spareEndpoints,
      Connector connector,
      TickClock clock,
      Runnable onStateChange) {
    this.endpoints = new ArrayList<>(endpoints);
    this.spareEndpoints = new ArrayDeque<>(spareEndpoints);
    this.clock = clock;
    selector = new NodeSelector(endpoints.size(), new Random());
    lagDetector = new LagDetector(selector, this, clock);
    while (links.size() < endpoints.size()) {
      int node = links.size();
      links.add(
          new NodeLink(
              listener -> connector.openConnection(rotateEndpoint(node), node, listener),
              clock,
              state -> {
                selector.setState(node, state, clock.getTimeNs());
                onStateChange.run();
              }));
    }
  }

  private Endpoint rotateEndpoint(int node) {
    spareEndpoints.add(endpoints.get(node));
    endpoints.set(node, spareEndpoints.remove());
    return endpoints.get(node);
  }

  NodeSelector getSelector() {
    return selector;
  }

  /** Returns the connection to a node that the selector has just returned. */
  Connection getConnection(int node) {
    return links.get(node).getConnection();
  }

  @Override
  public void sendWait(int node, Token token, int timeoutMs, Connection.Exchange exchange) {
    Connection connection = getConnection(node);
    connection.sendMessage(
        new Message.WaitForToken(connection.registerExchange(exchange), token, timeoutMs));
  }

  @Override
  public boolean isSilentFor(int node, long durationNs) {
    return links.get(node).isSilentFor(durationNs);
  }

  /** Returns whether {@link NodeLink#confirmDelay} holds for every node of {@code nodeMask}. */
  boolean confirmDelay(int nodeMask, long startNs, long delayNs) {
    boolean isConfirmed = true;
    for (int mask = nodeMask; mask != 0; mask &= mask - 1) {
      isConfirmed &= links.get(Integer.numberOfTrailingZeros(mask)).confirmDelay(startNs, delayNs);
    }
    return isConfirmed;
  }

  /** Records a position that some node has served, which a lagging node must reach. */
  void recordToken(Token token) {
    lagDetector.recordToken(token);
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
  void onTick(int activeMask, boolean hasStreams) {
    for (int node = 0; node < links.size(); node++) {
      links.get(node).onTick((activeMask & (1 << node)) != 0);
    }
    selector.updateActiveNode(clock.getTimeNs());
    lagDetector.onTick(hasStreams);
    if (selector.pollExhaustion()
        && !spareEndpoints.isEmpty()
        && clock.getTimeNs() >= nextSpareTimeNs) {
      replaceIdleConnection(selector.getUsableMask() & ~activeMask);
    }
  }

  /** A spare gateway may reach a shard that the connected ones do not. */
  private void replaceIdleConnection(int idleMask) {
    for (int node = 0; node < links.size(); node++) {
      if ((idleMask & (1 << node)) != 0 && node != selector.getActiveNode()) {
        nextSpareTimeNs = clock.getTimeNs() + SPARE_INTERVAL_NS;
        getConnection(node).closeAsUnavailable("no connected gateway serves a shard");
        return;
      }
    }
  }

  void close(TidemarkException cause) {
    links.forEach(link -> link.close(cause));
  }
}
