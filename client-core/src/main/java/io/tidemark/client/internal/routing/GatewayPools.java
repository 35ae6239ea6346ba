package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.task.TaskGuard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's routers of gateways: one for each set of shards that have the same gateways. See
 * journal/decisions/gateway-pools.md. Confined to the client's event loop after the first {@link
 * #setGateways}.
 */
public final class GatewayPools {
  /** How long shards wait for the first topology before they use their nodes. */
  private static final long HOLD_TIMEOUT_NS = SECONDS.toNanos(2);

  /** The shards whose nodes are asked for it. Two, so that no shard depends on another. */
  private static final int SEED_SHARD_COUNT = 2;

  /** How the client knows a shard's gateways. */
  public enum Mode {
    /** From its configuration. They alone serve. */
    LISTED(false),

    /** From its configuration. The nodes serve while no gateway does. */
    LISTED_WITH_FALLBACK(true),

    /**
     * From the topology. The nodes serve while no gateway does or accepts the client, and what
     * exceeds a gateway's limits.
     */
    DISCOVERED(true),

    /** Not yet. Events and reads wait, so that a new client does not connect to every node. */
    UNKNOWN(false);

    final boolean hasFallback;

    Mode(boolean hasFallback) {
      this.hasFallback = hasFallback;
    }
  }

  /** The gateways of one shard. Immutable. */
  public record Pool(List<Server> gateways, Mode mode) {
    /** The pool of a shard before the first topology. */
    public static final Pool UNKNOWN = new Pool(List.of(), Mode.UNKNOWN);
  }

  private final Supplier<Router> routerFactory;
  private final TickClock clock;
  private final @Nullable String zone;
  private final List<ShardRoute> routes = new ArrayList<>();
  private final List<Router> seedRouters = new ArrayList<>();
  private List<Router> routers = List.of();
  private boolean isHolding;
  private long holdEndNs;

  public GatewayPools(Supplier<Router> routerFactory, TickClock clock, @Nullable String zone) {
    this.routerFactory = routerFactory;
    this.clock = clock;
    this.zone = zone;
  }

  /** Makes the router of the next shard's nodes pass events and reads to that shard's pool. */
  public void addShard(Router nodeRouter) {
    var route = new ShardRoute(routes.size(), nodeRouter, clock, this::recordFirstUse);
    nodeRouter.setRoute(route);
    routes.add(route);
  }

  /** Applies each shard's pool. A shard keeps its router unless a lower shard has taken it. */
  public void setGateways(IntFunction<Pool> poolsByShard) {
    Map<Pool, Router> routersByPool = new HashMap<>();
    isHolding = false;
    for (int shard = 0; shard < routes.size(); shard++) {
      ShardRoute route = routes.get(shard);
      Pool pool = poolsByShard.apply(shard);
      isHolding |= pool.mode() == Mode.UNKNOWN;
      Router router = routersByPool.get(pool);
      if (router == null && (pool.mode() == Mode.UNKNOWN || !pool.gateways().isEmpty())) {
        router = route.getPool();
        if (router == null || routersByPool.containsValue(router)) {
          router = routerFactory.get();
        }
        router.nodes.setNodeFallback(
            pool.mode() == Mode.DISCOVERED ? number -> routes.get(number).nodeRouter : null);
        router.setServers(pool.gateways(), zone);
        routersByPool.put(pool, router);
      }
      route.setPool(router, pool.mode());
    }
    List<Router> previousRouters = routers;
    routers = List.copyOf(routersByPool.values());
    previousRouters.stream().filter(router -> !routers.contains(router)).forEach(Router::close);
  }

  public void onTick() {
    if (isHolding && !seedRouters.isEmpty() && !isTopologyExpected()) {
      setGateways(shard -> new Pool(List.of(), Mode.DISCOVERED));
    }
    if (!routers.isEmpty()) {
      TaskGuard.forEachGuarded(routes, ShardRoute::onTick);
      TaskGuard.forEachGuarded(routers, Router::onTick);
    }
  }

  public void close() {
    routers.forEach(Router::close);
  }

  private void recordFirstUse(ShardRoute route) {
    if (isHolding && seedRouters.size() < SEED_SHARD_COUNT) {
      holdEndNs = clock.getTimeNs() + HOLD_TIMEOUT_NS;
      seedRouters.add(route.nodeRouter);
      route.nodeRouter.connectOnce();
    }
  }

  private boolean isTopologyExpected() {
    return clock.getTimeNs() < holdEndNs
        && seedRouters.stream()
            .map(router -> router.nodes.getSelector())
            .anyMatch(
                selector -> selector.hasPendingFirstConnect() || selector.getUsableMask() != 0);
  }
}
