package io.tidemark.server.supervisor;

import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Holds the MySQL installation that runs a node's data. A node without data selects one only when
 * it knows its shard's series. Any thread may read it, and one at a time may select.
 */
final class InstallationSelector {
  private static final MysqlLocator LOCATOR = MysqlLocator.SYSTEM;

  private final NodeConfig node;
  private final boolean isConfigured;
  private volatile @Nullable MysqlServerConfig config;

  InstallationSelector(NodeConfig node, Path dataDirectory) throws IOException {
    this.node = node;
    isConfigured = LOCATOR.findConfigured().isPresent();
    Optional<MysqlVersion> dataVersion = MysqlVersion.readDataVersion(dataDirectory);
    if (isConfigured || dataVersion.isPresent()) {
      selectInstallation(dataVersion.orElse(null));
    }
  }

  boolean isConfigured() {
    return isConfigured;
  }

  Optional<MysqlVersion> getVersion() {
    return Optional.ofNullable(config).map(selected -> selected.installation().version());
  }

  /** Returns the selected configuration. Without one, as for damaged data, selects the default. */
  MysqlServerConfig getConfig() throws IOException {
    MysqlServerConfig selected = config;
    return selected == null ? selectInstallation(null) : selected;
  }

  /** Selects, and if necessary installs, MySQL for data of {@code version} or for a new shard. */
  MysqlServerConfig selectInstallation(@Nullable MysqlVersion version) throws IOException {
    MysqlInstallation installation =
        version == null ? LOCATOR.locateDefault() : LOCATOR.locateForData(version);
    installation.logDefectWarning();
    MysqlServerConfig selected = createConfig(installation);
    config = selected;
    return selected;
  }

  /** Returns the configuration of a server that can receive a clone of {@code donorVersion}. */
  MysqlServerConfig createRecipientConfig(MysqlVersion donorVersion) throws IOException {
    return getVersion().filter(donorVersion::hasSameSeries).isPresent()
        ? getConfig()
        : createConfig(LOCATOR.locateSeries(donorVersion));
  }

  private MysqlServerConfig createConfig(MysqlInstallation installation) {
    return MysqlConfigs.createServerConfig(node, installation, CertificateFiles.forMysql(node));
  }

  /** Follows the series of a clone, unless a newer installation is configured. */
  void selectForClone(MysqlVersion donorVersion) throws IOException {
    if (getVersion().filter(donorVersion::hasSameSeries).isEmpty()) {
      selectInstallation(donorVersion);
    }
  }
}
