package io.tidemark.server.http;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.EventLoops;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.internal.transport.NettyTransport;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.delivery.UpstreamFrames;
import io.tidemark.server.limit.DescriptorLimit;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.ServingState;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Locates the shard of an HTTP request, and holds the clients that reach other shards. Each API key
 * has its own client, so the target node applies the caller's permissions and limits. Thread-safe.
 */
public final class ShardDirectory {
  /** How long a client with an outdated configuration stays open for its requests in progress. */
  private static final long CLOSE_DELAY_MS = ReadEndpoints.MAX_TIMEOUT_MS;

  private final LocalShards localShards;
  private final ServingState servingState;
  private final Supplier<ClientConfig> configs;
  private final MemoryBudget memory;
  private final EventLoops eventLoops;
  private final Map<Principal, TidemarkClient> clientsByPrincipal = new HashMap<>();
  private ClientConfig appliedConfig;

  ShardDirectory(
      LocalShards localShards,
      ServingState servingState,
      Supplier<ClientConfig> configs,
      MemoryBudget memory) {
    this.memory = memory;
    this.eventLoops = new EventLoops(1, new UpstreamFrames(memory, length -> {}));
    this.localShards = localShards;
    this.servingState = servingState;
    this.configs = configs;
    NettyTransport.setOutboundDescriptorLimit(DescriptorLimit.BINARY_LIMIT);
    this.appliedConfig = configs.get();
  }

  public int getShardCount() {
    return getConfig().shards().size();
  }

  /** Returns the client that acts with the API key of {@code request}. Callers do not close it. */
  public synchronized TidemarkClient getClient(ApiRequest request) {
    if (isOutdated(appliedConfig)) {
      appliedConfig = getConfig();
      discardClients();
    }
    TidemarkClient client = clientsByPrincipal.get(request.getPrincipal());
    if (client == null) {
      closeRevokedClients();
      ClientConfig config = appliedConfig.withApiKey(request.getApiKey());
      // A gateway uses other pools. Their second stream would only add to a node's traffic.
      client =
          TidemarkClient.connect(
              localShards instanceof LocalShards.OfNode ? config.withoutGateways() : config,
              ClientOptions.DEFAULTS
                  .withClientName("http@" + localShards.getServerName())
                  .withEventLoops(eventLoops));
      clientsByPrincipal.put(request.getPrincipal(), client);
    }
    return client;
  }

  MemoryBudget getMemory() {
    return memory;
  }

  ClientConfig getConfig() {
    return configs.get();
  }

  /** Returns whether a reload has replaced {@code config}, a result of {@link #getConfig}. */
  @SuppressWarnings("ReferenceEquality") // Streams call this on every poll.
  boolean isOutdated(ClientConfig config) {
    return config != getConfig();
  }

  LocalShards getLocalShards() {
    return localShards;
  }

  boolean isPrimary() {
    return servingState.getRole() == NodeRole.PRIMARY;
  }

  /** Refuses consumers' requests for any shard while this server is recovering or stopping. */
  void checkServing() {
    if (!servingState.getRole().isServing()) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, localShards.getServerName() + " is recovering");
    }
  }

  void checkToken(Token token) {
    if (token.shard() >= getShardCount()) {
      throw TidemarkException.ofUndiscoveredShard(token.shard(), getShardCount());
    }
  }

  synchronized void close() {
    clientsByPrincipal.values().forEach(TidemarkClient::close);
    eventLoops.close();
  }

  private void discardClients() {
    Executor delayed = CompletableFuture.delayedExecutor(CLOSE_DELAY_MS, TimeUnit.MILLISECONDS);
    clientsByPrincipal.values().forEach(client -> delayed.execute(client::close));
    clientsByPrincipal.clear();
  }

  private void closeRevokedClients() {
    for (var entries = clientsByPrincipal.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Principal, TidemarkClient> entry = entries.next();
      if (entry.getKey().isRevoked()) {
        entry.getValue().close();
        entries.remove();
      }
    }
  }
}
