package io.tidemark.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The role that the cluster has given to a spare or an observer since its {@code cluster.yaml} was
 * written. The machine keeps it in its data directory, in the format of that file. Stateless.
 */
public final class MachineAssignment {
  private static final String FILE_NAME = "assignment.yaml";

  private MachineAssignment() {}

  /** Stores durably that {@code machine} has the role that {@code cluster} gives it. */
  public static void storeCluster(NodeSpec machine, ClusterConfig cluster) throws IOException {
    PrivateFiles.createDirectories(machine.dataDirectory());
    cluster
        .mapNodes(node -> node.withRaftAddresses(Map.of()))
        .withSpares(List.of())
        .save(machine.dataDirectory().resolve(FILE_NAME));
  }

  /** Returns {@code file} with the stored role of the machine {@code name}, if that is later. */
  public static ClusterConfig applyTo(ClusterConfig file, String name) {
    NodeSpec listed = file.getMachine(name);
    Path path = listed.dataDirectory().resolve(FILE_NAME);
    boolean isVoter = file.getVoters().contains(listed);
    if (isVoter || Files.notExists(path)) {
      return file;
    }
    ClusterConfig stored = ClusterConfig.load(path);
    NodeSpec self = stored.getMachine(name);
    List<ShardSpec> shards = new ArrayList<>(file.shards());
    stored.shards().stream().skip(shards.size()).forEach(shards::add);
    ShardSpec storedShard = stored.shards().get(self.shard());
    ShardSpec shard = shards.get(self.shard()).mergeGenerations(storedShard);
    if (shard.listAllNodes().stream().noneMatch(node -> node.getMachineId().equals(name))) {
      shard = shard.withObservers(storedShard.observers());
    }
    shards.set(self.shard(), shard);
    return file.withShards(shards);
  }
}
