package io.tidemark.cli.operator;

import io.tidemark.cli.cluster.GatewayFiles;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.Zones;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.gateway.Gateway;
import io.tidemark.server.gateway.GatewayOptions;
import io.tidemark.server.gateway.ShardRanges;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code gateway} command. Not thread-safe. */
@Command(
    name = "gateway",
    description = "Serve the events and reads of many shards to consumers, until SIGTERM.")
public final class GatewayCommand extends BaseCommand {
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

  @Option(
      names = "--shards",
      paramLabel = "SHARDS",
      description = "Serve these shards, such as 0-15,32 or 'all', and register in the topology.")
  private @Nullable String shards;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "Register in this zone. With --shards, the default is the client's zone.")
  private @Nullable String zone;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description =
          "The host to register. Default: that of --listen, or for 0.0.0.0 the certificate's.")
  private @Nullable String advertisedHost;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The name to register. Default: the registered HOST:PORT.")
  private @Nullable String id;

  @Option(
      names = "--settings",
      paramLabel = "FILE",
      description = "A YAML file with limits and sizes; see docs/gateways.md.")
  private @Nullable Path settingsFile;

  @Override
  protected void run() throws Exception {
    boolean registers = shards != null || zone != null;
    checkUsage(
        registers || (advertisedHost == null && id == null),
        "--advertise and --id apply to a gateway that registers, which needs --shards or --zone");
    GatewayFiles files =
        certificateDirectory == null ? null : new GatewayFiles(certificateDirectory);
    NodeTls tls = files == null ? null : NodeTls.load(files.getCertificateFiles());
    ConfigValue settings =
        settingsFile == null ? ConfigValue.of(Map.of()) : ConfigValue.load(settingsFile);
    try {
      HostPort address = HostPort.parse(listenAddress);
      Supplier<ClientConfig> configs = clientConfig.loadReloadable();
      String ownZone = zone == null ? configs.get().resolveZone() : Zones.checkName(zone);
      RegisteredGateway entry = registers ? createEntry(address, ownZone) : null;
      Gateway gateway =
          Gateway.start(
              () -> configs.get().withZone(ownZone),
              new GatewayOptions(
                  address, httpPort, tls, files == null ? null : files.readKey(), settings, entry));
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> stopGateway(gateway), "gateway-shutdown"));
    } catch (IllegalArgumentException e) {
      checkUsage(false, String.valueOf(e.getMessage()));
    }
    Thread.currentThread().join();
  }

  private RegisteredGateway createEntry(HostPort address, @Nullable String ownZone)
      throws IOException {
    String host = advertisedHost == null ? address.host() : advertisedHost;
    if (advertisedHost == null && certificateDirectory != null && HostPort.isWildcard(host)) {
      host = new GatewayFiles(certificateDirectory).getCertificateFiles().readHost();
    }
    String advertisedAddress = new HostPort(host, address.port()).toString();
    boolean usesTls = certificateDirectory != null;
    return new RegisteredGateway(
        id == null ? advertisedAddress : id,
        advertisedAddress,
        usesTls,
        httpPort == null ? null : (usesTls ? "https://" : "http://") + new HostPort(host, httpPort),
        ownZone,
        parseShards(),
        System.currentTimeMillis());
  }

  private List<Integer> parseShards() {
    try {
      return shards == null ? List.of() : ShardRanges.parse(shards);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--shards: " + e.getMessage(), e);
    }
  }

  private static void stopGateway(Gateway gateway) {
    try (gateway) {
      gateway.drainConsumers();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
