package io.tidemark.mysql.control;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one server needs to start, except for its data directory. Immutable.
 *
 * @param adminPort the port of the administrative interface on {@value #ADMIN_HOST}
 * @param tlsFiles the server's certificate, or null to let MySQL generate a self-signed one
 * @param userOptions tuning options, subject to {@link MysqlOptions#checkUserOption}
 */
public record MysqlServerConfig(
    MysqlInstallation installation,
    String bindHost,
    int port,
    int adminPort,
    long serverId,
    MysqlAccounts accounts,
    @Nullable TlsFiles tlsFiles,
    Map<String, String> userOptions) {
  /**
   * The address of MySQL's administrative interface, whose connections no limit counts. On a
   * loopback address of its own, it can reuse the number of a port that the node has on {@value
   * MysqlAccounts#LOOPBACK_HOST}. Linux gives its clients that source address.
   */
  static final String ADMIN_HOST = "127.0.33.62";

  private static final Set<String> HOSTS_WITH_LOOPBACK =
      Set.of(MysqlAccounts.LOOPBACK_HOST, "localhost", "0.0.0.0", "::", "*");

  /** PEM files for the server's TLS listener. */
  public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {}

  /** Returns the endpoint of the node's administrative account. */
  public MysqlEndpoint getNodeEndpoint() {
    return createNodeEndpoint(adminPort, accounts.nodePassword(), userOptions);
  }

  /** Returns the endpoint of the node's administrative account on the local {@code adminPort}. */
  public static MysqlEndpoint createNodeEndpoint(
      int adminPort, String nodePassword, Map<String, String> userOptions) {
    return new MysqlEndpoint(
        ADMIN_HOST,
        adminPort,
        MysqlAccounts.NODE_USER,
        nodePassword,
        MysqlOptions.requiresSecureTransport(userOptions));
  }

  /** Returns whether a primary runs scheduled events. Other roles never do. */
  public boolean runsScheduledEvents() {
    return MysqlOptions.mergeTuningOptions(userOptions)
        .getOrDefault("event_scheduler", "ON")
        .matches("(?i)ON|TRUE|1");
  }

  /** Returns the options for {@code mysqld --initialize}, as a mutable map. */
  Map<String, String> createInitializationOptions(Path dataDirectory) {
    Map<String, String> options = MysqlOptions.mergeTuningOptions(userOptions);
    options.put("basedir", installation.getHomeDirectory().toString());
    options.put("datadir", dataDirectory.toAbsolutePath().toString());
    // mysqld refuses to run as root unless the user is named.
    options.put("user", System.getProperty("user.name"));
    if (tlsFiles != null) {
      options.put("ssl_ca", tlsFiles.caCertificate().toAbsolutePath().toString());
      options.put("ssl_cert", tlsFiles.certificate().toAbsolutePath().toString());
      options.put("ssl_key", tlsFiles.privateKey().toAbsolutePath().toString());
    }
    return options;
  }

  /** Returns the options of a fenced server, as a mutable map. */
  public Map<String, String> createServerOptions(Path dataDirectory) {
    Map<String, String> options = createInitializationOptions(dataDirectory);
    options.putAll(MysqlOptions.SAFETY_SETTINGS);
    options.putAll(MysqlOptions.REPLICA_SETTINGS);
    options.putAll(MysqlOptions.STARTUP_OPTIONS);
    if (installation.version().hasInPlaceRebuildBug()) {
      options.putIfAbsent("old_alter_table", "ON");
    }
    PerformanceSchemaOptions.addOptions(options);
    options.put("event_scheduler", "OFF");
    options.put("port", Integer.toString(port));
    options.put("admin_address", ADMIN_HOST);
    options.put("admin_port", Integer.toString(adminPort));
    options.put("server_id", Long.toString(serverId));
    options.put(
        "bind_address",
        HOSTS_WITH_LOOPBACK.contains(bindHost)
            ? bindHost
            : bindHost + "," + MysqlAccounts.LOOPBACK_HOST);
    return options;
  }
}
