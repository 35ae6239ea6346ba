package io.tidemark.server.node;

import io.tidemark.client.ClientConfig;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.MachineAssignment;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a machine in the role that the cluster gives it: a spare waits until the topology lists it
 * as an observer, and an observer restarts as a voter once its shard has committed a move to it.
 * Neither step needs the command that began it, or a new certificate. Thread-safe.
 */
public final class MachineRunner implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MachineRunner.class);
  private static final long SPARE_POLL_INTERVAL_MS = 1000;
  private static final long NODE_POLL_INTERVAL_MS = 50;

  private final Path configFile;
  private final String machineId;
  private @Nullable Node node;
  private boolean isClosed;

  public MachineRunner(Path configFile, String machineId) {
    this.configFile = configFile;
    this.machineId = machineId;
  }

  /** Runs until the process ends. */
  public void runMachine() throws IOException, InterruptedException {
    ClusterConfig file = MachineAssignment.applyTo(ClusterConfig.load(configFile), machineId);
    NodeSpec machine = file.getMachine(machineId);
    if (machine.shard() == NodeSpec.NO_SHARD) {
      MachineAssignment.storeCluster(machine, waitForShard(file, machine));
    }
    NodeConfig config = NodeConfig.load(configFile, machineId);
    Node running = startNode(config);
    if (running != null && !config.isVoter()) {
      ClusterConfig assigned = running.findVoterAssignment();
      for (; assigned == null; assigned = running.findVoterAssignment()) {
        Thread.sleep(NODE_POLL_INTERVAL_MS);
      }
      MachineAssignment.storeCluster(machine, assigned);
      LOGGER.info("Restarting as voter {}", assigned.getMachine(machineId).id());
      startNode(NodeConfig.load(configFile, machineId));
    }
    Thread.currentThread().join();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (node != null) {
      node.close();
    }
  }

  /** Replaces the running node, and returns null if the process is ending. */
  private synchronized @Nullable Node startNode(NodeConfig config) throws IOException {
    if (node != null) {
      node.close();
    }
    node = isClosed ? null : Node.start(config);
    return node;
  }

  private ClusterConfig waitForShard(ClusterConfig file, NodeSpec spare)
      throws IOException, InterruptedException {
    LOGGER.info("Spare {} waits for a shard", machineId);
    AdminClient client = new AdminClient(file.createClientConfig());
    while (true) {
      Optional<Topology> topology = new TopologyClient(client).fetchTopology();
      List<ShardSpec> shards =
          topology.stream()
              .flatMap(known -> known.shards().stream())
              .map(Topology.Shard::toShardSpec)
              .toList();
      // It is a voter already if it has lost its disk since a move.
      if (shards.stream()
          .flatMap(shard -> shard.listAllNodes().stream())
          .anyMatch(
              node ->
                  node.getMachineId().equals(machineId)
                      && node.getBinaryAddress().equals(spare.getBinaryAddress()))) {
        return file.withShards(shards);
      }
      ClientConfig discovered = TopologyClient.applyTopology(client.getConfig(), topology);
      client = discovered.equals(client.getConfig()) ? client : new AdminClient(discovered);
      Thread.sleep(SPARE_POLL_INTERVAL_MS);
    }
  }
}
