package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Waits for a local cluster whose nodes were just started. Not thread-safe. */
final class StartupWaiter {
  /** A replica that is rebuilt by clone can take longer, and then finishes in the background. */
  private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(30);

  private final AdminClient adminClient;
  private final List<LocalNode> startedNodes;
  private List<NodeStatus> statuses = List.of();

  StartupWaiter(AdminClient adminClient, List<LocalNode> startedNodes) {
    this.adminClient = adminClient;
    this.startedNodes = startedNodes;
  }

  /** Waits until every shard has a primary and, for a limited time, until started nodes serve. */
  void waitUntilReady(Duration timeout) throws IOException, InterruptedException {
    waitForPrimaries(timeout);
    if (!Polling.waitUntil(REPLICA_TIMEOUT, () -> pollPrimaries() && areStartedNodesServing())) {
      waitForPrimaries(timeout);
    }
  }

  private void waitForPrimaries(Duration timeout) throws IOException, InterruptedException {
    if (!Polling.waitUntil(timeout, this::pollPrimaries)) {
      throw new CommandException(
          "these shards have no primary after "
              + timeout.toSeconds()
              + " s; their nodes keep running:\n"
              + StatusReport.formatTable(getNodesWithoutPrimary()));
    }
  }

  /** Fetches the statuses and returns whether every shard has a primary. */
  private boolean pollPrimaries() throws IOException, InterruptedException {
    for (LocalNode node : startedNodes) {
      node.checkRunning();
    }
    statuses = adminClient.fetchStatuses();
    return getNodesWithoutPrimary().isEmpty();
  }

  private List<NodeStatus> getNodesWithoutPrimary() {
    Set<Integer> shards = StatusReport.findShardsWithoutPrimary(statuses);
    return statuses.stream().filter(status -> shards.contains(status.shard())).toList();
  }

  private boolean areStartedNodesServing() {
    Set<String> servingIds =
        statuses.stream()
            .filter(status -> status.role().isServing())
            .map(NodeStatus::id)
            .collect(Collectors.toSet());
    return startedNodes.stream()
        .allMatch(
            node -> servingIds.contains(node.directory().loadConfig().getMachine(node.id()).id()));
  }
}
