package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.client.internal.routing.NodeSelector.NodeState;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.client.internal.transport.Connector;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A client's connections to the interchangeable nodes of one shard, or to some gateways of a pool.
 * All of them stay open, so that a move needs no handshake. Confined to the client's event loop.
 */
final class NodeSet {
  /** How long a node's first connection may take after another node is ready to serve. */
  private static final long FIRST_CONNECT_GRACE_NS = MILLISECONDS.toNanos(500);

  /** The least interval between two replacements of a gateway that cannot serve. */
  private static final long REPLACEMENT_INTERVAL_NS = SECONDS.toNanos(2);

  /** Slightly above the longest tick, so that probes do not measure the client's own delays. */
  private static final long MAX_PROBE_CLOCK_STEP_NS = MILLISECONDS.toNanos(12);

  private final @Nullable NodeLink[] links = new NodeLink[NodeSelector.MAX_NODE_COUNT];
  private final Random random = new Random();
  private final ServerPool pool = new ServerPool(random);
  private final NodeSelector selector = new NodeSelector(random);
  private final TickClock probeClock = new TickClock(MAX_PROBE_CLOCK_STEP_NS, System.nanoTime());
  private final NodeHealth health;
  private final GatewayRotation rotation;
  private final StandbyPolicy standbyPolicy;
  private final Connector connector;
  private final TickClock clock;
  private final Runnable onStateChange;

  /** The shards whose newest events came from the second node. */
  private final BitSet shardsLedBySecondNode = new BitSet();

  private int linkMask;

  /** The links whose next connection goes to the server that the pool has just assigned. */
  private int newLinkMask;

  private long firstConnectWaitStartNs;
  private long nextReplacementNs;
  private boolean isLocalReplicaFirst;
  private @Nullable IntFunction<Router> nodeRouters;

  NodeSet(Connector connector, TickClock clock, Runnable onStateChange) {
    this.connector = connector;
    this.clock = clock;
    this.onStateChange = onStateChange;
    standbyPolicy = new StandbyPolicy(clock, onStateChange);
    health =
        new NodeHealth(
            selector,
            new ConnectionProbeTransport(this::getConnection),
            () -> probeClock.interpolateTimeNs(System.nanoTime()),
            random);
    rotation = new GatewayRotation(pool, selector, health, random, clock.getTimeNs());
  }

  /** Replaces the servers. Unchanged ones keep their connections. */
  void setServers(List<Server> servers, @Nullable String clientZone) {
    int removedMask = pool.setServers(servers, clientZone);
    health.setLocalCapacityFraction(pool.computeLocalCapacityFraction());
    selector.setStartsInLowerTier(pool.drawRemoteStart());
    int addedMask = pool.assignSpares(clock.getTimeNs());
    NodeLink[] previousLinks = links.clone();
    linkMask = (linkMask & ~removedMask) | addedMask;
    newLinkMask |= addedMask;
    for (int node = 0; node < links.length; node++) {
      if ((linkMask & (1 << node)) != 0) {
        applyZone(node);
      }
      if ((addedMask & (1 << node)) != 0) {
        links[node] = createLink(node);
        selector.setState(node, NodeState.FIRST_CONNECT);
        selector.clearLagging(node);
        firstConnectWaitStartNs = clock.getTimeNs();
      } else if ((removedMask & (1 << node)) != 0) {
        links[node] = null;
        selector.setState(node, NodeState.UNUSABLE);
      }
    }
    health.followSelector();
    // Last, because the failed exchanges select their next node at once.
    for (int mask = removedMask; mask != 0; mask &= mask - 1) {
      previousLinks[Integer.numberOfTrailingZeros(mask)].close(
          TidemarkException.of(ErrorCode.UNAVAILABLE, "the server has left the topology"));
    }
    onStateChange.run();
  }

  /**
   * Sets each shard's router of nodes, which decides on what these gateways reject or find too
   * large, or null if that fails.
   */
  void setNodeFallback(@Nullable IntFunction<Router> routers) {
    nodeRouters = routers;
  }

  boolean hasGateways() {
    return pool.hasGateways();
  }

  boolean hasNodeFallback() {
    return nodeRouters != null;
  }

  /** Returns whether the nodes may serve what has failed here with {@code error}. */
  boolean exceedsGatewayLimit(TidemarkException error) {
    return hasNodeFallback() && error.getCode() == ErrorCode.REQUEST_TOO_LARGE;
  }

  /** Returns the connected router of the nodes of {@code shard}; see {@link #hasNodeFallback}. */
  Router connectNodeRouter(int shard) {
    Router router = Objects.requireNonNull(nodeRouters).apply(shard);
    router.connectOnce();
    return router;
  }

  void setLocalReplicaFirst(boolean value) {
    isLocalReplicaFirst = value;
  }

  long countPreferredServers() {
    return pool.countPreferredServers();
  }

  NodeSelector getSelector() {
    return selector;
  }

  NodeHealth getHealth() {
    return health;
  }

  StandbyPolicy getStandbyPolicy() {
    return standbyPolicy;
  }

  /** Call it before the tick of the streams. */
  void updateStandby() {
    standbyPolicy.onTick(selector.getActiveNode(), selector.getSecondNode());
    health.setSecondNodeIdle(standbyPolicy.isBusy());
  }

  /** Returns the primary, or null. */
  @Nullable Server findPrimary() {
    int node = selector.getPrimaryNode();
    return node == NodeSelector.NO_NODE ? null : pool.getMember(node).server;
  }

  /** Returns the connection to a node that the selector has just returned. */
  Connection getConnection(int node) {
    return getLink(node).getConnection();
  }

