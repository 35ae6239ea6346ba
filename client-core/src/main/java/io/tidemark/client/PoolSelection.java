package io.tidemark.client;

import io.tidemark.client.internal.routing.GatewayPools.Mode;
import io.tidemark.client.internal.routing.GatewayPools.Pool;
import io.tidemark.client.internal.routing.Server;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects each shard's gateways: those of the client's configuration that serve it, or else the
 * registered ones. Not thread-safe.
 */
final class PoolSelection {
  private final ClientConfig seeds;
  private final Mode listedMode;

  /** Kept after a listed gateway has left the topology, because it may still serve a subset. */
  private final Map<String, RegisteredGateway> listedGatewaysByAddress = new HashMap<>();

  private @Nullable List<RegisteredGateway> registeredGateways;

  PoolSelection(ClientConfig seeds, ClientOptions options) {
    this.seeds = seeds;
    listedMode = options.replicaFallback() ? Mode.LISTED_WITH_FALLBACK : Mode.LISTED;
  }

  void setRegisteredGateways(List<RegisteredGateway> gateways) {
    registeredGateways = gateways;
    for (RegisteredGateway gateway : gateways) {
      if (seeds.gateways().stream().anyMatch(each -> each.address().equals(gateway.address()))) {
        listedGatewaysByAddress.put(gateway.address(), gateway);
      }
    }
  }

  Pool selectPool(int shard) {
    List<Server> listed =
        seeds.gateways().stream()
            .filter(gateway -> mayServe(gateway, shard))
            .map(each -> createServer(each.address(), each.address(), each.tls(), null))
            .toList();
    if (!listed.isEmpty() || !seeds.discoversGateways()) {
      return new Pool(listed, listedMode);
    }
    if (registeredGateways == null) {
      return Pool.UNKNOWN;
    }
    // With the instance in its id, a restarted gateway gets its share as an added one does.
    return new Pool(
        registeredGateways.stream()
            .filter(gateway -> gateway.servesShard(shard))
            .map(
                each ->
                    createServer(
                        each.id() + "#" + each.instance(), each.address(), each.tls(), each.zone()))
            .toList(),
        Mode.DISCOVERED);
  }

  private boolean mayServe(ClientConfig.Gateway gateway, int shard) {
    RegisteredGateway registered = listedGatewaysByAddress.get(gateway.address());
    return registered == null || registered.servesShard(shard);
  }

  private static Server createServer(
      String id, String address, boolean usesTls, @Nullable String zone) {
    return new Server(id, address, usesTls, zone, Server.Kind.GATEWAY);
  }
}
