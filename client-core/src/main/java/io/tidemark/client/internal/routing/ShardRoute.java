package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.client.internal.routing.GatewayPools.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a pool of gateways or the nodes serve one shard, and moves its streams and
 * requests between their routers. Confined to the client's event loop.
 */
final class ShardRoute {
  /** How long the gateways must fail, while the client tries the spares, before the nodes serve. */
  private static final long FALLBACK_DELAY_NS = SECONDS.toNanos(2);

  // Clients leave the nodes at random times, so that the first gateway does not get all at once.
  private static final long MIN_RETURN_DELAY_NS = SECONDS.toNanos(2);
  private static final long MAX_RETURN_DELAY_NS = SECONDS.toNanos(10);

  /** How many of a replica's clients an idle gateway takes per return delay. */
  private static final double RETURN_COUNT_PER_GATEWAY = 3;

  private static final long NO_FAILURE = Long.MAX_VALUE;

  final Router nodeRouter;
  private final int shard;
  private final TickClock clock;
  private final Consumer<ShardRoute> firstUseListener;
  private final List<ShardStream> streams = new ArrayList<>();
  private @Nullable Router pool;
  private Mode mode = Mode.DISCOVERED;
  private volatile Router target;
  private boolean isUsed;
  private boolean hasPoolServed;
  private long failureStartNs = NO_FAILURE;
  private long returnNs;

  ShardRoute(int shard, Router nodeRouter, TickClock clock, Consumer<ShardRoute> firstUseListener) {
    this.shard = shard;
    this.nodeRouter = nodeRouter;
    this.clock = clock;
    this.firstUseListener = firstUseListener;
    target = nodeRouter;
  }

  /** Returns the router that serves the shard now. Thread-safe. */
  Router getTarget() {
    return target;
  }

  @Nullable Router getPool() {
    return pool;
  }

  /** Sets the shard's gateways. A shard that the nodes are serving moves after a random delay. */
  void setPool(@Nullable Router newPool, Mode newMode) {
    mode = newMode;
    if (newPool == pool) {
      return;
    }
    pool = newPool;
    hasPoolServed = false;
    failureStartNs = NO_FAILURE;
    if (newPool != null && isUsed && target == nodeRouter && mode.hasFallback) {
      postponeReturn();
    } else {
      moveTo(newPool == null ? nodeRouter : newPool);
    }
  }

  /** Returns the router for {@code request}. */
  Router selectRouter(Request<?> request) {
    return isForNodes(request) ? nodeRouter : useTarget();
  }

  void addStream(ShardStream stream) {
    streams.add(stream);
    useTarget().adoptStream(stream);
  }

  void removeStream(ShardStream stream) {
    streams.remove(stream);
    target.streams.remove(stream);
  }

  void onTick() {
    Router gateways = pool;
    if (gateways == null || !isUsed || !mode.hasFallback) {
      return;
    }
    if (target == gateways) {
      checkPool(gateways);
      return;
    }
    gateways.connectOnce();
    if (!gateways.hasActiveServer() || shouldCatchUpOnReplicas()) {
      postponeReturn();
    } else if (clock.getTimeNs() >= returnNs) {
      if (ThreadLocalRandom.current().nextDouble() < computeReturnProbability(gateways.nodes)) {
        moveTo(gateways);
      } else {
        requestLoads(gateways.nodes);
        postponeReturn();
      }
    }
  }

  /** Refreshes the inputs of {@link #computeReturnProbability} that no probe round updates. */
  private void requestLoads(NodeSet gateways) {
    gateways.getHealth().requestActiveLoad(shard);
    NodeHealth replicaHealth = nodeRouter.nodes.getHealth();
    if (!replicaHealth.hasTraffic(!streams.isEmpty())) {
      replicaHealth.requestActiveLoad(shard);
    }
  }

