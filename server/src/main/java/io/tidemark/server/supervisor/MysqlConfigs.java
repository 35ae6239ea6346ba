package io.tidemark.server.supervisor;

import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Maps a node's configuration to that of its MySQL server. Stateless. */
public final class MysqlConfigs {
  private static final long MAX_DEFAULT_BUFFER_POOL_BYTES = 4L << 30;

  private MysqlConfigs() {}

  /** Returns the endpoint of the administrative account on the server of {@code node}. */
  public static MysqlEndpoint createNodeEndpoint(NodeConfig node) {
    return MysqlServerConfig.createNodeEndpoint(
        node.self().ports().mysql(), node.credentials().nodePassword(), node.getMysqlOptions());
  }

  /** Derives the configuration for the data of {@code node}, and installs MySQL if needed. */
  public static MysqlServerConfig createServerConfig(NodeConfig node) throws IOException {
    Path dataDirectory = new MysqlDataDirectory(node.self().dataDirectory()).getPath();
    return createServerConfig(node, MysqlLocator.SYSTEM.locateForData(dataDirectory));
  }

  /** Derives the configuration with which {@code node} runs {@code installation}. */
  public static MysqlServerConfig createServerConfig(
      NodeConfig node, MysqlInstallation installation) {

    CertificateFiles files = CertificateFiles.of(node);
    Map<String, String> options = new LinkedHashMap<>();
    // MySQL's own default is 128 MiB. The default heap limit is a quarter of the memory.
    options.put(
        "innodb_buffer_pool_size",
        Long.toString(Math.min(Runtime.getRuntime().maxMemory(), MAX_DEFAULT_BUFFER_POOL_BYTES)));
    options.putAll(node.getMysqlOptions());
    return new MysqlServerConfig(
        installation,
        node.self().bindHost(),
        node.self().ports().mysql(),
        node.self().shard() * 10L + node.getShardSpec().nodes().indexOf(node.self()) + 1,
        node.credentials().toMysqlAccounts(),
        new MysqlServerConfig.TlsFiles(
            files.authorityFile(), files.identityFile(), files.identityFile()),
        options);
  }
}
