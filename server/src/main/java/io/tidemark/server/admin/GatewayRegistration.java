package io.tidemark.server.admin;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.topology.GatewayHeartbeat;
import io.tidemark.server.topology.HeartbeatSender;
import io.tidemark.server.topology.Topology;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs a gateway's {@link HeartbeatSender} over HTTP. Serving never waits for it. Thread-safe. */
public final class GatewayRegistration implements AutoCloseable {
  private final Supplier<ClientConfig> configs;
  private final BooleanSupplier isListed;
  private final GuardedScheduler executor = new GuardedScheduler("gateway-registration", 1);
  private final HeartbeatSender sender;
  private AdminClient client;

  /** {@code isListed} returns whether the gateway's copy of the topology has {@code gateway}. */
  public GatewayRegistration(
      Supplier<ClientConfig> configs, RegisteredGateway gateway, BooleanSupplier isListed) {
    this.configs = configs;
    this.isListed = isListed;
    client = new AdminClient(configs.get());
    sender =
        new HeartbeatSender(
            gateway,
            this::listHomeUrls,
            (url, heartbeat) -> new TopologyClient(client).sendHeartbeat(url, heartbeat),
            executor,
            new Random());
  }

  /** Starts the heartbeats. */
  public void start() {
    executor.scheduleWithFixedDelay(
        () -> sender.renewLease(isListed.getAsBoolean()),
        0,
        GatewayHeartbeat.INTERVAL.toNanos(),
        TimeUnit.NANOSECONDS);
  }

  /** Asks for the gateway's removal, without waiting for it. */
  public void leaveTopology() {
    executor.execute(sender::leaveTopology);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private List<String> listHomeUrls() {
    client = client.withConfig(configs.get());
    return client.getConfig().getNodes(Topology.HOME_SHARD).stream()
        .filter(node -> !node.isObserver())
        .map(ClientConfig.Node::httpUrl)
        .toList();
  }
}
