package io.tidemark.it.fault;

import io.tidemark.client.ClientConfig;
import io.tidemark.it.injection.LoopDisk;
import io.tidemark.it.injection.ProxyNetwork;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A test cluster whose Raft traffic passes through proxies, optionally on loop disks. */
final class FaultCluster implements AutoCloseable {
  /** The name of all writers and Java consumers in the proxy network. */
  static final String CLIENTS_ID = "clients";

  private static final Duration OBSERVER_ROUND_TRIP = Duration.ofMillis(80);
  private static final int DISK_SIZE_MIB = 3072;

  private final ProxyNetwork network = new ProxyNetwork();
  private final Map<String, LoopDisk> disks = new HashMap<>();
  private final List<FaultGateway> gateways = new ArrayList<>();
  private final List<ClientConfig.Gateway> gatewayAddresses = new ArrayList<>();
  private final List<ClientConfig.Node> gatewayHttpServers = new ArrayList<>();
  private final TestCluster cluster;
  private ClientConfig clientConfig;
  private boolean hasPools;

  FaultCluster(TestCluster.Builder builder) throws IOException {
    cluster =
        builder.configure(config -> config.mapNodes(node -> addProxies(config, node))).create();
    clientConfig = cluster.getClientConfig();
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
    FaultGateway gateway = new FaultGateway("gateway", cluster.getClientConfigFile(), List.of());
    gateways.add(gateway);
    gatewayAddresses.add(new ClientConfig.Gateway(gateway.getAddress(), false));
  }

  /** Starts a gateway for each of two shards in zone a, and one for both in zone b. */
  void startPools() throws IOException, InterruptedException {
    Path file = cluster.getClientConfigFile();
    gateways.add(new FaultGateway("gateway-a0", file, List.of(), "--zone=a", "--shards=0"));
    gateways.add(new FaultGateway("gateway-a1", file, List.of(), "--zone=a", "--shards=1"));
    gateways.add(new FaultGateway("gateway-b", file, List.of(), "--zone=b"));
    clientConfig = clientConfig.withoutGateways();
    hasPools = true;
  }

  /**
   * Starts two gateways, and routes the binary and MySQL connections between clients, gateways and
   * nodes through proxies. HTTP stays direct, so that the observers still reach every node. If the
   * nodes use TLS, so do the gateways, which then also serve HTTP.
   */
  void startClientNetwork(List<String> gatewayJavaOptions)
      throws IOException, InterruptedException {
    clientConfig = addClientProxies(CLIENTS_ID);
    for (String id : List.of("gateway-a", "gateway-b")) {
      Path configFile = Files.createTempFile(cluster.getDirectory(), id, ".json");
      Files.writeString(configFile, addClientProxies(id).toJson());
      boolean usesTls = clientConfig.getNodes(0).get(0).usesTls();
      String[] options = usesTls ? prepareTlsGateway(id) : new String[0];
      FaultGateway gateway = new FaultGateway(id, configFile, gatewayJavaOptions, options);
      gateways.add(gateway);
      gatewayAddresses.add(
          new ClientConfig.Gateway(addProxy(CLIENTS_ID, id, gateway.getAddress()), usesTls));
    }
  }

  /** Returns the gateways that serve HTTP. Only their id and URL are valid. */
  List<ClientConfig.Node> getGatewayHttpServers() {
    return gatewayHttpServers;
  }

  /** Makes new Raft connections use proxies again, after a move has removed a voter's. */
  void renewProxies() throws IOException {
    ClusterConfig config = cluster.getConfig();
    config
        .mapNodes(node -> addProxies(config, node))
        .save(cluster.getLocalCluster().getDirectory().getConfigFile());
  }

  List<FaultGateway> getGateways() {
    return gateways;
  }

  /** Returns a configuration without gateways, which uses the client proxies if there are any. */
  ClientConfig getClientConfig() {
    return clientConfig;
  }

  /** Returns the number of nodes for which the launcher has selected ZGC. */
  long countZgcNodes() throws IOException, InterruptedException {
    return cluster.getStatuses().stream()
        .flatMap(status -> ProcessHandle.of(status.pid()).stream())
        .filter(process -> process.info().commandLine().orElse("").contains("-XX:+UseZGC"))
        .count();
  }

  /** Returns a configuration that uses the gateways, or the nodes if there is no gateway. */
  ClientConfig getGatewayConfig() {
    return hasPools
        ? cluster.getClientConfig().withZone("a")
        : clientConfig.withGateways(gatewayAddresses);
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
    gateways.forEach(FaultGateway::close);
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
        ShardSpec shard = config.shards().get(node.shard());
        boolean usesRaft = shard.isVoter(node.id()) && shard.isVoter(peer.id());
        HostPort target =
            usesRaft ? node.getRaftAddressOf(peer) : new HostPort(peer.host(), peer.ports().http());
        addresses.put(peer.id(), HostPort.parse(addProxy(node.id(), peer.id(), target.toString())));
        if (!usesRaft) {
          network.setRoundTrip(node.id(), peer.id(), OBSERVER_ROUND_TRIP);
        }
      }
    }
    return node.withRaftAddresses(addresses);
  }

  /** Issues a certificate and reserves an HTTP port, and returns the options for both. */
  private String[] prepareTlsGateway(String id) throws IOException, InterruptedException {
    Path directory = cluster.getDirectory().resolve(id);
    Gateways.issueCertificate(cluster, directory);
    int httpPort = TestPorts.reservePort();
    String address = "127.0.0.1:" + httpPort;
    gatewayHttpServers.add(new ClientConfig.Node(id, address, "https://" + address, address));
    return new String[] {"--certificates=" + directory, "--http-port=" + httpPort};
  }

  private ClientConfig addClientProxies(String sourceId) {
    ClientConfig config = cluster.getClientConfig();
    List<ClientConfig.Shard> shards = new ArrayList<>();
    for (ClientConfig.Shard shard : config.shards()) {
      List<ClientConfig.Node> nodes = new ArrayList<>();
      for (ClientConfig.Node node : shard.nodes()) {
        nodes.add(
            new ClientConfig.Node(
                node.id(),
                addProxy(sourceId, node.id(), node.address()),
                node.httpUrl(),
                addProxy(sourceId, node.id(), node.mysqlAddress()),
                null,
                1,
                node.isObserver()));
      }
      shards.add(new ClientConfig.Shard(shard.shard(), nodes));
    }
    return new ClientConfig(
            config.apiKey(),
            config.adminKey(),
            config.mysql(),
            config.caCertificate(),
            shards,
            List.of())
        .withFixedAddresses();
  }

  /** Returns the address at which {@code sourceId} reaches {@code targetAddress}. */
  private String addProxy(String sourceId, String targetId, String targetAddress) {
    int port = TestPorts.reservePort();
    network.addLink(sourceId, targetId, port, HostPort.parse(targetAddress).resolve());
    return "127.0.0.1:" + port;
  }
}
