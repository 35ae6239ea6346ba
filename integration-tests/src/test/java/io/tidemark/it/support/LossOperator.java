package io.tidemark.it.support;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/**
 * Runs {@code force-promote}, as docs/runbook.md says, when all three nodes of a shard serve and
 * each has quarantined a table that {@code tableFilter} accepts. That takes the loss of the
 * primary's disk during a quarantine. While any node is down or has no mark, it does nothing.
 * Thread-safe.
 */
public final class LossOperator implements AutoCloseable {
  private static final long POLL_INTERVAL_MS = 250;

  private final TestCluster cluster;
  private final int shard;
  private final Predicate<String> tableFilter;
  private volatile boolean hasAcceptedLoss;
  private final Future<?> task;
  private volatile boolean isClosed;

  public LossOperator(TestCluster cluster, int shard, Predicate<String> tableFilter)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.shard = shard;
    this.tableFilter = tableFilter;
    String primaryId = cluster.waitForPrimary(shard).id();
    task = Tasks.startTask("loss-operator", () -> watchShard(primaryId));
  }

  /** Returns whether it has found that no exact copy was left. */
  public boolean hasAcceptedLoss() {
    return hasAcceptedLoss;
  }

  @Override
  public void close() throws ExecutionException, InterruptedException {
    isClosed = true;
    task.get();
  }

  private Void watchShard(String initialPrimaryId) throws IOException, InterruptedException {
    String primaryId = initialPrimaryId;
    for (; !isClosed; Thread.sleep(POLL_INTERVAL_MS)) {
      List<NodeStatus> nodes = cluster.getLocalCluster().getAdminClient().fetchStatuses(shard);
      for (NodeStatus node : nodes) {
        primaryId = node.role() == NodeRole.PRIMARY ? node.id() : primaryId;
      }
      if (nodes.stream().allMatch(this::isQuarantinedReplica)
          && nodes.stream().anyMatch(node -> node.detail().contains("may lack acknowledged"))) {
        hasAcceptedLoss = true;
        // A fault may interrupt the command, which the next iteration then repeats.
        cluster.runCommand(
            "force-promote", "--node-id=" + primaryId, "--accept-data-loss", "--timeout=10s");
      }
    }
    return null;
  }

  private boolean isQuarantinedReplica(NodeStatus node) {
    return node.role() == NodeRole.REPLICA
        && (node.quarantinedTables().stream().anyMatch(tableFilter)
            || node.detail().contains("needs a clone"));
  }
}
