package io.tidemark.server.admin;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.client.ClientConfig;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the service keys from the nodes to a process that has no log of its own, such as a
 * gateway. A key is accepted only while every shard that has ever answered has it, so a revocation
 * that reached any shard takes effect. Thread-safe.
 */
public final class ServiceKeyPoller implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceKeyPoller.class);
  private static final long INTERVAL_SECONDS = 2;

  private final Supplier<ClientConfig> configs;
  private final ApiKeys apiKeys;
  private final Map<Integer, Set<ApiKeyRecord>> keysByShard = new HashMap<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("service-key-poller", true));
  private volatile boolean isLoaded;
  private AdminClient client;

  private ServiceKeyPoller(Supplier<ClientConfig> configs, ApiKeys apiKeys) {
    this.configs = configs;
    this.client = new AdminClient(configs.get());
    this.apiKeys = apiKeys;
  }

  /** Keeps {@code apiKeys} up to date from now on. {@code configs} must have the admin key. */
  public static ServiceKeyPoller start(Supplier<ClientConfig> configs, ApiKeys apiKeys) {
    ServiceKeyPoller poller = new ServiceKeyPoller(configs, apiKeys);
    apiKeys.setLoadedCondition(() -> poller.isLoaded);
    poller.executor.scheduleWithFixedDelay(
        poller::pollShards, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
    return poller;
  }

  private void pollShards() {
    ClientConfig config = configs.get();
    if (!config.equals(client.getConfig())) {
      client = new AdminClient(config);
    }
    for (int shard = 0; shard < config.shards().size(); shard++) {
      try {
        keysByShard.put(
            shard,
            Set.copyOf(new ServiceKeyClient(client).listKeys(client.getPrimary(shard).id())));
      } catch (IOException | RuntimeException e) {
        LOGGER.debug("Keeping the last known API keys of shard {}", shard, e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
    if (!keysByShard.isEmpty()) {
      Set<ApiKeyRecord> commonKeys = new HashSet<>(keysByShard.values().iterator().next());
      keysByShard.values().forEach(commonKeys::retainAll);
      apiKeys.setServiceKeys(commonKeys);
      isLoaded = true;
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
