package io.tidemark.client;

import io.netty.channel.EventLoop;
import io.tidemark.client.internal.routing.GatewayPools;
import io.tidemark.client.internal.routing.PendingRequests;
import io.tidemark.client.internal.routing.Router;
import io.tidemark.client.internal.routing.Server;
import io.tidemark.client.internal.routing.TickClock;
import io.tidemark.client.internal.transport.Connector;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.TaskGuard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's routers, which follow the topology: one for each shard's nodes, and one for each pool
 * of gateways. Thread-safe, except for the methods that name the client's event loop.
 */
final class ShardRoutes {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardRoutes.class);

  /**
   * The way to one shard.
   *
   * @param router of the shard's nodes; it passes events and reads to the shard's gateways
   * @param pendingRequests per shard, so that a stalled shard cannot exhaust a gateway connection's
   *     limit
   */
  record Route(Router router, PendingRequests pendingRequests) {}

  private final ClientConfig seeds;
  private final @Nullable String zone;
  private final Connector connector;
  private final EventLoop eventLoop;
  private final TickClock clock;
  private final ClientOptions options;
  private final TopologyWatcher watcher;
  private final GatewayPools pools;
  private final PoolSelection poolSelection;
  private final List<Router> routers = new ArrayList<>();
  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final List<IntConsumer> shardListeners = new CopyOnWriteArrayList<>();
  private volatile ClientConfig config;
  private volatile ClientTopology topology = ClientTopology.EMPTY;
  private int initialShardCount;
  private boolean isClosed;

  ShardRoutes(ClientConfig seeds, Connector connector, TickClock clock, ClientOptions options) {
    this.seeds = seeds;
    this.connector = connector;
    this.clock = clock;
    this.options = options;
    eventLoop = connector.getEventLoop();
    zone = seeds.resolveZone();
    config = seeds;
    watcher = new TopologyWatcher(seeds, connector, clock, this::applyTopology);
    connector.setObserver(watcher);
    pools = new GatewayPools(this::createPoolRouter, clock, zone);
    poolSelection = new PoolSelection(seeds, options);
    seeds.shards().forEach(this::addRoute);
    pools.setGateways(poolSelection::selectPool);
    watcher.awaitFirstAnswer().thenRun(this::applyGateways);
  }

  int getShardCount() {
    return routes.size();
  }

  /** Returns the number of shards in the client's own configuration. */
  int getSeedShardCount() {
    return seeds.shards().size();
  }

  /** Returns the client's configuration with the current addresses. */
  ClientConfig getConfig() {
    return config;
  }

  ClientTopology getTopology() {
    return topology;
  }

  ClientTraffic getTraffic() {
    long crossZoneBytes = connector.countBytes(/* isCrossZone= */ true);
    return new ClientTraffic(
        crossZoneBytes + connector.countBytes(/* isCrossZone= */ false), crossZoneBytes);
  }

  /** Returns the route of {@code shard}, or throws a {@link TidemarkException}. */
  Route getRoute(int shard) {
    ClientConfig.checkShard(shard, routes.size());
    return routes.get(shard);
  }

  /** Completes normally once a server has confirmed the shards, or none has for some seconds. */
  CompletableFuture<Void> discoverShards() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    try {
      eventLoop.execute(
          () -> {
            if (isClosed) {
              result.complete(null);
            } else {
              watcher.discoverTopology().thenRun(() -> result.complete(null));
            }
          });
    } catch (RejectedExecutionException e) {
      result.complete(null);
    }
    return result;
  }

  /** Returns {@link TopologyWatcher#awaitFetch}. Call it on the event loop. */
  CompletableFuture<Void> awaitFetch() {
    return watcher.awaitFetch();
  }

  /** Returns whether the client's first topology had {@code shard}. Call it on the event loop. */
  boolean isInitialShard(int shard) {
    return shard < initialShardCount;
  }

  /**
   * Passes each present and future shard from {@code firstShard} on to {@code listener}, on the
   * event loop, until {@code end} completes.
   */
  void followShards(int firstShard, IntConsumer listener, CompletableFuture<?> end) {
    try {
      eventLoop.execute(
          () -> {
            shardListeners.add(listener);
            end.thenRun(() -> shardListeners.remove(listener));
            for (int shard = firstShard; shard < routes.size(); shard++) {
              listener.accept(shard);
            }
          });
    } catch (RejectedExecutionException e) {
      LOGGER.debug("The client's event loop has stopped, so it discovers no shard", e);
    }
  }

  /** Call it on the event loop. */
  void onTick() {
    TaskGuard.forEachGuarded(routers, Router::onTick);
    pools.onTick();
    watcher.onTick();
  }

  /** Call it on the event loop. */
  void close() {
    isClosed = true;
    routers.forEach(Router::close);
    pools.close();
    watcher.close();
  }

  private void applyTopology(ClientTopology newTopology) {
    ClientConfig previous = config;
    topology = newTopology;
    config = seeds.withDiscoveredShards(newTopology.shards());
    if (initialShardCount == 0) {
      initialShardCount = config.shards().size();
    }
    int previousShardCount = routes.size();
    for (ClientConfig.Shard shard : config.shards()) {
      if (shard.shard() == routes.size()) {
        LOGGER.info("Discovered shard {}", shard.shard());
        addRoute(shard);
      } else if (!shard.equals(previous.shards().get(shard.shard()))) {
        LOGGER.info(
            "The nodes of shard {} are now at {}",
            shard.shard(),
            shard.nodes().stream().map(ClientConfig.Node::address).toList());
        routes.get(shard.shard()).router().setServers(listServers(shard), zone);
      }
    }
    applyGateways();
    IntStream.range(previousShardCount, routes.size())
        .forEach(shard -> shardListeners.forEach(listener -> listener.accept(shard)));
  }

  private void applyGateways() {
    poolSelection.setRegisteredGateways(topology.gateways());
    pools.setGateways(poolSelection::selectPool);
  }

  private void addRoute(ClientConfig.Shard shard) {
    Router router = new Router(connector, clock, options.hedgeDelay());
    router.setLocalReplicaFirst(options.localReplicaFirst());
    router.setServers(listServers(shard), zone);
    routers.add(router);
    pools.addShard(router);
    routes.add(new Route(router, new PendingRequests(options.maxPendingRequests())));
  }

  private Router createPoolRouter() {
    Router router = new Router(connector, clock, options.hedgeDelay());
    router.setRedundantStreams(options.redundantStreams());
    return router;
  }

  private static List<Server> listServers(ClientConfig.Shard shard) {
    return shard.nodes().stream()
        .map(
            node ->
                new Server(
                    node.id(), node.address(), node.usesTls(), node.zone(), Server.Kind.NODE))
        .toList();
  }
}
