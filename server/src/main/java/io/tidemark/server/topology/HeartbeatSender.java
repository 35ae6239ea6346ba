package io.tidemark.server.topology;

import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.TidemarkException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one gateway in the topology, by heartbeats to a node of the home shard. It starts no thread
 * and reads no clock. Confined to its executor.
 */
public final class HeartbeatSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatSender.class);
  private static final int WARNING_HEARTBEAT_COUNT = 8;

  private final RegisteredGateway gateway;
  private final Supplier<List<String>> homeUrls;
  private final BiFunction<String, GatewayHeartbeat, CompletableFuture<?>> network;
  private final Executor executor;
  private int nodeIndex;
  private int unlistedCount = 1;
  private boolean isLeaving;
  private String lastFailure = "";

  /**
   * Creates a sender that has sent nothing.
   *
   * @param homeUrls gives the HTTP addresses of the home shard's voters
   * @param network sends a heartbeat to one of them, and completes within a bounded time
   */
  public HeartbeatSender(
      RegisteredGateway gateway,
      Supplier<List<String>> homeUrls,
      BiFunction<String, GatewayHeartbeat, CompletableFuture<?>> network,
      Executor executor,
      RandomGenerator random) {
    this.gateway = gateway;
    this.homeUrls = homeUrls;
    this.network = network;
    this.executor = executor;
    nodeIndex = random.nextInt();
  }

  /**
   * Call it every {@link GatewayHeartbeat#INTERVAL}.
   *
   * @param isListed whether the gateway's copy of the topology has it
   */
  public void renewLease(boolean isListed) {
    if (isListed && unlistedCount > 0) {
      LOGGER.info("Registered as gateway {} at {}", gateway.id(), gateway.address());
    }
    unlistedCount = isListed ? 0 : unlistedCount + 1;
    if (unlistedCount == WARNING_HEARTBEAT_COUNT && !isLeaving) {
      LOGGER.warn(
          "Gateway {} is not in the topology, so clients do not discover it; retrying: {}",
          gateway.id(),
          lastFailure.isEmpty()
              ? "another gateway has its id, or the topology has no room for more gateways"
              : lastFailure);
    }
    // Otherwise it keeps its node, because a connection to another one needs a handshake.
    nodeIndex += unlistedCount > 2 ? 1 : 0;
    sendHeartbeat();
  }

  /** Asks for the gateway's removal, now and in each later heartbeat. */
  public void leaveTopology() {
    isLeaving = true;
    sendHeartbeat();
  }

  private void sendHeartbeat() {
    List<String> urls = homeUrls.get();
    sendToNode(urls, nodeIndex, urls.size());
  }

  private void sendToNode(List<String> urls, int index, int attemptCount) {
    network
        .apply(
            urls.get(Math.floorMod(index, urls.size())), new GatewayHeartbeat(gateway, isLeaving))
        .whenCompleteAsync(
            (response, failure) -> {
              if (failure == null) {
                nodeIndex = index;
                lastFailure = "";
                return;
              }
              lastFailure = String.valueOf(TidemarkException.unwrapFailure(failure).getMessage());
              if (attemptCount > 1) {
                sendToNode(urls, index + 1, attemptCount - 1);
              }
            },
            executor);
  }
}