  /** Records the node from which the newest events of {@code shard} came. */
  void recordEventSource(int shard, int node) {
    shardsLedBySecondNode.set(shard, node == selector.getSecondNode());
  }

  boolean isLedBySecondNode(int shard) {
    return shardsLedBySecondNode.get(shard);
  }

  /** Returns whether {@link NodeLink#confirmDelay} holds for every node of {@code nodeMask}. */
  boolean confirmDelay(int nodeMask, long startNs, long delayNs) {
    boolean isConfirmed = true;
    for (int mask = nodeMask & linkMask; mask != 0; mask &= mask - 1) {
      isConfirmed &= getLink(Integer.numberOfTrailingZeros(mask)).confirmDelay(startNs, delayNs);
    }
    return isConfirmed;
  }

  /** Returns a current connection error, a non-retryable one if there is any, or null. */
  @Nullable TidemarkException findConnectionError() {
    TidemarkException result = null;
    for (NodeLink link : links) {
      if (link != null && link.getLastError() != null && (result == null || result.isRetryable())) {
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

  /**
   * Maintains the connections.
   *
   * @param activeMask the nodes that owe this client a response
   * @param readWaitNs the age of the oldest unanswered read
   */
  void onTick(int activeMask, boolean hasStreams, long readWaitNs) {
    health.recordLateness(probeClock.advanceTime(System.nanoTime()));
    for (int mask = linkMask; mask != 0; mask &= mask - 1) {
      int node = Integer.numberOfTrailingZeros(mask);
      getLink(node).onTick((activeMask & (1 << node)) != 0);
    }
    expireFirstConnects();
    health.onTick(hasStreams, readWaitNs);
    if (pool.hasSpares() && clock.getTimeNs() >= nextReplacementNs) {
      replaceGateway(activeMask, health.hasTraffic(hasStreams));
    }
  }

  void close(TidemarkException cause) {
    for (NodeLink link : links) {
      if (link != null) {
        link.close(cause);
      }
    }
  }

  private NodeLink getLink(int node) {
    return Objects.requireNonNull(links[node]);
  }

  private NodeLink createLink(int node) {
    return new NodeLink(
        listener -> openConnection(node, listener),
        clock,
        () -> health.recordBytes(node),
        (link, state) -> {
          if (links[node] == link) {
            setState(node, state);
          }
        });
  }

  private void setState(int node, NodeState state) {
    selector.setState(node, state);
    health.followSelector();
    onStateChange.run();
  }

  private Connection openConnection(int node, Connection.Listener listener) {
    if ((newLinkMask & (1 << node)) == 0) {
      pool.replaceServer(node, clock.getTimeNs());
    }
    newLinkMask &= ~(1 << node);
    ServerPool.Member member = pool.getMember(node);
    health.resetNode(node);
    applyZone(node);
    var endpoint = new Connector.Endpoint(member.server.address(), member.server.usesTls());
    Connection connection =
        connector.openConnection(endpoint, node, listener, pool.isRemote(member));
    if (member.server.kind() == Server.Kind.NODE) {
      connection.setExpectedNodeId(member.server.id());
    }
    return connection;
  }

  private void applyZone(int node) {
    ServerPool.Member member = pool.getMember(node);
    boolean isGateway = member.server.kind() == Server.Kind.GATEWAY;
    selector.setLowerTier(node, isGateway && pool.isRemote(member));
    health.setRemoteReplica(node, !isGateway && pool.isRemote(member));
    if (isLocalReplicaFirst && pool.isLocal(member)) {
      selector.preferNode(node);
    }
  }

  private void expireFirstConnects() {
    int pendingMask = selector.getFirstConnectMask();
    if (pendingMask == 0 || selector.getUsableMask() == 0) {
      firstConnectWaitStartNs = clock.getTimeNs();
    } else if (clock.getTimeNs() - firstConnectWaitStartNs >= FIRST_CONNECT_GRACE_NS) {
      for (; pendingMask != 0; pendingMask &= pendingMask - 1) {
        setState(Integer.numberOfTrailingZeros(pendingMask), NodeState.UNUSABLE);
      }
    }
  }

  /** Closes at most one connection that is not in use, so that its link continues with a spare. */
  private void replaceGateway(int activeMask, boolean hasTraffic) {
    long nowNs = clock.getTimeNs();
    int idleMask = linkMask & ~activeMask & ~selector.getNodesInUseMask();
    int standbyMask = idleMask & selector.getUsableMask();
    if (selector.pollExhaustion() && standbyMask != 0) {
      closeRandomLink(standbyMask, "no connected gateway serves a shard");
      return;
    }
    int silentMask = linkMask & ~selector.getUsableMask() & ~selector.getFirstConnectMask();
    for (int mask = silentMask; mask != 0; mask &= mask - 1) {
      int node = Integer.numberOfTrailingZeros(mask);
      silentMask &= getLink(node).isUnresponsive() ? -1 : ~(1 << node);
    }
    if (silentMask != 0) {
      closeRandomLink(silentMask, "no response");
    } else if (hasTraffic && standbyMask != 0) {
      int node = rotation.selectNode(standbyMask, nowNs);
      if (node != NodeSelector.NO_NODE) {
        getLink(node).replaceConnection();
      }
    }
  }

  private void closeRandomLink(int nodeMask, String reason) {
    nextReplacementNs = clock.getTimeNs() + REPLACEMENT_INTERVAL_NS;
    getConnection(rotation.drawNode(nodeMask)).closeAsUnavailable(reason);
  }
}
