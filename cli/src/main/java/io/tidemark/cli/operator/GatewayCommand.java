package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.gateway.Gateway;
import io.tidemark.server.security.CertificateFiles;
import io.tidemark.server.security.NodeTls;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code gateway} command. Not thread-safe. */
@Command(
    name = "gateway",
    description = "Serve consumers of all shards over one connection each, until SIGTERM.")
public final class GatewayCommand extends BaseCommand {
  static final String IDENTITY_FILE_NAME = "gateway.pem";

  @Mixin private ClientConfigOption clientConfig;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The address of the binary protocol listener.")
  private String listenAddress;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Serve /metrics and /health/replica on this port of the same host.")
  private @Nullable Integer httpPort;

  @Option(
      names = "--certificates",
      paramLabel = "DIRECTORY",
      description =
          "The output of 'certificates issue-gateway'. Enables TLS; required off loopback.")
  private @Nullable Path certificateDirectory;

  @Override
  protected void run() throws Exception {
    NodeTls tls =
        certificateDirectory == null ? null : NodeTls.load(getFiles(certificateDirectory));
    try {
      HostPort address = HostPort.parse(listenAddress);
      Gateway gateway = Gateway.start(clientConfig.loadReloadable(), address, tls);
      if (httpPort != null) {
        gateway.startMonitoring(new HostPort(address.host(), httpPort));
      }
      Runtime.getRuntime().addShutdownHook(new Thread(gateway::close, "gateway-shutdown"));
    } catch (IllegalArgumentException e) {
      checkUsage(false, String.valueOf(e.getMessage()));
    }
    Thread.currentThread().join();
  }

  static CertificateFiles getFiles(Path directory) {
    return new CertificateFiles(
        CertificateFiles.getAuthorityFile(directory), directory.resolve(IDENTITY_FILE_NAME));
  }
}
