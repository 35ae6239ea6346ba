package io.tidemark.it.routing;

import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.client.ClientConfig;
import io.tidemark.it.injection.BandwidthLimit;
import io.tidemark.it.injection.TcpProxy;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One shard under a steady write load, with gateways. Each server's links pass through proxies. Not
 * thread-safe.
 */
final class RoutedCluster implements AutoCloseable {
  static final String TABLE = "shop.orders";

  /** Each writer commits this often, so that slow commits do not make the writers fall behind. */
  private static final int WRITER_RATE = 20;

  /** A node or gateway, and the means to slow it down. */
  static final class SlowableServer {
    final String id;
    final List<ProcessIdentity> processes = new ArrayList<>();
    final BandwidthLimit link = new BandwidthLimit(Long.MAX_VALUE);
    private final List<TcpProxy> outboundLogProxies = new ArrayList<>();
    private final List<TcpProxy> inboundLogProxies = new ArrayList<>();
    private final List<TcpProxy> peerProxies = new ArrayList<>();
    private TcpProxy clientProxy;
    private String clientAddress;

    SlowableServer(String id) {
      this.id = id;
    }

    /** Delays all that the server receives from its peers or upstream nodes. */
    void setLag(Duration lag) {
      outboundLogProxies.forEach(proxy -> proxy.setDelays(Duration.ZERO, lag));
      inboundLogProxies.forEach(proxy -> proxy.setDelays(lag, Duration.ZERO));
    }

    private void addProcess(long processId) {
      processes.add(ProcessIdentity.find(processId).orElseThrow());
    }

    void setCutOffFromPeers(boolean isCutOff) {
      peerProxies.forEach(proxy -> proxy.setBlocked(isCutOff, isCutOff));
    }

    void setCutOffFromClients(boolean isCutOff) {
      clientProxy.setBlocked(isCutOff, isCutOff);
    }

    long getSentBytes() {
      return clientProxy.getResponseBytes();
    }
  }

  final TestCluster cluster;
  final List<SlowableServer> gateways = new ArrayList<>();
  private final Map<String, SlowableServer> nodes = new HashMap<>();
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final List<Process> gatewayProcesses = new ArrayList<>();
  private final List<Future<?>> writers = new ArrayList<>();

  RoutedCluster(TestCluster.Builder builder, int gatewayCount, String gatewayJavaOptions)
      throws Exception {
    cluster =
        builder.configure(config -> config.mapNodes(node -> addRaftProxies(config, node))).start();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE " + TABLE + " (id BIGINT PRIMARY KEY, scheduled_ns BIGINT, note TEXT)");
    for (ClientConfig.Node node : cluster.getClientConfig().getNodes(0)) {
      SlowableServer server = getNode(node.id());
      server.addProcess(cluster.getStatus(node.id()).pid());
      server.addProcess(cluster.getStatus(node.id()).mysqlPid());
      addClientProxy(server, node.address());
    }
    while (gateways.size() < gatewayCount) {
      startGateway(gatewayJavaOptions);
    }
    for (SlowableServer gateway : gateways) {
      Gateways.isAuthenticated(createConfig(List.of(gateway)));
    }
  }

  List<SlowableServer> listReplicas() throws InterruptedException {
    return cluster.getReplicas(0).stream().map(status -> nodes.get(status.id())).toList();
  }

  /** Returns a configuration that reaches the nodes and {@code usedGateways} through proxies. */
  ClientConfig createConfig(List<SlowableServer> usedGateways) {
    Map<String, String> addresses = new HashMap<>();
    nodes.forEach((id, node) -> addresses.put(id, node.clientAddress));
    return replaceAddresses(addresses)
        .withGateways(
            usedGateways.stream()
                .map(gateway -> new ClientConfig.Gateway(gateway.clientAddress, false))
                .toList());
  }

