package io.tidemark.cli.support;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientConfigFile;
import io.tidemark.server.admin.TopologyClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --client-config} option, as a picocli mixin. Not thread-safe. */
public final class ClientConfigOption {
  @Option(
      names = "--client-config",
      paramLabel = "FILE",
      defaultValue = "${env:TIDEMARK_CLIENT_CONFIG:-client.json}",
      description = "The cluster's client.json. Default: TIDEMARK_CLIENT_CONFIG, or ./client.json.")
  private Path file;

  public Path getFile() {
    return file;
  }

  /** Returns the file's content with the shards and addresses of the cluster's topology. */
  public ClientConfig load() throws IOException, InterruptedException {
    return TopologyClient.discoverConfig(loadSeeds());
  }

  /** Returns the file's content, for a client that follows the topology by itself. */
  public ClientConfig loadSeeds() throws IOException {
    return ClientConfigFile.loadValidConfig(getExistingFile());
  }

  /** Returns the configuration of a command that may outlive a certificate authority. */
  public ClientConfigFile loadReloadable() throws IOException {
    return ClientConfigFile.load(getExistingFile());
  }

  private Path getExistingFile() {
    if (Files.notExists(file) || Files.isDirectory(file)) {
      throw new CommandException(
          file
              + " is not a file; pass --client-config with the client.json that 'cluster start' or 'cluster init' wrote");
    }
    return file;
  }
}
