package io.tidemark.server.admin;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the service keys from the nodes to a process that has no log of its own, such as a
 * gateway. A key is accepted if any shard has it and none has revoked it. The shards copy
 * revocations from each other, so the keys are current while any primary answers. Thread-safe.
 */
public final class ServiceKeyPoller implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceKeyPoller.class);
  private static final long INTERVAL_SECONDS = 2;

  private final Supplier<ClientConfig> configs;
  private final ApiKeys apiKeys;
  private final List<Integer> shards;
  private final Map<Integer, ServiceKeyList> keysByShard = new HashMap<>();
  private final Set<Integer> reachableShards = ConcurrentHashMap.newKeySet();
  private final GuardedScheduler executor = new GuardedScheduler("service-key-poller", 1);
  private volatile long expiryTimeNs = System.nanoTime();
  private volatile AdminClient client;
  private final Set<Integer> polledShards = new HashSet<>();

  /** Asked first, because finding a primary takes a request to each node. */
  private final Map<Integer, String> primaryIdsByShard = new ConcurrentHashMap<>();

  private ServiceKeyPoller(Supplier<ClientConfig> configs, ApiKeys apiKeys, List<Integer> shards) {
    this.shards = shards;
    this.configs = configs;
    this.client = new AdminClient(configs.get());
    this.apiKeys = apiKeys;
  }

  /**
   * Keeps {@code apiKeys} up to date from now on.
   *
   * @param configs must have the admin key, or in its place the gateways' key
   * @param shards the shards to poll; none for all
   */
  public static ServiceKeyPoller start(
      Supplier<ClientConfig> configs, ApiKeys apiKeys, List<Integer> shards) {
    ServiceKeyPoller poller = new ServiceKeyPoller(configs, apiKeys, shards);
    apiKeys.setCurrentCondition(() -> System.nanoTime() - poller.expiryTimeNs < 0);
    apiKeys.setCompleteCondition(() -> poller.reachableShards.size() >= poller.listShards().size());
    poller.scheduleTask(poller::reloadConfig);
    return poller;
  }

  private void scheduleTask(Runnable task) {
    executor.scheduleWithFixedDelay(task, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  private void reloadConfig() {
    AdminClient previous = client;
    client = previous.withConfig(configs.get());
    for (int shard : listShards()) {
      if (polledShards.add(shard)) {
        // One thread per shard, so that an unresponsive shard delays no other.
        executor.setCorePoolSize(polledShards.size() + 1);
        scheduleTask(() -> pollShard(shard));
      }
    }
  }

  private List<Integer> listShards() {
    return shards.isEmpty()
        ? client.getConfig().shards().stream().map(ClientConfig.Shard::shard).toList()
        : shards;
  }

  private String findPrimaryId(int shard) throws InterruptedException {
    String id = primaryIdsByShard.get(shard);
    if (id == null || client.fetchStatus(id).role() != NodeRole.PRIMARY) {
      id = client.getPrimary(shard).id();
      primaryIdsByShard.put(shard, id);
    }
    return id;
  }

  private void pollShard(int shard) {
    long requestTimeNs = System.nanoTime();
    try {
      applyKeys(shard, new ServiceKeyClient(client).listKeys(findPrimaryId(shard)), requestTimeNs);
      reachableShards.add(shard);
    } catch (IOException | RuntimeException e) {
      reachableShards.remove(shard);
      LOGGER.debug("Keeping the last known API keys of shard {}", shard, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void applyKeys(int shard, ServiceKeyList keys, long requestTimeNs) {
    if (!keys.equals(keysByShard.put(shard, keys))) {
      ServiceKeyList merged =
          keysByShard.values().stream().reduce(ServiceKeyList.EMPTY, ServiceKeyList::mergeWith);
      Set<ApiKeyRecord> acceptedKeys = new HashSet<>(merged.keys());
      // A shard that records no revocations may have revoked any key that it lacks.
      keysByShard.values().stream()
          .filter(list -> list.revokedHashes() == null)
          .forEach(list -> acceptedKeys.retainAll(Set.copyOf(list.keys())));
      apiKeys.setQuotas(merged.quotas());
      apiKeys.setServiceKeys(acceptedKeys);
      apiKeys.setRevokedHashes(merged.listRevokedHashes());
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
