package io.tidemark.cli.cluster;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.TextFiles;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The directory with all that a gateway's machine needs. It has no admin key. Immutable. */
public record GatewayFiles(Path directory) {
  private static final int PORT = 7400;

  public CertificateFiles getCertificateFiles() {
    return new CertificateFiles(
        CertificateFiles.getAuthorityFile(directory), directory.resolve("gateway.pem"));
  }

  /** Returns the gateways' key, or null if the directory has none. */
  public @Nullable String readKey() throws IOException {
    return Files.exists(getKeyFile()) ? TextFiles.readText(getKeyFile()).strip() : null;
  }

  /** Issues a certificate for {@code host}, and writes all files. Lock {@code cluster} first. */
  public void write(ClusterDirectory cluster, String host) throws IOException {
    Path credentialsDirectory = cluster.loadConfig().credentialsDirectory();
    ClientConfig config = ClientConfig.load(cluster.getClientConfigFile());
    CertificateAuthority.load(credentialsDirectory)
        .issueGatewayCertificate(host, getCertificateFiles());
    if (config.adminKey() != null) {
      PrivateFiles.write(getKeyFile(), ApiKeys.deriveGatewayKey(config.adminKey()) + "\n");
    }
    PrivateFiles.write(
        getClientConfigFile(),
        new ClientConfig(
                config.apiKey(), null, null, config.caCertificate(), config.shards(), List.of())
            .toJson());
  }

  /** Writes the options that the systemd unit passes to {@code gateway}. */
  void writeOptions(GatewayLayout.Assignment assignment) throws IOException {
    Machine machine = assignment.machine();
    PrivateFiles.write(
        directory.resolve("gateway.env"),
        "GATEWAY_OPTIONS=\"--listen %s --http-port %d --shards %s%s\"\n"
            .formatted(
                new HostPort(machine.host().contains(":") ? "::" : "0.0.0.0", PORT),
                PORT + 1,
                assignment.shards(),
                machine.zone() == null ? "" : " --zone " + machine.zone()));
  }

  /** Not {@code client.json}, because the directory may already have an operator's. */
  public Path getClientConfigFile() {
    return directory.resolve("gateway-client.json");
  }

  private Path getKeyFile() {
    return directory.resolve("gateway-key");
  }
}
