package io.tidemark.server.admin;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the other shards' keys, accounts and revocations into the log of this node's shard. Each
 * round polls one shard in turn, and all pending ones. A shard is pending from the node's start or
 * a failed poll until it has nothing that this node lacks. See
 * journal/decisions/api-key-merging.md. Thread-safe.
 */
public final class ServiceKeySynchronizer implements AutoCloseable {
  /** How long after the start of a round without pending shards a node rejects unknown keys. */
  public static final Duration COMPLETENESS_PERIOD = Duration.ofSeconds(3);

  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceKeySynchronizer.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final long COMMIT_TIMEOUT_SECONDS = 5;

  private final int localShard;
  private final Supplier<ClientConfig> configs;
  private final ServiceKeyStore store;
  private final Consensus consensus;
  private final ScheduledExecutorService timer = new GuardedScheduler("key-timer", 1);
  // At most one task per shard.
  private final ExecutorService pollers =
      Executors.newCachedThreadPool(new DefaultThreadFactory("key-poller", true));
  private final Set<Integer> mergedShards = ConcurrentHashMap.newKeySet();
  private volatile long currentUntilNs = System.nanoTime();
  private volatile long completeUntilNs = System.nanoTime();
  private AdminClient client;
  private int rotationOffset = ThreadLocalRandom.current().nextInt(1 << 16);

  ServiceKeySynchronizer(
      int localShard, Supplier<ClientConfig> configs, ServiceKeyStore store, Consensus consensus) {
    this.localShard = localShard;
    this.configs = configs;
    this.store = store;
    this.consensus = consensus;
    client = new AdminClient(configs.get());
    timer.scheduleWithFixedDelay(this::runRound, 0, 1, TimeUnit.SECONDS);
  }

  /** Returns whether this node recently had all revocations of the shards that answered it. */
  boolean isCurrent() {
    return System.nanoTime() - currentUntilNs < 0;
  }

  /** Returns whether this node has all keys of the cluster. */
  boolean isComplete() {
    return configs.get().shards().size() == 1 || System.nanoTime() - completeUntilNs < 0;
  }

  @Override
  public void close() {
    timer.shutdownNow();
    pollers.shutdownNow();
  }

  private void runRound() {
    long startTimeNs = System.nanoTime();
    client = client.withConfig(configs.get());
    int shardCount = client.getConfig().shards().size();
    rotationOffset = 1 + rotationOffset % Math.max(1, shardCount - 1);
    mergedShards.remove((localShard + rotationOffset) % shardCount);
    mergedShards.add(localShard);
    ServiceKeyClient keyClient = new ServiceKeyClient(client);
    List<CompletableFuture<Boolean>> polls =
        IntStream.range(0, shardCount)
            .filter(shard -> !mergedShards.contains(shard))
            .mapToObj(
                shard -> CompletableFuture.supplyAsync(() -> mergeShard(keyClient, shard), pollers))
            .toList();
    if (!polls.stream().map(CompletableFuture::join).toList().contains(false)) {
      currentUntilNs = startTimeNs + ApiKeys.MAX_STALENESS.toNanos();
    }
    if (IntStream.range(0, shardCount).allMatch(mergedShards::contains)) {
      completeUntilNs = startTimeNs + COMPLETENESS_PERIOD.toNanos();
    }
  }

  /** Returns false if {@code shard} has changes whose commit failed. */
  private boolean mergeShard(ServiceKeyClient keyClient, int shard) {
    ServiceKeyList remoteList = fetchKeys(keyClient, shard);
    if (remoteList == null) {
      return true;
    }
    if (!consensus.isEnabled(NodeCapability.LOG_FORMAT_3)) {
      // The rotation polls this shard again after the upgrade.
      remoteList = remoteList.toLogFormat2();
    }
    try {
      commitChanges(shard, remoteList);
    } catch (ExecutionException | TimeoutException e) {
      LOGGER.debug("Cannot commit the API keys of shard {}", shard, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    // A follower may not have applied its own commit yet.
    if (store.getKeyList().selectChanges(remoteList).equals(ServiceKeyList.EMPTY)) {
      mergedShards.add(shard);
      return true;
    }
    return false;
  }

  private void commitChanges(int shard, ServiceKeyList remoteList)
      throws ExecutionException, InterruptedException, TimeoutException {
    ServiceKeyList committedList = store.getKeyList();
    for (ServiceKeyList changes = committedList.selectChanges(remoteList);
        !changes.equals(ServiceKeyList.EMPTY);
        changes = committedList.selectChanges(remoteList)) {
      consensus
          .submitCommand(ServiceKeyStore.STATE_NAME, ServiceKeyStore.encodeMerge(changes))
          .get(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      LOGGER.info(
          "Copied API keys {}, accounts {} and {} revocations from shard {}",
          changes.keys().stream().map(ApiKeyRecord::name).toList(),
          changes.accounts().stream().map(ServiceAccount::name).toList(),
          changes.listRevokedHashes().size(),
          shard);
      committedList = committedList.mergeWith(changes);
    }
  }

  private @Nullable ServiceKeyList fetchKeys(ServiceKeyClient keyClient, int shard) {
    List<ClientConfig.Node> nodes = new ArrayList<>(keyClient.client().getConfig().getNodes(shard));
    Collections.shuffle(nodes);
    for (ClientConfig.Node node : nodes) {
      try {
        return keyClient.listDifferingKeys(node.id(), store.getDigest(), REQUEST_TIMEOUT);
      } catch (IOException | TidemarkException e) {
        LOGGER.debug("Cannot list the API keys of node {}: {}", node.id(), e.toString());
      }
    }
    return null;
  }
}
