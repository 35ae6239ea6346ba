package io.tidemark.it.fault;

import io.tidemark.client.ClientConfig;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.testkit.fault.LoopDisk;
import io.tidemark.testkit.fault.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A test cluster whose Raft traffic passes through proxies, optionally on loop disks. */
final class FaultCluster implements AutoCloseable {
  private static final int DISK_SIZE_MIB = 3072;

  private final ProxyNetwork network = new ProxyNetwork();
  private final Map<String, LoopDisk> disks = new HashMap<>();
  private final List<Process> gateways = new ArrayList<>();
  private final List<ClientConfig.Gateway> gatewayAddresses = new ArrayList<>();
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

  /** Starts a gateway, which {@link FaultRun} uses for every second consumer. */
  void startGateway() throws IOException, InterruptedException {
    String address = "127.0.0.1:" + TestPorts.reservePort();
    gateways.add(
        ChildProcesses.start(
            Launcher.createProcessBuilder(
                    "gateway",
                    "--client-config",
                    cluster.getClientConfigFile(),
                    "--listen",
                    address)
                .redirectError(ProcessBuilder.Redirect.INHERIT)));
    gatewayAddresses.add(new ClientConfig.Gateway(address, false));
  }

  /** Returns a configuration that uses the gateways, or the nodes if there is no gateway. */
  ClientConfig getGatewayConfig() {
    return cluster.getClientConfig().withGateways(gatewayAddresses);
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
    gateways.forEach(Process::destroyForcibly);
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
        int port = TestPorts.reservePort();
        network.addLink(node.id(), peer.id(), port, node.getRaftAddressOf(peer).resolve());
        addresses.put(peer.id(), new HostPort("127.0.0.1", port));
      }
    }
    return node.withRaftAddresses(addresses);
  }
}
