package io.tidemark.cli.nodes;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.Machine;
import io.tidemark.cli.cluster.TopologyChanges;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.config.TextFiles;
import io.tidemark.server.topology.MoveRequest;
import io.tidemark.server.topology.Topology;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code nodes move} command. Until the shard's log has the move, the new machine is an
 * ordinary observer, which {@code nodes remove} takes back. From then on the machines finish it by
 * themselves, and a repeated command only updates the directory. Not thread-safe.
 */
@Command(
    name = "move",
    description = {
      "Move a voter to another machine, and return when it serves there. The data always has three copies.",
      "Repeat an interrupted command. The client.json must be the one beside cluster.yaml."
    })
final class NodesMoveCommand extends BaseCommand {
  private static final Duration MAX_LAG = Duration.ofSeconds(1);

  @Mixin private ClientConfigOption clientConfig;

  @Parameters(paramLabel = "NODE", description = "The voter's id.")
  private String nodeId;

  @Option(
      names = "--host",
      paramLabel = "HOST[@ZONE]",
      description = "The new machine. Default: a spare.")
  private @Nullable String host;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "24h",
      description = "How long to wait for each step. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  private String lastProblem = "";

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    ClusterConfig config = directory.loadConfig();
    int shard = config.getNode(nodeId).shard();
    if (!config.shards().get(shard).isVoter(nodeId)) {
      throw new CommandException(
          "node " + nodeId + " is an observer; use 'nodes remove' and 'nodes add'");
    }
    directory.runReplacement(shard, () -> moveVoter(directory, shard));
  }

  private void moveVoter(ClusterDirectory directory, int shard)
      throws IOException, InterruptedException {
    TopologyChanges changes = new TopologyChanges(clientConfig.loadSeeds());
    Topology topology = changes.getTopology();
    if (shard >= topology.listRoutedShards().size()) {
      throw new CommandException(
          "shard " + shard + " has not had a leader; start its voters first");
    }
    ClusterConfig config = directory.loadConfig();
    // The cluster is ahead of the directory after an interrupted command, or one from a copy of it.
    ShardSpec current =
        config.shards().get(shard).mergeGenerations(topology.shards().get(shard).toShardSpec());
    NodeSpec voter = config.withShard(current).getNode(nodeId);
    Path pendingFile = directory.path().resolve(".move-" + nodeId + ".pending");
    String pendingId = Files.exists(pendingFile) ? TextFiles.readText(pendingFile) : "";
    NodeSpec observer =
        parseArgument(
            () ->
                new MoveTarget(
                        directory, topology, voter, host == null ? null : Machine.parse(host))
                    .selectObserver(pendingId));
    PrivateFiles.write(pendingFile, observer.id());
    NodeSpec moved = voter;
    if (!observer.id().equals(voter.machine())) {
      addObserver(directory, changes, observer);
      moved = commitMove(voter, observer);
    }
    printProgress(
        "Node %s is now generation %d on %s".formatted(nodeId, moved.generation(), observer.id()));
    updateDirectory(directory, moved);
    waitUntilServing(new AdminClient(directory.loadConfig().createClientConfig()), shard);
    Files.delete(pendingFile);
  }

  private void updateDirectory(ClusterDirectory directory, NodeSpec moved)
      throws IOException, InterruptedException {
    if (directory.loadConfig().getNode(nodeId).generation() < moved.generation()) {
      if (!directory.hasBundles()) {
        LocalCluster.open(directory.path()).stopNode(nodeId);
      }
      directory.changeShard(moved.shard(), spec -> MoveTarget.replaceVoter(spec, moved), () -> {});
    }
    directory.writeDerivedFiles();
  }

  /** Repeats the quarantine guard: only a copy without marks becomes the primary. */
  private void waitUntilServing(AdminClient client, int shard)
      throws IOException, InterruptedException {
    waitFor(
        () ->
            reportUnless(
                    client.fetchStatus(nodeId).role().isServing(), nodeId + " does not serve yet")
                && reportUnless(
                    client.findPrimary(shard).isPresent(),
                    "the shard has no primary, so keep the previous machine's data"));
    printResult(StatusReport.formatTable(client.fetchStatusesWithObservers(shard)));
    printProgress("The shard no longer needs the previous machine. Stop its node for good.");
  }

  private void addObserver(ClusterDirectory directory, TopologyChanges changes, NodeSpec observer)
      throws IOException, InterruptedException {
    NodesAddCommand.registerObserver(directory, changes, observer);
    if (directory.hasBundles()) {
      printProgress(
          "Unless it runs already, copy %s to /etc/tidemark on %s, and start node %s."
              .formatted(
                  directory.getBundlesDirectory().resolve(observer.id()),
                  observer.host(),
                  observer.id()));
    } else {
      LocalCluster.open(directory.path()).startNode(observer.id());
    }
  }

  private NodeSpec commitMove(NodeSpec voter, NodeSpec observer)
      throws IOException, InterruptedException {
    List<TopologyNode> results = new ArrayList<>();
    waitFor(
        () -> {
          try {
            return tryMove(new AdminClient(clientConfig.load()), voter, observer)
                .map(results::add)
                .isPresent();
          } catch (IOException e) {
            return reportUnless(false, String.valueOf(e.getMessage()));
          } catch (TidemarkException e) {
            if (!e.isRetryable()) {
              throw e;
            }
            return reportUnless(false, String.valueOf(e.getMessage()));
          }
        });
    return results.get(0).toNodeSpec(observer.shard());
  }

  /** The primary checks all conditions again, so an outdated status only costs an attempt. */
  private Optional<TopologyNode> tryMove(AdminClient client, NodeSpec voter, NodeSpec observer)
      throws IOException, InterruptedException {
    NodeStatus primary =
        client
            .findPrimary(observer.shard())
            .orElseThrow(() -> new IOException("the shard has no primary"));
    long minPosition = Objects.requireNonNullElse(primary.durablePosition(), 0L);
    Thread.sleep(MAX_LAG.toMillis());
    boolean isListed = client.getNodes().stream().anyMatch(node -> node.id().equals(observer.id()));
    if (primary.id().equals(nodeId)
        && isListed
        && !primary.httpUrl().equals(observer.getHttpUrl())) {
      NodeStatus status = client.fetchStatus(observer.id());
      boolean isReady =
          status.role().isServing()
              && status.quarantinedTables().isEmpty()
              && Objects.requireNonNullElse(status.visiblePosition(), -1L) >= minPosition;
      if (reportUnless(isReady, "node " + observer.id() + " is not a current replica")) {
        printProgress("Moving the primary role away from " + nodeId);
        client.sendAdminRequest(nodeId, "/v1/admin/switchover", Map.of());
      }
      return Optional.empty();
    }
    return Optional.of(
        new TopologyClient(client)
            .moveVoter(
                primary.id(),
                new MoveRequest(nodeId, voter.generation(), observer.id(), minPosition)));
  }

  private void waitFor(Polling.Condition condition) throws IOException, InterruptedException {
    if (!Polling.waitUntil(timeout, condition)) {
      throw new CommandException(
          "the move of %s is unfinished, because %s; repeat the command"
              .formatted(nodeId, lastProblem));
    }
  }

  /** Returns {@code isSatisfied}, and prints {@code problem} if it is new. */
  private boolean reportUnless(boolean isSatisfied, String problem) {
    if (!isSatisfied && !problem.equals(lastProblem)) {
      lastProblem = problem;
      printProgress("Waiting: " + problem);
    }
    return isSatisfied;
  }
}
