package io.tidemark.server.supervisor;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Maps a node's configuration to that of its MySQL server. Stateless. */
public final class MysqlConfigs {

  private MysqlConfigs() {}

  /** Returns the endpoint of the administrative account on the server of {@code node}. */
  public static MysqlEndpoint createNodeEndpoint(NodeConfig node) {
    return MysqlServerConfig.createNodeEndpoint(
        node.self().ports().feed(), node.credentials().nodePassword(), node.getMysqlOptions());
  }

  /** Derives the configuration for the data of {@code node}, and installs MySQL if needed. */
  public static MysqlServerConfig createServerConfig(NodeConfig node) throws IOException {
    Path dataDirectory = new MysqlDataDirectory(node.self().dataDirectory()).getPath();
    return createServerConfig(node, MysqlLocator.SYSTEM.locateForData(dataDirectory));
  }

  /** Derives the configuration with which a command runs {@code installation} for {@code node}. */
  public static MysqlServerConfig createServerConfig(
      NodeConfig node, MysqlInstallation installation) {
    return createServerConfig(node, installation, CertificateFiles.of(node));
  }

  static MysqlServerConfig createServerConfig(
      NodeConfig node, MysqlInstallation installation, CertificateFiles files) {
    Map<String, String> options = new LinkedHashMap<>();
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long bufferPoolBytes =
        computeBufferPoolBytes(
            memoryBytes / countLocalNodes(node), Runtime.getRuntime().maxMemory());
    options.put("innodb_buffer_pool_size", Long.toString(bufferPoolBytes));
    options.putAll(node.getMysqlOptions());
    return new MysqlServerConfig(
        installation,
        node.self().bindHost(),
        node.self().ports().mysql(),
        node.self().ports().feed(),
        node.self().shard() * 10L + node.getShardSpec().listAllNodes().indexOf(node.self()) + 1,
        node.credentials().toMysqlAccounts(),
        new MysqlServerConfig.TlsFiles(
            files.authorityFile(), files.identityFile(), files.identityFile()),
        options);
  }

  /**
   * Returns two thirds of what the heap leaves of a node's share of the memory, and at least an
   * eighth of that share. The rest is for MySQL's connections and the page cache of the logs.
   */
  static long computeBufferPoolBytes(long memoryBytes, long heapBytes) {
    long sizeBytes = Math.max(memoryBytes / 8, (memoryBytes - heapBytes) / 3 * 2);
    // InnoDB would round up, to a multiple of 128 MiB for each of its instances.
    long unitBytes = Math.max(128L << 20, Long.highestOneBit(sizeBytes) / 8);
    return sizeBytes < unitBytes ? sizeBytes : sizeBytes / unitBytes * unitBytes;
  }

  /** Counts the cluster's nodes that share the machine of {@code node}, itself included. */
  private static long countLocalNodes(NodeConfig node) {
    String host = node.self().host();
    return node.cluster().getNodes().stream()
        .map(NodeSpec::host)
        .filter(HostPort.isLoopback(host) ? HostPort::isLoopback : host::equalsIgnoreCase)
        .count();
  }
}
