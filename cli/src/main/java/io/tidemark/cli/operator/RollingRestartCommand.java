package io.tidemark.cli.operator;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.MachineIds;
import io.tidemark.cli.cluster.TopologyChanges;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rolling-restart} command. Not thread-safe. */
@Command(
    name = "rolling-restart",
    description = "Restart each shard's nodes in turn, replicas first, while it keeps serving.",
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

  @Option(
      names = "--parallel",
      paramLabel = "N",
      defaultValue = "1",
      description = "How many shards restart at once. Default: ${DEFAULT-VALUE}.")
  private int parallelCount;

  @Parameters(
      paramLabel = "COMMAND",
      description =
          "The command that restarts the node {node} on {host}. A local cluster needs none.")
  private final List<String> commandTemplate = new ArrayList<>();

  private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();

  @Override
  protected void run() throws IOException, InterruptedException {
    checkUsage(parallelCount > 0, "--parallel must be positive, but is " + parallelCount);
    AdminClient client = new AdminClient(clientConfig.load());
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    checkUsage(
        !commandTemplate.isEmpty() || (directory.isInitialized() && !directory.hasBundles()),
        "pass the COMMAND that restarts one node");
    if (shards.isEmpty()) {
      client.getConfig().shards().forEach(shard -> shards.add(shard.shard()));
    }
    Queue<Integer> remainingShards = new ConcurrentLinkedQueue<>(new LinkedHashSet<>(shards));
    Tasks.runInParallel(
        Collections.nCopies(Math.min(parallelCount, shards.size()), remainingShards),
        queue -> restartShards(client, directory, queue));
    if (!failures.isEmpty()) {
      failures.stream().skip(1).forEach(failure -> printProgress("Also: " + failure.getMessage()));
      Exception first = failures.element();
      if (first instanceof IOException checked) {
        throw checked;
      }
      throw (RuntimeException) first;
    }
  }

  /** After a failure in any shard, a running restart completes and no further one starts. */
  private void restartShards(AdminClient client, ClusterDirectory directory, Queue<Integer> queue)
      throws InterruptedException {
    try {
      for (Integer shard = queue.poll(); shard != null; shard = queue.poll()) {
        restartObservers(client, directory, shard);
        restartVoters(client, directory, shard);
      }
    } catch (IOException | RuntimeException e) {
      failures.add(e);
    }
  }

  private void restartObservers(AdminClient client, ClusterDirectory directory, int shard)
      throws IOException, InterruptedException {
    for (ClientConfig.Node observer : client.getConfig().getNodes(shard)) {
      if (!observer.isObserver() || !failures.isEmpty()) {
        continue;
      }
      NodeStatus node = client.fetchStatus(observer.id());
      if (node.role() == NodeRole.DOWN) {
        printProgress("Skipping the observer " + node.id() + ", which is down");
        continue;
      }
      restartNode(client, node, directory);
      // One that did not serve before may have diverged, and must not stop the voters' restart.
      if (node.role().isServing()
          && !Polling.waitUntil(timeout, () -> client.fetchStatus(node.id()).role().isServing())) {
        throw new CommandException(
            "stopped, because the observer " + node.id() + " does not serve after its restart");
      }
    }
  }

  private void restartVoters(AdminClient client, ClusterDirectory directory, int shard)
      throws IOException, InterruptedException {
    Set<String> restartedIds = new HashSet<>();
    while (failures.isEmpty()) {
      NodeStatus node = findNextNode(client, shard, restartedIds);
      if (node == null) {
        printResult("Restarted shard " + shard);
        return;
      }
      if (node.role() == NodeRole.PRIMARY) {
        waitForRepairs(client, node);
      }
      checkHealthy(client, shard, "before the restart of " + node.id());
      waitForCurrentPeers(client, node);
      // After a failover or a restart during these waits, the choice and the checks are outdated.
      NodeStatus current = client.fetchStatus(node.id());
      if (current.role() == node.role()
          && Objects.equals(current.pid(), node.pid())
          && failures.isEmpty()) {
        if (current.role() == NodeRole.PRIMARY && !cannotRepair(current)) {
          new PrimaryHandover(client, node.id(), this::printProgress).movePrimaryRole(timeout);
        }
        restartNode(client, node, directory);
        if (!Polling.waitUntil(
            timeout, () -> StatusReport.isHealthy(client.fetchStatuses(shard)))) {
          checkHealthy(client, shard, "after the restart of " + node.id());
        }
        restartedIds.add(node.id());
      }
    }
  }

  private void restartNode(AdminClient client, NodeStatus node, ClusterDirectory directory)
      throws IOException, InterruptedException {
    printProgress("Restarting " + node.id() + " ...");
    runRestartCommand(node, directory);
    waitForNewProcess(client, node);
  }

  /** Returns the current status of a node that has yet to restart, preferably of a replica. */
  private static @Nullable NodeStatus findNextNode(
      AdminClient client, int shard, Set<String> restartedIds) throws InterruptedException {
    return client.fetchStatuses(shard).stream()
        .filter(node -> !restartedIds.contains(node.id()))
        .min(Comparator.comparing(node -> node.role() == NodeRole.PRIMARY))
        .orElse(null);
  }

  private void runRestartCommand(NodeStatus node, ClusterDirectory directory)
      throws IOException, InterruptedException {
    if (commandTemplate.isEmpty()) {
      LocalCluster cluster = LocalCluster.open(directory.path());
      cluster.stopNode(node.id());
      cluster.startNode(node.id());
      cluster.waitUntilServing(node.id(), timeout);
      return;
    }
    String host = NodeSpec.checkHost(HostPort.parse(node.mysqlAddress()).host());
    String machineId =
        MachineIds.of(new TopologyChanges(clientConfig.loadSeeds()).fetchTopology(), directory)
            .getMachineId(node.id());
    List<String> command =
        commandTemplate.stream()
            .map(word -> word.replace("{node}", machineId).replace("{host}", host))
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
