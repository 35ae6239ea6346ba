package io.tidemark.cli.adoption;

import io.tidemark.cli.support.CommandException;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options that name the seed node whose data a command creates. Not thread-safe. */
final class SeedOptions {
  static final String EXISTING_DATA_FIX =
      "stop the shard's three nodes and move their data directories away";

  @Option(names = "--config", required = true, paramLabel = "FILE", description = "cluster.yaml.")
  private Path configFile;

  @Option(names = "--shard", required = true, paramLabel = "S", description = "The shard.")
  private int shard;

  NodeConfig loadSeed() {
    ClusterConfig cluster = ClusterConfig.load(configFile);
    if (shard < 0 || shard >= cluster.shards().size()) {
      throw new CommandException(configFile + " has no shard " + shard);
    }
    return NodeConfig.load(configFile, cluster.shards().get(shard).seedNodeId());
  }

  /**
   * Creates the seed's data directory, which must be empty, and returns its MySQL directory. The
   * seed does not start until that exists.
   */
  static Path prepareMysqlDirectory(NodeConfig seed) throws IOException {
    Path directory = seed.self().dataDirectory();
    PrivateFiles.createDirectories(directory);
    if (hasData(seed)) {
      throw new CommandException(directory + " is not empty; " + EXISTING_DATA_FIX);
    }
    var mysqlDirectory = new MysqlDataDirectory(directory);
    mysqlDirectory.markPendingImport();
    return mysqlDirectory.getPath();
  }

  static boolean hasData(NodeConfig seed) throws IOException {
    if (Files.notExists(seed.self().dataDirectory())) {
      return false;
    }
    try (Stream<Path> entries = Files.list(seed.self().dataDirectory())) {
      return entries.anyMatch(entry -> !entry.endsWith(MysqlDataDirectory.IMPORT_MARKER_NAME));
    }
  }
}
