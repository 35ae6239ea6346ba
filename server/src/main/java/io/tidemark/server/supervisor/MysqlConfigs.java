package io.tidemark.server.supervisor;

import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** Maps a node's configuration to that of its MySQL server. Stateless. */
public final class MysqlConfigs {
  private static final long MAX_DEFAULT_BUFFER_POOL_BYTES = 4L << 30;

  private MysqlConfigs() {}

  /** Derives the MySQL configuration of {@code node}, and installs MySQL if that is needed. */
  public static MysqlServerConfig createServerConfig(NodeConfig node) throws IOException {
    Credentials credentials = node.credentials();
    CertificateFiles files = CertificateFiles.of(node);
    Map<String, String> options = new LinkedHashMap<>();
    // MySQL's own default is 128 MiB. The default heap limit is a quarter of the memory.
    options.put(
        "innodb_buffer_pool_size",
        Long.toString(Math.min(Runtime.getRuntime().maxMemory(), MAX_DEFAULT_BUFFER_POOL_BYTES)));
    options.putAll(node.getMysqlOptions());
    return new MysqlServerConfig(
        MysqlInstallation.locate(),
        node.self().bindHost(),
        node.self().ports().mysql(),
        node.self().shard() * 10L + node.getShardSpec().nodes().indexOf(node.self()) + 1,
        new MysqlAccounts(
            credentials.nodePassword(),
            credentials.applicationUser(),
            credentials.applicationPassword()),
        new MysqlServerConfig.TlsFiles(
            files.authorityFile(), files.identityFile(), files.identityFile()),
        options);
  }
}
