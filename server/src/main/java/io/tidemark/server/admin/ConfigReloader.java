package io.tidemark.server.admin;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.ConfigException;
import io.tidemark.server.config.MachineAssignment;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.security.CertificateFiles;
import io.tidemark.server.security.NodeTls;
import io.tidemark.server.topology.TopologyCache;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the certificates and {@code cluster.yaml}, and holds the configuration that results from
 * them and the topology. An invalid file is reported, and the previous content stays in effect.
 * Thread-safe.
 */
final class ConfigReloader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigReloader.class);
  private static final Duration MYSQL_TIMEOUT = Duration.ofSeconds(5);

  private final NodeTls tls;
  private final FileReloader fileReloader;
  private volatile NodeConfig config;
  private volatile ClientConfig clientConfig;
  private byte[] appliedConfigBytes = new byte[0];
  private boolean isMysqlReloadPending;

  /** Restricts {@code tls} to the peers of {@code view}. Starts no thread. */
  ConfigReloader(NodeConfig config, TopologyCache.View view, NodeTls tls, MeterRegistry registry) {
    this.clientConfig = createClientConfig(config, tls);
    this.config = config;
    this.tls = tls;
    fileReloader = new FileReloader(tls, registry);
    applyView(view);
  }

  /**
   * Checks the files every second from now on. {@code fileListener} receives each valid
   * cluster.yaml.
   */
  void start(MysqlEndpoint mysql, Consumer<ClusterConfig> fileListener) {
    fileReloader.start(
        this::onCertificateChange,
        List.of(() -> reloadFile(fileListener), () -> reloadMysqlCertificate(mysql)));
  }

  /** Returns the address at which this node now dials the Raft listener of {@code peerId}. */
  HostPort getRaftAddress(String peerId) {
    NodeConfig current = config;
    return current.self().getRaftAddressOf(current.cluster().getNode(peerId));
  }

  NodeConfig getNodeConfig() {
    return config;
  }

  /** Returns the current addresses and authorities. */
  ClientConfig getClientConfig() {
    return clientConfig;
  }

  private void onCertificateChange() {
    isMysqlReloadPending = true;
    updateClientConfig();
  }

  private void reloadMysqlCertificate(MysqlEndpoint mysql) throws IOException {
    if (!isMysqlReloadPending) {
      return;
    }
    tls.writeCopies(CertificateFiles.forMysql(config));
    try (AdminSession session = new AdminSession(mysql)) {
      session.execute(MYSQL_TIMEOUT, "ALTER INSTANCE RELOAD TLS");
      isMysqlReloadPending = false;
    } catch (SQLException e) {
      throw new IOException("MySQL has not loaded the changed certificate: " + e.getMessage(), e);
    }
  }

  private void reloadFile(Consumer<ClusterConfig> listener) throws IOException {
    byte[] configBytes = Files.readAllBytes(config.file());
    if (Arrays.equals(configBytes, appliedConfigBytes)) {
      return;
    }
    ClusterConfig cluster =
        MachineAssignment.applyTo(ClusterConfig.load(config.file()), config.self().getMachineId());
    NodeConfig newConfig = config.withCluster(cluster);
    if (!getPeerIds(newConfig).equals(getPeerIds(config))
        || newConfig.self().shard() != config.self().shard()) {
      throw new ConfigException(config.file() + ": the node ids of a shard cannot change");
    }
    listener.accept(cluster);
    appliedConfigBytes = configBytes;
  }

  /** Accepts and dials the nodes of {@code view} from now on. */
  synchronized void applyView(TopologyCache.View view) {
    NodeConfig newConfig = config.withCluster(view.cluster());
    if (view.document() != null) {
      newConfig = newConfig.withOverrides(view.document().topology().overrides());
    }
    for (NodeSpec peer : newConfig.getPeers()) {
      if (!TopologyNode.of(peer).equals(TopologyNode.of(config.cluster().getNode(peer.id())))) {
        LOGGER.info(
            "Peer {} is now generation {} on {}", peer.id(), peer.generation(), peer.host());
      }
    }
    TopologyNode successor = view.successor();
    if (successor != null) {
      LOGGER.error(
          "Node {} is now generation {} on {}, so this machine has left its shard; stop it",
          successor.id(),
          successor.generation(),
          successor.host());
    }
    tls.setPeers(newConfig.getPeers().stream().filter(view::acceptsPeer).toList());
    config = newConfig;
    updateClientConfig();
  }

  private static ClientConfig createClientConfig(NodeConfig config, NodeTls tls) {
    return config
        .cluster()
        .createClientConfig(config.credentials(), tls.getAuthorityPem())
        .withFixedAddresses();
  }

  private synchronized void updateClientConfig() {
    ClientConfig newClientConfig = createClientConfig(config, tls);
    if (!newClientConfig.equals(clientConfig)) {
      clientConfig = newClientConfig;
    }
  }

  private static Set<String> getPeerIds(NodeConfig config) {
    return config.getPeers().stream().map(NodeSpec::id).collect(Collectors.toSet());
  }

  @Override
  public void close() {
    fileReloader.close();
  }
}
