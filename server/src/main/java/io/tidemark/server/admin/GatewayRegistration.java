package io.tidemark.server.admin;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.topology.GatewayHeartbeat;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a gateway in the topology, by heartbeats to a node of the home shard. Serving never waits
 * for it. Thread-safe.
 */
public final class GatewayRegistration implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayRegistration.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final int WARNING_HEARTBEAT_COUNT = 8;

  private final Supplier<ClientConfig> configs;
  private final RegisteredGateway gateway;
  private final BooleanSupplier isListed;
  private final GuardedScheduler executor = new GuardedScheduler("gateway-registration", 1);
  private AdminClient client;
  private int nodeIndex = ThreadLocalRandom.current().nextInt(1 << 20);
  private int unlistedCount;
  private boolean wasListed;
  private String lastFailure = "";
  private volatile boolean isLeaving;

  /** {@code isListed} returns whether the gateway's copy of the topology has {@code gateway}. */
  public GatewayRegistration(
      Supplier<ClientConfig> configs, RegisteredGateway gateway, BooleanSupplier isListed) {
    this.configs = configs;
    this.gateway = gateway;
    this.isListed = isListed;
    client = new AdminClient(configs.get());
  }

  /** Starts the heartbeats. */
  public void start() {
    executor.scheduleWithFixedDelay(
        this::renewLease, 0, GatewayHeartbeat.INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Asks for the gateway's removal, without waiting for it. */
  public void leaveTopology() {
    isLeaving = true;
    executor.execute(this::sendHeartbeat);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void renewLease() {
    boolean isNowListed = isListed.getAsBoolean();
    if (isNowListed && !wasListed) {
      LOGGER.info("Registered as gateway {} at {}", gateway.id(), gateway.address());
    }
    wasListed = isNowListed;
    unlistedCount = isNowListed ? 0 : unlistedCount + 1;
    if (unlistedCount == WARNING_HEARTBEAT_COUNT) {
      LOGGER.warn(
          "Gateway {} is not in the topology, so clients do not discover it; retrying: {}",
          gateway.id(),
          lastFailure.isEmpty()
              ? "another gateway has its id, or the topology has no room for more gateways"
              : lastFailure);
    }
    // Otherwise it keeps its node, because a connection to another one needs a handshake.
    nodeIndex += unlistedCount > 1 ? 1 : 0;
    sendHeartbeat();
  }

  private void sendHeartbeat() {
    client = client.withConfig(configs.get());
    List<ClientConfig.Node> nodes =
        client.getConfig().getNodes(Topology.HOME_SHARD).stream()
            .filter(node -> !node.isObserver())
            .toList();
    for (int count = 0; count < nodes.size(); count++) {
      try {
        client.sendAdminRequest(
            nodes.get(Math.floorMod(nodeIndex, nodes.size())).id(),
            TopologyRoutes.GATEWAYS_PATH,
            new GatewayHeartbeat(gateway, isLeaving),
            REQUEST_TIMEOUT);
        lastFailure = "";
        return;
      } catch (IOException | TidemarkException e) {
        lastFailure = String.valueOf(e.getMessage());
        nodeIndex++;
      }
    }
  }
}
