package io.tidemark.cli.operator;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rolling-restart} command. Not thread-safe. */
@Command(
    name = "rolling-restart",
    description = "Restart one node at a time, replicas first, while every shard keeps serving.",
    footer =
        "%nExample: tidemark rolling-restart -- ssh {host} sudo systemctl restart tidemark@{node}")
public final class RollingRestartCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--shard", paramLabel = "S", description = "A shard; repeatable. Default: all.")
  private final List<Integer> shards = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description =
          "How long one node may take to serve again, or to catch up. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Parameters(
      paramLabel = "COMMAND",
      description =
          "The command that restarts the node {node} on {host}. A local cluster needs none.")
  private final List<String> commandTemplate = new ArrayList<>();

  @Override
  protected void run() throws IOException, InterruptedException {
    AdminClient client = new AdminClient(clientConfig.load());
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    checkUsage(
        !commandTemplate.isEmpty() || (directory.isInitialized() && !directory.hasBundles()),
        "pass the COMMAND that restarts one node");
    if (shards.isEmpty()) {
      client.getConfig().shards().forEach(shard -> shards.add(shard.shard()));
    }
    for (int shard : shards) {
      Set<String> restartedIds = new HashSet<>();
      for (NodeStatus node = findNextNode(client, shard, restartedIds);
          node != null;
          node = findNextNode(client, shard, restartedIds)) {
        if (node.role() == NodeRole.PRIMARY) {
          waitForRepairs(client, node);
        }
        checkHealthy(client, shard, "before the restart of " + node.id());
        waitForCurrentPeers(client, node);
        // After a failover or a restart during these waits, the choice and the checks are outdated.
        NodeStatus current = client.fetchStatus(node.id());
        if (current.role() == node.role() && Objects.equals(current.pid(), node.pid())) {
          if (current.role() == NodeRole.PRIMARY && !cannotRepair(current)) {
            new PrimaryHandover(client, node.id(), this::printProgress).movePrimaryRole(timeout);
          }
          printProgress("Restarting " + node.id() + " ...");
          restartNode(node, directory);
          waitForNewProcess(client, node);
          restartedIds.add(node.id());
        }
      }
      printResult("Restarted shard " + shard);
    }
  }

  /** Returns the current status of a node that has yet to restart, preferably of a replica. */
  private static @Nullable NodeStatus findNextNode(
      AdminClient client, int shard, Set<String> restartedIds) throws InterruptedException {
    return client.fetchStatuses(shard).stream()
        .filter(node -> !restartedIds.contains(node.id()))
        .min(Comparator.comparing(node -> node.role() == NodeRole.PRIMARY))
        .orElse(null);
  }

  private void restartNode(NodeStatus node, ClusterDirectory directory)
      throws IOException, InterruptedException {
    if (commandTemplate.isEmpty()) {
      LocalCluster cluster = LocalCluster.open(directory.path());
      cluster.stopNode(node.id());
      cluster.startNode(node.id());
      cluster.waitUntilServing(node.id(), timeout);
      return;
    }
    String host = NodeSpec.checkHost(HostPort.parse(node.mysqlAddress()).host());
    List<String> command =
        commandTemplate.stream()
            .map(word -> word.replace("{node}", node.id()).replace("{host}", host))
            .toList();
    int exitStatus = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitStatus != 0) {
      throw new CommandException(command + " exited with status " + exitStatus);
    }
  }

  /** A restart command may return before the old process has stopped serving. */
  private void waitForNewProcess(AdminClient client, NodeStatus previous)
      throws IOException, InterruptedException {
    Polling.Condition hasRestarted =
        () -> {
          NodeStatus status = client.fetchStatus(previous.id());
          return status.role() == NodeRole.DOWN || !Objects.equals(status.pid(), previous.pid());
        };
    if (!Polling.waitUntil(timeout, hasRestarted)) {
      throw new CommandException("node " + previous.id() + " still has the pid " + previous.pid());
    }
    if (!Polling.waitUntil(
        timeout, () -> StatusReport.isHealthy(client.fetchStatuses(previous.shard())))) {
      checkHealthy(client, previous.shard(), "after the restart of " + previous.id());
    }
  }

  private void waitForCurrentPeers(AdminClient client, NodeStatus node)
      throws IOException, InterruptedException {
    Polling.Condition arePeersCurrent = () -> ReplicaLagCheck.arePeersCurrent(client, node.id());
    if (arePeersCurrent.isMet()) {
      return;
    }
    printProgress("Waiting until the peers of " + node.id() + " have caught up ...");
    if (!Polling.waitUntil(timeout, arePeersCurrent)) {
      throw new CommandException(
          "stopped before the restart of "
              + node.id()
              + ", because a replica lags:\n"
              + StatusReport.formatTable(client.fetchStatuses(node.shard())));
    }
  }

  /**
   * The primary can have the only right copy of a table that the replicas have quarantined. While a
   * node runs a release that cannot repair, waiting is futile, and writes wait for the restart
   * instead.
   */
  private void waitForRepairs(AdminClient client, NodeStatus primary)
      throws IOException, InterruptedException {
    Polling.Condition hasSuccessor =
        () ->
            !QuarantineCheck.mayBeOnlyExactCopy(client.fetchStatuses(primary.shard()), primary.id())
                || cannotRepair(client.fetchStatus(primary.id()));
    if (!Polling.waitUntil(timeout, hasSuccessor)) {
      throw new CommandException(
          "stopped before the restart of "
              + primary.id()
              + ", because both replicas have quarantined tables or need a clone:\n"
              + StatusReport.formatTable(client.fetchStatuses(primary.shard())));
    }
  }

  private static boolean cannotRepair(NodeStatus node) {
    return node.role() == NodeRole.PRIMARY && node.comparison() == null;
  }

  private static void checkHealthy(AdminClient client, int shard, String phase)
      throws InterruptedException {
    List<NodeStatus> statuses = client.fetchStatuses(shard);
    if (!StatusReport.isHealthy(statuses)) {
      throw new CommandException(
          "stopped "
              + phase
              + ", because not all nodes of its shard serve:\n"
              + StatusReport.formatTable(statuses));
    }
  }
}
