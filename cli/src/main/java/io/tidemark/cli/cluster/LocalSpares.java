package io.tidemark.cli.cluster;

import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The spare machines of a local cluster. Immutable. */
record LocalSpares(ClusterDirectory directory) {
  static final int MAX_COUNT = 64;

  /** A spare in {@code cluster status --json}. */
  record SpareStatus(String id, @Nullable String zone, @Nullable Long pid) {}

  /** Adds spares to the running cluster until it has {@code count}, and starts them. */
  void raiseCount(int count) throws IOException, InterruptedException {
    TopologyChanges changes = new TopologyChanges(directory.loadConfig().createClientConfig());
    for (ClusterConfig config = directory.loadConfig();
        config.spares().size() < count;
        config = directory.loadConfig()) {
      int index = config.spares().size();
      ShardSpec shard = config.shards().get(index % config.shards().size());
      var layout = new ObserverLayout(shard, config.getMachines());
      NodeSpec spare =
          layout.toSpare(
              layout.createLocalNode(shard.nodes().get(index % shard.nodes().size()).zone(), null));
      directory.addSpares(
          List.of(spare),
          () ->
              changes.changeTopology(
                  current ->
                      current.withSpares(
                          Stream.concat(
                                  current.spares().stream(), Stream.of(TopologyNode.of(spare)))
                              .distinct()
                              .toList())));
      LocalCluster.open(directory.path()).startNode(spare.id());
    }
  }

  List<SpareStatus> getStatuses() throws IOException {
    List<SpareStatus> statuses = new ArrayList<>();
    for (NodeSpec spare : directory.loadConfig().spares()) {
      statuses.add(
          new SpareStatus(
              spare.id(),
              spare.zone(),
              new LocalNode(directory, spare.id())
                  .findProcess()
                  .map(ProcessIdentity::pid)
                  .orElse(null)));
    }
    return statuses;
  }
}
