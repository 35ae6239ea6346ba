package io.tidemark.cli.nodes;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.Spares;
import io.tidemark.cli.cluster.TopologyChanges;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code nodes remove} command. Not thread-safe. */
@Command(
    name = "remove",
    description = {
      "Remove an observer or a spare. Its data is kept.",
      "The client.json must be the one beside cluster.yaml."
    })
final class NodesRemoveCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Parameters(paramLabel = "NODE", description = "The id of the observer or spare.")
  private String nodeId;

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    ClusterConfig config = directory.loadConfig();
    TopologyChanges changes = new TopologyChanges(clientConfig.loadSeeds());
    Topology topology = changes.getTopology();
    if (config.spares().stream().anyMatch(spare -> spare.id().equals(nodeId))
        && topology.shards().stream()
            .flatMap(shard -> shard.toShardSpec().listAllNodes().stream())
            .noneMatch(node -> node.getMachineId().equals(nodeId))) {
      new Spares(directory).removeSpare(nodeId);
      printResult("Removed spare " + nodeId + ".");
      return;
    }
    // After an interrupted command, only one of the two lists it.
    ShardSpec shard =
        Stream.concat(
                config.shards().stream(),
                topology.shards().stream().map(Topology.Shard::toShardSpec))
            .filter(spec -> spec.listAllNodes().stream().anyMatch(node -> node.id().equals(nodeId)))
            .findFirst()
            .orElseThrow(() -> new CommandException("the cluster has no node '" + nodeId + "'"));
    if (shard.isVoter(nodeId)) {
      throw new CommandException(
          "node %s is a voter, and a shard needs all three; give it another machine with 'nodes move'"
              .formatted(nodeId));
    }
    directory.runReplacement(
        shard.shard(), () -> removeObserver(directory, changes, shard.shard()));
    printResult(
        directory.hasBundles()
            ? "Removed observer " + nodeId + ". Stop its node."
            : "Removed observer " + nodeId + ".");
  }

  private void removeObserver(ClusterDirectory directory, TopologyChanges changes, int shard)
      throws IOException, InterruptedException {
    changes.changeTopology(
        current -> {
          Topology.Shard known = current.shards().get(shard);
          if (known.nodes().stream().anyMatch(voter -> nodeId.equals(voter.machine()))) {
            throw new CommandException(
                "a move has made %s a voter; repeat 'nodes move' to update this directory"
                    .formatted(nodeId));
          }
          return current.withShard(
              known.withObservers(
                  known.observers().stream().filter(node -> !node.id().equals(nodeId)).toList()));
        });
    NodeSpec observer =
        directory.loadConfig().getNodes().stream()
            .filter(node -> node.id().equals(nodeId))
            .findAny()
            .orElse(null);
    if (observer == null) {
      return;
    }
    if (!directory.hasBundles()) {
      LocalCluster.open(directory.path()).stopNode(nodeId);
      retireData(observer.dataDirectory());
    }
    directory.changeShard(shard, spec -> spec.removeObserver(nodeId), () -> {});
    DurableFiles.deleteRecursively(directory.getBundlesDirectory().resolve(nodeId));
  }

  /**
   * After a fork, it can hold the only version of a write. A later observer can have the same id.
   */
  private void retireData(Path dataDirectory) throws IOException {
    if (Files.exists(dataDirectory)) {
      Path retiredDirectory = Path.of(dataDirectory + ".removed-" + System.currentTimeMillis());
      Files.move(dataDirectory, retiredDirectory);
      printProgress(
          "Moved its data to " + retiredDirectory + "; delete it when you no longer need it.");
    }
  }
}
