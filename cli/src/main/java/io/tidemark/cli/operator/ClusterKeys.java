package io.tidemark.cli.operator;

import io.tidemark.cli.support.CommandException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.ServiceKeyClient;
import io.tidemark.server.admin.ServiceKeyList;
import io.tidemark.server.admin.ServiceKeySynchronizer;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.KeyQuota;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Changes the service keys of the shards that have a primary, from which the others copy them. */
public final class ClusterKeys {
  private final AvailableShards shards;
  private final ServiceKeyClient keyClient;
  private final Consumer<String> warningPrinter;

  public ClusterKeys(AdminClient client, Consumer<String> warningPrinter) {
    this.shards = new AvailableShards(client, warningPrinter);
    this.keyClient = new ServiceKeyClient(client);
    this.warningPrinter = warningPrinter;
  }

  /** Returns each key that is not revoked, and the number of available shards that have it. */
  Map<ApiKeyRecord, Integer> countShardsByKey() throws InterruptedException {
    List<ServiceKeyList> lists = new ArrayList<>();
    shards.forEachPrimary(primary -> lists.add(keyClient.listKeys(primary.id())));
    Map<ApiKeyRecord, Integer> shardCounts = new LinkedHashMap<>();
    lists.stream()
        .reduce(ServiceKeyList.EMPTY, ServiceKeyList::mergeWith)
        .keys()
        .forEach(key -> shardCounts.put(key, 0));
    for (ServiceKeyList list : lists) {
      list.keys().forEach(key -> shardCounts.computeIfPresent(key, (unused, count) -> count + 1));
    }
    return shardCounts;
  }

  /** Returns once every serving node accepts {@code key} or answers it retryably. */
  public void createKey(ApiKeyRecord key) throws InterruptedException {
    if (countShardsByKey().keySet().stream().anyMatch(other -> other.name().equals(key.name()))) {
      throw new CommandException("a key named '" + key.name() + "' exists");
    }
    List<Integer> changedShards = new ArrayList<>();
    AvailableShards.ShardAction creation =
        primary -> {
          try {
            keyClient.createKey(primary.id(), key);
          } catch (TidemarkException e) {
            // The first shard decides between concurrent commands.
            boolean isFinal = changedShards.isEmpty() && e.getCode() == ErrorCode.INVALID_REQUEST;
            throw isFinal ? new CommandException(e.getMessage(), e) : e;
          }
          changedShards.add(primary.shard());
          shards.waitForServingNodes(primary.shard(), nodeId -> hasKey(nodeId, key.name()));
        };
    shards.forEachPrimary(creation);
    List<Integer> failedShards = shards.listFailedShards();
    if (!failedShards.isEmpty()) {
      Thread.sleep(ServiceKeySynchronizer.COMPLETENESS_PERIOD.toMillis());
      warningPrinter.accept("Shards " + failedShards + " will copy the key from the others.");
    }
  }

  /**
   * Revokes a key on every available shard, and returns whether any had it.
   *
   * @throws CommandException after that, if an unavailable shard cannot copy the revocation
   */
  public boolean revokeKey(String name) throws InterruptedException {
    List<ServiceKeyList> changedLists = new ArrayList<>();
    shards.forEachPrimary(
        primary -> {
          if (keyClient.revokeKey(primary.id(), name)) {
            changedLists.add(keyClient.listKeys(primary.id()));
          }
          shards.waitForServingNodes(primary.shard(), nodeId -> !hasKey(nodeId, name));
        });
    List<Integer> failedShards = shards.listFailedShards();
    if (!failedShards.isEmpty()) {
      if (changedLists.stream().allMatch(list -> list.revokedHashes() == null)) {
        throw new CommandException(
            "the key may still be valid on shards " + failedShards + "; repeat the command");
      }
      warningPrinter.accept(
          "Shards " + failedShards + " accept the key until they reach another shard.");
    }
    return !changedLists.isEmpty();
  }

  /** Returns what the available shards know together. */
  ServiceKeyList fetchMergedList() throws InterruptedException {
    List<ServiceKeyList> lists = new ArrayList<>();
    shards.forEachPrimary(primary -> lists.add(keyClient.listKeys(primary.id())));
    return lists.stream().reduce(ServiceKeyList.EMPTY, ServiceKeyList::mergeWith);
  }

  /** Sets the quota of the key {@code name}. A null rate stays as it is. */
  public KeyQuota setQuota(
      String name, @Nullable Long readsPerSecond, @Nullable Long bytesPerSecond)
      throws InterruptedException {
    ServiceKeyList list = fetchMergedList();
    Set<String> keyIds =
        name.equals(ApiKeys.DEFAULT_KEY_NAME) ? Set.of(name) : list.findHashes(name);
    KeyQuota lastQuota = null;
    for (String keyId : keyIds) {
      KeyQuota previous = list.findQuota(keyId);
      // The time puts it after a quota that only an unavailable shard has.
      KeyQuota quota =
          new KeyQuota(
              keyId,
              Math.max(previous.version() + 1, System.currentTimeMillis()),
              Objects.requireNonNullElse(readsPerSecond, previous.readsPerSecond()),
              Objects.requireNonNullElse(bytesPerSecond, previous.bytesPerSecond()));
      shards.forEachPrimary(
          primary -> {
            keyClient.setQuota(primary.id(), quota);
            shards.waitForServingNodes(
                primary.shard(),
                nodeId -> keyClient.listKeys(nodeId).findQuota(keyId).version() >= quota.version());
          });
      lastQuota = quota;
    }
    if (lastQuota == null) {
      throw new CommandException(
          "no shard has a service key named '"
              + name
              + "'; of the built-in keys, only 'default' can have a quota");
    }
    return lastQuota;
  }

  private boolean hasKey(String nodeId, String name) throws IOException {
    return !keyClient.listKeys(nodeId).findHashes(name).isEmpty();
  }
}
