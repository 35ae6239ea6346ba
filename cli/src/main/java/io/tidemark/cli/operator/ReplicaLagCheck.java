package io.tidemark.cli.operator;

import io.tidemark.cli.support.Polling;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;

/** Checks that a node can stop without leaving its shard with a lagging replica. Stateless. */
final class ReplicaLagCheck {
  private static final Duration MAX_LAG = Duration.ofSeconds(1);

  private ReplicaLagCheck() {}

  /**
   * Returns whether both peers of {@code nodeId} serve, and apply within {@link #MAX_LAG} what is
   * committed now. It uses only positions, which nodes of every release report.
   */
  static boolean arePeersCurrent(AdminClient client, String nodeId)
      throws IOException, InterruptedException {
    int shard = client.getShardOf(nodeId);
    long committedPosition =
        client.fetchStatuses(shard).stream()
            .map(NodeStatus::durablePosition)
            .filter(Objects::nonNull)
            .reduce(0L, Math::max);
    return Polling.waitUntil(
        MAX_LAG,
        () ->
            client.fetchStatuses(shard).stream()
                .allMatch(node -> node.id().equals(nodeId) || hasApplied(node, committedPosition)));
  }

  private static boolean hasApplied(NodeStatus node, long position) {
    return node.role().isServing()
        && Objects.requireNonNullElse(node.visiblePosition(), -1L) >= position;
  }
}
