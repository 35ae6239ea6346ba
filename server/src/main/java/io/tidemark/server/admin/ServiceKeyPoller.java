package io.tidemark.server.admin;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the service keys from the nodes to a process that has no log of its own, such as a
 * gateway. A key is accepted only while every shard that has ever answered has it, so a revocation
 * that reached any shard takes effect. A completed revocation has reached all shards, so the keys
 * are current while any primary answers. Thread-safe.
 */
public final class ServiceKeyPoller implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceKeyPoller.class);
  private static final long INTERVAL_SECONDS = 2;

  private final Supplier<ClientConfig> configs;
  private final ApiKeys apiKeys;
  private final Map<Integer, Set<ApiKeyRecord>> keysByShard = new HashMap<>();
  private final ScheduledExecutorService executor;
  private volatile long expiryTimeNs = System.nanoTime();
  private volatile AdminClient client;

  private ServiceKeyPoller(Supplier<ClientConfig> configs, ApiKeys apiKeys) {
    this.configs = configs;
    this.client = new AdminClient(configs.get());
    this.apiKeys = apiKeys;
    // One thread per shard, so that an unresponsive shard delays no other.
    this.executor = new GuardedScheduler("service-key-poller", client.getConfig().shards().size());
  }

  /** Keeps {@code apiKeys} up to date from now on. {@code configs} must have the admin key. */
  public static ServiceKeyPoller start(Supplier<ClientConfig> configs, ApiKeys apiKeys) {
    ServiceKeyPoller poller = new ServiceKeyPoller(configs, apiKeys);
    apiKeys.setCurrentCondition(() -> System.nanoTime() - poller.expiryTimeNs < 0);
    poller.scheduleTask(poller::reloadConfig);
    poller
        .client
        .getConfig()
        .shards()
        .forEach(shard -> poller.scheduleTask(() -> poller.pollShard(shard.shard())));
    return poller;
  }

  private void scheduleTask(Runnable task) {
    executor.scheduleWithFixedDelay(task, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  private void reloadConfig() {
    ClientConfig config = configs.get();
    if (!config.equals(client.getConfig())) {
      client = new AdminClient(config);
    }
  }

  private void pollShard(int shard) {
    long requestTimeNs = System.nanoTime();
    try {
      applyKeys(
          shard,
          new ServiceKeyClient(client).listKeys(client.getPrimary(shard).id()),
          requestTimeNs);
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("Keeping the last known API keys of shard {}", shard, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void applyKeys(int shard, List<ApiKeyRecord> keys, long requestTimeNs) {
    Set<ApiKeyRecord> shardKeys = Set.copyOf(keys);
    if (!shardKeys.equals(keysByShard.put(shard, shardKeys))) {
      Set<ApiKeyRecord> commonKeys = new HashSet<>(shardKeys);
      keysByShard.values().forEach(commonKeys::retainAll);
      apiKeys.setServiceKeys(commonKeys);
    }
    long newExpiryTimeNs = requestTimeNs + ApiKeys.MAX_STALENESS.toNanos();
    if (newExpiryTimeNs - expiryTimeNs > 0) {
      expiryTimeNs = newExpiryTimeNs;
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