  private double computeReturnProbability(NodeSet gateways) {
    int replica = nodeRouter.nodes.getSelector().getActiveNode();
    if (replica == NodeSelector.NO_NODE) {
      return 1;
    }
    int clientCount = Math.max(1, nodeRouter.nodes.getHealth().getClientCount(replica));
    double capacity = RETURN_COUNT_PER_GATEWAY * gateways.countPreferredServers();
    return capacity * gateways.getHealth().computeActiveHeadroom() / clientCount;
  }

  private Router useTarget() {
    if (!isUsed) {
      isUsed = true;
      firstUseListener.accept(this);
    }
    return target;
  }

  /** A gateway only forwards a wait, and a client that has discovered it can reach the nodes. */
  private boolean isForNodes(Request<?> request) {
    return request instanceof Request.Wait
        ? mode == Mode.DISCOVERED || mode == Mode.UNKNOWN
        : request.requiresPrimary();
  }

  /**
   * A failure ends only when a gateway serves a stream or read, so that a failed return is brief.
   */
  private void checkPool(Router gateways) {
    boolean isRefused = streams.isEmpty() && gateways.dispatcher.hasRefusedCall(shard);
    boolean isServed = streams.isEmpty() && !isRefused && gateways.dispatcher.hasServedCall(shard);
    boolean needsNodes = false;
    for (ShardStream stream : streams) {
      needsNodes |= stream.needsNodes();
      isServed |= stream.isServed();
      isRefused |= stream.isRefused();
    }
    NodeSelector selector = gateways.nodes.getSelector();
    if (needsNodes || shouldCatchUpOnReplicas()) {
      fallBack();
    } else if (isServed && gateways.hasActiveServer()) {
      hasPoolServed = true;
      failureStartNs = NO_FAILURE;
    } else if (isRefused || !(gateways.hasActiveServer() || selector.hasPendingFirstConnect())) {
      failureStartNs = Math.min(failureStartNs, clock.getTimeNs());
      boolean isMerelySilent = !isRefused && selector.hasReplica(0);
      boolean isImmediate = mode == Mode.DISCOVERED && !hasPoolServed && !isMerelySilent;
      if (isImmediate || clock.getTimeNs() - failureStartNs >= FALLBACK_DELAY_NS) {
        fallBack();
      }
    }
  }

  /**
   * Behind a gateway's memory, a stream needs a relay and its reads are forwarded. That costs a
   * node as much as serving the client, and the gateway several times as much as a live stream.
   */
  private boolean shouldCatchUpOnReplicas() {
    if (streams.stream().noneMatch(ShardStream::isBehindGateways)) {
      return false;
    }
    nodeRouter.connectOnce();
    return nodeRouter.nodes.getSelector().getHealthyReplicaMask() != 0;
  }

  /** Stays on the gateways while the nodes are unreachable from this client. */
  private void fallBack() {
    nodeRouter.connectOnce();
    boolean isRejected = mode == Mode.DISCOVERED && nodeRouter.nodes.findRejection() != null;
    if (nodeRouter.hasActiveServer() || isRejected) {
      postponeReturn();
      moveTo(nodeRouter);
    }
  }

  private void postponeReturn() {
    returnNs =
        clock.getTimeNs()
            + ThreadLocalRandom.current().nextLong(MIN_RETURN_DELAY_NS, MAX_RETURN_DELAY_NS);
  }

  private void moveTo(Router newTarget) {
    Router previous = target;
    target = newTarget;
    if (previous == newTarget || !isUsed) {
      return;
    }
    newTarget.connectOnce();
    newTarget.dispatcher.clearOutcomes(shard);
    for (ShardStream stream : List.copyOf(streams)) {
      previous.streams.remove(stream);
      newTarget.adoptStream(stream);
    }
    // Serving nodes finish the requests that they have.
    if (previous != nodeRouter || !nodeRouter.hasActiveServer()) {
      previous.dispatcher.transferCalls(
          shard, request -> previous != nodeRouter || !isForNodes(request), newTarget.dispatcher);
    }
  }
}