  /** Inserts orders with the ids 1, 2, ... and their scheduled {@link System#nanoTime}. */
  void startWriters(int transactionsPerSecond) {
    AtomicLong lastId = new AtomicLong();
    long startNs = System.nanoTime();
    for (int index = 0; index < transactionsPerSecond / WRITER_RATE + 1; index++) {
      writers.add(
          Tasks.startTask(
              "writer",
              () -> {
                try (Connection connection = cluster.openPrimaryConnection(0);
                    PreparedStatement insert =
                        connection.prepareStatement(
                            "INSERT INTO " + TABLE + " VALUES (?, ?, HEX(RANDOM_BYTES(140)))")) {
                  while (!Thread.interrupted()) {
                    long id = lastId.incrementAndGet();
                    long scheduledNs =
                        startNs + TimeUnit.SECONDS.toNanos(id) / transactionsPerSecond;
                    TimeUnit.NANOSECONDS.sleep(scheduledNs - System.nanoTime());
                    insert.setLong(1, id);
                    insert.setLong(2, scheduledNs);
                    insert.execute();
                  }
                  return null;
                }
              }));
    }
  }

  @Override
  public void close() throws IOException {
    writers.forEach(writer -> writer.cancel(true));
    gatewayProcesses.forEach(Process::destroyForcibly);
    cluster.close();
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
  }

  private SlowableServer getNode(String id) {
    return nodes.computeIfAbsent(id, SlowableServer::new);
  }

  private void startGateway(String javaOptions) throws IOException, InterruptedException {
    String address = "127.0.0.1:" + TestPorts.reservePort();
    var gateway = new SlowableServer("gateway " + address);
    Map<String, String> upstreamAddresses = new HashMap<>();
    for (ClientConfig.Node node : cluster.getClientConfig().getNodes(0)) {
      int port = TestPorts.reservePort();
      gateway.outboundLogProxies.add(
          startProxy(port, node.address(), new BandwidthLimit(Long.MAX_VALUE)));
      upstreamAddresses.put(node.id(), "127.0.0.1:" + port);
    }
    Path configFile = cluster.getDirectory().resolve("gateway-" + gateways.size() + ".json");
    Files.writeString(configFile, replaceAddresses(upstreamAddresses).toJson());
    ProcessBuilder builder =
        Launcher.createProcessBuilder(
            "gateway", "--client-config", configFile, "--listen", address);
    builder.environment().put("TIDEMARK_NODE_JAVA_OPTS", javaOptions);
    Process process =
        ChildProcesses.start(
            builder
                .redirectErrorStream(true)
                .redirectOutput(Path.of(configFile + ".log").toFile()));
    gatewayProcesses.add(process);
    gateway.addProcess(process.pid());
    addClientProxy(gateway, address);
    gateways.add(gateway);
  }

  private ClientConfig replaceAddresses(Map<String, String> addressesById) {
    ClientConfig config = cluster.getClientConfig();
    List<ClientConfig.Node> proxiedNodes =
        config.getNodes(0).stream()
            .map(
                node ->
                    new ClientConfig.Node(
                        node.id(),
                        addressesById.get(node.id()),
                        node.httpUrl(),
                        node.mysqlAddress()))
            .toList();
    return new ClientConfig(
            config.apiKey(),
            config.adminKey(),
            null,
            config.caCertificate(),
            List.of(new ClientConfig.Shard(0, proxiedNodes)),
            List.of())
        .withFixedAddresses();
  }

  private NodeSpec addRaftProxies(ClusterConfig config, NodeSpec node) {
    Map<String, HostPort> addresses = new HashMap<>();
    for (NodeSpec peer : config.getNodes()) {
      if (!peer.equals(node)) {
        int port = TestPorts.reservePort();
        TcpProxy proxy =
            startProxy(
                port, node.getRaftAddressOf(peer).toString(), new BandwidthLimit(Long.MAX_VALUE));
        getNode(peer.id()).inboundLogProxies.add(proxy);
        getNode(peer.id()).peerProxies.add(proxy);
        getNode(node.id()).peerProxies.add(proxy);
        addresses.put(peer.id(), HostPort.parse("127.0.0.1:" + port));
      }
    }
    return node.withRaftAddresses(addresses);
  }

  private void addClientProxy(SlowableServer server, String address) {
    int port = TestPorts.reservePort();
    server.clientProxy = startProxy(port, address, server.link);
    server.clientAddress = "127.0.0.1:" + port;
  }

  private TcpProxy startProxy(int port, String address, BandwidthLimit limit) {
    try {
      proxies.add(new TcpProxy(port, HostPort.parse(address).resolve(), limit));
      return proxies.get(proxies.size() - 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
