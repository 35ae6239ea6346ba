package io.tidemark.cli.operator;

import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Runs the steps of one command on the shards that have a primary. Not thread-safe. */
final class AvailableShards {
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(10);

  interface ShardAction {
    void run(NodeStatus primary) throws IOException, InterruptedException;
  }

  interface NodePredicate {
    boolean test(String nodeId) throws IOException;
  }

  private final AdminClient client;
  private final Consumer<String> warningPrinter;
  private final Set<Integer> failedShards = new TreeSet<>();

  AvailableShards(AdminClient client, Consumer<String> warningPrinter) {
    this.client = client;
    this.warningPrinter = warningPrinter;
  }

  List<Integer> listFailedShards() {
    return List.copyOf(failedShards);
  }

  /** Skips the shards that have failed before, and throws once all have. */
  void forEachPrimary(ShardAction action) throws InterruptedException {
    int shardCount = client.getConfig().shards().size();
    for (int shard = 0; shard < shardCount; shard++) {
      try {
        if (!failedShards.contains(shard)) {
          action.run(client.getPrimary(shard));
        }
      } catch (IOException | TidemarkException e) {
        if (e instanceof TidemarkException error
            && error.getCode() == ErrorCode.PERMISSION_DENIED) {
          throw error;
        }
        String message = "shard " + shard + " failed: " + e.getMessage();
        failedShards.add(shard);
        if (failedShards.size() == shardCount) {
          throw new CommandException(message, e);
        }
        warningPrinter.accept("Warning: " + message);
      }
    }
  }

  /** Waits until {@code hasChange} holds for each serving node of {@code shard}. */
  void waitForServingNodes(int shard, NodePredicate hasChange)
      throws IOException, InterruptedException {
    for (NodeStatus node : client.fetchStatuses(shard)) {
      if (node.role().isServing()
          && !Polling.waitUntil(PROPAGATION_TIMEOUT, () -> hasChange.test(node.id()))) {
        throw new IOException("node " + node.id() + " has not applied the change");
      }
    }
  }
}
