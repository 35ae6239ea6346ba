package io.tidemark.cli.operator;

import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.ServiceKeyClient;
import io.tidemark.server.security.ApiKeyRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Applies a change of the service keys to every shard, each of which has its own copy. */
final class ClusterKeys {
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(10);

  private final AdminClient client;
  private final ServiceKeyClient keyClient;
  private final int shardCount;

  ClusterKeys(AdminClient client) {
    this.client = client;
    this.keyClient = new ServiceKeyClient(client);
    this.shardCount = client.getConfig().shards().size();
  }

  /** Returns each key and the number of shards that have it. */
  Map<ApiKeyRecord, Integer> countShardsByKey() throws IOException, InterruptedException {
    Map<ApiKeyRecord, Integer> shardCounts = new LinkedHashMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      keyClient
          .listKeys(client.getPrimary(shard).id())
          .forEach(key -> shardCounts.merge(key, 1, Integer::sum));
    }
    return shardCounts;
  }

  /** Returns once every serving node accepts {@code key}. */
  void createKey(ApiKeyRecord key) throws IOException, InterruptedException {
    if (countShardsByKey().keySet().stream().anyMatch(other -> other.name().equals(key.name()))) {
      throw new CommandException("a key named '" + key.name() + "' exists");
    }
    for (int shard = 0; shard < shardCount; shard++) {
      try {
        keyClient.createKey(client.getPrimary(shard).id(), key);
        waitForServingNodes(shard, key.name(), true);
      } catch (IOException | TidemarkException e) {
        if (shard == 0
            && e instanceof TidemarkException error
            && error.getCode() == ErrorCode.INVALID_REQUEST) {
          // Shard 0 decides between concurrent commands. A revocation would remove the other's key.
          throw error;
        }
        throw new CommandException(
            "shard %d failed: %s; revoke '%s' and create it again"
                .formatted(shard, e.getMessage(), key.name()),
            e);
      }
    }
  }

  /**
   * Revokes a key on every available shard, and returns whether any had it.
   *
   * @throws CommandException after that, if a shard was unavailable
   */
  boolean revokeKey(String name) throws InterruptedException {
    boolean wasFound = false;
    List<String> failures = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      try {
        wasFound |= keyClient.revokeKey(client.getPrimary(shard).id(), name);
        waitForServingNodes(shard, name, false);
      } catch (IOException | TidemarkException e) {
        failures.add("shard " + shard + ": " + e.getMessage());
      }
    }
    if (!failures.isEmpty()) {
      throw new CommandException(
          "the key may still be valid on these shards; repeat the command:\n"
              + String.join("\n", failures));
    }
    return wasFound;
  }

  private void waitForServingNodes(int shard, String name, boolean isExpected)
      throws IOException, InterruptedException {
    for (NodeStatus node : client.fetchStatuses(shard)) {
      if (node.role().isServing()
          && !Polling.waitUntil(PROPAGATION_TIMEOUT, () -> hasKey(node.id(), name) == isExpected)) {
        throw new IOException("node " + node.id() + " has not applied the change");
      }
    }
  }

  private boolean hasKey(String nodeId, String name) throws IOException {
    return keyClient.listKeys(nodeId).stream().anyMatch(key -> key.name().equals(name));
  }
}
