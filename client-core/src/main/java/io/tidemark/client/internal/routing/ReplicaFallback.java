package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Transfers the streams and requests of a router of gateways to the shards' own routers, while no
 * gateway responds or all refuse a shard's stream. Confined to the client's event loop.
 */
final class ReplicaFallback {
  /** How long the gateways must fail, while the client tries the spares, before the nodes serve. */
  private static final long DELAY_NS = SECONDS.toNanos(2);

  // Clients return at random times, so that the first gateway does not get all of them at once.
  private static final long MIN_RETURN_DELAY_NS = SECONDS.toNanos(2);
  private static final long MAX_RETURN_DELAY_NS = SECONDS.toNanos(10);

  /** A time in which the gateways serve nothing, or not one shard. */
  private static final class Outage {
    final long startNs;
    long returnNs;

    Outage(long startNs) {
      this.startNs = startNs;
    }

    void recordFailure(long nowNs) {
      if (nowNs - startNs >= DELAY_NS) {
        returnNs =
            nowNs + ThreadLocalRandom.current().nextLong(MIN_RETURN_DELAY_NS, MAX_RETURN_DELAY_NS);
      }
    }
  }

  private final Router gateways;
  private final IntFunction<Router> shardRouters;
  private final TickClock clock;
  private final Map<ShardStream, Router> routersByStream = new HashMap<>();
  private final Map<Integer, Outage> outagesByShard = new HashMap<>();
  private @Nullable Outage totalOutage;

  ReplicaFallback(Router gateways, IntFunction<Router> shardRouters, TickClock clock) {
    this.gateways = gateways;
    this.shardRouters = shardRouters;
    this.clock = clock;
  }

  /** Returns the router that should serve {@code shard} instead of the gateways, or null. */
  @Nullable Router findRouter(int shard) {
    if (!isActive(totalOutage)
        && (outagesByShard.isEmpty() || !isActive(outagesByShard.get(shard)))) {
      return null;
    }
    // The nodes may be unreachable from this client, or may not accept it.
    Router router = shardRouters.apply(shard);
    router.connectOnce();
    return router.nodes.getSelector().getActiveNode() == NodeSelector.NO_NODE ? null : router;
  }

  void onTick() {
    updateOutages(clock.getTimeNs());
    if (totalOutage != null || !outagesByShard.isEmpty() || !routersByStream.isEmpty()) {
      moveStreams();
      gateways.dispatcher.transferCalls(
          shard -> {
            Router router = findRouter(shard);
            return router == null ? null : router.dispatcher;
          });
    }
  }

  /** Removes {@code stream} from the shard's router, if that has it. */
  void removeStream(ShardStream stream) {
    Router router = routersByStream.remove(stream);
    if (router != null) {
      router.streams.remove(stream);
    }
  }

  private boolean isActive(@Nullable Outage outage) {
    return outage != null && clock.getTimeNs() < outage.returnNs;
  }

  /** A shard's outage ends only when a gateway accepts its stream, so a failed return is brief. */
  private void updateOutages(long nowNs) {
    if (!gateways.nodes.getSelector().hasReplica(0)) {
      totalOutage = totalOutage == null ? new Outage(nowNs) : totalOutage;
      totalOutage.recordFailure(nowNs);
    } else if (!isActive(totalOutage)) {
      totalOutage = null;
    }
    if (!outagesByShard.isEmpty()) {
      gateways.streams.stream()
          .filter(ShardStream::isServed)
          .map(ShardStream::getShard)
          .forEach(outagesByShard::remove);
    }
    for (ShardStream stream : gateways.streams) {
      if (stream.isRefused()) {
        outagesByShard
            .computeIfAbsent(stream.getShard(), shard -> new Outage(nowNs))
            .recordFailure(nowNs);
      }
    }
  }

  private void moveStreams() {
    for (ShardStream stream : List.copyOf(routersByStream.keySet())) {
      if (findRouter(stream.getShard()) == null
          && gateways.nodes.getSelector().getUsableMask() != 0) {
        removeStream(stream);
        stream.moveTo(gateways.nodes);
        gateways.streams.add(stream);
      }
    }
    for (ShardStream stream : List.copyOf(gateways.streams)) {
      Router router = findRouter(stream.getShard());
      if (router != null) {
        gateways.streams.remove(stream);
        stream.moveTo(router.nodes);
        router.streams.add(stream);
        routersByStream.put(stream, router);
      }
    }
  }
}
