package io.tidemark.it.fault;

import io.tidemark.it.support.TestCluster;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.HostPort;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.testkit.fault.LoopDisk;
import io.tidemark.testkit.fault.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;

/** A test cluster whose Raft traffic passes through proxies, optionally on loop disks. */
final class FaultCluster implements AutoCloseable {
  private static final int DISK_SIZE_MIB = 3072;

  private final ProxyNetwork network = new ProxyNetwork();
  private final Map<String, LoopDisk> disks = new HashMap<>();
  private final TestCluster cluster;

  FaultCluster(TestCluster.Builder builder) throws IOException {
    cluster =
        builder.configure(config -> config.mapNodes(node -> addProxies(config, node))).create();
  }

  /** Moves each node's data directory to a disk of its own. Call it before the nodes start. */
  void mountDisks() throws IOException {
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      LoopDisk disk = LoopDisk.create(DISK_SIZE_MIB);
      disks.put(node.id(), disk);
      Files.createDirectories(node.dataDirectory().getParent());
      Files.createSymbolicLink(node.dataDirectory(), disk.getDataDirectory());
    }
  }

  TestCluster getCluster() {
    return cluster;
  }

  ProxyNetwork getNetwork() {
    return network;
  }

  FaultNode getNode(String nodeId) {
    return new FaultNode(
        cluster,
        network,
        NodeConfig.load(cluster.getLocalCluster().getDirectory().getConfigFile(), nodeId),
        disks.get(nodeId));
  }

  @Override
  public void close() throws IOException {
    try (network) {
      cluster.close();
    } finally {
      disks.values().forEach(LoopDisk::close);
    }
  }

  private NodeSpec addProxies(ClusterConfig config, NodeSpec node) {
    Map<String, HostPort> addresses = new HashMap<>();
    for (NodeSpec peer : config.getNodes()) {
      if (peer.shard() == node.shard() && !peer.equals(node)) {
        addresses.put(
            peer.id(),
            new HostPort(
                "127.0.0.1",
                network.addLink(node.id(), peer.id(), node.getRaftAddressOf(peer).resolve())));
      }
    }
    return node.withRaftAddresses(addresses);
  }
}
