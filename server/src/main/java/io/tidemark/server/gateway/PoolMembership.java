package io.tidemark.server.gateway;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTopology;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.admin.GatewayRegistration;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Decides when a gateway enters the topology, and knows whether it is there. Thread-safe. */
final class PoolMembership implements AutoCloseable {
  /** After this time, a gateway registers even if some of its shards are down. */
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(10);

  private final RegisteredGateway entry;
  private final GatewayRegistration registration;
  private final long startTimeNs = System.nanoTime();
  private volatile boolean isListed;
  private boolean isStarted;

  /** Throws {@link IllegalArgumentException} if {@code entry} does not suit the cluster. */
  PoolMembership(RegisteredGateway entry, Supplier<ClientConfig> configs) {
    checkEntry(entry, configs.get().shards());
    this.entry = entry;
    registration = new GatewayRegistration(configs, entry, this::isListed);
  }

  /** Follows {@code topology}, and starts the heartbeats once {@code shards} can serve. */
  synchronized void update(ClientTopology topology, GatewayShards shards) {
    isListed = topology.gateways().contains(entry);
    if (!isStarted && isReady(shards)) {
      isStarted = true;
      registration.start();
    }
  }

  boolean isListed() {
    return isListed;
  }

  /** Asks for the gateway's removal, without waiting for it. */
  void leaveTopology() {
    registration.leaveTopology();
  }

  @Override
  public void close() {
    registration.close();
  }

  private boolean isReady(GatewayShards shards) {
    return shards.listShards(/* isLive= */ false).isEmpty()
        || (!shards.listShards(/* isLive= */ true).isEmpty()
            && System.nanoTime() - startTimeNs >= READINESS_TIMEOUT.toNanos());
  }

  private static void checkEntry(RegisteredGateway entry, List<ClientConfig.Shard> shards) {
    for (int shard : entry.shards()) {
      if (shard >= shards.size()) {
        throw new IllegalArgumentException(
            "shard %d does not exist; the cluster has the shards 0 to %d"
                .formatted(shard, shards.size() - 1));
      }
    }
    String host = HostPort.parse(entry.address()).host();
    String nodeHost = HostPort.parse(shards.get(0).nodes().get(0).address()).host();
    if (HostPort.isWildcard(host)
        || (HostPort.isLoopback(host) && !HostPort.isLoopback(nodeHost))) {
      throw new IllegalArgumentException(
          "consumers on other machines cannot reach %s, so it cannot be registered"
              .formatted(entry.address()));
    }
  }
}
